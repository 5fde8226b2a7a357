# Replica states and the structure of package replication

## Problem

`replica` and `Host` had about 200 methods each. Each call site combined up to six flags itself to decide whether a
replica may vote, lead or serve, so the rules could be read nowhere.

## Decision

`replication/state.go` has one table of a replica's states, permissions and transitions. A transition outside it fails
the store. The stored formats are in `logstore`. `Host` (64 methods, 50 of them its API) and `replica` (69) consist of named
components, each with its own fields. No behavior changed.

## Options

| Option | Result |
| --- | --- |
| One state that replaces every flag | Rejected. The term poll, the history poll, the first comparison and a divergence are independent and outlast a stopped state, so the table would need their product. |
| A stored running state that every change of those four checks updates, as in 261b4f9 | Rejected. A missing update leaves a replica with permissions that it has lost. |
| Stored stopped states; the running state derived at each use | Chosen: 11 states. |
| Only `canVote`, `canLead` and `canServe` | Too few. A polling replica answers messages without voting, an unverified one campaigns but hands the leadership off, and an abandoned one applies its log and does nothing else. |
| Packages `integrity` and `snapshot`, as in 261b4f9 | Rejected. The rules of evidence that need no I/O are already in `proof`. What remains reads the peers, the replica table and the log writer, so an interface would list most of `Host`. Without its replacers, which are in `logstore`, a snapshot's staging is 80 lines. |

A program that used `go/types` moved the methods and rewrote their selectors. Only the state table and the boundary of
`logstore` were edited line by line.

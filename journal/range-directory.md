# Finding a key's range

**Partly superseded:** a store now [relays requests](index-congestion.md#a-failed-link-between-two-sites) around a failed link.

## Problem

Every gateway must find the leader of a key's range, through splits that create 20 ranges at once,
leader changes and moves between cells. The first plan put a range directory in the control group.

## Options

| Option | Verdict |
| --- | --- |
| A directory in control | Not built. Each split would need a second commit, in another Raft group, and 400 gateways would ask control in the same 100 ms, exactly when a hot prefix needs speed. A control election would also stall object requests. |
| The stores are the directory | Chosen. A store that refuses a key returns its own descriptor and leader for it. If it has none, the client asks two stores of each cell. |

Ranges never merge and a parent keeps its start key, so a start key names one range until a metadata recovery, which can lose splits ([fault-check.md](fault-check.md)). The
cache is therefore a sorted array by start key that otherwise never removes or trims an entry. A key in a gap
goes to the leader of the range below, which usually holds a replica of the right one.

## What went wrong

All times are virtual, with 20 ms between sites.

**Sending the request itself to a random replica when the leader is unreachable.** A replica that
does not lead returns a hint, so this looked free. With a site isolated, or a one-way partition, a
PUT took 3.1 s although the election took 1.1 s. The first attempt timed out after 1 s, just before
the transport declared the leader unreachable; the second followed a stale hint back to it, with a
doubled timeout. A random replica could also be in the dead site. Two changes, measured together: the
timeout is 1.3 s, past the transport's verdict, and requests go only to a presumed leader, while one
shared lookup asks two stores in different sites. Failover took 1.15 to 1.41 s in 32 runs over four
kinds of failure.

**One round trip per range.** Pre-splitting creates empty ranges, and uploads are sparse, so scans
cross many ranges that return nothing. An answer that leaves a range now carries the next 32 routes,
and a scan reads 1, 1, 4 and then 32 ranges at a time. A read ahead is used only if it starts exactly
at the cursor, so a stale cache cannot skip keys. Over 60 ranges, with a new client:

| Call | One at a time | Concurrent |
| --- | --- | --- |
| Listing | 2.33 s | 0.29 s |
| Raising the epoch floor everywhere | 4.44 s | 0.29 s |

## Not done

A follower does not relay requests. A gateway that alone cannot reach a healthy leader gets no
service from that range until the link returns.

# Failover after a process ends

## Problem

Killing the leader of the only busy range, at 1,500 PUT/s with 20 ms between sites, gave a PUT p99 of 1.6 to 1.7 s for the
requests of that second. The logs showed that every node's redial was refused within 50 ms, and that the stores
nevertheless waited for the full second of silence.

## Options

The highest PUT p99 of any second, in ms, on a machine shared with other work. No request failed.

| A store that refuses connections counts as dead | Runs |
| --- | --- |
| After 10 ticks, like any other | 1,720; 1,654; 1,622 |
| After 2 ticks, for candidates and voters alike | 1,024; 1,261; 598 |
| **After 3 ticks for a candidate, and 1 for a voter** | 581; 630; 598; 598 |

With equal thresholds the stores' ticks are out of phase, so the first candidate often asked before the voters had
given up the leader, and lost. The ordinary timeouts already have that asymmetry, 10 against 5.

A shorter general timeout was not tried: silence of 300 ms also occurs on a loaded machine, and a refusal does not.
The change does not help when a machine loses power, is paused or is cut off, because nothing answers the dial.

# Following the runbooks

Four runbooks of `docs/operations.md` were followed command by command on a 12-node development cluster.

| Runbook | Result |
| --- | --- |
| Site lost | It worked. After a second site was killed, all 796 keys read back. |
| Upgrade | It worked: a full stop from 0.1.0, then a rolling restart under 78 requests/s. 18 of 5,441 requests failed, all by a refused or closed connection. |
| Five voters left | The attestation worked, but the reports misled. |
| Full cluster | The cluster never recovered. |

## Reports around a control election

With five voters left, the status showed nine index voters and no finding for the index, and the node list showed dead nodes
as active. Both came from the cached map. For 5 s after the attestation, health was `ok` with a site dead, and a test showed
that `safe-to-stop` then allowed a fourth voter to stop: a new leader marks nobody down before `node_down_timeout`.

Marking unheard nodes down in every report would give critical findings for a second after each election, and would let
`site-lost` remove live nodes. They count as down only for the `NODE_DOWN` warning and for `safe-to-stop`.

## A full cluster did not compact

36 drives of 40 MiB on tmpfs were filled with 1 MiB objects, every second key was deleted, and the runbook's settings applied.
The reserve is 2 MiB per drive, about twice the live share of one extent. One run each:

| Version | Garbage, from 350 MB | Writable groups of 24 | Cause |
| --- | --- | --- | --- |
| Before | 300 MB after 3 minutes, and constant | 0 | A gateway keeps old spare extents until it has new ones, which a full cluster cannot give. Their epoch held the collector at epoch 2 of 9. |
| Old spares are discarded when no group has space | 340 MB after 4 minutes | 0 | A stripe that three full drives refuse is aborted and its extent is trimmed at once. The other units, on the repair lane, arrived after the trim and used up the reserve: 60 MB. |
| The seal also waits for those units | 5 MB after 2 minutes | 24 | |

One more run of the last version also recovered, but its drives had not filled.

Waiting for the units of every aborted stripe recovered too, in two runs, but delayed the seal after a stalled drive, which a test forbids. The seal waits only
after a refusal for lack of space.

Not addressed: each node compacts four extents at once, so a reserve that is small against the extents can still fill with
partial copies. At the defaults, 12 nodes can have 67 GiB of copies in progress and have 63 GiB of usable reserve (computed).

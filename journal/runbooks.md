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

## A full cluster, and the planner, in 0.4.0

### Full cluster

Once every placement group has a full drive, PUTs omit that site, at 2.4 to 4 bytes per byte until it has space again. They get `SlowDown` once every group has full drives in two sites, which can happen while other drives have space. Reads, deletes and repair continue in the reserve: 5% of each drive, at most 2 GiB. Add drives, or delete objects.

With the default settings, deleted objects release their space after about a day. To get it within minutes:

```sh
tristore admin settings extent_max_age=30s collection_interval=10s quarantine_period=10s
tristore admin capacity      # until garbage and quarantined are small
tristore admin settings extent_max_age=10m collection_interval=1m quarantine_period=1d
```

Collection waits for every older extent to be sealed, which is why `extent_max_age` matters, and starts about three `epoch_interval`s (90 s) after that. The quarantine is the only protection against a wrong deletion, so restore its period. Lower `compaction_garbage_percent` for garbage that remains, and `abandoned_upload_age` for incomplete multipart uploads.

Compaction copies the live objects of an extent into the reserve before it releases the extent, so `available` falls before it rises. It needs a group whose drives are all online. If the reserve holds none of the extents that are being compacted, garbage stops shrinking. Then add drives, or delete all objects that were uploaded in some period: an extent without live objects needs no copy.

### Planning

`tristore plan` runs the cluster's placement code on a topology, given by `--config` or by counts:

```
$ tristore plan --nodes-per-site 300 --drives-per-node 10 --drive-size 1TB --put-rate 160
Code                         84+60 in 500 placement groups
  Until repacked             18+18 in 500 placement groups
Index cells                  93
Capacity                     5.12 PB usable of 9 PB raw, before reserves
  Overhead                   3.68 PB of parity, 28.4 TB of padding and checksums
  Repacking backlog          up to 1.11 TB; with the quarantine it occupies 8.31 TB raw
Tolerates                    any 19 drives, or any site and any 12 more drives, once fully written
Scenario                     one site is down and 150 random drives of the others fail at once
  Any object unreadable      0.035% in 100000 trials; 0.0299% by formula
  Any not yet repacked       0.0643% by formula
  Expected share of objects  6e-07
  Rebuild                    7h4m42s
Rebuild of one drive         50m44s
```

The figures are for repacked objects of `--object-size` (160 KB). Rebuild times are lower bounds, for full drives that each spare `--repair-rate` (48 MiB/s).
Under client load, repair gets [what clients leave](../docs/flow-control.md#scheduling) of each link.

# The catch-up after an outage of the target starved clients

## Found

By a model that tested the connectors. With 3 MB/s per node and a backlog of 400 MiB, over half of the PUTs were refused or took more than 2 s.

## Cause

Each gateway read 64 versions at once with the class, the memory and the admission control of clients.

## Options

| Option | Verdict |
| --- | --- |
| A fixed rate | No rate suits all links. |
| The class of repacking or of moves | By reading, both yield almost entirely to repair. The backup would then fall behind during a site's outage, when it matters most. |
| Every read in the background | A new version would wait on a busy cluster without need. |
| **The class of repair, for old versions** | Built. |

## Fix

A version that is older than 10 s is read through a view of the store with the class of repair and 16 MiB of its own. A read that has only waited too long continues. The request to the target starts with its first byte.

## Test

`TestBacklogIsReadAsBackgroundWork` failed before the fix. On real processes, none of 200 PUTs was then refused, and the slowest took 1.0 s.

## Cost

Up to about 20 MiB per gateway. The limit of the repair rate applies to a backlog, and repacking and scrubbing yield to it on the drives that it reads.

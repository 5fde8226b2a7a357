# What undelete selects

**Decision.** The last deletion of each version decides whether it returns. A group-local row carries the requester's access key
into the change log. Deleted buckets come from control's recovery points, and must have the destination's owner.

## Problem

Undoing one mistake also restored an account that had been deleted on purpose. The command matched buckets by name alone, and
found none after 200 revocations had displaced its tombstone from the map.

## Options

They were compared by reasoning, and no cost was measured.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where are the deleted buckets? | In control's checkpoints and log, which cover the quarantine, also in data of 0.3.0 | Keeping tombstones for the quarantine: every node caches the map, and clients would decide its size. |
| How is the requester logged? | One row is set when the requester changes within a command, and cleared at its end: two small writes for a batch of deletions, none for PUTs. | A field in the deleted row, which the command would have to rewrite. A row per deletion needs collection and erasure. |
| Which deletion does a filter examine? | The last one of the version | Any one: a photo that a mistake hid, and that its owner then deleted permanently, would return. |

The first version dropped every delete marker newer than the start time. A version that another access key had hidden then became
current, which `TestUndeleteSelectsTheDeletionsOfOneAccessKey` detects. Such a marker now returns too.

## The cases in 0.4.0

```sh
tristore admin undelete photos --prefix 2027/01/ --time 30m --dry-run
tristore admin undelete photos --prefix 2027/01/ --time 30m
```

`--time` is a duration before now or an RFC 3339 time, within `quarantine_period`. If that period is about to end, raise it first.
`--until TIME` and `--deleted-by ACCESS_KEY` select by the last deletion of each object or version; the dry run prints both.
Lifecycle rules, and deletions before cluster version 5, have no access key. Those of release 0.3.0 may need a checkpoint from before `--time`.

Each key that was deleted since then gets a copy of the object that its last deletion removed, with the same ETag and metadata and a new
modification time. A key that exists again is skipped, unless you add `--overwrite`. If the bucket was deleted too, create it again first, for the same owner.
Overwritten objects and aborted uploads do not return. Quarantined extents move with a drain but are not rebuilt, so their drive failures add up. The command reads the whole log of the index, so run it near the cluster.

In a versioned bucket, first correct any lifecycle rule that would expire the restored versions again. If you created the bucket again, enable versioning.

| What was deleted | What returns |
| --- | --- |
| A key, by adding a delete marker | A copy of the hidden object, as a new version. |
| A version, by its ID or by a rule | The version at its position, with its ID, time and retention. If that is above the key's current object, it needs `--overwrite`. A null version returns beside another one only with `--overwrite`, and then gets a version ID. |
| A delete marker from before `--time` | The marker, if an older version returns too and it hides no current object. |

# A last stripe with corrupt headers on all drives was not reported

## Found

By a model that read the rules of sealing. It was shown in the simulated cluster, not on real processes. The damage is beyond a site plus a drive.

## Symptom

The header of an open extent's last stripe was corrupt on every drive, and its gateway crashed. The stripe's objects got 500, but health was `ok` until the next audit.

## Cause

Without a header the sealer knows no length, so it ended the extent before the stripe, as after a torn write. It then trimmed the files, and with them any record that was still readable.

## Fix

If the header is corrupt in enough slots for the durability rule, the seal marks the row unrecoverable, like that of a [lost open extent](bug-lost-open-extent-is-sealed-as-empty.md). The files keep their length until the collector has searched the index,
and has moved out the readable records. Only a remaining reference raises `DATA_UNRECOVERABLE`.

## Test

`TestLastStripeWithCorruptHeadersOnAllDrivesIsReported`. No test covers the rescue of a record beyond the seal.

## Cost

A write that is torn on nearly all drives at once looks the same, and costs one search of the index.

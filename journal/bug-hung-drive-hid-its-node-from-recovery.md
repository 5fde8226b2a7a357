# A hung drive hid all drives of its node from a recovery

## Found

By a model that followed up on a slow `recover` with a hung drive.

## Symptom

With one hung drive of 18, `recover` found 16 drives, and each of its listings took 20 s. It returned after 86 s. With a site down too, it would have lacked more drives than the log tolerates.

## Cause

A node read the superblocks of its drives in sequence, so the call timed out.

## Fix

It reads them concurrently, and omits a drive whose read has lasted 15 s. Later listings omit it at once. A drive that hangs only on its directories still delays each listing by five minutes.

## Test

`TestHungDriveHidesNoOtherDriveFromARecovery`

## Cost

Each superblock is read once more per listing.

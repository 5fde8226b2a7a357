# A current version was listed with an earlier time than a noncurrent one

## Found

A model that tested versioning.

## Symptom

After concurrent PUTs of a key, a noncurrent version often had a `LastModified` some milliseconds after that of the current one.

## Cause

The time floor orders whole seconds, but listings printed the gateway's milliseconds.

## Fix

Listings and CopyObject report whole seconds, as the `Last-Modified` header does. That also covers stored objects, which a finer
floor would not.

## Test

`TestListedTimesFollowTheOrderOfVersions`.

## Cost

Versions of one second have equal times. Their order is that of the listing.

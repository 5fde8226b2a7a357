# A completion was refused for a whole outage

## Found

By a model that tested the storage tier on real processes. The [earlier fix](bug-completion-ignored-lost-shards.md) had named it as a cost.

## Symptom

A drive failed just before its site. CompleteMultipartUpload got `SlowDown` until the site returned, while PUTs succeeded.

## Cause

The completion waited for repair to bring its parts back to the durability rule. The slots that they lacked were in the absent site, so no repair could.

## Fix

The completion reads the records that are below the rule, and writes them again like a PUT, in two sites if necessary. It moves the part's row to the copies with the repacker's compare-and-swap, 32 records at a time, and then starts over.
A client that times out and repeats the request therefore continues where it was. A slow PUT copies such records too, instead of answering `SlowDown`. Its writer first leaves the extent that has them.
If the bytes cannot be decoded any more, a completion gets `InvalidPart` and a PUT `SlowDown`, so that the client sends them again.

## Test

`TestCompletionRewritesAPartWithMissingSlots` and `TestCompletionKeepsAPartThatSatisfiesTheRule`

## Cost

A completion can take as long as a copy of its affected parts, four records at a time. That now includes the parts whose extents were open in a gateway of the absent site, because their seals list that site's slots as missing.
The old records take space until they are collected. No format changes.

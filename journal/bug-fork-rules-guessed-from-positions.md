# `recover` guessed the served history from log positions

## Found

By models that tested the separation of two histories, and by a property test that generates logs from a model of terms, splits, snapshots and returns.

## Symptom

`recover` kept writes of a discarded history without a warning if that history ended inside an unlogged term of the other. After a split or a return of voters, it mixed the histories with a warning,
or left out a part of the served one.

## Cause

A leadership had the digests of only the 16 entries before it, and none of a parent group. Beyond those, its predecessor was inferred from the ends of the links, which two histories can share.

## Fix

A leadership lists its own term and the eight before it, from the term history, which outlives the truncation of the log. A child inherits its parent's list in memory.
The served leaderships are the last one of each key and those that the lists prove. Only they truncate others, and a change that the successor's terms contain is kept.
Spans that are not nested, and an index that a group repeats in a higher generation, also prove a fork.

The property test rejected three intermediate versions:

| Version | Result |
| --- | --- |
| The lists, with the former choice of a predecessor | Of about 54,000 logs with a fork, 74 lost served changes and 602 kept discarded ones, with an unambiguous verdict. |
| A term is absent if its second entry differs | A snapshot can end after the first entry, and then needs that leadership's first link. |
| A term is served if its first entry matches | That entry is empty, so other voters can repeat it. Such a leadership must not truncate a served one that it precedes. |

What remains is reported as ambiguous, in 473 of 107,885 generated logs with a fork:

- More than eight terms in a row have logged nothing, or all voters have restarted between a split and the child's first link. The log then lacks the ancestry.
  The first case has the same records with and without a fork, so it also warns in one history, if a link is repeated across those terms. An unbounded list in every link was not attempted.
- The later history has only lower positions, and no term of either contradicts the other. One history whose clock has stepped back leaves the same records.

## Test

`TestResolutionsOfGeneratedHistoriesAreSafe` (`-fork-seeds` sets its number of logs), `TestForkBeforeALongUnloggedTermIsNoticed`, `TestLeadershipListsThePrecedingTermsAcrossTruncationsAndASplit`.
From cluster version 6, [digests replace these rules](chained-log.md). The model has no checkpoints, survivors, expired extents or clock steps.

## Cost

Up to about 250 bytes in each link before compression, instead of about 70, and one pass over the term history for each election and split.

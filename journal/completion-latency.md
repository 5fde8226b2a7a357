# The latency of CompleteMultipartUpload

## Problem

With 20 ms between sites, a completion took 70 ms from the site of the leaders and 113 ms from the others. It read the parts (one round trip), read the rows of their extents from control's leader
(one or two), and committed (one or two), in sequence.

## Changes

| Change | Round trips from another site than the leaders' |
| --- | --- |
| None | 5 |
| [A follower answers the commit](follower-commit.md) | 4 |
| The rows are read meanwhile, for the parts that a local replica shows unconfirmed | 3 |
| A part that was committed in the last 2 s, and is durable by the map, needs no row | 2, if all parts are that recent |

The last rule is that of a PUT: the part's own commit has just evaluated the durability rule, and control cannot know of later damage yet.
With 70 ms between sites, `TestCompletionTakesFewRoundTrips` measured 151 to 167 ms for a recent part. An older one took 153 to 159 ms beside control's leader, and 234 to 238 ms elsewhere.
Three of eight of those took 303 to 385 ms; the cause was not established.

## A commit from a peek

I had rejected a commit from the peeked parts, because it checks only their version IDs, so the sizes, checksums and metadata would rest on one replica. But what they need is a second replica, and not a current one:
a version ID determines its part, and an upload's row never changes. The peek is now [cross-checked](cross-checks.md) within the site, and the commit follows at once. Any failure before the commit repeats the completion with a linearizable read, so a stale peek
causes no refusal. That replaced the prefetch of the rows. Recent parts take one round trip, and `TestCompletionTakesFewRoundTrips` now requires at most 1.5. Older parts still take two or three.

Comparing two peeks in the gateway would have needed no change in the store. But the second replica learns of the last part's commit up to 100 ms later, and SDKs complete at once. A cross-check proves that commit to it.

## Not built

- **A quorum read of control in the gateway's site,** which would give old parts two round trips from every site. Control serves no read from a follower yet.

## Withdrawn

The commit from a peek and the exemption of recent parts [acknowledged uploads below the durability rule](bug-uploads-acknowledged-below-the-rule.md). Every completion now takes two or three round trips.

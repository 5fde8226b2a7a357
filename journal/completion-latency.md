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

## Not built

- **Committing from the unconfirmed parts,** which would take one round trip. The commit checks only their version IDs, so the sizes, checksums and metadata would rest on one replica.
- **A quorum read of control in the gateway's site,** which would give old parts two round trips too. Control serves no read from a follower yet.

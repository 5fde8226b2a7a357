# Background jobs bypassed a Deny

## The problem

The feed, notifications, replication and inventories each checked only their own action. A review listed the ways in which they move names and bytes, and a script tried them on nine processes.
The key had `Allow s3:*`, a `Deny` of both listings, and a `Deny` of reading `secret/*`. Its listing and its GET got 403.

| Request | Result before the fix |
| --- | --- |
| Reading the feed, a notification rule, an inventory | Each gave the name `secret/plan`. |
| A replication rule, with a destination in the same cluster | The key read the object's bytes from the target. |
| Listening, by another owner with `s3:List*` | It started the feed, which keeps the names of deleted keys until it is stopped. |
| DeleteBucket, by a key with a write scope | It removed notification rules that the key could not change. |

`s3:List*` matches `s3:ListenBucketNotification`, and no policy written for Amazon S3 denies that action, so the first row needed no unusual policy.

## Options

| Option | Verdict |
| --- | --- |
| Document that these actions imply reading. Amazon's inventories behave so. | Rejected. A `Deny` is promised to win, and there is no `iam:PassRole` to limit replication. |
| Store the principal with the job, and evaluate each key | Rejected. A backup would silently omit keys, or stop when the key that configured it is rotated. |
| Require the rights when the job is configured | Chosen. A later `Deny` does not stop an existing job, as with lifecycle rules. |

The inventory's check of its target evaluated the prefix as if it were a key, so a `Deny` of `*.json` did not match. `Request.IsEveryKey` asks about all keys of a prefix: one `Allow` must cover them, and no `Deny` may match any.
That refuses a policy whose `Allow` statements cover the prefix only together. A property test compares it with the decisions on single keys.

The first fix omitted two actions of a replication. On nine processes, a key with a `Deny` of `s3:GetObjectVersionTagging` or `s3:ListBucketVersions` could still configure one, and the target had the noncurrent versions with their tags. Both are required now.

## Smaller finds

- `Null` on `s3:prefix` was always false, so a `Deny` of listings without a prefix denied nothing. This was shown on real processes.
- The admin API has always accepted a scope whose bucket has a slash. It granted nothing in 0.4.0, but its compiled pattern matched keys.
- `x-amz-tagging-count` was sent without the right to read tags.
- A role accepted an issuer URL of 500,000 bytes, and one with a query, which discovery cannot use. Both are refused now, as is a new scope with a slash in its bucket.
- A deleted bucket kept its notification rules, which counted toward the limit of the map. A recovery that restores the bucket would also have resumed them. That was found by reading.

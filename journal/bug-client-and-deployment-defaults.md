# Ordinary requests and the example deployment failed in small ways

## Found

By a model that used S3 clients and followed the deployment guide. The systemd defects come from systemd's manual.

## Symptoms and fixes

| Symptom | Fix | Rejected |
| --- | --- | --- |
| CreateBucket with `Tags` got 501. | The command that creates the bucket carries them, within the memory budget of configurations. Other tags for one's own bucket get 409. | A second command can fail and leave an untagged bucket. A 200 for other tags would claim that they are stored. |
| A change of the current version's tags returned no version ID. | An optional field in the result of `SET_TAGS`. Results have digests only at cluster version 6, where every replica sets the field. | A read before or after the change can name another version. Tagging the version that was read can change one that is already noncurrent. |
| 1,000 lifecycle rules exceeded 64 KiB. | 512 KiB and 1,000 rules. No more than that many fitted before. | 1 MiB worked, but the bucket's row passes through the change log's buffer, where 1 MiB is a backlog on the smallest node. |
| An invalid node name with a range was blamed on `rack`. | The name is checked before the other ranges. | |
| A PUT that signed `Expect` got 403 through nginx. | The verifier assumes `100-continue` for that header if it is signed and absent. It changes no operation. | `proxy_set_header Expect $http_expect`. The guess that nginx 1.22 would fail on the interim response was wrong for a 5-byte PUT, which succeeded. But the setting helps only that proxy, and makes two servers answer one expectation. |
| With a gateway stopped, nginx failed GETs with 502. | Reads go to a named location that tries the next gateway. | `proxy_next_upstream` for all methods [repeats writes](bug-nginx-repeats-writes.md). |
| journald drops a service's lines above 10,000 in 30 s. | The unit allows 1,000,000 a second. | The manual says that 0 disables the limit only for `journald.conf`, not for a unit. |
| `RequiresMountsFor` adds `Requires=`, so one dead drive stops the node. | `nofail` and `x-systemd.before` in `fstab`. The permit for plain directories already guards against a cluster on bare mount points. | |
| A killed site raised its alert after 140 s. | Scrapes and evaluations every 5 s, and `for: 45s` in the critical rules: 55 s in one run of Prometheus against `tristore dev`. | With `for: 1m` no interval can reach a minute. |

The unit's `%l` needs systemd 246, according to its release notes. The manual was also wrong about an empty version ID in DeleteObjects, which gets an error entry.

## Bursts of large lifecycle configurations

The limit of 512 KiB was first tried with one request at a time. On nine real nodes with a `memory_limit` of 128 MiB, 64 concurrent
requests of 513 KB to one gateway, each for another bucket, all failed with 500 or 503. Every node reached 162 to 242 MiB, control
lost its leader, and 38 configurations were stored although the budget holds 5. With 16 requests the nodes reached 138 to 154 MiB. There were two causes.

- The memory of an XML body was released after parsing, and the budget counts only committed configurations, so every request passed it.
  A gateway now stores 512 KiB of large configurations at a time, or 1/1024 of its memory. The same burst then stored 5, and
  the peak was 113 MiB. Spread over nine gateways it stored 9, with 115 MiB: each gateway can still exceed the budget by its share.
  An exact budget would need the gateway's limit in the command, which the previous release cannot apply.
- Control did not wait for the buffer of its change log. In virtual time, 32 rows of 500 KB left only 7.5 of their 16 MB in the log.
  The leader now admits rows above 16 KiB one at a time, once the buffer has no backlog. The first version of the test had 16 rows, and passed without the fix.

`TestBurstOfLifecycleConfigurationsKeepsTheMemoryBudget` and `TestBurstOfLargeBucketRowsLeavesNoGapInTheLog` each fail without their fix.

## Tests

`TestCreateBucketStoresTags`, `TestTaggingReturnsTheIDOfTheCurrentVersion`, `TestLifecycleConfigurationHasUpTo1000Rules`, `TestInvalidFilesAreRefusedByName`,
`TestProxyMayRemoveSignedExpectHeader`, `TestNginxFailsNoReadWithAStoppedGateway`, and `internal/admin/deployment_test.go`, which only reads the files.
boto3 showed the first three defects and their fixes on real processes. The unit and the mount options were not run under systemd.

## Cost

The stored result of a mutation has no version, so a repeated `SET_TAGS` returns no ID; storing it would need a new format. Prometheus stores twelve times as many samples as with its defaults.
A write to a stopped gateway still gets 502 from nginx.

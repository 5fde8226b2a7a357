# Round trips and slow clients in S3 operations

**Partly superseded:** [slow-clients.md](slow-clients.md) has the present handling of slow clients.

## Timing every operation

`BenchmarkOperations` in `test/s3` times each operation alone with 20 ms between sites. At that distance latency counts
round trips, so it shows needless ones even on a busy machine. The unit is one index operation, about 46 ms: one round trip to a leader
that is usually in another site, and one from the leader to a quorum.

| Operation | Before | After | Change |
| --- | --- | --- | --- |
| DeleteObjects, 1,000 keys | 261 ms | 85 ms | All deletes run at once. A limit of 250 made four commits in sequence. |
| UploadPart, 8 MiB | 172 ms | 105 ms | The upload ID carries the checksum algorithm. |
| UploadPartCopy, 8 MiB | 240 ms | 166 ms | The same change. |

These are medians of 12 requests from one run each, on an oversubscribed machine and with other commits between them. HEAD was
46 ms in both runs, but a 4 MiB PUT went from 129 to 95 ms without a change here, so credit the part change with one index operation, 46 ms.

A part must be hashed with its upload's algorithm even if the request names none, so UploadPart first read the upload's row.
Overlapping that read with the body would help only requests that name an algorithm. The ID is known before any I/O, and an altered ID
names no upload. The price: a part for an aborted upload is refused after its body, not before.

Left as they are:

- GET takes three round trips (leader, quorum, drive). Removing one is a matter of the index's read path.
- CompleteMultipartUpload reads the parts and then commits, because the gateway computes the ETag and the checksum.
- DeleteBucket takes 419 ms, for its closing protocol and its control changes. It is rare.
- A copy is a GET followed by a PUT, since locators never cross keys.

## Slow clients

A request reserves a record's memory before its client sends or accepts the bytes. With the default budget, 22 paused
video transfers at 4 MiB each held all of it, and every other request waited 5 s and got `SlowDown`. The rate limit on bodies does not help:
a phone at 50 KB/s is a legitimate client. `TestStalledLargeTransfersDoNotBlockPhotos` reproduces it.

| Option | Outcome |
| --- | --- |
| Cut shorter records for slow uploads | Rejected: locators are inline, and 256 GiB in 256 KiB records would exceed the largest Raft command. |
| Release a download's buffer when its client is slow, and read again | Rejected: a paused player blocks inside the write, before any slowness is measured. |
| A separate share for reservations above 1 MiB | Chosen for uploads: slow large bodies delay only each other. |
| Large downloads take memory only if it is free, and otherwise read 256 KiB at a time | Chosen: a stalled download holds a sixteenth as much of the share that others wait for. |

The share of small requests fell from two thirds of each budget to half. Slow clients with bodies under 16 MiB still hold up to 1 MiB each
of that share; a larger `memory_limit` admits more of them.

## Where clients disagreed with the first version

- s5cmd sends a space in `x-amz-copy-source` as `+`. The header is now decoded as a query string is; the request path is not.
- botocore requests URL encoding for a version 1 listing and does not decode its `Prefix`. The prefix stays encoded, except for a line feed,
  which reads the same with or without decoding.

## Edge cases, client tests and latencies

### Copies

A copy of a key onto itself is atomic. If the key changes meanwhile, the copy starts again, and after three attempts gets
`409 ConditionalRequestConflict`. Any other copy evaluates its source conditions on one version, and copies that version.

A copy that runs for more than 5 s sends status 200, then white space, then its result or an `Error` document, as Amazon S3
does. From then on it stops when its client disconnects, and its response has no `x-amz-expiration`. Its `x-amz-version-id` is then
already sent: if versioning is suspended before the copy commits, the copy is stored and the result is `InternalError`.

In a versioned bucket, or if it replaces the tags or asks to encrypt an unencrypted object, a copy onto the same key writes the bytes again.

### Tested clients

Each client runs with its default settings, over HTTP and over TLS.

| Client | Version | Exercised |
| --- | --- | --- |
| AWS CLI | 2.36 | `sync` up and down, multipart, server-side `mv`, `rb --force` |
| boto3 | 1.43 | managed transfers and copies, resuming a multipart upload with a presigned part, bulk delete |
| aws-sdk-go-v2 | s3 1.116 | transfer manager, paginator, copy, presigned GET, bulk delete |
| JavaScript SDK | 3.1203 | stream and multipart uploads, presigned PUT, POST form, bulk delete |
| JavaScript SDK v2 | 2.1693 | presigned PUT and GET, POST form |
| minio-go | 7.4 | signed chunks with and without a trailer, multipart, presigned GET, bulk delete |
| rclone | 1.73 | `sync`, `check`, multipart, `touch`, server-side `move`, `purge` |
| restic | 0.18 | `backup`, `forget --prune`, `check --read-data`, `restore` |
| s3cmd | 2.3 | `sync`, `cp`, `info`, `rb` |
| s5cmd | 2.3 | `sync`, `mv`, `cp`, `rm` |

```sh
go test ./test/s3 ./test/clients                 # API edge cases and the two Go clients
npm install --prefix test/clients/testdata       # the JavaScript SDKs
go test -tags clients ./test/clients             # all ten; the programs must be in PATH
```

[ceph/s3-tests](https://github.com/ceph/s3-tests) at commit `8f0ae7b` has 358 tests that are in scope: they use the features above, and need neither
Signature Version 2 nor public buckets. All 358 pass. To run them, create keys for three new owners with `tristore admin keys create OWNER --bypass-governance`,
put them in the `s3 main`, `s3 alt` and `s3 tenant` sections of the suite's configuration, and set `api_name` to the region.

### Latency of each operation

Commit `45f8fd5`. One request at a time, through the 12 gateways of a development cluster in turn, with 20 ms between sites. Medians of 12
requests on an idle 32-core AMD EPYC virtual machine:
`go test ./test/s3 -run '^$' -bench Operations -benchtime 12x -site-rtt 20ms`.

| Operation | 4 KiB | 160 KB | 4 MiB | 64 MiB |
| --- | --- | --- | --- | --- |
| PutObject | 70 ms | 69 ms | 81 ms | 173 ms |
| GetObject | 66 ms | 23 ms | 49 ms | 100 ms |
| CopyObject | 89 ms | 90 ms | 118 ms | 206 ms |

| Operation | Median |
| --- | --- |
| HeadObject; any listing of objects, uploads or parts, up to 1,000 entries | 23 to 26 ms |
| DeleteObject, a range GET, HeadBucket, Create and AbortMultipartUpload | 43 to 46 ms |
| CompleteMultipartUpload, copy onto itself | 67 ms |
| DeleteObjects, 1,000 keys | 72 ms |
| UploadPart; UploadPartCopy, 8 MiB | 79 ms; 123 ms |
| CreateBucket; DeleteBucket | 88 ms; 442 ms |

## Refusals, differences and rights in 0.4.0

### Operations

| Area | Supported |
| --- | --- |
| Buckets | CreateBucket, HeadBucket, DeleteBucket, ListBuckets (paginated), GetBucketLocation, Put, Get and DeleteBucketCors |
| Objects | PutObject, GetObject, HeadObject, DeleteObject, DeleteObjects, CopyObject, GetObjectAttributes, POST forms |
| Listings | ListObjects, ListObjectsV2, ListObjectVersions, ListMultipartUploads, ListParts |
| Multipart | CreateMultipartUpload, UploadPart, UploadPartCopy, CompleteMultipartUpload, AbortMultipartUpload |
| Reads | `Range`, `partNumber`, `If-Match`, `If-None-Match`, `If-Modified-Since`, `If-Unmodified-Since`, `If-Range`, `response-*` overrides |
| Conditional writes | `If-Match`, `If-None-Match` and `If-Unmodified-Since` on PutObject, POST forms, CopyObject, CompleteMultipartUpload and DeleteObject; `ETag` in DeleteObjects |
| Signatures | `Authorization` header, presigned URLs, POST policies; signed, unsigned and aws-chunked payloads, with or without a trailer |
| Checksums | `Content-MD5`, CRC32, CRC32C, CRC64NVME, MD5, SHA-1, SHA-256, SHA-512, XXHASH64, XXHASH3, XXHASH128; composite and full-object multipart checksums |
| [Versioning](../docs/versioning.md) | Put and GetBucketVersioning; `versionId` on reads, deletions, tags and copy sources |
| [Lifecycle rules](../docs/versioning.md#rules) | Put and GetBucketLifecycleConfiguration, DeleteBucketLifecycle; `x-amz-expiration` |
| [Object Lock](../docs/versioning.md#object-lock) | Put and GetObjectLockConfiguration, Put and GetObjectRetention, Put and GetObjectLegalHold; `x-amz-object-lock-*`, `x-amz-bypass-governance-retention` |
| SSE-S3 | Put, Get and DeleteBucketEncryption; `x-amz-server-side-encryption: AES256` |
| Tags | Put, Get and DeleteObjectTagging, and the same for buckets; `x-amz-tagging`, and the form field `tagging` |

ACLs, bucket policies, anonymous access, MFA delete, lifecycle transitions, SSE-C, SSE-KMS, replication,
notifications and website hosting are not supported. Their sub-resources and headers get `501 NotImplemented`, and change nothing.

A header, parameter or form field that changes the meaning of a request is honored or refused:

| Request | Response |
| --- | --- |
| An unknown `x-amz-*` header, or a header that the operation does not support, such as `If-Match` on UploadPart | `501 NotImplemented` |
| A header or parameter with two different values; a parameter of another operation | `400 InvalidArgument`. Repeated ETag conditions and metadata form a list. |
| An unknown parameter | Ignored in a read or a presigned URL if it has a value. Otherwise `501 NotImplemented`, as is a write with a misspelled S3 parameter, such as `version_id`. |
| An empty `If-Match`, or an empty `ETag` in DeleteObjects | `412 PreconditionFailed` |
| A write with another empty condition, an empty checksum, or a malformed date | `400 InvalidArgument` |
| `Content-Range`; an aws-chunked body without a streaming mode in `x-amz-content-sha256` | `400 InvalidRequest` |
| An upload with neither `Content-Length` nor `Transfer-Encoding` | `411 MissingContentLength` |
| An unknown element in DeleteObjects, a completion or a CORS configuration, or a repeated one in an `Object` or a `Part` | `400 MalformedXML` |

### Differences from Amazon S3

| Subject | Behavior |
| --- | --- |
| Signature Version 2 | `400 InvalidRequest`. boto3 presigns with it in `us-east-1` unless the client has `Config(signature_version="s3v4")`. `s3cmd signurl` always uses it. |
| `x-amz-acl` | `private`, `public-read` and `bucket-owner-*` are accepted and grant nothing. |
| Encryption | A bucket's configuration is always SSE-S3. Until an upgraded cluster has a master key, a request for it gets `501 NotImplemented`. A response has the header only if the object is encrypted. |
| `x-amz-bypass-governance-retention` | Ignored if the access key lacks the right, so an unlocked version is still deleted. |
| Storage class | Only `STANDARD`. |
| Checksums | An object has an S3 checksum only if its upload named an algorithm. Internal checksums protect every object. |
| Presigned PUT | A query parameter with the checksum of an empty body is ignored, because the JavaScript SDK adds one by default. |
| `partNumber` on GET | Counts the parts of the object from 1, whatever their numbers at upload. Beyond the last part: `400 InvalidPart`. |
| CompleteMultipartUpload | If one part number is listed twice in sequence with different ETags, the last entry counts. |
| Overlapping multipart uploads | The one that completes last is current. In a versioned bucket, Amazon prefers the one that started last. |
| `NextVersionIdMarker` | A version ID with a suffix, so that a listing continues after that version is deleted. A plain version ID is also accepted; if it is deleted, the page starts at its key's newest version. |
| Conditional DELETE | An absent key gives 204; Amazon documents 404. |
| `Location` | Starts with `https://` over TLS, or if a proxy sends `X-Forwarded-Proto: https`. |
| CreateBucket | Creating one's own bucket again returns 200, and changes nothing; `409 BucketAlreadyOwnedByYou` if it lacks the requested Object Lock. |
| Keys | Any UTF-8 without NUL. Nothing is normalized: `a//b`, `./a` and `/a` are ordinary keys. |

### Access

A bucket belongs to the owner of the access key that created it. An access key reaches only its owner's buckets, an
administrator's key included. A key with scopes is further limited: each scope names a bucket (or all), a key prefix, and
its rights: read (`r`), write (`w`), put (`p`), delete versions (`v`), lock (`l`) or bypass (`b`). Write includes put. A key that can only put can still overwrite,
which destroys the previous object unless versioning is enabled.

| Request | Required scope |
| --- | --- |
| GET, HEAD, attributes, reading tags, copy source; of any version | read, on the key |
| PUT, POST form, copy destination, multipart writes and aborts | put, on the key |
| DELETE, each key of DeleteObjects, changing an object's tags | write, on the key |
| DELETE with a version ID; changing that version's tags | `v`; `v` and write, on the key. Deleting `null` in an unversioned bucket is an ordinary DELETE. |
| Setting a retention or a legal hold, also in an upload; reading one | `l`; `l` or read, on the key |
| Bypassing governance retention | also `b`, on the key. A key without scopes needs `--bypass-governance`. |
| Changing versioning, lifecycle rules or Object Lock | none suffices: the key must have no scopes |
| A write with a condition on an ETag or a date | also read, on the key |
| ListObjects, ListObjectVersions | read, on a prefix of the `prefix` parameter |
| ListParts, ListMultipartUploads | any right, on the key or a prefix of the `prefix` parameter |
| CreateBucket, DeleteBucket, changing CORS, encryption or bucket tags | write, on the whole bucket |
| HeadBucket, GetBucketLocation, appearing in ListBuckets | any scope on the bucket |

Gateways cache keys and buckets. A new key, secret or bucket works on every gateway at once. A revocation, a narrower scope
or a changed CORS rule reaches a gateway with its next heartbeat to the control group.

### Limits

| Limit | Value | Refusal |
| --- | --- | --- |
| Key | 1,024 bytes | `400 KeyTooLongError` |
| One PUT, part or copy | 5 GiB | `400 EntityTooLarge`; `InvalidRequest` for a copy |
| Object | 256 GiB, 10,000 parts | `400 EntityTooLarge`, `InvalidArgument` |
| Part other than the last | at least 5 MiB | `400 EntityTooSmall` |
| User metadata; all stored headers | 2 KiB; 8 KiB | `400 MetadataTooLarge` |
| Tags of an object; of a bucket; characters of a tag key; of a value | 10; 50; 128; 256 | `400 InvalidTag` |
| Characters of a tag | letters, digits, spaces and `+-=._:/@`; no key starts with `aws:` | `400 InvalidTag` |
| Default retention | 100 years, or 36,500 days | `400 InvalidRetentionPeriod` |
| Request line and headers | 32 KiB, 256 different headers | `400 RequestHeaderSectionTooLarge` |
| XML body; CORS, lifecycle or other configuration | 4 MiB; 64 KiB | `400 MaxMessageLengthExceeded` |
| XML bodies above 16 KiB in progress on a gateway | 64 MiB, after a wait of 5 s | `503 SlowDown` |
| Buckets in a cluster; their names and configurations together | 10,000; 32 MiB | `400 TooManyBuckets` |
| Keys in DeleteObjects; CORS rules; depth of XML elements | 1,000; 100; 32 | `400 MalformedXML` |
| Form fields before the file | 32 KiB | `400 MaxPostPreDataLengthExceededError` |
| Listing page | 1,000 entries; 10,000 buckets | a shorter page; `400 InvalidArgument` |
| Clock difference; presigned URL lifetime | 15 minutes; 7 days | `403 RequestTimeTooSkewed`; `403 AccessDenied` |
| Connections to a gateway | `s3.max_connections`, by default 5,242 per GiB of `memory_limit` | `503 SlowDown`, then close |
| TLS handshake and request headers | 20 s | `400 RequestTimeout` |
| Body transfer, either direction | at most 30 s behind a rate of 2 KiB/s | `400 RequestTimeout`, or close |
| Idle connection | 2 minutes | close |

`503 SlowDown` means that the request changed nothing: the cluster is overloaded, full or unable to write durably. The message names the [reason](../docs/monitoring.md#reasons-for-slowdown).
After `500 InternalError` a write may or may not have taken effect. Both can be retried. A GET that fails after its
headers closes the connection before `Content-Length` is reached. Every response has an `x-amz-request-id`, which is also in the gateway's log:
at warning level for a server fault, and at debug level for every request. Each deleted key or bucket is logged at info level
as `S3 deletion`, with the version, the access key and the client's address.

# Policies and temporary credentials

## The problem

A key was permanent, and its scopes were literal prefixes. Keys start with the date, so no scope could mean "this user's photos". A CDN could not read without signing, and OpenTofu's bucket resources got 501.

## One evaluator

`internal/policy` has no I/O. Scopes compile to its statements, and the old `allowsPrefix` is deleted. `TestCompiledScopesGrantExactlyTheirRights` keeps the old table as its model.

| Question | Options | Choice |
| --- | --- | --- |
| Scopes and Amazon's actions do not correspond one to one. Any scope allows HeadBucket, but only a reading one allows a listing. A put-only scope may tag a new object, but not an old one. | Alternatives in the route table ("ListBucket or GetBucketLocation"); or several internal actions with one public name | The second. With alternatives, a `Deny` of one name would lose against an `Allow` of the other. |
| A scope for all buckets | The pattern `*/PREFIX*`; or a variable for the bucket's name, with a condition on its owner | The second. The pattern also matches `bucket/other/PREFIX`, and would have extended existing keys to foreign buckets with a public policy. |
| Repeated JSON names | `json.Unmarshal`; or a walk over tokens | The walk. `Unmarshal` keeps the last of two `Condition` elements without an error. |
| An unknown action | Ignore it; or refuse it | Refuse. A misspelled `Deny` would deny nothing. |
| `${sub}` in the policy of a key or a bucket | Allow it; or refuse it | Refuse. The key's holder chooses the subject of a federation token, so its session would have rights that the key lacks. |
| A policy that denies everything | Let it lock the owner out; or exempt the three policy calls | Exempt them, for unrestricted permanent keys only. |

## Sessions

The plan gave each issuer a second random secret. That needs a write for every existing key, a second wrapped field, and its handling in recoveries. The session key is derived from the issuer's secret instead. A key's holder can then make tokens, but only with rights that the key has. No API returns a role's secret.

Two hazards followed, both found by reading. HMAC replaces a key of more than 64 bytes by its SHA-256, which storage nodes hold for administrators' keys; so the secret is the message of the first step. And a destination is a row of the same table, whose secret the receiver of a webhook knows; so such a row issues nothing.

A token has no MAC of its own. The temporary secret is a MAC of the token, so the request's signature authenticates it. The session policy is parsed only after that.

Revocations compare row versions, so clocks do not affect them. When the map has no space for another subject, the command revokes all sessions of the issuer instead of failing.

`oidc.RemoteKeySet` fetches the keys for every token that fails verification, which anyone can send, and otherwise never drops a withdrawn key. The gateway keeps its own key set, and gives it to go-oidc's verifier.

## Cost

`BenchmarkAdmission`, on two cores of a busy Xeon machine, one run for each column. Each request has another session, so the cache of signing keys always misses.

| Credentials | Parsing the session policy for each request | With a cache by text |
| --- | --- | --- |
| Unrestricted key | 4.2 µs | 5.3 µs |
| Scoped key | 4.8 µs | 6.0 µs |
| Role | 15.2 µs | 18.4 µs |
| Federation token with a policy of 320 bytes | 56.6 µs | 24.8 µs |

Only the last row changed; the others show the noise. A request of the main job costs about 1,750 µs in all, so a session adds 0.7 to 1.1%. That is calculated: the main job did not run with sessions.
The first guess was that a cache is useless for millions of phones. With `${sub}` they share one text. A distinct text for each user still costs about 3%.

`BenchmarkIssueCredentials`, on real processes of the same machine, without a limit on the gateway's cores: one gateway issued 34,000 federation tokens and 26,000 web identity sessions (RS256) per second, in one run.

## Clients

- The AWS CLI and boto3 got sessions from all three calls, with a local provider written with PyJWT. They used them for multipart uploads, listings, presigned URLs and forms.
- OpenTofu 1.11.5 with provider 6.46.0 applied a tagged, versioned, encrypted and locked bucket with a policy, a public access block, ownership controls and the private ACL. The next plan had no changes.
  Once GetCallerIdentity answers, the provider reads tags through S3 Control, under a host name that starts with the account. It therefore needs `skip_credentials_validation`.
- 17 of the 18 selected ceph/s3-tests pass. `test_head_object_404_with_policy_prefix` expects an index lookup for a request that no policy allows.

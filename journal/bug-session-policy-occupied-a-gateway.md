# A session policy occupied a gateway

Matching a wildcard pattern takes up to the product of its length and the text's. Whoever gets a session, such as any phone, chooses both: the parameter `Policy`, and the keys and the `Referer` of a request. DeleteObjects repeats the evaluation for each key.

| DeleteObjects on real processes, one run each | Gateway CPU before | With the limit |
| --- | --- | --- |
| 1,000 keys of 1,004 bytes, no such pattern | 0.10 s | 0.13 s |
| The same, with four resources of `*` and 400 `?` | Unfinished after 7.8 s, when the client's timeout of 60 s ended | 2.7 s |
| 100 keys, a `Referer` of 7,000 bytes, and a condition of `*` and 1,700 `?` | Unfinished after 11.4 s | 0.26 s |

| Option | Verdict |
| --- | --- |
| Refuse `?` after `*` | Insufficient: hundreds of short patterns, or one long literal, are slow too. |
| Go's `regexp` | It is linear in the text only for a fixed pattern, and variables would need a compilation for each subject. |
| One limit for the whole HTTP request | A bulk deletion evaluates concurrently, so the refused keys would vary between attempts. |
| 100,000 steps for each evaluation | Chosen. The decision depends only on its input, and exceeding the limit refuses. |

With that limit alone, the worst bulk deletion still cost 20 times as much as an ordinary one.

## The limit for the whole request

DeleteObjects now decides its keys in order, before it deletes any, so the reason against a shared limit is gone. With a session policy, the keys after the first 5 million steps are refused, which is a twentieth of the former worst case.
Each key is also evaluated once instead of twice. Requests without a session policy have no such limit, because their sender chooses no pattern. The CPU time was not measured again.
`TestSessionPolicyBoundsTheCostOfABulkDeletion` fails without the limit.

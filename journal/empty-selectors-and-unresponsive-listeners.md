# Empty selectors, early responses and unresponsive listeners

This entry was reconstructed from commits afca66c, 1a8c109 and 4a7a661, and from the reports of the defects. Nothing was measured for it.

| Failure | Cause | Change | Not chosen |
| --- | --- | --- | --- |
| DeleteObjects with an empty `VersionId` deleted the current object, and a copy read it | The parser gave an empty value and an absent one the same string | `validateVersionID` is told whether the field is present, for all three callers | |
| A lifecycle filter with an empty `And` expired every key | No condition means every key | An `And` needs two conditions | Repairing stored rules: they are equal to an intended empty filter, so the upgrade steps ask for a check |
| Behind HAProxy, 7 of 100 valid boto3 PUTs got the 404 of the preceding PUT, and 93 needed a retry | The gateway refused before it had read the body. HAProxy closed the client's connection without forwarding `Connection: close` | The gateway adds `X-Tristore-Body-Unread`, from which the proxy restores that header | `option http-buffer-request` hid the failure, but buffers only the start of a large body |
| Changes through `tristore admin` timed out while the first node was paused | A paused node accepts connections | The client first probes `/healthz` for 2 s | Repeating the change on another node: the first may still execute it |
| Without a control quorum, `status` recommended `recover` where `attest` loses nothing, or showed one connection error | The client reported only the first listener's failure | A node without a map says whether it holds a control replica, and the client chooses the remedy from all responses | |

# `init` beside a restored authority wrote an unrelated master key

## Found
By a model that tested the operator's tools, from a lead that another had found by reading.

## Symptom
After the loss of the administration machine, the operator restored `ca.crt` and `ca.key` and ran `init`. It wrote a new master key, root key and creation permit, and said to copy them to the nodes. After their next restart no object was readable.

## Cause
`init` took a directory without `root-key.json` and `admin.crt` for that of a new cluster. It created the authority first, so an authority alone could also mean an interrupted first run.

## Fix
The keys of a new cluster now precede its authority. An authority without `root-key.json` is refused, with the name of the files to fetch. `init` also says when it has created a new authority for existing keys, and reads `$TRISTORE_CONFIG` like `admin`.
The first version looked only for certificates, and a model that tested it got a new master key beside `ca.key` alone. Any certificate or private key of the cluster now counts.

## Test
`TestRestoredCertificateOrPrivateKeyGetsNoNewKeys`, `TestInitReadsTheConfigVariableAndReportsANewAuthority`. `TestOnlyANewClusterCreatesAMasterKey` modelled an interrupted run by the former order, and now removes the authority too.

## Cost
None. An empty directory cannot be told from that of a new cluster, and the runbook for a lost `ca.key` says so.

# What needs the admin certificate

## Problem

An administrator's access key is on every control node, in dashboards and in scripts. With it, `quarantine_period=0s` and `erase start`
turned a reversible deletion into a permanent one, and `keys revoke` locked the owner out.

## Options

None was measured; they differ in code and in what they protect.

| Option | Verdict |
| --- | --- |
| Delay every shortening by the old period | Protects the data, but the runbook for a full cluster needs a short quarantine at once, and the owner is still locked out. |
| Move the guarded commands to RPC methods for the certificate, like `attest` | A second implementation of settings, removals and keys, with another audit log. |
| Accept the certificate as a TLS client certificate on the admin listener | Chosen. Each guard is one line in the existing handler. |

The listener asks for a client certificate only if the client names the node by its internal DNS name, as `tristore admin` does. A browser would
otherwise show a certificate dialog before the dashboard.

## Revocation is a race

Revoking the stolen key is not enough: it can create successors faster than an operator lists them, and a node with an older map still accepts it.

- Requiring the certificate for every new administrator's key would stop the first, but also the routine rotation of the root key, and keys for data would remain.
- `keys revoke --created-since` revokes all of them at once. Every change names its requester's key, which the state machine checks, so none commits after that revocation.
- The first version was an ordinary change of the map, which is a compare-and-swap. It passed its test, but any change of a stolen key makes it start again, so a
  fast loop of such changes could delay it indefinitely. It is now a command without a condition.

A request with the certificate names no requester's key. Otherwise a thief who revoked the root key would also disable the owner's `tristore admin`, which sends both.

## Two keys from `init`

The guide exported the root key for the AWS CLI, so the most exposed key was an administrator's. `init` now writes a second key without that right.

| Option | Verdict |
| --- | --- |
| The guide runs `keys create` after the start | No code, but the root key still works for S3, and the step is easy to skip. |
| Control nodes read a second file | One more file to copy, and a node without it would propose another first state. |
| `root-key.json` also holds the S3 key | Chosen. It reveals nothing, because the root key can create S3 keys anyway. A file without that field gives one key with both rights, as before. |

The first two sections describe commit 261b4f9, from which this was ported. The reset of the cluster time is newer, and is guarded because a step back revives expired presigned URLs.

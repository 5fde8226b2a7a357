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
- `keys revoke --created-since` revokes all of them at once. Every change of keys includes the caller's own key, so none commits after that revocation.
- The first version was an ordinary change of the map, which is a compare-and-swap. It passed its test, but any change of a stolen key makes it start again, so a
  fast loop of such changes could delay it indefinitely. It is now a command without a condition.

## A wrong guess: the quarantine covers everything else

A test of each way in which a key without scopes can remove a version failed in three of five cases. In two, the key suspends versioning and overwrites the
null version, which every object from before versioning is. The row was in the change log and the bytes in quarantine, but `undelete` skipped it silently, because
a key has only one null version. With `--overwrite` it now returns under a version ID. The third case, a new bucket of the same name, only needed that flag.

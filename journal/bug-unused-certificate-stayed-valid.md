# A certificate that was replaced before its first use stayed valid

## Found

By a model that tested access rights.

## Symptom

A node with such a certificate registered, received the secret keys, and withdrew the newer certificate of the real node.

## Cause

Certificates had no order. Control withdrew only the one that it had seen last, and took any unknown one for the newest.

## Fix

`init` writes the time of issue into each certificate. The map keeps the latest time of each node, or that of its removal, and peers refuse any other certificate from before it. A counter in the security directory was rejected, because a restored directory would repeat its values.

Certificates of earlier releases have no order among each other. A new one withdraws all of them. A model that reviewed this fix showed that
one of them could still evict another after the upgrade. From cluster version 5 on, an undated certificate therefore replaces only one without roles.

## Test

`TestNewCertificateWithdrawsOneThatWasNeverUsed`, `TestRemovalWithdrawsACertificateThatWasNeverUsed`, `TestUndatedCertificateCannotReplaceRegisteredOne`

## Cost

A field in the map, from cluster version 5 on. A certificate that was issued under a clock in the future can be replaced only by a later one, or by giving the node a new name.
A replacement that 0.3.0 issued, and that was not used before the upgrade, must be issued again.

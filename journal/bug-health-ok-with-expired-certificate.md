# Health was ok with an expired S3 certificate

## Found
By a model that tested the operator's tools.

## Symptom
Every HTTPS client failed, and `admin health` printed `ok`.

## Cause
Only a metric had the expiry.

## Fix
Gateways report the validity of their certificate, shortened to the end of its issuer's if they serve that. `CERTIFICATE_INVALID` is critical. `CERTIFICATE_EXPIRING` starts 14 days before the end, or a sixth of the lifetime if that is less, so that short certificates with an automatic renewal raise nothing.
A goroutine reads the files, so that a hung filesystem delays no heartbeat.

## Test
`TestFindings` and `TestGatewayFollowsTheValidityOfItsCertificate`. No test covers the issuer's expiry.

## Cost
An optional field of the heartbeat. A gateway reads its certificate every 5 s also while it is idle.

# Admin commands needed the S3 certificate's file

## Found
By a model that tested the operator's tools.

## Symptom
With HTTPS in the cluster file, every `admin` command failed on a machine without `s3.certificate_file`.

## Cause
The transport always loaded that file, although `ca.crt` verifies the nodes.

## Fix
The commands continue without a file that is absent or that the user may not read.

## Test
`TestAdminTransportNeedsNoS3CertificateFile`.

## Cost
None.

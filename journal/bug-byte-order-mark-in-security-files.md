# Certificates and the root key were refused with a byte order mark

## How it was found

By loading each file that an operator supplies with a leading byte order mark, as some editors save it. The cluster file, the master key and the policies accepted it.
`root-key.json` failed with `invalid character 'ï'`, and a certificate or a private key with "holds no PEM certificate" or "failed to find any PEM data". No message named the cause.

## Cause

`encoding/json` refuses the mark, and `encoding/pem` recognizes `-----BEGIN` only at the start of a line. Each reader called `os.ReadFile` itself.

## Fix

These readers now call `textfile.Read`, which removes a leading mark. Lines that end in a carriage return alone are still refused.

## Test

`TestSecurityFilesWithByteOrderMarkAndCRLFLoad`.

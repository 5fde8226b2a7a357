# `init` overwrote the only `ca.key`

## Found

By a model that tested the operator's commands.

## Symptom

Without `ca.crt`, `init` exited with 0 and replaced the authority's key. Without `root-key.json`, it generated a root key that the cluster did not know.

## Cause

Each absent file was taken for a new directory.

## Fix

`init` refuses to create an authority beside `ca.key` or `admin.crt`, and a root key beside `admin.crt`. The error says where a copy is.

## Test

`TestInitializeSecurityRefusesAnIncompleteDirectory`

## Cost

After a crash between the authority's two files, the operator must delete `ca.key`.

# Policies were stored that did not mean what they said

## Found

A model that read the code. A test in virtual time confirmed both cases.

## Symptom

- A `Principal` that was an access key ID or the bare name of a role was accepted, and its `Deny` matched nobody.
- A policy without the `Version` 2012-10-17 expanded variables, which are literal text on Amazon S3.

## Cause

A bare name was taken for an owner, as Amazon takes an account ID. The parser ignored the `Version`.

## Fix

Both are refused when a policy is stored. A bare name stays valid if it is an existing owner, because GetCallerIdentity reports that as the account.
Stored policies keep their meaning: if their variables became literal, a `Deny` would stop denying at the upgrade.

## Test

`TestAmbiguousPoliciesAreRefused` fails without the fix.

## Cost

The owner of a bucket can find out whether another owner's name exists.

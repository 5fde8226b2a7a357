# `check --outage` reported the deliberate disconnections of `bench --phones`

## Found

A model that tested the project's clients and checkers.

## Symptom

On a cluster without faults, `tristore check --outage` found 9 to 15 violations in the history of a run with `--phones`.

## Cause

The history recorded a deliberate disconnection like any other unknown outcome.

## Fix

A flag marks such an operation, and the check of an outage skips it. Its effect stays unknown for the other checks.

## Test

`TestPhoneDisconnectionsAreNoOutageViolations` fails without the fix.

## Cost

One more bit in the flags of the history format, which earlier readers ignore.

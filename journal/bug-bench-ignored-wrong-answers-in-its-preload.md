# `tristore bench` ignored the wrong answers of its preload

## Found

A model that tested the project's clients and checkers.

## Symptom

Through a proxy that reversed every ETag, the `get` workload exited 0 with no wrong answers. `tristore check` found 11
to 16 violations in the same history.

## Cause

The preload treated a wrong answer as a failed PUT, and wrote another key.

## Fix

A wrong answer in the preload ends the run with an error that names the key.

## Test

`TestWrongAnswerInThePreloadFailsTheRun` fails without the fix.

## Cost

None.

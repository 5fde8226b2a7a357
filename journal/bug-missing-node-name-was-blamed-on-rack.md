# A missing node name was reported as an error of `rack`

## Found

A model that used the product as an operator.

## Symptom

Without `name`, a table of `deploy/cluster.toml` gave an error about the values of `rack`.

## Cause

A name without a range describes one node, and the first key with a range then failed to divide evenly.

## Fix

For a table of one node, the error starts with `name`, and says that it needs a range.

## Test

A case in the table of invalid files in `internal/config/config_test.go`.

## Cost

None.

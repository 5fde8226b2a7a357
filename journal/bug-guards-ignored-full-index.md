# `safe-to-stop` ignored full index drives

## Found

By a model that tested the operator's commands.

## Symptom

With two full index drives, the approved stop of the third site ended all PUTs.

## Cause

The guard counted live voters, but a range accepts PUTs only with five that have space.

## Fix

The guard also counts the live voters with space.

## Test

The cases with four and five voters with space in `TestCheckStop`.

## Cost

None beyond the refusal.

# A large map never reaches a node on a slow link

## Found

A model that read the code. A test on an in-process cluster confirmed it.

## Symptom

A restarted node whose link needs 20 s for the map still has none after two minutes. With 5 s it starts.

## Cause

The map is one message. Every call that fetches it has a fixed timeout, of at most 15 s, and starts again from its
beginning.

## Fix

None yet. The transfer needs parts, or a timeout that grows after each failure.

## Test

`TestNodeStartsWhenItsMapTakesSecondsToArrive` is expected to fail.

## Cost

None.

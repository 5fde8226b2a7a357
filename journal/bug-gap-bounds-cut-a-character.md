# A gap's bounds could end inside a character

## Found
By a model that read the code.

## Symptom
Not shown on real processes. The manual's worker would decode such a bound to U+FFFD, and list the wrong keys.

## Cause
A range boundary is the shortest prefix in bytes that divides two keys, and the end of a rule's prefix increments its last byte.

## Fix
Both bounds are rounded up to the first valid UTF-8 string, which selects the same keys. Decoding bytes in the manual's worker would have left every other consumer wrong.

## Test
`TestBoundsOfAGapAreValidUTF8`.

## Cost
None.

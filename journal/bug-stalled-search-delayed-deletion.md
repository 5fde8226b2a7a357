# A stalled search of the index delayed the end of quarantines

## Found

In simulation seed 982085, two quarantined extents with an undecodable stripe were not deleted within 2 minutes. Six repetitions passed, so the cause was inferred from the timing.

## Cause

A search for references to such extents is followed by a pause of four times its duration, which limits the load on the index. That duration included the time for which the
search had waited for a fault to end. The deletion needs a second search. After a stall of 40 s, an extent with a quarantine of 10 s was deleted after 163 s.

## Fix

Each page that a search has read adds at most 1 s to its duration; a page normally takes about 50 ms. Letting the end of a quarantine end the pause was rejected on paper, because
every undecodable extent would then cost a further scan at once, 20 hours at full scale.

## Test

`TestStalledSearchDoesNotDelayTheEndOfAQuarantine`. It shows this mechanism; that it was the one of that seed remains an inference.

# A large map never reaches a node on a slow link

## Found

A model that read the code. A test on an in-process cluster confirmed it.

## Symptom

A restarted node whose link needs 20 s for the map still has none after two minutes. With 5 s it starts.

## Cause

The map is one message. Every call that fetches it has a fixed timeout, of at most 15 s, and starts again from its
beginning.

## Fix

After a timeout, a node asks the leader to name a source in place of any large update, and fetches from it once, for up to 30 minutes. The transport
still ends a call to a silent peer within seconds.

A timeout that grew fourfold failed the test, because each abandoned response still occupied the link. So did a refresh that repeated its first request.

## Test

`TestNodeStartsWhenItsMapTakesSecondsToArrive`.

## Cost

One more round trip for the first large update after a timeout. Up to two abandoned copies of the map precede the one that counts.

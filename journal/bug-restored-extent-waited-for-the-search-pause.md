# An undecodable extent that a recovery restored waited for the pause between searches

In seed 720211 of `TestSchedules`, an extent with an unacknowledged, undecodable stripe was still unmeasured two minutes after a second metadata recovery. No key referred to it, so nothing was lost, but repair repeated its rebuilds after each scrub.

Only a search of the whole index can collect such an extent. One took about 80 s there, for 220 ranges at 70 ms between sites, and a pause of four times that follows. A newly marked extent ends the pause, but only if the last search did not have it.
This extent had been quarantined, and the recovery made it sealed again. The log shows no search, so that the pause was the cause is inferred from those states; a unit test shows the mechanism.

An unmeasured extent now ends the pause unless the last search had it in the same state. Ending the pause for every unmeasured extent was rejected, because a search that fails would then repeat without a pause.

`TestRestoredUndecodableExtentWaitsForNoPause` covers both.

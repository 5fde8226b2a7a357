# A running gateway encrypted new objects under a lost master key

## Problem

`recover --discard-access-keys` gives up a master key that the control nodes lack. The ring keeps its cluster keys, marked as lost, in case a copy is found.
Until a new master key is active, health says that uploads are refused. That refusal came only from the failure to unwrap the write key, and a gateway unwraps each key once.

On nine processes, eight lost their index directories and `master-key.json` was deleted. After the recovery, the ninth acknowledged a PUT with status 200.
After `master-key create` and its restart, that object was unreadable. The earlier test restarted every node, which empties that cache.

## Fix

The choice of the write key skips a lost one, unless its master key is active again. Clearing the gateway's cache was rejected: its reads are the last way to copy the old objects.

The first version made that state look like a new cluster that waits for its first key: every node was unready, and a PUT waited 10 s and then blamed control.
Without an active master key, nodes now stay ready and refuse a PUT at once, as before.

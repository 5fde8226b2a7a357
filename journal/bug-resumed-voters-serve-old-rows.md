# Voters that resume from snapshots of their memory serve old rows

**This bug is open.**

## Found

By the model that built the [asynchronous witnesses](asynchronous-witnesses.md#what-remains).

## Symptom

A resumed majority serves without the later writes until it next publishes its counts to a storage node. It goes unnoticed if those counts have overtaken the former ones by then.

## Cause

A resumed store does not restart, so it asks no witness. A comparison on every new connection would close the gap, and was not built.

## Test

`TestResumedVotersServeNoReadBeforeTheirNextPublication` is expected to fail.

# A renamed site put new nodes into the wrong sites

## Found

By a model that tested the operator's commands.

## Symptom

After `site3` was renamed in the cluster file, every added node registered in a wrong site. Status was `ok`, but half of an object's shards could be in one physical site.

## Cause

A node sent only the index of its site among the sorted names of its own file.

## Fix

The registration carries the three names, and the leader refuses a new node unless they are the cluster's. Registered nodes keep the check of their index, so that a harmless rename does not stop them during the upgrade.

## Test

`TestNewNodeWithOtherSiteNamesIsRefused`

## Cost

Three names in each registration.

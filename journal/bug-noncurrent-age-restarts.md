# Each overwrite in a suspended bucket restarted a noncurrent version's age

## Found

A model that tested versioning.

## Symptom

Under `NoncurrentDays` 3, a version never expired while its key was overwritten daily.

## Cause

The age counts from the next newer version, and each overwrite replaces that null version.

## Fix

From cluster version 5 on, a null version inherits the time of the first one in its series. A time in the noncurrent version's own
row would not cover versions from before the upgrade.

## Test

`TestOverwritesOfTheNullVersionDoNotRestartANoncurrentAge`.

## Cost

Two bytes in each write's command, and one seek and seven bytes for an overwrite in a suspended bucket. Deleting a successor by
its ID still moves the age's start to the next version, which only delays an expiry.

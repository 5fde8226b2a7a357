# Runbooks omitted steps, and `progress` gave no reason for a wait

## Found
By a model that tested the operator's tools.

## Symptom
The runbooks covered neither a stolen master key or `ca.key`, nor a machine that keeps its name, nor the old nodes in Prometheus. The API's `curl` command failed if the S3 certificate covered the host. The table of geometries omitted the machines.
The only figures for convergence came from shortened periods. With the defaults, 3 MB took almost 8 minutes on nine processes, and an earlier test saw 8 to 14.

## Cause
A two-site extent is measured, and then re-encoded, only once all extents of its epoch are sealed, which takes up to `extent_max_age`.

## Fix
The pages are corrected, and `progress` counts the extents that wait for that. The step for Prometheus follows from its documented behavior for a failed discovery, and was not run.

## Test
`TestStatusSaysWhyRewritesWaitAndWhetherTheyAreLate` and `TestAdminOutputAndExitStatus`. The other changed steps were run on real processes.

## Cost
None.

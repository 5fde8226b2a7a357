# With the documented settings, nginx cut large downloads and delayed uploads

## Found

A model that tested the fixes of the S3 API.

## Symptom

A download of 1,088 MiB at 4 MB/s ended early. An upload of 15 s to a URL that was valid for 10 s got 403.

## Cause

nginx fills a temporary file of 1 GiB, and then reads nothing until the client has drained it, so the gateway closes the stalled
download. It forwards a request only after the whole body has arrived.

## Fix

The guide turns off the buffering of requests, and lets the temporary file hold any object. `proxy_buffering off` was rejected on
paper: the large socket buffers of nginx would hide the progress of a slow reader from the gateway.

## Test

`TestNginxDoesNotDelayTransfers`.

## Cost

nginx needs disk space for the whole of each download that is slower than the gateway. A slow upload holds a gateway's connection.

# The dashboard showed misleading values

## Found

A model that used the product as an operator.

## Symptom

POST forms and parts were missing from the PUT figures. An overloaded cluster showed a median latency of 0.2 ms, and
error rates below 0.5/s showed as 0. Shards stayed "present" after their drive was gone. Without a quorum, unknown
values showed as zero, and running nodes looked down. After the serving node failed, the first links led to its own
site.

## Cause

The page read only `PutObject`, and the latency histogram included refusals. Rates were rounded to integers. An object
was looked up once. Absent values were formatted as numbers. The links were in the order of the sites.

## Fix

The traffic report has a sum of the three upload operations, and the histogram omits status 503. Low rates keep two
digits. The lookup repeats every 5 s. Unknown values are marked. The serving node's site comes last.

A split is still named by the first key of its parent, because its record has no split key. The column now says so.

## Test

`TestRefusedUploadsCountAsRequestsWithoutLatency`, and in a browser `TestLowErrorRateAndRefusedUploads`,
`TestLiveCluster` and `TestSiteOutageAndLossOfControlQuorum`.

## Cost

The count of `tristore_s3_request_duration_seconds` no longer includes responses with status 503.
`tristore_s3_requests_total` does.

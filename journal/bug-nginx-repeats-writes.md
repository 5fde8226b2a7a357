# With the documented settings, nginx repeated writes

## Found

A model that tested S3 clients.

## Symptom

A gateway committed a PUT and was killed. nginx sent the PUT to the next gateway, where it replaced a later, acknowledged one.

## Cause

By default nginx repeats PUT and DELETE after an error, and the guide's settings did not turn that off.

## Fix

The guide has `proxy_next_upstream off`.

## Test

`TestNginxRepeatsNoWrite` runs nginx with the guide's block.

## Cost

nginx also answers 502 if it cannot connect to a gateway, and the client must retry.

# A truncated form stored a partial object

## Found

A model that followed up leads from reading the code.

## Symptom

The connection of a POST form broke just after bytes of the file that resemble the boundary. The start of the file replaced the
object.

## Cause

Go's multipart parser takes a boundary that any read error follows for the end of the part. The gateway never read the rest of the
request.

## Fix

The file ends only after the closing boundary and the end of the body have arrived.

## Test

`TestFileOfATruncatedFormNeverEnds`.

## Cost

A form that ends in a boundary other than the closing one gets `400 IncompleteBody`.

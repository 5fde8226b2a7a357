# `${filename}` kept a Windows path

## Found

By a model that compared forms with Amazon's documentation.

## Symptom

A file that was sent as `C:\Users\user1\Pictures\beach.jpg` had that whole path in its key.

## Cause

Go's `multipart.Part.FileName` uses the server's path separator.

## Fix

The name is the text after the last slash or backslash. Cutting the result of `FileName` is not enough: Go's parser takes a backslash before punctuation for an escape,
and browsers escape none, so `C:\photos\(1).jpg` would become `photos(1).jpg`. Backslashes therefore become slashes before the header is parsed, except in `\"`.

## Test

`TestFileNameOfAFormOmitsItsDirectory`

## Cost

A file name from Linux that contains a backslash is cut too, as in Amazon S3.

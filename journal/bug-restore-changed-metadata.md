# A restore changed non-ASCII metadata, and some headers stopped a copy

## Found

By a model that tested against other services. A target that returns RFC 2047 words, as Amazon documents, gave the restored object those words. MinIO refused the narrow space in the name of a macOS screenshot, and a gateway a value with Unicode white space at an end.

## Cause

The restore passed the target's response on. Signers differ in the white space that they collapse, and the SDK trims more than a gateway does.

## Fix

An origin has a digest of the version's headers. Unless they are only a content type and plain ASCII metadata, the copy also has them in base64, and omits the values that a target may refuse. A restore takes whichever reading has the digest, and otherwise restores the bytes and exits with 1.
Values with such white space are signed as a gateway verifies them. For a copy of release 0.5.0, words are decoded only if the server is Amazon's, or the limit is exceeded, because a client may have sent them.

At first only unusual values were packed. The property test then showed a target that drops `Content-Language`: a verification cannot repair the copy of a version that the source has deleted. Setting the signer for a single request had no effect, because the SDK binds it when the client is created.

A model that tested the fix on real processes found a regression: MinIO counts the prefix of each name toward the limit, so some packed copies were refused for good. The count now includes it, and a refused copy is sent again unpacked.

## Test

`TestPackedHeadersExceedNoLimitOfTarget` has the regression. `TestHeadersAndPartsSurviveForeignTarget` failed before the fix.

## Cost

Such a copy has its headers twice while they fit into 2 KiB, and otherwise in one form.

package s3

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/feed"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/http1"
	"github.com/tristore/tristore/internal/inventory"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/replicator"
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/internal/session"
)

// apiError is an S3 error response.
type apiError struct {
	status  int
	code    string
	message string
}

func (e *apiError) Error() string { return e.code + ": " + e.message }

// withMessage returns an error with the same status and code.
func (e *apiError) withMessage(format string, arguments ...any) *apiError {
	return &apiError{e.status, e.code, fmt.Sprintf(format, arguments...)}
}

var (
	errAccessDenied            = &apiError{403, "AccessDenied", "Access denied."}
	errConditionOutOfScope     = &apiError{403, "AccessDenied", "A condition on an ETag or a date requires the right to read the key."}
	errScopedKey               = &apiError{403, "AccessDenied", "A bucket with object lock requires the rights to change versioning and object lock. No scope has them."}
	errVersionOutOfScope       = &apiError{403, "AccessDenied", "Deleting or tagging a version by its ID requires the right to do that: v in a scope, or the action for versions in a policy."}
	errLockOutOfScope          = &apiError{403, "AccessDenied", "Setting a retention or a legal hold requires the right to lock: l in a scope, or s3:PutObjectRetention or s3:PutObjectLegalHold."}
	errLocked                  = &apiError{403, "AccessDenied", "A retention or a legal hold protects the version."}
	errBypassDenied            = &apiError{403, "AccessDenied", "A retention or a legal hold protects the version, and the access key has no right to bypass governance retention."}
	errCORSForbidden           = &apiError{403, "AccessForbidden", "No CORS rule of the bucket permits this origin, method and set of headers."}
	errMalformedAuthorization  = &apiError{400, "AuthorizationHeaderMalformed", ""}
	errMalformedPresignedURL   = &apiError{400, "AuthorizationQueryParametersError", ""}
	errBadDigest               = &apiError{400, "BadDigest", "The body does not match Content-MD5."}
	errBadRequest              = &apiError{400, "BadRequest", ""}
	errBucketAlreadyExists     = &apiError{409, "BucketAlreadyExists", "Another owner has a bucket with this name."}
	errBucketAlreadyOwned      = &apiError{409, "BucketAlreadyOwnedByYou", "You already own this bucket, and it has other tags. Change them with PutBucketTagging."}
	errBucketNotEmpty          = &apiError{409, "BucketNotEmpty", "The bucket has objects, noncurrent versions or delete markers. ListObjectVersions shows them."}
	errConditionalConflict     = &apiError{409, "ConditionalRequestConflict", "The object changed during the request. Send the request again."}
	errEntityTooLarge          = &apiError{400, "EntityTooLarge", "The upload exceeds the size limit: 5 GiB for a request, 256 GiB for an object."}
	errEntityTooSmall          = &apiError{400, "EntityTooSmall", "A part other than the last is smaller than 5 MiB."}
	errIncompleteBody          = &apiError{400, "IncompleteBody", "The length of the body differs from its declared length."}
	errInternal                = &apiError{500, "InternalError", "The request failed, and a write may have taken effect. Send the request again."}
	errInvalidAccessKeyID      = &apiError{403, "InvalidAccessKeyId", "The access key does not exist or was revoked."}
	errInvalidArgument         = &apiError{400, "InvalidArgument", ""}
	errInvalidBucketName       = &apiError{400, "InvalidBucketName", "A bucket name has 3 to 63 lower-case letters, digits, hyphens and dots, each label starts and ends with a letter or digit, and it is not an IP address."}
	errInvalidBucketState      = &apiError{409, "InvalidBucketState", "Object lock requires that versioning is enabled."}
	errInvalidDigest           = &apiError{400, "InvalidDigest", "Content-MD5 is not the base64 encoding of 16 bytes."}
	errInvalidLocation         = &apiError{400, "InvalidLocationConstraint", ""}
	errInvalidPart             = &apiError{400, "InvalidPart", "A listed part was not uploaded, or has another ETag or checksum."}
	errInvalidPartOrder        = &apiError{400, "InvalidPartOrder", "The parts are not in ascending order of part number."}
	errInvalidPolicy           = &apiError{400, "InvalidPolicyDocument", ""}
	errInvalidRange            = &apiError{416, "InvalidRange", "The range is outside the object."}
	errInvalidRequest          = &apiError{400, "InvalidRequest", ""}
	errInvalidRetentionPeriod  = &apiError{400, "InvalidRetentionPeriod", ""}
	errInvalidStorageClass     = &apiError{400, "InvalidStorageClass", ""}
	errInvalidTag              = &apiError{400, "InvalidTag", ""}
	errInvalidURI              = &apiError{400, "InvalidURI", ""}
	errKeyTooLong              = &apiError{400, "KeyTooLongError", ""}
	errExpiredToken            = &apiError{400, "ExpiredToken", ""}
	errInvalidToken            = &apiError{400, "InvalidToken", ""}
	errMalformedPolicy         = &apiError{400, "MalformedPolicy", ""}
	errNoSuchBucketPolicy      = &apiError{404, "NoSuchBucketPolicy", "The bucket has no policy."}
	errNoSuchPublicAccessBlock = &apiError{404, "NoSuchPublicAccessBlockConfiguration", "The bucket has no public access block."}
	errNoOwnershipControls     = &apiError{404, "OwnershipControlsNotFoundError", "The bucket has no ownership controls."}
	errMalformedForm           = &apiError{400, "MalformedPOSTRequest", ""}
	errMalformedTrailer        = &apiError{400, "MalformedTrailerError", ""}
	errMalformedXML            = &apiError{400, "MalformedXML", ""}
	errMessageTooLong          = &apiError{400, "MaxMessageLengthExceeded", ""}
	errFormFieldsTooLarge      = &apiError{400, "MaxPostPreDataLengthExceededError", ""}
	errMetadataTooLarge        = &apiError{400, "MetadataTooLarge", ""}
	errMethodNotAllowed        = &apiError{405, "MethodNotAllowed", "The method is not allowed on this resource."}
	errMissingContentLength    = &apiError{411, "MissingContentLength", "The request requires Content-Length or Transfer-Encoding: chunked."}
	errNoSuchBucket            = &apiError{404, "NoSuchBucket", "The bucket does not exist."}
	errNoSuchCORS              = &apiError{404, "NoSuchCORSConfiguration", "The bucket has no CORS configuration."}
	errNoSuchKey               = &apiError{404, "NoSuchKey", "The key does not exist."}
	errNoSuchLifecycle         = &apiError{404, "NoSuchLifecycleConfiguration", "The bucket has no lifecycle configuration."}
	errNoSuchLock              = &apiError{404, "NoSuchObjectLockConfiguration", ""}
	errNoBucketLock            = &apiError{404, "ObjectLockConfigurationNotFoundError", "The bucket has no object lock configuration."}
	errNoBucketEncryption      = &apiError{404, "ServerSideEncryptionConfigurationNotFoundError", "The cluster does not encrypt yet, because it has no master key."}
	errNoSuchTagSet            = &apiError{404, "NoSuchTagSet", "The bucket has no tags."}
	errNoSuchVersion           = &apiError{404, "NoSuchVersion", "The key has no object with this version ID."}
	errNoSuchUpload            = &apiError{404, "NoSuchUpload", "The multipart upload does not exist; it may have been aborted or completed."}
	errNotImplemented          = &apiError{501, "NotImplemented", ""}
	errPreconditionFailed      = &apiError{412, "PreconditionFailed", "A precondition of the request does not hold."}
	errHeadersTooLarge         = &apiError{400, "RequestHeaderSectionTooLarge", ""}
	errRequestTimeout          = &apiError{400, "RequestTimeout", "The client sent the body too slowly."}
	errClockSkew               = &apiError{403, "RequestTimeTooSkewed", ""}
	errSignatureMismatch       = &apiError{403, "SignatureDoesNotMatch", ""}
	errSlowDown                = &apiError{503, "SlowDown", ""}
	errTooManyBuckets          = &apiError{400, "TooManyBuckets", "The cluster has reached its limit on the number of buckets or on the total size of their configurations."}
	errPayloadHashMismatch     = &apiError{400, "XAmzContentSHA256Mismatch", "The body does not match x-amz-content-sha256."}
)

// errorTranslations maps errors of other packages. A response without a message takes the cause's text.
var errorTranslations = [...]struct {
	cause    error
	response *apiError
}{
	{object.ErrNoSuchKey, errNoSuchKey},
	{object.ErrNoSuchBucket, errNoSuchBucket},
	{object.ErrBucketNotEmpty, errBucketNotEmpty},
	{object.ErrNoSuchUpload, errNoSuchUpload},
	{object.ErrPreconditionFailed, errPreconditionFailed},
	{object.ErrConflict, errConditionalConflict},
	{object.ErrBadDigest, errBadDigest},
	{object.ErrBadChecksum, errBadDigest.withMessage("The parts do not match the declared checksum of the object.")},
	{object.ErrIncompleteBody, errIncompleteBody},
	{object.ErrTooLarge, errEntityTooLarge},
	{object.ErrInvalidPart, errInvalidPart},
	{object.ErrPartTooSmall, errEntityTooSmall},
	{object.ErrSizeMismatch, errInvalidRequest.withMessage("The parts do not add up to x-amz-mp-object-size.")},
	{object.ErrInvalidVersionMarker, errInvalidArgument.withMessage("version-id-marker is neither a NextVersionIdMarker nor the ID of an existing version of key-marker.")},
	{object.ErrLocked, errLocked},
	{object.ErrObjectLockDisabled, errObjectLockDisabled},
	{object.ErrRetentionUndecided, errSlowDown.withMessage("The version has a lock, and the gateway cannot confirm whether its retention has ended.")},
	{feed.ErrNoFeed, errNoSuchFeed},
	{feed.ErrRequired, errFeedInUse},
	{feed.ErrReset, errFeedReset},
	{feed.ErrCursorExpired, errCursorExpired},
	{feed.ErrInvalidCursor, errInvalidArgument},
	{feed.ErrUnsupported, errNotImplemented},
	{cluster.ErrObjectLockConflict, errInvalidBucketState},
	{replicator.ErrInvalidTarget, errInvalidRequest},
	{inventory.ErrInvalidConfiguration, errInvalidRequest},
	{cluster.ErrBucketNotFound, errNoSuchBucket},
	{cluster.ErrTooManyBuckets, errTooManyBuckets},
	{session.ErrExpired, errExpiredToken},
	{session.ErrInvalidToken, errInvalidToken},
	{session.ErrRevoked, errInvalidAccessKeyID.withMessage("")},
	{session.ErrInvalidIdentity, errInvalidIdentity},
	{session.ErrExpiredIdentity, errExpiredIdentity},
	{session.ErrProviderUnavailable, errProviderUnavailable},
	{sigv4.ErrAnonymous, errAccessDenied.withMessage("")},
	{sigv4.ErrMissingDate, errAccessDenied.withMessage("")},
	{sigv4.ErrExpired, errAccessDenied.withMessage("")},
	{sigv4.ErrUnsignedHeader, errAccessDenied.withMessage("")},
	{sigv4.ErrVersion2, errInvalidRequest},
	{sigv4.ErrMalformedHeader, errMalformedAuthorization},
	{sigv4.ErrMalformedQuery, errMalformedPresignedURL},
	{sigv4.ErrMalformedForm, errInvalidArgument},
	{sigv4.ErrClockSkew, errClockSkew},
	{sigv4.ErrSignatureMismatch, errSignatureMismatch},
	{sigv4.ErrMalformedChunk, errIncompleteBody.withMessage("")},
	{sigv4.ErrMalformedTrailer, errMalformedTrailer},
}

// findTranslation returns the S3 error for err, or nil if it has none.
func findTranslation(err error) *apiError {
	if response, isAPIError := errors.AsType[*apiError](err); isAPIError {
		return response
	}
	if refusal, isRefusal := errors.AsType[*flow.Refusal](err); isRefusal {
		return errSlowDown.withMessage("The request was refused: %v. Send it again later.", refusal)
	}
	for _, translation := range errorTranslations {
		if !errors.Is(err, translation.cause) {
			continue
		}
		if translation.response.message == "" {
			return translation.response.withMessage("%v", err)
		}
		return translation.response
	}
	return nil
}

// translateError returns the response for the error of an operation. The text of an internal
// error goes to the log only.
func translateError(err error) *apiError {
	if response := findTranslation(err); response != nil {
		return response
	}
	return errInternal
}

// translateBodyError returns the response for an error of reading the request body, which is
// never a server fault.
func translateBodyError(err error) *apiError {
	if response := findTranslation(err); response != nil {
		return response
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return errRequestTimeout
	}
	return errIncompleteBody
}

func translateRefusal(refusal *http1.Refusal) error {
	response := errBadRequest
	switch refusal.Status {
	case http.StatusRequestTimeout:
		response = errRequestTimeout
	case http.StatusRequestHeaderFieldsTooLarge:
		response = errHeadersTooLarge
	case http.StatusNotImplemented:
		response = errNotImplemented
	case http.StatusServiceUnavailable:
		return flow.ErrConnectionLimit
	}
	return response.withMessage("%s", refusal.Message)
}

func (r *request) writeError(err error) {
	response := translateError(err)
	if response.status == http.StatusServiceUnavailable {
		r.setHeader("Retry-After", "1")
	}
	r.metrics.countRefusal(err)
	if r.isSTSRequest() {
		r.writeSTSError(response)
		return
	}
	document := newXMLDocumentWithoutNamespace("Error")
	document.addText("Code", response.code)
	document.addText("Message", response.message)
	document.addOptionalText("BucketName", r.bucketName)
	document.addOptionalText("Key", r.key)
	if skew, isSkew := errors.AsType[*sigv4.ClockSkewError](err); isSkew {
		document.addText("RequestTime", skew.RequestTime.Format(sigv4.TimeFormat))
		document.addText("ServerTime", skew.ServerTime.Format(time.RFC3339))
		document.addInteger("MaxAllowedSkewMilliseconds", sigv4.MaxClockSkew.Milliseconds())
	}
	document.addText("RequestId", r.id)
	// A failure to send an error has no recipient; the HTTP server closes the connection.
	_ = r.writeXML(response.status, document)
}

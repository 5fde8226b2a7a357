package replicator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/singleflight"

	"github.com/tristore/tristore/internal/object"
)

// stallTimeout ends a request that transfers no byte.
const stallTimeout = time.Minute

var (
	errStalled        = fmt.Errorf("the endpoint has not responded for %v", stallTimeout)
	errUnreadableCopy = errors.New("the copy cannot be read")
	errUnversioned    = errors.New("versioning is not enabled")
)

// Endpoint addresses a bucket in path style.
type Endpoint struct{ URL, Region, AccessKey, SecretKey, Bucket string }

// RemoteBucket is a bucket at an S3 endpoint. Its methods send each request once.
type RemoteBucket struct {
	client *s3.Client
	name   *string
	// lacksConditions means that the endpoint has answered a conditional write with 501, and accepted it without its condition.
	lacksConditions atomic.Bool
	traits          atomic.Pointer[endpointTraits]
	// directoryTimes has the start of the last listing that had keys below each name.
	directoryTimes    cache[time.Time]
	directoryListings singleflight.Group
	// knownCopies has results of readHeader, without the header, by version ID and key.
	knownCopies cache[*remoteVersion]
}

// endpointTraits is what the response to GetBucketVersioning shows about an endpoint.
type endpointTraits struct {
	// bucketID is zero unless the endpoint is a gateway that sends BucketIDHeader.
	bucketID uint64
	// hidesNestedKeys means that the endpoint does not list the key a/b while it has the key a.
	hidesNestedKeys bool
}

// NewRemoteBucket uses no configuration of the environment.
func NewRemoteBucket(httpClient *http.Client, endpoint Endpoint) *RemoteBucket {
	credentials := aws.Credentials{AccessKeyID: endpoint.AccessKey, SecretAccessKey: endpoint.SecretKey}
	return &RemoteBucket{name: &endpoint.Bucket, client: s3.New(s3.Options{
		BaseEndpoint: &endpoint.URL, Region: endpoint.Region, UsePathStyle: true, HTTPClient: httpClient, Retryer: aws.NopRetryer{}, HTTPSignerV4: newRequestSigner(),
		Credentials:                aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	})}
}

// remoteError is the response of an endpoint to a failed request, or the lack of one.
type remoteError struct {
	status int // Zero without a response.
	code   string
	text   string
	// isUnsent means that no connection was opened.
	isUnsent bool
}

func (e *remoteError) Error() string { return e.text }

// getRemoteError returns the zero value for any other error.
func getRemoteError(err error) remoteError {
	if found, isRemote := errors.AsType[*remoteError](err); isRemote {
		return *found
	}
	return remoteError{}
}

// hasUnknownOutcome reports whether the endpoint may still apply the request that failed with err.
func hasUnknownOutcome(err error) bool {
	response, isRemote := errors.AsType[*remoteError](err)
	return isRemote && !response.isUnsent && response.status/100 != 4 &&
		response.status != http.StatusServiceUnavailable && response.status != http.StatusNotImplemented
}

// translateError shortens an error of the SDK.
func translateError(ctx context.Context, err error) error {
	operation, isOperation := errors.AsType[*smithy.OperationError](err)
	if !isOperation {
		return err
	}
	translated := &remoteError{}
	cause := operation.Err.Error()
	if response, hasResponse := errors.AsType[*smithyhttp.ResponseError](err); hasResponse {
		translated.status, cause = response.HTTPStatusCode(), response.Err.Error()
	}
	if response, isAPIError := errors.AsType[smithy.APIError](err); isAPIError {
		translated.code = response.ErrorCode()
		cause = fmt.Sprintf("status %d, %s: %s", translated.status, translated.code, response.ErrorMessage())
	} else if transport, isTransport := errors.AsType[*url.Error](err); isTransport {
		cause = cmp.Or(context.Cause(ctx), transport.Err).Error()
		network, isNetwork := errors.AsType[*net.OpError](err)
		translated.isUnsent = isNetwork && network.Op == "dial"
	}
	translated.text = operation.OperationName + ": " + cause
	return translated
}

// stallTimer cancels a context unless bytes pass through one of its readers.
type stallTimer struct {
	timer  *time.Timer
	cancel context.CancelCauseFunc
}

func startStallTimer(ctx context.Context) (context.Context, stallTimer) {
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, stallTimer{time.AfterFunc(stallTimeout, func() { cancel(errStalled) }), cancel}
}

func (t stallTimer) stop() {
	t.timer.Stop()
	t.cancel(nil)
}

type watchedReader struct {
	io.Reader
	stallTimer
}

func (r watchedReader) Read(output []byte) (int, error) {
	r.timer.Reset(stallTimeout)
	return r.Reader.Read(output)
}

// responseReader keeps the error of a response's body, which a consumer can obscure.
type responseReader struct {
	io.Reader
	err atomic.Pointer[remoteError]
}

func (r *responseReader) Read(output []byte) (int, error) {
	byteCount, err := r.Reader.Read(output)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err.Store(&remoteError{status: http.StatusOK, text: "GetObject: " + err.Error()})
	}
	return byteCount, err
}

// callRemote sends a request whose bodies are small.
func callRemote[Input, Output any](
	ctx context.Context, call func(context.Context, *Input, ...func(*s3.Options)) (*Output, error), input *Input, options ...func(*s3.Options),
) (*Output, error) {
	ctx, timer := startStallTimer(ctx)
	defer timer.stop()
	output, err := call(ctx, input, options...)
	return output, translateError(ctx, err)
}

func (b *RemoteBucket) checkVersioning(ctx context.Context) error {
	output, err := callRemote(ctx, b.client.GetBucketVersioning, &s3.GetBucketVersioningInput{Bucket: b.name})
	if err == nil {
		header := getResponseHeader(output.ResultMetadata)
		bucketID, _ := strconv.ParseUint(header.Get(BucketIDHeader), 16, 64) // It is zero without the header.
		traits := &endpointTraits{bucketID: bucketID, hidesNestedKeys: strings.HasPrefix(header.Get("Server"), "MinIO")}
		if former := b.traits.Load(); former != nil {
			traits.hidesNestedKeys = traits.hidesNestedKeys || former.hidesNestedKeys
		} else if bucketID == 0 && !traits.hidesNestedKeys {
			if traits.hidesNestedKeys, err = b.probeMinIO(ctx); err != nil {
				return fmt.Errorf("bucket %q: %w", *b.name, err)
			}
		}
		b.traits.Store(traits)
		if output.Status != types.BucketVersioningStatusEnabled {
			err = errUnversioned
		}
	}
	if err != nil {
		return fmt.Errorf("bucket %q: %w", *b.name, err)
	}
	return nil
}

func getResponseHeader(metadata middleware.Metadata) http.Header {
	return awsmiddleware.GetRawResponse(metadata).(*smithyhttp.Response).Header
}

// remoteVersion is a version or a delete marker of a RemoteBucket.
type remoteVersion struct {
	key, versionID, etag     string
	size                     int64
	modified                 time.Time
	isLatest, isDeleteMarker bool
	// sourceKey is the key of a reserved name, in the listing of sortByKey.
	sourceKey string
	// readHeader sets the remaining fields. origin is nil for a version that is no copy.
	header http.Header
	origin *origin
	// isIntact means that the ETag and the headers of a copy agree with its origin.
	isIntact bool
}

// hasOtherETag reports whether the ETag of a copy contradicts its origin. With a KMS key, the ETag is no MD5.
func (v *remoteVersion) hasOtherETag() bool {
	return v.etag != v.origin.etag && !strings.HasPrefix(v.header.Get("X-Amz-Server-Side-Encryption"), "aws:kms")
}

// isNullVersionID reports whether versionID is that of a write without versioning, which the next one replaces.
func isNullVersionID(versionID string) bool {
	return versionID == "" || versionID == object.NullVersionID
}

// isDurable reports whether a write with versioning has created v. MinIO gives a key that ends in "/" only a null version.
func (v *remoteVersion) isDurable() bool {
	return !isNullVersionID(v.versionID) || strings.HasSuffix(v.key, "/")
}

func trimETag(etag *string) string { return strings.Trim(aws.ToString(etag), `"`) }

// listVersions sends no marker that lacks the prefix, because MinIO refuses that.
func (b *RemoteBucket) listVersions(prefix, startAfter string, pageSize int) *listing[*remoteVersion] {
	input := &s3.ListObjectVersionsInput{Bucket: b.name, Prefix: &prefix, EncodingType: types.EncodingTypeUrl}
	hasPrefix := strings.HasPrefix(startAfter, prefix)
	if startAfter != "" && hasPrefix {
		input.KeyMarker = &startAfter
	}
	return &listing[*remoteVersion]{
		pageSize: pageSize, isComplete: !hasPrefix && startAfter > prefix,
		getKey: func(version *remoteVersion) string { return version.key },
		fetchPage: func(ctx context.Context, pageSize int) ([]*remoteVersion, bool, error) {
			input.MaxKeys = new(int32(pageSize))
			output, err := callRemote(ctx, b.client.ListObjectVersions, input, withMarkersAsVersions)
			if err != nil {
				return nil, false, err
			}
			versions, nextKey, err := decodeVersionPage(output)
			if err == nil {
				input.KeyMarker, input.VersionIdMarker = &nextKey, nil
				if aws.ToString(output.NextVersionIdMarker) != "" {
					input.VersionIdMarker = output.NextVersionIdMarker
				}
			}
			return versions, aws.ToBool(output.IsTruncated), err
		},
	}
}

func decodeVersionPage(page *s3.ListObjectVersionsOutput) (versions []*remoteVersion, nextKey string, err error) {
	decodeKey := func(key *string) string {
		if page.EncodingType != types.EncodingTypeUrl {
			return aws.ToString(key)
		}
		decoded, decodeErr := url.QueryUnescape(aws.ToString(key))
		err = cmp.Or(err, decodeErr)
		return decoded
	}
	for _, listed := range page.Versions {
		versions = append(versions, &remoteVersion{
			key: decodeKey(listed.Key), versionID: aws.ToString(listed.VersionId), isLatest: aws.ToBool(listed.IsLatest), modified: aws.ToTime(listed.LastModified),
			etag: trimETag(listed.ETag), size: aws.ToInt64(listed.Size), isDeleteMarker: listed.StorageClass == markerStorageClass,
		})
	}
	for _, listed := range page.DeleteMarkers { // Only an element with attributes remains here.
		versions = append(versions, &remoteVersion{
			key: decodeKey(listed.Key), versionID: aws.ToString(listed.VersionId), isLatest: aws.ToBool(listed.IsLatest), modified: aws.ToTime(listed.LastModified),
			isDeleteMarker: true,
		})
	}
	slices.SortStableFunc(versions, func(a, b *remoteVersion) int {
		return cmp.Or(strings.Compare(a.key, b.key), compareFlags(b.isLatest, a.isLatest))
	})
	if nextKey = decodeKey(page.NextKeyMarker); aws.ToBool(page.IsTruncated) && nextKey == "" {
		err = errors.New("ListObjectVersions: a truncated page has no NextKeyMarker")
	}
	return versions, nextKey, err
}

// getVersionID returns nil for the current version.
func (v *remoteVersion) getVersionID() *string {
	if v.versionID == "" {
		return nil
	}
	return &v.versionID
}

// readHeader completes version. Without a version ID, it reads the current version.
func (b *RemoteBucket) readHeader(ctx context.Context, version *remoteVersion) error {
	output, err := callRemote(ctx, b.client.HeadObject, &s3.HeadObjectInput{Bucket: b.name, Key: &version.key, VersionId: version.getVersionID()})
	if err != nil {
		return err
	}
	version.versionID = cmp.Or(version.versionID, aws.ToString(output.VersionId))
	version.etag, version.size = trimETag(output.ETag), aws.ToInt64(output.ContentLength)
	version.header = getResponseHeader(output.ResultMetadata)
	if version.origin, _ = parseOrigin(version.header.Get(originHeader)); version.origin != nil {
		_, hasExactHeaders := version.decodeHeaders()
		version.isIntact = hasExactHeaders && !version.hasOtherETag()
	}
	return nil
}

// readOrigin is readHeader for a caller that needs no header. A version with an ID never changes, so it is asked for only once.
func (b *RemoteBucket) readOrigin(ctx context.Context, version *remoteVersion) error {
	cacheKey := version.versionID + " " + version.key
	if known := b.knownCopies.get(cacheKey); known != nil {
		version.origin, version.isIntact = known.origin, known.isIntact
		return nil
	}
	err := b.readHeader(ctx, version)
	if err == nil && !isNullVersionID(version.versionID) {
		b.knownCopies.set(cacheKey, &remoteVersion{origin: version.origin, isIntact: version.isIntact})
	}
	return err
}

// readTags always asks, because some endpoints omit the count of tags from the response to HEAD.
func (b *RemoteBucket) readTags(ctx context.Context, version *remoteVersion) (url.Values, error) {
	output, err := callRemote(ctx, b.client.GetObjectTagging, &s3.GetObjectTaggingInput{Bucket: b.name, Key: &version.key, VersionId: version.getVersionID()})
	tags := url.Values{}
	if err != nil {
		if getRemoteError(err).status == http.StatusNotImplemented {
			return tags, nil
		}
		return nil, err
	}
	for _, tag := range output.TagSet {
		tags.Set(aws.ToString(tag.Key), aws.ToString(tag.Value))
	}
	return tags, nil
}

func (b *RemoteBucket) writeTags(ctx context.Context, version *remoteVersion, tags url.Values) error {
	if len(tags) == 0 {
		_, err := callRemote(ctx, b.client.DeleteObjectTagging, &s3.DeleteObjectTaggingInput{Bucket: b.name, Key: &version.key, VersionId: version.getVersionID()})
		return err
	}
	tagging := &types.Tagging{}
	for key := range tags {
		tagging.TagSet = append(tagging.TagSet, types.Tag{Key: &key, Value: new(tags.Get(key))})
	}
	_, err := callRemote(ctx, b.client.PutObjectTagging, &s3.PutObjectTaggingInput{Bucket: b.name, Key: &version.key, VersionId: version.getVersionID(), Tagging: tagging})
	return err
}

// putDeleteMarker checks the versioning state first, because the same request would otherwise destroy a null version.
// ifMatch, unless empty, is the ETag that the current version must have.
func (b *RemoteBucket) putDeleteMarker(ctx context.Context, key, ifMatch string) (*remoteVersion, error) {
	if err := b.checkVersioning(ctx); err != nil {
		return nil, errors.New(err.Error()) // The deletion was not sent, so its outcome is known.
	}
	input := &s3.DeleteObjectInput{Bucket: b.name, Key: &key}
	_, input.IfMatch = b.getConditions(&upload{ifMatch: ifMatch})
	output, err := callRemote(ctx, b.client.DeleteObject, input)
	if input.IfMatch != nil && getRemoteError(err).status == http.StatusNotImplemented { // Its uploads may still support conditions.
		input.IfMatch = nil
		output, err = callRemote(ctx, b.client.DeleteObject, input)
	}
	if err != nil {
		return nil, err
	}
	return &remoteVersion{key: key, versionID: aws.ToString(output.VersionId), isLatest: true, isDeleteMarker: true}, nil
}

func (b *RemoteBucket) deleteVersion(ctx context.Context, version *remoteVersion) error {
	_, err := callRemote(ctx, b.client.DeleteObject, &s3.DeleteObjectInput{Bucket: b.name, Key: &version.key, VersionId: &version.versionID})
	return err
}

// readContent passes the bytes of version to consume. A positive partNumber selects one part.
func (b *RemoteBucket) readContent(ctx context.Context, version *remoteVersion, partNumber int, consume func(body io.Reader, size int64) error) error {
	ctx, timer := startStallTimer(ctx)
	defer timer.stop()
	input := &s3.GetObjectInput{Bucket: b.name, Key: &version.key, VersionId: version.getVersionID()}
	if partNumber > 0 {
		input.PartNumber = new(int32(partNumber))
	}
	output, err := b.client.GetObject(ctx, input)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnreadableCopy, translateError(ctx, err))
	}
	body := &responseReader{Reader: output.Body}
	defer output.Body.Close()
	if err = consume(watchedReader{body, timer}, aws.ToInt64(output.ContentLength)); err != nil && body.err.Load() != nil {
		return fmt.Errorf("%w: %w", errUnreadableCopy, body.err.Load())
	}
	return err
}

// copyPart writes one part of a copy to output, or all of it if partNumber is zero. It returns errWrongETag if the copy lacks the part.
func (b *RemoteBucket) copyPart(ctx context.Context, copied *remoteVersion, partNumber int, output io.Writer) (size int64, err error) {
	err = b.readContent(ctx, copied, partNumber, func(body io.Reader, _ int64) (err error) {
		size, err = io.Copy(output, body)
		return err
	})
	response := getRemoteError(err)
	if response.status != http.StatusRequestedRangeNotSatisfiable && !strings.HasPrefix(response.code, "InvalidPart") {
		return size, err
	}
	// MinIO takes a part for a byte range, and an empty one for an invalid range. The caller checks the ETag.
	if _, partCount := parseETag(copied.origin.etag); partNumber == partCount && response.status == http.StatusRequestedRangeNotSatisfiable {
		return 0, nil
	}
	return 0, errWrongETag
}

package replicator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/tristore/tristore/internal/object"
)

// stallTimeout ends a request that transfers no byte.
const stallTimeout = time.Minute

var (
	errStalled     = fmt.Errorf("the endpoint has not responded for %v", stallTimeout)
	errUnversioned = errors.New("versioning is not enabled")
)

// Endpoint addresses a bucket in path style.
type Endpoint struct{ URL, Region, AccessKey, SecretKey, Bucket string }

// RemoteBucket is a bucket at an S3 endpoint. Its methods send each request once.
type RemoteBucket struct {
	client *s3.Client
	name   *string
	// lacksConditions means that the endpoint has answered a conditional write with 501.
	lacksConditions atomic.Bool
}

// NewRemoteBucket uses no configuration of the environment.
func NewRemoteBucket(httpClient *http.Client, endpoint Endpoint) *RemoteBucket {
	credentials := aws.Credentials{AccessKeyID: endpoint.AccessKey, SecretAccessKey: endpoint.SecretKey}
	return &RemoteBucket{name: &endpoint.Bucket, client: s3.New(s3.Options{
		BaseEndpoint: &endpoint.URL, Region: endpoint.Region, UsePathStyle: true, HTTPClient: httpClient, Retryer: aws.NopRetryer{},
		Credentials:                aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	})}
}

// remoteError is the response of an endpoint to a failed request, or the lack of one.
type remoteError struct {
	status int // Zero without a response.
	code   string
	text   string
}

func (e *remoteError) Error() string { return e.text }

// getRemoteError returns the zero value for any other error.
func getRemoteError(err error) remoteError {
	if found, isRemote := errors.AsType[*remoteError](err); isRemote {
		return *found
	}
	return remoteError{}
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
	if err == nil && output.Status != types.BucketVersioningStatusEnabled {
		err = errUnversioned
	}
	if err != nil {
		return fmt.Errorf("bucket %q: %w", *b.name, err)
	}
	return nil
}

// remoteVersion is a version or a delete marker of a RemoteBucket.
type remoteVersion struct {
	key, versionID, etag     string
	size                     int64
	isLatest, isDeleteMarker bool
	// readHeader sets the remaining fields. origin is nil for a version that is no copy.
	header http.Header
	origin *origin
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

// listVersions leaves the position of a noncurrent delete marker within its key undefined.
func (b *RemoteBucket) listVersions(prefix, startAfter string, pageSize int) *listing[*remoteVersion] {
	input := &s3.ListObjectVersionsInput{Bucket: b.name, Prefix: &prefix, EncodingType: types.EncodingTypeUrl}
	if startAfter != "" {
		input.KeyMarker = &startAfter
	}
	return &listing[*remoteVersion]{
		pageSize: pageSize,
		getKey:   func(version *remoteVersion) string { return version.key },
		fetchPage: func(ctx context.Context, pageSize int) ([]*remoteVersion, bool, error) {
			input.MaxKeys = new(int32(pageSize))
			output, err := callRemote(ctx, b.client.ListObjectVersions, input)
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
	var noncurrentMarkers []*remoteVersion
	for _, listed := range page.DeleteMarkers {
		marker := &remoteVersion{key: decodeKey(listed.Key), versionID: aws.ToString(listed.VersionId), isLatest: aws.ToBool(listed.IsLatest), isDeleteMarker: true}
		if marker.isLatest {
			versions = append(versions, marker)
		} else {
			noncurrentMarkers = append(noncurrentMarkers, marker)
		}
	}
	for _, listed := range page.Versions {
		versions = append(versions, &remoteVersion{
			key: decodeKey(listed.Key), versionID: aws.ToString(listed.VersionId), isLatest: aws.ToBool(listed.IsLatest),
			etag: trimETag(listed.ETag), size: aws.ToInt64(listed.Size),
		})
	}
	versions = append(versions, noncurrentMarkers...)
	slices.SortStableFunc(versions, func(a, b *remoteVersion) int { return strings.Compare(a.key, b.key) })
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
	version.header = awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).Header
	version.origin, _ = parseOrigin(version.header.Get(originHeader))
	return nil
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
func (b *RemoteBucket) putDeleteMarker(ctx context.Context, key, ifMatch string) error {
	if err := b.checkVersioning(ctx); err != nil {
		return err
	}
	input := &s3.DeleteObjectInput{Bucket: b.name, Key: &key}
	_, input.IfMatch = b.getConditions(&upload{ifMatch: ifMatch})
	_, err := callRemote(ctx, b.client.DeleteObject, input)
	if input.IfMatch != nil && getRemoteError(err).status == http.StatusNotImplemented { // Its uploads may still support conditions.
		input.IfMatch = nil
		_, err = callRemote(ctx, b.client.DeleteObject, input)
	}
	return err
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
		return translateError(ctx, err)
	}
	defer output.Body.Close()
	return consume(watchedReader{output.Body, timer}, aws.ToInt64(output.ContentLength))
}

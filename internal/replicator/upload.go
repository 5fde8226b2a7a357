package replicator

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/jobs"
)

const (
	maxPartsInFlight = 4
	maxPartAttempts  = 4
)

var errWrongETag = errors.New("the bytes do not match the ETag of the version")

// sendFunc uploads size bytes whose MD5 is digest.
type sendFunc func(body io.Reader, size int64, digest []byte) error

// upload describes a new version with the same ETag as an existing one.
type upload struct {
	key, etag string
	header    http.Header
	tags      url.Values
	// ifAbsent and ifMatch are the conditions on the current version.
	ifAbsent bool
	ifMatch  string
	// sendContent calls send with one part, or with the whole version if partNumber is zero.
	sendContent func(ctx context.Context, partNumber int, send sendFunc) error
}

// parseETag returns the digest of an ETag, and the count of its parts or zero.
func parseETag(etag string) (digest []byte, partCount int) {
	digestText, countText, _ := strings.Cut(etag, "-")
	digest, _ = hex.DecodeString(digestText) // The endpoint refuses a wrong digest.
	partCount, _ = strconv.Atoi(countText)
	return digest, min(max(partCount, 0), 10_000)
}

// withHeader sets header and tags as they are. The SDK's fields would reformat Expires.
func withHeader(header http.Header, tags url.Values) func(*s3.Options) {
	return s3.WithAPIOptions(func(stack *middleware.Stack) error {
		setHeader := func(ctx context.Context, input middleware.BuildInput, next middleware.BuildHandler) (middleware.BuildOutput, middleware.Metadata, error) {
			request := input.Request.(*smithyhttp.Request)
			maps.Copy(request.Header, header)
			if len(tags) > 0 {
				request.Header.Set("X-Amz-Tagging", strings.ReplaceAll(tags.Encode(), "+", "%20"))
			}
			return next.HandleBuild(ctx, input)
		}
		return stack.Build.Add(middleware.BuildMiddlewareFunc("SetHeader", setHeader), middleware.After)
	})
}

// withUnsignedPayload lets a body stream. The signed Content-MD5 protects it.
var withUnsignedPayload = s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)

// sendBody sends a request whose body is the argument of call.
func sendBody(ctx context.Context, body io.Reader, size int64, call func(ctx context.Context, body io.Reader) error) error {
	ctx, timer := startStallTimer(ctx)
	defer timer.stop()
	if size == 0 {
		return translateError(ctx, call(ctx, nil))
	}
	return translateError(ctx, call(ctx, watchedReader{body, timer}))
}

func (b *RemoteBucket) getConditions(u *upload) (ifNoneMatch, ifMatch *string) {
	switch {
	case b.lacksConditions.Load():
		return nil, nil
	case u.ifAbsent:
		return new("*"), nil
	case u.ifMatch != "":
		return nil, new(`"` + u.ifMatch + `"`)
	}
	return nil, nil
}

// putVersion returns the new version, without its header.
func (b *RemoteBucket) putVersion(ctx context.Context, u *upload) (*remoteVersion, error) {
	created := &remoteVersion{key: u.key, isLatest: true}
	var err error
	if _, partCount := parseETag(u.etag); partCount > 0 {
		err = b.putParts(ctx, u, created)
	} else {
		err = u.sendContent(ctx, 0, func(body io.Reader, size int64, digest []byte) error {
			return sendBody(ctx, body, size, func(ctx context.Context, body io.Reader) error {
				input := &s3.PutObjectInput{Bucket: b.name, Key: &u.key, Body: body, ContentLength: &size, ContentMD5: new(base64.StdEncoding.EncodeToString(digest))}
				input.ContentType = new(u.header.Get("Content-Type"))
				input.IfNoneMatch, input.IfMatch = b.getConditions(u)
				output, err := b.client.PutObject(ctx, input, withUnsignedPayload, withHeader(u.header, u.tags))
				if err == nil {
					created.versionID, created.etag = aws.ToString(output.VersionId), trimETag(output.ETag)
				}
				return err
			})
		})
	}
	if getRemoteError(err).status == http.StatusNotImplemented {
		b.lacksConditions.Store(true)
	}
	if err == nil && !created.isDurable() {
		err = fmt.Errorf("bucket %q: %w", *b.name, errUnversioned)
	}
	return created, err
}

func (b *RemoteBucket) putParts(ctx context.Context, u *upload, created *remoteVersion) (err error) {
	started, err := callRemote(ctx, b.client.CreateMultipartUpload, &s3.CreateMultipartUploadInput{Bucket: b.name, Key: &u.key}, withHeader(u.header, u.tags))
	if err != nil {
		return err
	}
	defer func() {
		if err != nil { // If this fails too, the endpoint's expiry of incomplete uploads frees the parts.
			_, _ = callRemote(ctx, b.client.AbortMultipartUpload, &s3.AbortMultipartUploadInput{Bucket: b.name, Key: &u.key, UploadId: started.UploadId})
		}
	}()
	expectedDigest, partCount := parseETag(u.etag)
	parts, digests := make([]types.CompletedPart, partCount), make([][]byte, partCount)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxPartsInFlight)
	for index := 0; index < partCount && groupContext.Err() == nil; index++ {
		group.Go(func() (err error) {
			parts[index], digests[index], err = b.putPart(groupContext, u, started.UploadId, index+1)
			return err
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	if actual := md5.Sum(slices.Concat(digests...)); !slices.Equal(actual[:], expectedDigest) {
		return errWrongETag
	}
	input := &s3.CompleteMultipartUploadInput{Bucket: b.name, Key: &u.key, UploadId: started.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts}}
	input.IfNoneMatch, input.IfMatch = b.getConditions(u)
	const completionTimeout = 10 * stallTimeout // Amazon can take minutes.
	completionContext, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	output, err := b.client.CompleteMultipartUpload(completionContext, input)
	if err == nil {
		created.versionID, created.etag = aws.ToString(output.VersionId), trimETag(output.ETag)
	}
	return translateError(completionContext, err)
}

// putPart repeats a failed part, so that one error does not restart a large upload.
func (b *RemoteBucket) putPart(ctx context.Context, u *upload, uploadID *string, partNumber int) (part types.CompletedPart, partDigest []byte, err error) {
	part.PartNumber = new(int32(partNumber))
	send := func(body io.Reader, size int64, digest []byte) error {
		partDigest = digest
		return sendBody(ctx, body, size, func(ctx context.Context, body io.Reader) error {
			output, err := b.client.UploadPart(ctx, &s3.UploadPartInput{
				Bucket: b.name, Key: &u.key, UploadId: uploadID, PartNumber: part.PartNumber,
				Body: body, ContentLength: &size, ContentMD5: new(base64.StdEncoding.EncodeToString(digest)),
			}, withUnsignedPayload)
			if err == nil {
				part.ETag = output.ETag
			}
			return err
		})
	}
	var backoff jobs.Backoff
	for attempt := 1; ; attempt++ {
		if err = u.sendContent(ctx, partNumber, send); err == nil || attempt == maxPartAttempts || !backoff.Wait(ctx) {
			return part, partDigest, err
		}
	}
}

package replicator

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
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
	created, err := b.sendUpload(ctx, u)
	if ifNoneMatch, ifMatch := b.getConditions(u); getRemoteError(err).status == http.StatusNotImplemented && cmp.Or(ifNoneMatch, ifMatch) != nil {
		unconditional := *u
		unconditional.ifAbsent, unconditional.ifMatch = false, ""
		if created, err = b.sendUpload(ctx, &unconditional); err == nil { // Any header can cause a 501.
			b.lacksConditions.Store(true)
		}
	}
	if err == nil && !created.isDurable() {
		err = fmt.Errorf("bucket %q: %w", *b.name, errUnversioned)
	}
	return created, err
}

// putRecord stores an empty object.
func (b *RemoteBucket) putRecord(ctx context.Context, key, suffix string) (*remoteVersion, error) {
	digest := md5.Sum(nil)
	return b.sendUpload(ctx, &upload{
		key: formatAlias(key) + suffix, header: addKeyTail(http.Header{"Content-Type": {defaultContentType}}, key),
		sendContent: func(_ context.Context, _ int, send sendFunc) error { return send(nil, 0, digest[:]) },
	})
}

func (b *RemoteBucket) sendUpload(ctx context.Context, u *upload) (*remoteVersion, error) {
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
	return created, err
}

// abortUpload leaves the parts to the endpoint's expiry of incomplete uploads if it fails.
func (b *RemoteBucket) abortUpload(ctx context.Context, key string, uploadID *string) {
	_, _ = callRemote(ctx, b.client.AbortMultipartUpload, &s3.AbortMultipartUploadInput{Bucket: b.name, Key: &key, UploadId: uploadID})
}

func (b *RemoteBucket) putParts(ctx context.Context, u *upload, created *remoteVersion) (err error) {
	started, err := callRemote(ctx, b.client.CreateMultipartUpload, &s3.CreateMultipartUploadInput{Bucket: b.name, Key: &u.key}, withHeader(u.header, u.tags), withValidXML)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			b.abortUpload(ctx, u.key, started.UploadId)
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
	output, err := b.client.CompleteMultipartUpload(completionContext, input, withValidXML)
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

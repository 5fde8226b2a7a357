package s3

import (
	"cmp"
	"errors"
	"hash"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/feed"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/policy"
	"github.com/tristore/tristore/internal/replicator"
)

// maxCopyAttempts bounds the repetitions of a copy whose source is replaced while it runs.
const maxCopyAttempts = 3

func (r *request) copyObject() error {
	r.copyVersionID = rand.Uint64()
	r.expectsVersionID = r.bucket.Versioning == clusterpb.Versioning_VERSIONING_ENABLED
	info, err := r.attemptCopy()
	for attemptCount := 1; attemptCount < maxCopyAttempts && r.canRepeatCopy(err); attemptCount++ {
		if errors.Is(err, object.ErrVersioningChanged) {
			r.expectsVersionID = !r.expectsVersionID
		}
		info, err = r.attemptCopy()
	}
	if errors.Is(err, object.ErrVersioningChanged) {
		return flow.ErrConcurrentChange
	}
	if err != nil {
		return err
	}
	r.setVersionHeader(&info)
	r.setExpirationHeader(&info)
	r.setEncryptionHeader(info.IsEncrypted)
	document := newXMLDocument("CopyObjectResult", 0)
	document.addLastModified(info.Modified)
	document.addETag(info.ETag)
	document.addObjectChecksum(info.Checksum, len(info.Parts))
	return r.writeXML(http.StatusOK, document)
}

// canRepeatCopy reports whether another attempt can succeed after err, and agree with the headers that were sent.
func (r *request) canRepeatCopy(err error) bool {
	return errors.Is(err, object.ErrConflict) && r.getEarlyHeader("x-amz-copy-source-version-id") == "" ||
		errors.Is(err, object.ErrVersioningChanged) && !r.hasSentKeepalive()
}

// attemptCopy copies one version of the source. A copy of the current or the null version onto its own key commits
// only if the key is unchanged, and otherwise returns object.ErrConflict: it would undo a later write.
func (r *request) attemptCopy() (info object.Info, err error) {
	requested, err := parseChecksumRequest(r.http.Header, checksum.None)
	if err != nil {
		return info, err
	}
	source, sourceAddress, err := r.getCopySource()
	if err != nil {
		return info, err
	}
	metadata, err := r.selectCopyMetadata(source)
	if err != nil {
		return info, err
	}
	if r.bucket.Replication != nil && sourceAddress.BucketID == r.bucket.Id {
		metadata.Headers = replicator.OmitOrigin(metadata.Headers)
	} else if r.bucket.Replication != nil {
		metadata.Headers = replicator.MarkClientOrigin(metadata.Headers)
	}
	algorithm := cmp.Or(requested.algorithm, source.Checksum.Algorithm)
	selectsNullVersion := sourceAddress == object.Address{BucketID: r.bucket.Id, Key: r.key, VersionID: object.NullVersionID}
	if sourceAddress == r.address() || selectsNullVersion {
		selfCopy := selfCopy{
			request: r, source: source, selectsNullVersion: selectsNullVersion, metadata: metadata, algorithm: algorithm,
			putConditions: object.Conditions{IfCurrent: source},
		}
		if err := selfCopy.checkChanges(); err != nil {
			return info, err
		}
		r.isCopyEncrypted = source.IsEncrypted || selfCopy.requestsEncryption()
		err = r.runWithKeepalive(func() (err error) {
			info, err = selfCopy.commitCopy()
			return err
		})
		return info, err
	}
	r.isCopyEncrypted = r.store.CanEncrypt()
	err = r.runWithKeepalive(func() error {
		return r.copyRange(source, byteRange{0, source.Size}, algorithm, func(content object.Content) (err error) {
			info, err = r.storeObject(content, metadata)
			return err
		})
	})
	return info, err
}

func (r *request) replacesMetadata() bool {
	return strings.EqualFold(r.getHeader("X-Amz-Metadata-Directive"), "REPLACE")
}

func (r *request) replacesTags() bool {
	return strings.EqualFold(r.getHeader("X-Amz-Tagging-Directive"), "REPLACE")
}

func (r *request) selectCopyMetadata(source *object.Object) (metadata object.Metadata, err error) {
	metadata = source.Metadata
	switch {
	case r.replacesMetadata():
		metadata, err = parseMetadata(r.http.Header)
		metadata.Tags = source.Metadata.Tags
	case r.getHeader("X-Amz-Website-Redirect-Location") != "":
		return metadata, errNotImplemented.withMessage("x-amz-website-redirect-location requires x-amz-metadata-directive: REPLACE.")
	}
	metadata.Headers = omitRestoredHeader(metadata.Headers) // The copy is a client's write.
	switch {
	case err != nil:
	case r.replacesTags():
		metadata.Tags, err = r.parseTaggingHeader(r.http.Header)
	case r.getHeader("X-Amz-Tagging") != "":
		err = errInvalidRequest.withMessage("x-amz-tagging on a copy requires x-amz-tagging-directive: REPLACE.")
	}
	if err == nil {
		err = r.requireTaggingRight(metadata.Tags)
	}
	if err == nil { // A copy does not inherit the lock of its source.
		metadata.Lock, err = r.parseLockHeaders(r.http.Header)
	}
	return metadata, err
}

func (r *request) copyPart() error {
	number, algorithm, err := r.parsePartTarget()
	if err != nil {
		return err
	}
	source, _, err := r.getCopySource()
	if err != nil {
		return err
	}
	selected, err := parseCopySourceRange(r.getHeader("X-Amz-Copy-Source-Range"), source.Size)
	if err != nil {
		return err
	}
	var part object.Part
	r.isCopyEncrypted = r.store.CanEncrypt()
	err = r.runWithKeepalive(func() error {
		return r.copyRange(source, selected, algorithm, func(content object.Content) (err error) {
			part, err = r.store.PutPart(r.ctx, r.address(), r.query.Get("uploadId"), number, content)
			return err
		})
	})
	if err != nil {
		return err
	}
	r.setEncryptionHeader(part.IsEncrypted)
	document := newXMLDocument("CopyPartResult", 0)
	document.addTime("LastModified", part.Modified)
	document.addETag(part.ETag)
	document.addPartChecksum(part.Checksum)
	return r.writeXML(http.StatusOK, document)
}

// getCopySource authorizes x-amz-copy-source, and returns that object if its conditions hold.
func (r *request) getCopySource() (source *object.Object, address object.Address, err error) {
	if r.http.ContentLength > 0 {
		return nil, address, errInvalidRequest.withMessage("A request with x-amz-copy-source cannot have a body.")
	}
	bucketName, address, err := r.authorizeCopySource()
	if err != nil {
		return nil, address, err
	}
	if source, err = r.store.Get(r.ctx, address); err != nil {
		err = r.hideAbsence(bucketName, address.Key, err)
		if _, isMarker := errors.AsType[*object.DeleteMarkerError](err); isMarker && address.VersionID != "" {
			return nil, address, errInvalidRequest.withMessage("The source version %s is a delete marker.", address.VersionID)
		}
		return nil, address, translateAbsentVersion(err, address)
	}
	if len(source.Metadata.Tags) > 0 && !r.query.Has("uploadId") && !r.replacesTags() {
		if err := r.requireSourceAction(bucketName, address, policy.GetObjectTagging); err != nil {
			return nil, address, err
		}
	}
	delete(r.writer.Header(), "x-amz-copy-source-version-id") // An earlier attempt may have had another source.
	if source.VersionID != object.NullVersionID || address.VersionID != "" {
		r.setHeader("x-amz-copy-source-version-id", source.VersionID)
	}
	if r.getCopySourceConditions().evaluate(&source.Info) != http.StatusOK {
		return nil, address, errPreconditionFailed
	}
	return source, address, nil
}

func (r *request) authorizeCopySource() (bucketName string, address object.Address, err error) {
	if bucketName, address.Key, address.VersionID, err = parseCopySource(r.getHeader("X-Amz-Copy-Source")); err != nil {
		return "", address, err
	}
	err = r.requireSourceAction(bucketName, address, policy.GetObject)
	address.BucketID = r.clusterMap.FindBucket(bucketName).GetId()
	return bucketName, address, err
}

func (r *request) requireSourceAction(bucketName string, address object.Address, action policy.Action) error {
	return r.requireCheck(func() error {
		bucket := r.clusterMap.FindBucket(bucketName)
		if bucket == nil {
			return errNoSuchBucket
		}
		return cmp.Or(r.checkVersionAction(bucket, address.Key, action, address.VersionID),
			r.checkExpectedOwner(bucket, r.getHeader("X-Amz-Source-Expected-Bucket-Owner")))
	})
}

func parseCopySource(header string) (bucketName, key, versionID string, err error) {
	escapedPath, versionID, hasVersionID := strings.Cut(header, "?versionId=")
	// As in S3, "+" is a space here. s5cmd relies on that.
	path, err := url.QueryUnescape(escapedPath)
	bucketName, key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || bucketName == "" || key == "" {
		return "", "", "", errInvalidArgument.withMessage("x-amz-copy-source is %.200q, expected a percent-encoded BUCKET/KEY.", header)
	}
	return bucketName, key, versionID, cmp.Or(validateKey(key), validateVersionID(versionID, hasVersionID))
}

// copyRange calls write with the selected bytes of source. A copy always writes new bytes (I5).
func (r *request) copyRange(source *object.Object, selected byteRange, algorithm checksum.Algorithm, write func(object.Content) error) error {
	if selected.length > object.MaxPutSize {
		return errInvalidRequest.withMessage("The source has %d bytes; one request copies at most %d. Use UploadPartCopy with ranges.",
			selected.length, object.MaxPutSize)
	}
	reader := r.store.OpenRange(r.ctx, source, selected.offset, selected.length)
	defer reader.Close()
	body := &copyBody{request: r, source: reader, algorithm: algorithm, hash: algorithm.New()}
	if body.hash != nil {
		body.source = io.TeeReader(reader, body.hash)
	}
	return write(object.Content{
		Client: r.identifyClient(), Body: body, Size: selected.length,
		VersionID: r.copyVersionID, ExpectsVersionID: new(r.expectsVersionID), Origin: feed.OriginCopy,
	})
}

// copyBody is an object.Body of bytes that were verified when they were read from storage.
type copyBody struct {
	request   *request
	source    io.Reader
	algorithm checksum.Algorithm
	hash      hash.Hash
}

// Read implements io.Reader.
func (b *copyBody) Read(output []byte) (int, error) { return b.source.Read(output) }

// Finish implements object.Body.
func (b *copyBody) Finish() (checksum.Value, error) {
	if err := b.request.confirmAccess(); err != nil || b.hash == nil {
		return checksum.Value{}, err
	}
	return checksum.Value{Algorithm: b.algorithm, Digest: b.hash.Sum(nil)}, nil
}

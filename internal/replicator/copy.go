package replicator

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/object"
)

const defaultContentType = "binary/octet-stream"

var (
	errVanished      = errors.New("the version no longer exists")
	errUnreadable    = errors.New("the version cannot be read")
	errSingleVersion = errors.New("the target keeps only one version of this key")
	errCycle         = errors.New("the version is a copy from this bucket; remove its metadata tristore-origin if the replication has no cycle")
)

func (r *replication) getIdentity(entry object.ListEntry) versionIdentity {
	return versionIdentity{bucketID: r.bucket.Id, versionID: entry.VersionID, modifiedMs: entry.Modified.UnixMilli(), etag: entry.ETag}
}

func (r *replication) makeOrigin(entry object.ListEntry) origin {
	return origin{versionIdentity: r.getIdentity(entry), incarnation: r.incarnation, number: entry.GetVersionNumber()}
}

// readSource returns errVanished if entry was deleted, or is a null version that was replaced.
func (r *replication) readSource(ctx context.Context, entry object.ListEntry) (*object.Object, error) {
	version, err := r.Store.Get(ctx, object.Address{BucketID: r.bucket.Id, Key: entry.Key, VersionID: entry.VersionID})
	if errors.Is(err, object.ErrNoSuchKey) || err == nil && (version.ETag != entry.ETag || !version.Modified.Equal(entry.Modified)) {
		return nil, errVanished
	}
	return version, err
}

func encodeTags(tags []*clusterpb.Tag) url.Values {
	encoded := url.Values{}
	for _, tag := range tags {
		encoded.Set(tag.Key, tag.Value)
	}
	return encoded
}

// copyVersion uploads entry on the condition that current, which may be nil, is the target's current version. It returns
// the copy and its tags, or nil if the version is gone or matches no rule.
func (w *worker) copyVersion(ctx context.Context, entry object.ListEntry, source origin, current *remoteVersion) (*remoteVersion, url.Values, error) {
	version, err := w.readSource(ctx, entry)
	if err != nil {
		return nil, nil, w.skipVanished(err)
	}
	rule := w.findRule(entry.Key, version.Metadata.Tags)
	if rule == nil {
		return nil, nil, nil
	}
	if current != nil && isNullVersionID(current.versionID) && w.isCopy(current) && entry.VersionID != object.NullVersionID {
		return nil, nil, errSingleVersion
	}
	header := http.Header{"Content-Type": {cmp.Or(version.Metadata.ContentType, defaultContentType)}}
	for _, stored := range version.Metadata.Headers {
		header.Set(stored.Name, stored.Value)
	}
	formerOrigins := header[originHeader]
	if hasOriginIn(header.Get(originHeader), w.bucket.Id) {
		return nil, nil, errCycle
	}
	header.Set(originHeader, strings.Join(append([]string{source.String()}, formerOrigins...), ","))
	if rule.StorageClass != "" {
		header.Set("X-Amz-Storage-Class", rule.StorageClass)
	}
	u := &upload{key: entry.Key, etag: entry.ETag, header: header, tags: encodeTags(version.Metadata.Tags), ifAbsent: current == nil}
	if current != nil {
		u.ifMatch = current.etag // It is empty for a delete marker.
	}
	u.sendContent = func(ctx context.Context, partNumber int, send sendFunc) error {
		return w.sendSource(ctx, version, partNumber, send)
	}
	created, err := w.target.putVersion(ctx, u)
	if err != nil {
		return nil, nil, w.skipVanished(err)
	}
	created.origin = &source
	w.task.AddCount("copied_versions", 1)
	w.task.AddCount("copied_bytes", entry.Size)
	return created, u.tags, nil
}

// skipVanished counts a version that was deleted before its copy, and returns any other error.
func (w *worker) skipVanished(err error) error {
	if !errors.Is(err, errVanished) {
		return err
	}
	w.task.AddCount("vanished_versions", 1)
	return nil
}

// sendSource reads a part twice, because the index has no MD5 of it, and a target with Object Lock requires one in the request's header.
func (r *replication) sendSource(ctx context.Context, version *object.Object, partNumber int, send sendFunc) error {
	digest, _ := parseETag(version.ETag)
	offset, size := int64(0), version.Size
	if partNumber > 0 {
		for _, part := range version.Parts[:partNumber-1] {
			offset += part.Size
		}
		size = version.Parts[partNumber-1].Size
		hash := md5.New()
		if err := r.Store.WriteRange(ctx, hash, version, offset, size); err != nil {
			return translateReadError(err)
		}
		digest = hash.Sum(nil)
	}
	reader, writer := io.Pipe()
	readResult := make(chan error, 1)
	go func() {
		err := r.Store.WriteRange(ctx, writer, version, offset, size)
		writer.CloseWithError(err)
		readResult <- err
	}()
	err := send(reader, size, digest)
	reader.Close()
	if readErr := <-readResult; err != nil && readErr != nil && !errors.Is(readErr, io.ErrClosedPipe) {
		return translateReadError(readErr)
	}
	return err
}

func translateReadError(err error) error {
	if errors.Is(err, object.ErrConflict) {
		return errVanished
	}
	return fmt.Errorf("%w: %w", errUnreadable, err)
}

// synchronizeTags gives copied the tags of entry. It reads those again after each write, because another task may have
// written newer ones meanwhile.
func (w *worker) synchronizeTags(ctx context.Context, entry object.ListEntry, copied *remoteVersion, copiedTags url.Values) (err error) {
	if copiedTags == nil {
		if copiedTags, err = w.target.readTags(ctx, copied); err != nil {
			return err
		}
	}
	for {
		version, err := w.readSource(ctx, entry)
		if errors.Is(err, errVanished) {
			return nil
		}
		if err != nil {
			return err
		}
		tags := encodeTags(version.Metadata.Tags)
		if tags.Encode() == copiedTags.Encode() {
			return nil
		}
		if err := w.target.writeTags(ctx, copied, tags); err != nil {
			return err
		}
		w.task.AddCount("retagged_versions", 1)
		copiedTags = tags
	}
}

// hasSameBytes also returns true for a version that is gone, and for a copy in an archive class.
func (w *worker) hasSameBytes(ctx context.Context, entry object.ListEntry, copied *remoteVersion) (bool, error) {
	sourceHash, targetHash := sha256.New(), sha256.New()
	version, err := w.readSource(ctx, entry)
	if err == nil {
		if err = w.Store.WriteRange(ctx, sourceHash, version, 0, version.Size); err != nil {
			err = translateReadError(err)
		}
	}
	if err == nil {
		err = w.target.readContent(ctx, copied, 0, func(body io.Reader, _ int64) error {
			_, err := io.Copy(targetHash, body)
			return err
		})
	}
	if errors.Is(err, errVanished) || getRemoteError(err).code == "InvalidObjectState" {
		return true, nil
	}
	if err == nil {
		w.task.AddCount("compared_bytes", entry.Size)
	}
	return bytes.Equal(sourceHash.Sum(nil), targetHash.Sum(nil)), err
}

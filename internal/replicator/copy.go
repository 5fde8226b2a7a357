package replicator

import (
	"context"
	"errors"
	"net/http"
	"net/url"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/policy"
)

var (
	errVanished      = errors.New("the version no longer exists")
	errUnreadable    = errors.New("the version cannot be read")
	errSingleVersion = errors.New("the target keeps only one version of this key")
	errCycle         = errors.New("the version is a copy from this bucket; remove its metadata tristore-origin if the replication has no cycle")
)

func (r *replication) getIdentity(entry object.ListEntry) versionIdentity {
	return versionIdentity{bucketID: r.bucket.Id, versionID: entry.VersionID, modifiedMs: entry.Modified.UnixMilli(), etag: entry.ETag}
}

// makeOrigin precedes the read of entry for its copy.
func (r *replication) makeOrigin(entry object.ListEntry) origin {
	source := origin{versionIdentity: r.getIdentity(entry), incarnation: r.incarnation, number: entry.GetVersionNumber()}
	if source.number == 0 {
		source.readMs = r.Source.Map().Header.ClockHistory.RevertSteps(r.Now(), 0).UnixMilli()
	}
	return source
}

// readSource returns errVanished if entry was deleted, or is a null version that was replaced.
func (r *replication) readSource(ctx context.Context, entry object.ListEntry) (*object.Object, error) {
	version, err := r.Store.Get(ctx, object.Address{BucketID: r.bucket.Id, Key: entry.Key, VersionID: entry.VersionID})
	if errors.Is(err, object.ErrNoSuchKey) || err == nil && (version.ETag != entry.ETag || !version.Modified.Equal(entry.Modified)) {
		return nil, errVanished
	}
	if errors.Is(err, encryption.ErrAuthentication) {
		return nil, translateReadError(err)
	}
	return version, err
}

func ignoreVanished(err error) error {
	if errors.Is(err, errVanished) {
		return nil
	}
	return err
}

// hasOtherHeaderDigest reports whether copied is of an earlier null version with the date and the ETag of version.
func hasOtherHeaderDigest(version *object.Object, copied *remoteVersion) bool {
	return copied.origin.isExplicit() && copied.origin.headerDigest != computeHeaderDigest(getSourceHeaders(version))
}

func encodeTags(tags []*clusterpb.Tag) url.Values {
	encoded := url.Values{}
	for _, tag := range tags {
		encoded.Set(tag.Key, tag.Value)
	}
	return encoded
}

// selectsVersion is false for a version that matches no rule, and for one that a replication of the target has written.
func (w *worker) selectsVersion(ctx context.Context, key string, version *object.Object) (bool, error) {
	if w.findRule(key, version.Metadata.Tags) == nil {
		return false, nil
	}
	if isReservedName(key) {
		isTwoWay, err := w.isTwoWay(ctx)
		return !isTwoWay && err == nil, err
	}
	origins := getSourceHeaders(version).Get(originHeader)
	if first, _ := parseOrigin(origins); first == nil || !first.isOfKey(key) || first.etag != version.ETag || first.isRepeatedByClient || w.returnsCopies {
		return true, nil
	}
	return w.traits.bucketID == 0 || !hasOriginIn(origins, w.traits.bucketID), nil
}

// checkPolicy precedes each request that sends the content or the tags of key to the target.
func (r *replication) checkPolicy(key string) error {
	return r.policyChecker.CheckActions(r.Source.Map().Buckets[r.bucket.Id], key, policy.ReplicatedReads...)
}

// copyRequest describes a new copy of entry.
type copyRequest struct {
	entry object.ListEntry
	// name is the key or its alias, and current is its current version or delete marker at the target, or nil.
	name    string
	current *remoteVersion
	source  origin
	// mustPack is the argument of encodeHeaders.
	mustPack bool
}

// checkCycle returns errCycle if origins name the source bucket. The mark of a client's upload lifts that only in a
// two-way replication, because another program that returns the target's copies is a client too.
func (w *worker) checkCycle(ctx context.Context, origins string) error {
	if !hasOriginIn(origins, w.bucket.Id) || w.returnsCopies {
		return nil
	}
	if first, _ := parseOrigin(origins); first.isRepeatedByClient {
		if isTwoWay, err := w.isTwoWay(ctx); isTwoWay || err != nil {
			return err
		}
	}
	return errCycle
}

// copyVersion uploads version on the condition that the target's current version is unchanged. It returns the copy and
// its tags, or nil if the version is gone or not selected.
func (w *worker) copyVersion(ctx context.Context, version *object.Object, request copyRequest) (*remoteVersion, url.Values, error) {
	entry, source, current := request.entry, request.source, request.current
	if isSelected, err := w.selectsVersion(ctx, entry.Key, version); !isSelected {
		return nil, nil, err
	}
	if err := w.checkPolicy(entry.Key); err != nil {
		return nil, nil, err
	}
	stored := getSourceHeaders(version)
	cycleErr := w.checkCycle(ctx, stored.Get(originHeader))
	switch {
	case current != nil && isNullVersionID(current.versionID) && current.origin != nil && current.isDurable() && entry.VersionID != object.NullVersionID:
		return nil, nil, errSingleVersion
	case cycleErr != nil:
		return nil, nil, cycleErr
	case w.writesExplicitOrigins():
		source.keyDigest, source.headerDigest = computeDigest(entry.Key), computeHeaderDigest(stored)
	default:
		source.keyDigest, source.headerDigest, source.readMs, source.revision, source.positionMs, source.disownsAmbiguous = "", "", 0, 0, 0, false
	}
	u := &upload{key: request.name, etag: entry.ETag, tags: encodeTags(version.Metadata.Tags), ifAbsent: current == nil || current.isDeleteMarker}
	if !u.ifAbsent {
		u.ifMatch = current.etag
	}
	u.sendContent = func(ctx context.Context, partNumber int, send sendFunc) error {
		return w.sendSource(ctx, version, partNumber, send)
	}
	put := func(header http.Header) (*remoteVersion, error) {
		if storageClass := w.findRule(entry.Key, version.Metadata.Tags).StorageClass; storageClass != "" {
			header.Set("X-Amz-Storage-Class", storageClass)
		}
		if w.traits.bucketID != 0 {
			header.Set(CopyHeader, "true")
		}
		if u.header = header; request.name != entry.Key {
			addKeyTail(header, entry.Key)
		}
		return w.target.putVersion(ctx, u)
	}
	created, err := put(encodeHeaders(stored, &source, request.mustPack))
	if getRemoteError(err).status == http.StatusBadRequest && !isNameRefused(err) && u.header.Get(packedHeader) != stored.Get(packedHeader) { // The target may have a lower limit.
		created, err = put(addOrigin(stored, &source))
	}
	if err != nil {
		return nil, nil, w.skipVanished(err)
	}
	created.origin, created.isIntact = &source, true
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

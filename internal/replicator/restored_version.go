package replicator

import (
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"strings"

	"github.com/tristore/tristore/internal/object"
)

const (
	// BucketIDHeader has a bucket's ID in hexadecimal, in a gateway's response to GetBucketVersioning. It also shows that
	// the gateway stores RestoredHeader.
	BucketIDHeader = "X-Tristore-Bucket-Id"
	// RestoredHeader has the origin of the copy from which a version was restored. A gateway stores it beside the user
	// metadata, and gives it to no copy of that version, so a client's write never has it.
	RestoredHeader = object.RestoredHeader
	// restoredMetadataHeader replaces RestoredHeader at any other endpoint. It has a digest of the key and the origin.
	restoredMetadataHeader = "X-Amz-Meta-Tristore-Restored"
	currentSuffix          = ",current"
)

// restoredFrom is the value of RestoredHeader.
type restoredFrom struct {
	*origin
	// isCurrent means that the restoration adds nothing above this version.
	isCurrent bool
}

func computeRestoredDigest(key string, source *origin) string {
	return computeDigest(source.computeDigest() + key)
}

// computeRestoredIDPrefix returns the beginning of the ID that a gateway gives to a version which is restored from a copy of source.
func computeRestoredIDPrefix(source versionIdentity) string {
	return hex.EncodeToString(new(sha256.Sum256([]byte(source.computeDigest())))[:])[:object.VersionIDPrefixLength]
}

func (r restoredFrom) addHeader(header http.Header, key string, traits *endpointTraits) {
	value := r.String() + object.VersionIDField + computeRestoredIDPrefix(r.versionIdentity)
	switch {
	case traits.bucketID == 0:
		header.Set(restoredMetadataHeader, computeRestoredDigest(key, r.origin))
	case r.isCurrent:
		header.Set(RestoredHeader, value+currentSuffix)
	default:
		header.Set(RestoredHeader, value)
	}
}

// parseRestoredFrom returns no origin unless value fits a version with key and etag.
func parseRestoredFrom(value, key, etag string) restoredFrom {
	if parsed, _ := parseOrigin(value); parsed != nil && parsed.isOfKey(key) && parsed.etag == etag {
		return restoredFrom{parsed, strings.HasSuffix(value, currentSuffix)}
	}
	return restoredFrom{}
}

func getRestoredFrom(key string, version *object.Object) restoredFrom {
	for _, stored := range version.Metadata.Headers {
		if stored.Name == RestoredHeader {
			return parseRestoredFrom(stored.Value, key, version.ETag)
		}
	}
	return restoredFrom{}
}

// isRestoredFrom reports whether a restoration has written v, whose header was read, from a copy of source.
func (v *remoteVersion) isRestoredFrom(source *origin) bool {
	if value := v.header.Get(RestoredHeader); value != "" {
		parsed := parseRestoredFrom(value, v.key, v.etag)
		return parsed.origin != nil && parsed.versionIdentity == source.versionIdentity
	}
	return v.header.Get(restoredMetadataHeader) == computeRestoredDigest(v.key, source)
}

// isOriginalOf reports whether v is the source version itself. A null version has only its date as an identity.
func (v *remoteVersion) isOriginalOf(source *origin) bool {
	return v.versionID == source.versionID && v.etag == source.etag &&
		(!isNullVersionID(v.versionID) || v.modified.UnixMilli() == source.modifiedMs || v.modified.UnixMilli() == source.modifiedMs/1000*1000)
}

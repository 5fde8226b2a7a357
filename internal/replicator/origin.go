package replicator

import (
	"cmp"
	"fmt"
	"strings"
)

// originHeader has the origin of a copy. If the source version had that header, its value follows after a comma.
const originHeader = "X-Amz-Meta-Tristore-Origin"

const (
	originFormat = "%x %d %d %s %d %s"
	gapSuffix    = " gap"
)

// versionIdentity tells the versions of a key apart, also the null versions that have replaced each other.
type versionIdentity struct {
	bucketID   uint64
	versionID  string
	modifiedMs int64
	etag       string
}

// origin is the source version of a copy.
type origin struct {
	versionIdentity
	// incarnation orders the versions before number does, because a metadata recovery reuses version numbers. It is that of the
	// source cluster when it wrote the copy, but at most that of the copy of any newer version.
	incarnation uint64
	// number orders the versions of a key. It is zero in an unversioned bucket.
	number uint64
	// followsGap means that an older version could not be copied before this one. The target stores that with the copy,
	// because the task may end before it has retried the key or stored its failure.
	followsGap bool
}

func (o origin) String() string {
	text := fmt.Sprintf(originFormat, o.bucketID, o.incarnation, o.number, o.versionID, o.modifiedMs, o.etag)
	if o.followsGap {
		text += gapSuffix
	}
	return text
}

// parseOrigin returns the first origin of a header's value, or nil, and the remainder of that value.
func parseOrigin(value string) (_ *origin, remainder string) {
	first, remainder, _ := strings.Cut(value, ",")
	var o origin
	first, o.followsGap = strings.CutSuffix(first, gapSuffix)
	if _, err := fmt.Sscanf(first, originFormat, &o.bucketID, &o.incarnation, &o.number, &o.versionID, &o.modifiedMs, &o.etag); err != nil {
		return nil, value
	}
	return &o, remainder
}

// hasOriginIn reports whether a header's value names a version of the bucket.
func hasOriginIn(value string, bucketID uint64) bool {
	for parsed, remainder := parseOrigin(value); parsed != nil; parsed, remainder = parseOrigin(remainder) {
		if parsed.bucketID == bucketID {
			return true
		}
	}
	return false
}

// compareOrigins orders the versions of a key, oldest first. Those that compare equal were copied in their order.
func compareOrigins(a, b *origin) int {
	return cmp.Or(cmp.Compare(a.bucketID, b.bucketID), cmp.Compare(a.incarnation, b.incarnation), cmp.Compare(a.number, b.number))
}

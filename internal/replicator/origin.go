package replicator

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tristore/tristore/internal/object"
)

// originHeader has the origin of a copy. If the source version had that header, its value follows after a comma.
const originHeader = "X-Amz-Meta-Tristore-Origin"

// OmitOrigin returns the stored headers for a client's copy of a version within a replicated bucket. With the
// origin, a replication in each direction would take that copy for its own write.
func OmitOrigin(headers []object.Header) []object.Header {
	return slices.DeleteFunc(slices.Clone(headers), func(header object.Header) bool { return strings.EqualFold(header.Name, originHeader) })
}

const (
	originFormat     = "%x %d %d %s %d %s"
	originFieldCount = 6
	gapSuffix        = " gap"
	clientField      = "c"
	digestLength     = 8
	readTimeBase     = 36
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

	// The remaining fields need release.ExplicitOrigins.
	keyDigest, headerDigest string
	// readMs orders the versions with the number zero. It is the elapsed time at which the version was read for this copy,
	// and exceeds that of every copy that the writer had seen.
	readMs int64
	// revision exceeds that of every copy of the same version that this one supersedes.
	revision uint64
	// isRepeatedByClient is the mark of MarkClientOrigin. It describes one upload, so String omits it.
	isRepeatedByClient bool
	// positionMs replaces modifiedMs in the order among the versions of other source buckets, if it is greater.
	positionMs int64
	// disownsAmbiguous means that every version which the source had of the key has an explicit copy, and that the others may be of another key.
	disownsAmbiguous bool
}

// computeDigest returns 48 bits of a hash, in digestLength characters.
func computeDigest(text string) string {
	sum := sha256.Sum256([]byte(text))
	return base64.RawURLEncoding.EncodeToString(sum[:6])
}

func (o origin) String() string {
	text := fmt.Sprintf(originFormat, o.bucketID, o.incarnation, o.number, o.versionID, o.modifiedMs, o.etag)
	if o.isExplicit() {
		text += " k" + o.keyDigest + " h" + o.headerDigest
	}
	if o.readMs != 0 {
		text += " t" + strconv.FormatInt(o.readMs, readTimeBase)
	}
	if o.revision != 0 {
		text += " r" + strconv.FormatUint(o.revision, 10)
	}
	if o.positionMs > o.modifiedMs {
		text += " p" + strconv.FormatInt(o.positionMs, readTimeBase)
	}
	if o.disownsAmbiguous {
		text += " m"
	}
	if o.followsGap {
		text += gapSuffix
	}
	return text
}

// isExplicit reports whether o has the fields of release.ExplicitOrigins.
func (o *origin) isExplicit() bool { return o.keyDigest != "" }

// isOfKey is also true for an origin that names no key.
func (o *origin) isOfKey(key string) bool {
	return !o.isExplicit() || o.keyDigest == computeDigest(key)
}

// parseOrigin returns the first origin of a header's value, or nil, and the remainder of that value.
func parseOrigin(value string) (_ *origin, remainder string) {
	first, remainder, _ := strings.Cut(value, ",")
	var o origin
	first, o.followsGap = strings.CutSuffix(first, gapSuffix)
	_, err := fmt.Sscanf(first, originFormat, &o.bucketID, &o.incarnation, &o.number, &o.versionID, &o.modifiedMs, &o.etag)
	for index, field := range strings.Fields(first) {
		switch {
		case err != nil || index < originFieldCount:
		case field[0] == 'k':
			o.keyDigest = field[1:]
		case field[0] == 'h':
			o.headerDigest = field[1:]
		case field[0] == 't':
			o.readMs, err = strconv.ParseInt(field[1:], readTimeBase, 64)
		case field[0] == 'p':
			o.positionMs, err = strconv.ParseInt(field[1:], readTimeBase, 64)
		case field == clientField:
			o.isRepeatedByClient = true
		case field == "m":
			o.disownsAmbiguous = true
		case field[0] == 'r':
			o.revision, err = strconv.ParseUint(field[1:], 10, 64)
		}
	}
	if err != nil {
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

// compareOrigins orders the versions of a key in one bucket, oldest first. Those that compare equal were copied in their order.
func compareOrigins(a, b *origin) int {
	return cmp.Or(cmp.Compare(a.incarnation, b.incarnation), cmp.Compare(a.number, b.number), cmp.Compare(a.readMs, b.readMs))
}

func (i versionIdentity) computeDigest() string {
	return computeDigest(fmt.Sprint(i.bucketID, " ", i.versionID, " ", i.modifiedMs, " ", i.etag))
}

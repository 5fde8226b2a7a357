package replicator

import (
	"encoding/base32"
	"slices"
	"strconv"
	"strings"
)

// A reserved name is reservedPrefix, a source key in base32, "-", and a suffix. Reserved names sort as their keys do.
// Without a suffix it is the key's alias, which has the copies if the target cannot store them under the key itself.
// Otherwise it is a record: an empty object whose name states a fact about the key.
const (
	reservedPrefix = ".tristore-keys/"
	// maxSegmentLength leaves room for a suffix in a file name of 255 bytes.
	maxSegmentLength = 192
	maxSuffixLength  = 40
	maxNameLength    = 1024
)

// The suffixes of records.
const (
	// doubtRecord states that a request for a delete marker had an unknown outcome. A marker then counts only with a deletedRecord.
	doubtRecord = "doubt"
	// deletedRecord and the digest of a copy state that the key was deleted after that copy.
	deletedRecord = "deleted-"
	// restoredRecord, the result of computeRestorationDigest and a version ID state that the version was restored from that copy.
	restoredRecord = "restored-"
)

var nameEncoding = base32.NewEncoding("0123456789abcdefghijklmnopqrstuv").WithPadding(base32.NoPadding)

func formatEncodedName(encoded string) string {
	var segments []string
	for segment := range slices.Chunk([]byte(encoded), maxSegmentLength) {
		segments = append(segments, string(segment))
	}
	return reservedPrefix + strings.Join(segments, "/")
}

func formatAlias(key string) string {
	return formatEncodedName(nameEncoding.EncodeToString([]byte(key))) + "-"
}

// formatReservedPrefix returns a prefix of the reserved names of all keys that begin with prefix.
func formatReservedPrefix(prefix string) string {
	const bitsPerCharacter = 5
	return formatEncodedName(nameEncoding.EncodeToString([]byte(prefix))[:8*len(prefix)/bitsPerCharacter])
}

// parseReservedName returns an empty key for any other name.
func parseReservedName(name string) (key, suffix string) {
	rest, isReserved := strings.CutPrefix(name, reservedPrefix)
	if !isReserved {
		return "", ""
	}
	encoded, suffix, _ := strings.Cut(rest, "-")
	decoded, err := nameEncoding.DecodeString(strings.ReplaceAll(encoded, "/", ""))
	if err != nil || formatAlias(string(decoded))+suffix != name {
		return "", ""
	}
	return string(decoded), suffix
}

func isReservedName(name string) bool {
	key, _ := parseReservedName(name)
	return key != ""
}

func formatDeletedRecord(copied *remoteVersion) string {
	return deletedRecord + computeDigest(copied.origin.String())
}

// computeRestorationDigest includes the bucket that has the restored version, so that its record binds no other source of the target.
func computeRestorationDigest(identity versionIdentity, bucketID uint64) string {
	return computeDigest(identity.computeDigest() + strconv.FormatUint(bucketID, 16))
}

func formatRestoredRecord(identity versionIdentity, bucketID uint64, versionID string) string {
	return restoredRecord + computeRestorationDigest(identity, bucketID) + versionID
}

package replicator

import (
	"crypto/sha256"
	"encoding/base32"
	"slices"
	"strconv"
	"strings"
)

// A reserved name is reservedPrefix, a source key in base32, "-", and a suffix. Reserved names sort as their keys do.
// Without a suffix it is the key's alias, which has the copies if the target cannot store them under the key itself.
// Otherwise it is a record: an empty object whose name states a fact about the key.
//
// The name of a long key has only its first maxEncodedBytes, hashSeparator and a hash. Those of one such beginning sort by
// their hashes, and each object under them has the rest of its key in keyTailHeader.
const (
	reservedPrefix = ".tristore-keys/"
	// maxSegmentLength leaves room for a suffix in a file name of 255 bytes.
	maxSegmentLength = 192
	maxNameLength    = 1024
	// maxEncodedBytes leaves 75 bytes of maxNameLength for a suffix.
	maxEncodedBytes = 560
	hashSeparator   = "_"
	keyHashBytes    = 20
)

// The suffixes of records.
const (
	// doubtRecord states that a request for a delete marker had an unknown outcome. A marker then counts only with a deletedRecord.
	doubtRecord = "doubt"
	// deletedRecord, the digest of a copy and its position state that the key was deleted after that copy.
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

func truncateKey(key string) string { return key[:min(len(key), maxEncodedBytes)] }

// formatKeyName returns the part of a reserved name that encodes key, or its beginning.
func formatKeyName(key string) string {
	return formatEncodedName(nameEncoding.EncodeToString([]byte(truncateKey(key))))
}

func formatAlias(key string) string {
	if len(key) <= maxEncodedBytes {
		return formatKeyName(key) + "-"
	}
	hash := sha256.Sum256([]byte(key))
	return formatKeyName(key) + hashSeparator + nameEncoding.EncodeToString(hash[:keyHashBytes]) + "-"
}

// formatReservedPrefix returns a prefix of the reserved names of all keys that begin with prefix.
func formatReservedPrefix(prefix string) string {
	const bitsPerCharacter = 5
	prefix = truncateKey(prefix)
	return formatEncodedName(nameEncoding.EncodeToString([]byte(prefix))[:8*len(prefix)/bitsPerCharacter])
}

// parseReservedName returns an empty key for any other name, and only the beginning of a long key.
func parseReservedName(name string) (key, suffix string) {
	rest, isReserved := strings.CutPrefix(name, reservedPrefix)
	if !isReserved {
		return "", ""
	}
	encoded, suffix, hasSuffix := strings.Cut(rest, "-")
	encoded, hash, isLong := strings.Cut(encoded, hashSeparator)
	decoded, err := nameEncoding.DecodeString(strings.ReplaceAll(encoded, "/", ""))
	if err != nil || !hasSuffix || formatKeyName(string(decoded)) != reservedPrefix+encoded ||
		isLong && (len(decoded) != maxEncodedBytes || len(hash) != nameEncoding.EncodedLen(keyHashBytes)) {
		return "", ""
	}
	return string(decoded), suffix
}

// isNameOfLongKey reports whether name is a reserved name with a hash.
func isNameOfLongKey(name string) bool {
	key, suffix := parseReservedName(name)
	return len(key) == maxEncodedBytes && name != formatAlias(key)+suffix
}

func isReservedName(name string) bool {
	key, _ := parseReservedName(name)
	return key != ""
}

func formatDeletedRecord(copied *remoteVersion) string {
	return deletedRecord + computeDigest(copied.origin.String()) + strconv.FormatInt(max(copied.origin.modifiedMs, copied.origin.positionMs), readTimeBase)
}

// computeRestorationDigest includes the bucket that has the restored version, so that its record binds no other source of the target.
func computeRestorationDigest(identity versionIdentity, bucketID uint64) string {
	return computeDigest(identity.computeDigest() + strconv.FormatUint(bucketID, 16))
}

func formatRestoredRecord(identity versionIdentity, bucketID uint64, versionID string) string {
	return restoredRecord + computeRestorationDigest(identity, bucketID) + versionID
}

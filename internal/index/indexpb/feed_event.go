package indexpb

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// DecodeFeedSummary returns the fields that a FeedEvent takes from the stored form of an Object, without decoding the rest.
func DecodeFeedSummary(row []byte) (summary ListEntry, versionID uint64, err error) {
	const fieldVersionID = fieldChecksumType + 1
	if err := checkRowVersion(row); err != nil {
		return summary, 0, err
	}
	size, err := summary.decodeSummary(row[1:])
	if rest := row[1+size:]; len(rest) > 8 && uint64(rest[0]) == protowire.EncodeTag(fieldVersionID, protowire.Fixed64Type) {
		versionID = binary.LittleEndian.Uint64(rest[1:])
	}
	return summary, versionID, err
}

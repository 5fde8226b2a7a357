package indexpb

import (
	"encoding/binary"
	"encoding/hex"

	"google.golang.org/protobuf/encoding/protowire"
)

// Selector returns the S3 version ID of the object.
func (o *Object) Selector() *VersionSelector {
	if !o.HasVersionId {
		return &VersionSelector{}
	}
	return &VersionSelector{HasVersionId: true, VersionId: o.VersionId}
}

// NullVersionID is the text form of the null version's ID. That of any other is 16 hexadecimal digits.
const NullVersionID = "null"

// FormatVersionID returns the text form of the object's S3 version ID.
func (o *Object) FormatVersionID() string {
	if !o.HasVersionId {
		return NullVersionID
	}
	return hex.EncodeToString(binary.BigEndian.AppendUint64(make([]byte, 0, 8), o.VersionId))
}

// ParseVersionID returns nil for text that FormatVersionID cannot have returned.
func ParseVersionID(text string) *VersionSelector {
	if text == NullVersionID {
		return &VersionSelector{}
	}
	id, err := hex.DecodeString(text)
	if err != nil || len(id) != 8 || hex.EncodeToString(id) != text {
		return nil
	}
	return &VersionSelector{HasVersionId: true, VersionId: binary.BigEndian.Uint64(id)}
}

// AppendVersionFields sets VersionNumber and HasVersionId in the stored form of an Object without decoding it.
func AppendVersionFields(row []byte, versionNumber uint64, hasVersionID bool) []byte {
	const fieldVersionNumber, fieldHasVersionID = 21, 22
	row = protowire.AppendVarint(protowire.AppendTag(row, fieldVersionNumber, protowire.VarintType), versionNumber)
	return protowire.AppendVarint(protowire.AppendTag(row, fieldHasVersionID, protowire.VarintType), protowire.EncodeBool(hasVersionID))
}

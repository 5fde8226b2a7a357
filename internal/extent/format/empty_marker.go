package format

import "github.com/tristore/tristore/internal/buffer"

// An empty marker records on the data drives that content without bytes was uploaded, so that a metadata recovery can
// list it. It is a record of one byte, whose checksum seed follows from its version ID. No index row refers to it, so
// everything except that listing treats it as garbage.

func computeMarkerSeed(versionID uint64) uint32 { return uint32(versionID ^ versionID>>32) }

// NewEmptyMarker returns the marker of owner. The caller releases its data.
func NewEmptyMarker(owner Owner) Record {
	data := buffer.Get(1)
	data.Bytes[0] = 0
	return Record{Owner: owner, Data: data, Checksums: ComputeChecksumsWithSeed(data.Bytes, computeMarkerSeed(owner.VersionID))}
}

// IsEmptyMarker also holds for one in 2^32 other records of one byte, so no deletion may depend on it.
func (e RecordEntry) IsEmptyMarker() bool {
	return e.Locator.Length == 1 && e.Locator.ChecksumSeed == computeMarkerSeed(e.VersionID)
}

// Package indexpb holds the stored rows and the wire protocol of the index, which
// docs/formats/index.md describes.
package indexpb

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tristore/tristore/internal/rpc"
)

// FormatVersion is the first byte of every row and of every command.
const FormatVersion = 1

// The procedures of an index store.
var (
	MutateMethod             = rpc.NewMethod[WriterBatch, Response](300, "index.Mutate", rpc.GatewayNodes|rpc.IndexNodes|rpc.StorageNodes|rpc.ControlNodes)
	ReadMethod               = rpc.NewMethod[ReadBatch, Response](301, "index.Read", rpc.GatewayNodes|rpc.IndexNodes|rpc.StorageNodes|rpc.ControlNodes)
	LookupMethod             = rpc.NewMethod[LookupRequest, Response](302, "index.Lookup", rpc.AnyNode)
	ListRangesMethod         = rpc.NewMethod[ListRangesRequest, RangeStatusList](303, "index.ListRanges", rpc.AnyNode)
	GetLoadMethod            = rpc.NewMethod[rpc.Empty, StoreLoad](304, "index.GetLoad", rpc.IndexNodes|rpc.ControlNodes)
	PeekMethod               = rpc.NewMethod[ReadBatch, Response](306, "index.Peek", rpc.GatewayNodes)
	WatchOutboxesMethod      = rpc.NewMethod[WatchOutboxesRequest, PendingOutboxList](350, "index.WatchOutboxes", rpc.GatewayNodes)
	SubscribeToResultsMethod = rpc.NewMethod[ResultSubscription, FollowerResults](307, "index.SubscribeToResults", rpc.GatewayNodes|rpc.IndexNodes|rpc.StorageNodes)
)

// SubscriptionPeriod is how long a ResultSubscription lasts.
const SubscriptionPeriod = 2 * time.Second

// HasIdentity reports whether mutations of kind k carry a sequence number and an epoch.
func (k Mutation_Kind) HasIdentity() bool { return k < Mutation_RAISE_EPOCH_FLOOR }

// KeepsObjectState reports whether mutations of kind k change no row that a client reads, and no condition of a write.
func (k Mutation_Kind) KeepsObjectState() bool {
	return k == Mutation_ADVANCE_TIME || k == Mutation_TRIM_OUTBOX
}

// Version identifies the object's bytes and metadata. Only a relocation changes a row and keeps it.
func (o *Object) Version() *ObjectVersion {
	return &ObjectVersion{VersionId: o.VersionId, MetadataVersionId: o.MetadataVersionId}
}

// ListStreams returns the parts of a multipart object, and otherwise one part with all bytes. The records hold the
// concatenation of these streams, each of which is encrypted under its own key, or is in clear text.
func (o *Object) ListStreams() []*ObjectPart {
	if len(o.Parts) > 0 {
		return o.Parts
	}
	return []*ObjectPart{{Size: o.Size, Envelope: o.Envelope}}
}

// IsEncrypted reports whether the headers and all bytes are encrypted.
func (o *Object) IsEncrypted() bool {
	return len(o.Envelope) > 0 && !slices.ContainsFunc(o.Parts, func(part *ObjectPart) bool { return len(part.Envelope) == 0 })
}

// IsEncrypted reports whether the bytes are encrypted.
func (p *Part) IsEncrypted() bool { return len(p.Envelope) > 0 }

// EncodeRow returns the stored form of message.
func EncodeRow(message rpc.Message) []byte {
	row := make([]byte, 1+message.SizeVT())
	row[0] = FormatVersion
	if _, err := message.MarshalToSizedBufferVT(row[1:]); err != nil {
		panic(fmt.Sprintf("encode index row %T: %v", message, err))
	}
	return row
}

// DecodeRow decodes the stored form of a message. message does not refer to row afterwards.
func DecodeRow(row []byte, message rpc.Message) error {
	if err := checkRowVersion(row); err != nil {
		return err
	}
	if err := message.UnmarshalVT(row[1:]); err != nil {
		return fmt.Errorf("decode index row %T of %d bytes: %w", message, len(row), err)
	}
	return nil
}

func checkRowVersion(row []byte) error {
	if len(row) == 0 || row[0] != FormatVersion {
		return fmt.Errorf("index row starts with %x, expected format version %d", row[:min(1, len(row))], FormatVersion)
	}
	return nil
}

// The fields of Object that form its summary.
const (
	fieldSize = 1 + iota
	fieldETag
	fieldModifiedMs
	fieldPartCount
	fieldChecksumAlgorithm
	fieldChecksumType
)

var errMalformedListing = errors.New("malformed object summary")

// ListEntry is the summary of an object, or a common prefix.
type ListEntry struct {
	Key               string
	IsCommonPrefix    bool
	Size              uint64
	ETag              [16]byte
	PartCount         uint32
	ModifiedMs        int64
	ChecksumAlgorithm uint32
	ChecksumType      uint32
}

// AppendListedObject appends name and the summary of an Object row to a listing.
func AppendListedObject(listing, name, row []byte) ([]byte, error) {
	if err := checkRowVersion(row); err != nil {
		return nil, err
	}
	var discarded ListEntry
	summarySize, err := discarded.decodeSummary(row[1:])
	if err != nil {
		return nil, err
	}
	listing = binary.AppendUvarint(protowire.AppendBytes(listing, name), uint64(1+summarySize))
	return append(listing, row[1:1+summarySize]...), nil
}

// AppendListedPrefix appends a common prefix to a listing.
func AppendListedPrefix(listing, prefix []byte) []byte {
	return append(protowire.AppendBytes(listing, prefix), 0)
}

// DecodeListing appends the entries of listing to entries. Their keys share one allocation.
func DecodeListing(entries []ListEntry, listing []byte) ([]ListEntry, error) {
	text := string(listing)
	for offset := 0; offset < len(listing); {
		name, nameSize := protowire.ConsumeBytes(listing[offset:])
		if nameSize < 0 {
			return nil, errMalformedListing
		}
		offset += nameSize
		entry := ListEntry{Key: text[offset-len(name) : offset]}
		marker, markerSize := protowire.ConsumeVarint(listing[offset:])
		if markerSize < 0 || marker > uint64(len(listing)-offset-markerSize+1) {
			return nil, errMalformedListing
		}
		offset += markerSize
		if entry.IsCommonPrefix = marker == 0; !entry.IsCommonPrefix {
			end := offset + int(marker) - 1
			if _, err := entry.decodeSummary(listing[offset:end]); err != nil {
				return nil, err
			}
			offset = end
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// decodeSummary decodes the summary fields at the start of an encoded Object, and returns their size.
func (e *ListEntry) decodeSummary(object []byte) (int, error) {
	offset := 0
	for offset < len(object) && object[offset]>>3 <= fieldChecksumType {
		field := object[offset] >> 3
		offset++
		var value uint64
		var size int
		if field == fieldETag {
			var digest []byte
			digest, size = protowire.ConsumeBytes(object[offset:])
			copy(e.ETag[:], digest)
		} else {
			value, size = protowire.ConsumeVarint(object[offset:])
		}
		if size < 0 {
			return 0, errMalformedListing
		}
		offset += size
		switch field {
		case fieldSize:
			e.Size = value
		case fieldModifiedMs:
			e.ModifiedMs = int64(value)
		case fieldPartCount:
			e.PartCount = uint32(value)
		case fieldChecksumAlgorithm:
			e.ChecksumAlgorithm = uint32(value)
		case fieldChecksumType:
			e.ChecksumType = uint32(value)
		}
	}
	return offset, nil
}

// IsSameWrite reports whether o is earlier, apart from later changes of its tags.
func (o *Object) IsSameWrite(earlier *Object) bool {
	// A change of the tags increments metadata_version_id, and a copy onto itself draws a random one.
	const maxTagChangeCount = 1 << 16
	return o.VersionId == earlier.VersionId && o.MetadataVersionId-earlier.MetadataVersionId <= maxTagChangeCount
}

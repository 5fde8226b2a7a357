package backup

import (
	"encoding/binary"
	"errors"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

// The names of the stores.
const (
	IndexStore   = "index"
	ControlStore = "control"
)

// The labels of the messages. The digit is the format version.
const (
	ChangesLabel  = "changes.1"
	RowsLabel     = "rows.1"
	ManifestLabel = "manifest.1"
	KeyRingLabel  = "keyring.1" // It needs release.Encryption.
)

// Schema is what this package knows about the rows of a store.
type Schema struct {
	Store string
	// LogKind is the kind of the extents with the store's change log.
	LogKind cluster.ExtentKind
	// exchangeMethod merges the coverage of the request, and returns the receiver's for the same groups.
	exchangeMethod rpc.Method[*backuppb.CoverageList, *backuppb.CoverageList]
	digestMethod   rpc.Method[*backuppb.DigestReport, *rpc.Empty]
	// changeDigestMethod returns the receiver's digests at those entries of the request that it has recently applied.
	changeDigestMethod rpc.Method[*backuppb.AppliedDigestList, *backuppb.AppliedDigestList]
	ListRowSpans       func(keys *backuppb.KeySpan) []replication.Span
	// isOmitted selects the rows that only recognize retries, which a recovery fences, outboxes, and control's time record.
	isOmitted func(key []byte) bool
}

// The schemas. They are never modified.
var (
	IndexSchema = Schema{
		Store:              IndexStore,
		LogKind:            cluster.IndexLogExtent,
		exchangeMethod:     rpc.NewMethod[backuppb.CoverageList, backuppb.CoverageList](700, "backup.ExchangeIndexCoverage", rpc.IndexNodes),
		digestMethod:       rpc.NewMethod[backuppb.DigestReport, rpc.Empty](702, "backup.ReportIndexDigest", rpc.IndexNodes),
		changeDigestMethod: rpc.NewMethod[backuppb.AppliedDigestList, backuppb.AppliedDigestList](704, "backup.ReadIndexChangeDigests", rpc.IndexNodes),
		ListRowSpans: func(keys *backuppb.KeySpan) []replication.Span {
			return rangestate.GetRowSpans(indexkey.Span{Start: keys.GetStart(), End: keys.GetEnd()})
		},
		isOmitted: rangestate.IsUnarchivedRow,
	}
	ControlSchema = Schema{
		Store:              ControlStore,
		LogKind:            cluster.CatalogExtent,
		exchangeMethod:     rpc.NewMethod[backuppb.CoverageList, backuppb.CoverageList](701, "backup.ExchangeControlCoverage", rpc.ControlNodes),
		digestMethod:       rpc.NewMethod[backuppb.DigestReport, rpc.Empty](703, "backup.ReportControlDigest", rpc.ControlNodes),
		changeDigestMethod: rpc.NewMethod[backuppb.AppliedDigestList, backuppb.AppliedDigestList](705, "backup.ReadControlChangeDigests", rpc.ControlNodes),
		ListRowSpans:       func(*backuppb.KeySpan) []replication.Span { return []replication.Span{state.AllRows()} },
		isOmitted:          state.IsUnarchivedRow,
	}
)

// listSpans returns, in key order, the spans of the group-local rows and of the rows of a group that owns keys.
func (s Schema) listSpans(keys *backuppb.KeySpan) []replication.Span {
	return append([]replication.Span{replication.GetLocalRowSpan()}, s.ListRowSpans(keys)...)
}

// GetKeySpan returns the keys that descriptor owns.
func GetKeySpan(descriptor *replication.Descriptor) *backuppb.KeySpan {
	return &backuppb.KeySpan{Start: descriptor.StartKey, End: descriptor.EndKey}
}

// AppendChange appends the encoding of change: its kind, the uvarint lengths of its key and value, and both.
func AppendChange(encoded []byte, change replication.Change) []byte {
	encoded = append(encoded, byte(change.Kind))
	encoded = binary.AppendUvarint(encoded, uint64(len(change.Key)))
	encoded = binary.AppendUvarint(encoded, uint64(len(change.Value)))
	return append(append(encoded, change.Key...), change.Value...)
}

var errMalformedChange = errors.New("a change is truncated or has an unknown kind")

// VisitChanges calls visit for each change that AppendChange has added to encoded, without copying it.
func VisitChanges(encoded []byte, visit func(replication.Change) error) error {
	for len(encoded) > 0 {
		kind := replication.ChangeKind(encoded[0])
		encoded = encoded[1:]
		var lengths [2]uint64
		for index := range lengths {
			length, prefixLength := binary.Uvarint(encoded)
			if prefixLength <= 0 || length > uint64(len(encoded)) {
				return errMalformedChange
			}
			lengths[index] = length
			encoded = encoded[prefixLength:]
		}
		end := lengths[0] + lengths[1]
		if kind < replication.ChangeSet || kind > replication.ChangeDeleteSpan || end > uint64(len(encoded)) {
			return errMalformedChange
		}
		if err := visit(replication.Change{Kind: kind, Key: encoded[:lengths[0]:lengths[0]], Value: encoded[lengths[0]:end:end]}); err != nil {
			return err
		}
		encoded = encoded[end:]
	}
	return nil
}

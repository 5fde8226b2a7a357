// Package backup keeps checkpoints and a change log of the index and of control in recovery extents (I16).
//
// Rows are opaque here. Every state of a key has a Position, and the positions of one key are totally ordered,
// across splits and moves. The recovered value of a key is the one with the highest position, so messages
// may be repeated, and may be read in any order. Voters that are restored from copies repeat positions, so every batch,
// idle link and manifest also has the replication.ChangeDigest of its state, which tells the histories apart.
//
// Invariants:
//  1. Only committed entries are stored, and no commit waits for this package.
//  2. A change stays in the stores of its replicas until it is in the log. After an overflow of that buffer,
//     the leader writes a checkpoint, and the recovery point does not advance until then.
//  3. A manifest is written only after all its rows were read back, and replicas in two sites agree on their digest.
//     A change is written only after they agree on its change digest.
//  4. A recovery extent is quarantined only when every key has a checkpoint that began after its seal. The
//     recovery points therefore cover the quarantine period.
//  5. A checkpoint is written only after the log has all its changes, or shows a gap for them.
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

package replication

import (
	"bytes"
	"context"
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// ChangeObserver follows the committed changes of the rows of every local replica, and keeps rows of its own in the
// store. The calls for one group are in log order, precede the change of its ReplicaStatus, and must not wait for the
// event loop or the network, unless they take a context.
type ChangeObserver interface {
	// Open is called once the replicas are loaded, and before any other method.
	Open(host *Host) error
	// ObserveCreation reports a group that was bootstrapped or restored.
	ObserveCreation(descriptor *Descriptor, appliedIndex uint64)
	// ObserveSplit reports a new child of the group parentID.
	ObserveSplit(parentID uint64, child *Descriptor)
	// ReadProposalTimeMs returns the time for an entry that this store proposes now.
	ReadProposalTimeMs() int64
	// ObserveChanges reports the changes of the entries up to index. They are valid during the call only.
	// The returned record is committed atomically with them.
	ObserveChanges(descriptor *Descriptor, index uint64, changes iter.Seq[Change]) Record
	// IsOmitted reports whether the observer ignores the row with the key of a Change. So does the ChangeDigest.
	IsOmitted(key []byte) bool
	// ObserveDeletion reports that a removed replica has deleted its rows.
	ObserveDeletion(groupID uint64)
	// ExportState returns the parts that accompany a snapshot whose view has just been opened.
	ExportState(groupID uint64) iter.Seq[[]byte]
	// ImportState receives those parts. What it writes is synced before the snapshot is installed.
	ImportState(host *Host, descriptor *Descriptor, appliedIndex uint64, parts [][]byte) error
	// HandleMarker is called in its own goroutine, with the state of a replica at the entry of CommitMarker.
	// view is valid during the call only.
	HandleMarker(ctx context.Context, payload []byte, view *View)
	// CanArchive reports whether the observer can continue to archive the changes of the groups that the store leads.
	CanArchive() bool
	// HasLogExtent reports whether it can archive them for the present even if CanArchive is false.
	HasLogExtent() bool
	// BufferCapacity returns the bytes of changes that the observer can keep until they are archived.
	BufferCapacity() int
	// WaitForBufferSpace returns nil once the observer can keep more changes, or waiting would not help.
	WaitForBufferSpace(ctx context.Context) error
	// DrainRecords returns nil once the records that the store now has are deleted.
	DrainRecords(ctx context.Context, host *Host) error
	// Run is called once the host is open. It returns when ctx ends.
	Run(ctx context.Context, host *Host)
}

// Record is a row of the observer. One with a nil Value is not stored.
type Record struct {
	ID    uint64
	Value logstore.Message
}

// nullObserver is the default ChangeObserver.
type nullObserver struct{}

func (nullObserver) Open(*Host) error                                            { return nil }
func (nullObserver) ObserveCreation(*Descriptor, uint64)                         {}
func (nullObserver) ObserveSplit(uint64, *Descriptor)                            {}
func (nullObserver) ReadProposalTimeMs() int64                                   { return 0 }
func (nullObserver) ObserveChanges(*Descriptor, uint64, iter.Seq[Change]) Record { return Record{} }
func (nullObserver) ObserveDeletion(uint64)                                      {}
func (nullObserver) ExportState(uint64) iter.Seq[[]byte]                         { return func(func([]byte) bool) {} }
func (nullObserver) ImportState(*Host, *Descriptor, uint64, [][]byte) error      { return nil }
func (nullObserver) HandleMarker(context.Context, []byte, *View)                 {}
func (nullObserver) CanArchive() bool                                            { return true }
func (nullObserver) HasLogExtent() bool                                          { return true }
func (nullObserver) BufferCapacity() int                                         { return 0 }
func (nullObserver) WaitForBufferSpace(context.Context) error                    { return nil }
func (nullObserver) DrainRecords(context.Context, *Host) error                   { return nil }
func (nullObserver) Run(context.Context, *Host)                                  {}

// ObserverRows holds rows of the observer by ID. They are not replicated.
type ObserverRows struct{ Notes, Records map[uint64][]byte }

// NewObserverRows returns an empty set of rows.
func NewObserverRows() ObserverRows {
	return ObserverRows{Notes: map[uint64][]byte{}, Records: map[uint64][]byte{}}
}

// mapByPrefix returns both maps, by the common start of their stored keys.
func (r ObserverRows) mapByPrefix() map[string]map[uint64][]byte {
	return map[string]map[uint64][]byte{
		string([]byte{logstore.PrefixStore, logstore.KindObserverNote}): r.Notes,
		string([]byte{logstore.PrefixObserverRecord}):                   r.Records,
	}
}

// ReadObserverRows returns all rows of the observer.
func (h *Host) ReadObserverRows() (ObserverRows, error) {
	rows := NewObserverRows()
	return rows, h.store.Use(func() error {
		for prefix, values := range rows.mapByPrefix() {
			err := h.store.Scan(logstore.MakePrefixSpan([]byte(prefix)), func(key, value []byte) error {
				values[binary.BigEndian.Uint64(key[len(prefix):])] = bytes.Clone(value)
				return nil
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// WriteObserverRows atomically stores rows, and deletes those with a nil value. It does not sync.
func (h *Host) WriteObserverRows(rows ObserverRows) error {
	if len(rows.Notes)+len(rows.Records) == 0 {
		return nil
	}
	return h.store.Use(func() error {
		batch := h.store.NewBatch(nil)
		for prefix, values := range rows.mapByPrefix() {
			for _, id := range slices.Sorted(maps.Keys(values)) { // The memtable inserts ascending keys faster.
				key := binary.BigEndian.AppendUint64([]byte(prefix), id)
				if values[id] == nil {
					batch.Delete(key)
				} else {
					batch.Set(key, values[id])
				}
			}
		}
		return h.store.Commit(batch, pebble.NoSync)
	})
}

// CommitMarker commits an entry at which every replica calls ChangeObserver.HandleMarker with payload. It fails
// with the errors of Propose.
func (h *Host) CommitMarker(ctx context.Context, groupID uint64, payload []byte) error {
	return h.executeHostCommand(ctx, groupID, &pb.HostCommand{Operation: &pb.HostCommand_Marker{Marker: payload}})
}

func (a *applier) applyMarker(entry *raftpb.Entry, payload []byte) {
	r := a.replica
	if r.changeDigests.getLatest().Value == 0 {
		r.changeDigests.advance(entry.GetIndex(), ChangeDigest{Index: entry.GetIndex(), Value: initialChangeDigest})
	}
	a.commitHostCommand(entry, a.newHostCommandBatch())
	h := r.host
	view, err := h.store.OpenView(r.descriptor)
	failStoreOnError(err)
	h.goroutines.Go(func() {
		defer view.Close()
		h.config.Observer.HandleMarker(h.ctx, payload, view)
	})
}

// importObserverState makes the observer's part of a snapshot durable. An ingestion does not sync earlier commits.
func (s *snapshotReceiver) importObserverState(offer *pb.SnapshotOffer, parts [][]byte) error {
	h := s.host
	if err := h.config.Observer.ImportState(h, offer.GroupDescriptor, offer.Applied.Index, parts); err != nil {
		return err
	}
	return h.store.Sync()
}

// IsOmitted omits the group-local rows. A state machine may write them in Apply or in Flush, depending on its replica's batches.
func (nullObserver) IsOmitted(key []byte) bool { return IsLocalRow(key) }

package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/timing"
)

// Open implements replication.ChangeObserver.
func (s *Service) Open(host *replication.Host) error {
	rows, err := host.ReadObserverRows()
	if err != nil {
		return err
	}
	return s.loadRows(host.StoreID(), host.ListReplicas(), rows)
}

// storeBuffer brings the store's copy of the buffer up to date, without a sync.
func (s *Service) storeBuffer(host *replication.Host) error {
	s.storeSemaphore <- struct{}{}
	defer func() { <-s.storeSemaphore }()
	return host.WriteObserverRows(s.takeWrites())
}

// ReadProposalTimeMs implements replication.ChangeObserver.
func (s *Service) ReadProposalTimeMs() int64 {
	return s.config.Clock.Now().UnixMilli()
}

// ObserveChanges implements replication.ChangeObserver.
func (s *Service) ObserveChanges(descriptor *replication.Descriptor, index uint64, changes iter.Seq[replication.Change]) replication.Record {
	encoded := s.encodingBuffers.Get().(*[]byte)
	defer s.encodingBuffers.Put(encoded)
	*encoded = (*encoded)[:0]
	batch := &backuppb.ChangeBatch{}
	nowMs := s.config.Clock.Now().UnixMilli()
	changeCount := 0
	for change := range changes {
		if !s.IsOmitted(change.Key) {
			*encoded = s.AppendRow(*encoded, change)
			batch.SetChangeTime(changeCount, cmp.Or(change.TimeMs, nowMs))
			changeCount++
			chainChange(batch, change.Entry, changeCount)
		}
	}
	if changeCount == 0 {
		return replication.Record{}
	}
	batch.Changes = bytes.Clone(*encoded)
	record := s.addBatch(descriptor, index, batch)
	if s.hasRecentBacklog() {
		timing.Notify(s.flushRequests)
	}
	return record
}

// chainChange records that the first changeCount changes of batch end with one of entry.
func chainChange(batch *backuppb.ChangeBatch, entry replication.EntryDigests, changeCount int) {
	if entry.After == 0 {
		return
	}
	if len(batch.Entries) == 0 {
		batch.PreviousDigest = entry.Before
	}
	if len(batch.Entries) == 0 || batch.Entries[len(batch.Entries)-1].Index != entry.Index {
		batch.Entries = append(batch.Entries, &backuppb.ChainedEntry{Index: entry.Index, Digest: entry.After})
	}
	batch.Entries[len(batch.Entries)-1].ChangeCount = uint32(changeCount)
}

// ObserveCreation implements replication.ChangeObserver. The first snapshots of the group carry its buffer.
func (s *Service) ObserveCreation(descriptor *replication.Descriptor, appliedIndex uint64) {
	s.tracker.ObserveCreation(descriptor, appliedIndex)
}

// ImportState implements replication.ChangeObserver.
func (s *Service) ImportState(host *replication.Host, descriptor *replication.Descriptor, appliedIndex uint64, parts [][]byte) error {
	if err := s.importState(descriptor, appliedIndex, parts); err != nil {
		return err
	}
	return s.storeBuffer(host)
}

// IsOmitted implements replication.ChangeObserver.
func (s *Service) IsOmitted(key []byte) bool { return s.config.Schema.isOmitted(key) }

// CanArchive implements replication.ChangeObserver. Control seals the extents of a node that it does not hear.
func (s *Service) CanArchive() bool { return s.config.IsControlConnected() }

// HasLogExtent implements replication.ChangeObserver.
func (s *Service) HasLogExtent() bool { return s.logWriter.HasWritableExtent() }

// HasWrittenSpare reports whether the log is in a spare extent that has no seal.
func (s *Service) HasWrittenSpare() bool { return s.logWriter.HasWrittenSpare() }

// DrainRecords implements replication.ChangeObserver.
func (s *Service) DrainRecords(ctx context.Context, host *replication.Host) error {
	rows, err := host.ReadObserverRows()
	if err != nil {
		return err
	}
	deadline := time.Now().Add(cluster.MaxRecoveryPointAge)
	for {
		switch pendingCount := s.releaseRecords(rows.Records); {
		case pendingCount == 0:
			return s.storeBuffer(host)
		case time.Now().After(deadline):
			return fmt.Errorf("%d batches of changes are not yet in the change log", pendingCount)
		case !timing.Sleep(ctx, LogInterval/4):
			return ctx.Err()
		}
	}
}

// Package logstore keeps the Raft logs, replica states and rows of all groups of a replication host in one
// Pebble database. It defines their keys and encodings; see docs/formats/replication.md.
package logstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/pebblestore"
	"github.com/tristore/tristore/internal/release"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

const storeFormatVersion = 2

var (
	// ErrCorrupt reports that the store holds damaged data.
	ErrCorrupt = pebblestore.ErrCorrupt
	// ErrClosed reports that the store was closed or has failed.
	ErrClosed = errors.New("replication host is closed")
	// ErrGroupNotFound reports that the store has no replica of the group.
	ErrGroupNotFound = errors.New("no local replica of the group")
	// ErrNotFound is the error of ReadMessage for an absent key.
	ErrNotFound = pebble.ErrNotFound
)

// FS is the filesystem of a store.
type FS = vfs.FS

// Config locates a store and names its owner. A nil FS is that of the operating system.
type Config struct {
	pebblestore.Config
	NodeID uint32
	Owner  Owner
	// Name is that of the application.
	Name string
	// UsesCells reports that every group has a nonzero cell ID.
	UsesCells bool
}

// Store is the database of a host, with its identity. It is safe for concurrent use.
type Store struct {
	*pebblestore.Store
	config   Config
	database *pebble.DB
	id       uint64
	filters  filterBudget
	skips    *skipBudget
	// users counts the open views and the calls of Use.
	users usageCounter
}

// Open opens the database, and starts an empty one if it is corrupt.
func Open(config Config) (*Store, error) {
	if config.FS == nil {
		config.FS = vfs.Default
	}
	s := &Store{config: config, skips: newSkipBudget(), users: usageCounter{drained: make(chan struct{})}, filters: filterBudget{cacheBytes: config.CacheBytes}}
	_, err := pebblestore.Open(config.Config, func(opened *pebblestore.Store) error {
		s.Store = opened
		s.database = opened.Database()
		return s.loadIdentity()
	})
	if err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Store) loadIdentity() error {
	key, nodeID := []byte{PrefixStore}, s.config.NodeID
	identity := &pb.StoreIdentity{}
	err := s.ReadMessage(key, identity)
	if errors.Is(err, pebble.ErrNotFound) {
		identity = &pb.StoreIdentity{
			FormatVersion: storeFormatVersion, NodeId: nodeID, StoreId: max(rand.Uint64(), 1),
			ClusterId: s.config.Owner.ClusterID, ApplicationName: s.config.Name,
		}
		err = s.writeIdentity(key, identity)
	}
	switch {
	case err != nil:
		return err
	case identity.FormatVersion == 0 || identity.FormatVersion > storeFormatVersion:
		return fmt.Errorf("store format version %d, expected 1 to %d: %w", identity.FormatVersion, storeFormatVersion, release.ErrUnknownEncoding)
	}
	s.id = identity.StoreId
	return s.checkOwnership(key, identity)
}

// writeIdentity requires an empty database. One from before 0.3.0 has no ledger, and can have lost the
// table with its identity.
func (s *Store) writeIdentity(key []byte, identity *pb.StoreIdentity) error {
	err := scanSpan(s.newIterator, Span{Start: []byte{pebblestore.MinKeyByte}}, func(rowKey, _ []byte) error {
		return fmt.Errorf("%w: it has key %x but no identity", ErrCorrupt, rowKey)
	})
	if err != nil {
		return err
	}
	batch := newBatch(s.database, nil)
	batch.SetMessage(key, identity)
	return s.Commit(batch, Sync)
}

// ReadMessage decodes the row at key, or returns ErrNotFound.
func (s *Store) ReadMessage(key []byte, message interface{ UnmarshalVT([]byte) error }) error {
	value, closer, err := s.database.Get(key)
	if err != nil {
		return fmt.Errorf("read key %x: %w", key, err)
	}
	return errors.Join(message.UnmarshalVT(value), closer.Close())
}

// ID returns the random identity that the store received when it was created.
func (s *Store) ID() uint64 { return s.id }

func (s *Store) newIterator(span Span) (*Iterator, error) {
	return openIterator(s.database, span.makeIterOptions(), nil)
}

// Scan is View.Scan over the present rows.
func (s *Store) Scan(span Span, visit func(key, value []byte) error) error {
	return scanSpan(s.newIterator, span, visit)
}

// ScanLocal visits the group-local rows of groupID.
func (s *Store) ScanLocal(groupID uint64, visit func(key, value []byte) error) error {
	return scanLocalRows(s.newIterator, groupID, nil, visit)
}

// Durability selects whether Commit waits for the drive.
type Durability bool

// The values of Durability.
const (
	Sync   Durability = true
	NoSync Durability = false
)

// Commit applies and releases batch. An error has failed the store.
func (s *Store) Commit(batch *Batch, durability Durability) error {
	batch.CloseIterators()
	defer batch.writes.Close()
	if batch.writeError != nil {
		s.Fail(fmt.Errorf("build batch: %w", batch.writeError))
		return s.Err()
	}
	if durability == Sync {
		return s.Store.Commit(batch.writes, pebble.Sync)
	}
	return s.Store.Commit(batch.writes, pebble.NoSync)
}

// RunFlushes flushes the memtable whenever reads have skipped too many obsolete entries, until ctx ends.
func (s *Store) RunFlushes(ctx context.Context) {
	if err := s.skips.runFlushes(ctx, s.database); err != nil {
		s.Fail(err)
	}
}

// Use keeps the store open while it calls use, or returns ErrClosed.
func (s *Store) Use(use func() error) error {
	if !s.users.acquire() {
		return ErrClosed
	}
	defer s.users.release()
	return use()
}

// EstimateDiskUsage returns the approximate size of the flushed rows in spans.
func (s *Store) EstimateDiskUsage(spans []Span) (totalBytes uint64, err error) {
	err = s.Use(func() error {
		for _, span := range spans {
			byteCount, err := s.database.EstimateDiskUsage(span.Start, span.End)
			if err != nil {
				return fmt.Errorf("estimate the size of [%x, %x): %w", span.Start, span.End, err)
			}
			totalBytes += byteCount
		}
		return nil
	})
	return totalBytes, err
}

// Close waits for the open views and the calls of Use.
func (s *Store) Close() error {
	s.users.drain()
	return s.Store.Close()
}

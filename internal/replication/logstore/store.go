package logstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/pebblestore"
	"github.com/tristore/tristore/internal/release"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

const storeFormatVersion = 2

// Descriptor is the replicated definition of a group. It must not be modified.
type Descriptor = pb.Descriptor

var (
	// ErrGroupNotFound reports that the store has no replica of the group.
	ErrGroupNotFound = errors.New("no local replica of the group")
	// ErrClosed reports that the store was closed or has failed.
	ErrClosed = errors.New("replication host is closed")
)

// Config locates a store, and names the owner that it must have.
type Config struct {
	pebblestore.Config
	// Name is that of the application.
	Name   string
	NodeID uint32
	Owner  Owner
	// UsesCells reports that every group has a nonzero cell ID.
	UsesCells bool
}

// Store is the database of a host, with its identity.
type Store struct {
	*pebblestore.Store
	config   Config
	database *pebble.DB
	id       uint64
	isNew    bool
	filters  filterBudget
	skips    *skipBudget
	// users counts the views and other uses of the database by the application.
	users usageCounter
}

// Open opens the database, and starts an empty one if it is corrupt.
func Open(config Config) (*Store, error) {
	s := &Store{config: config, filters: filterBudget{cacheBytes: config.CacheBytes}, skips: newSkipBudget(), users: usageCounter{drained: make(chan struct{})}}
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
		s.isNew = true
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
	err := s.Scan(Span{Start: []byte{pebblestore.MinKeyByte}}, func(rowKey, _ []byte) error {
		return fmt.Errorf("%w: it has key %x but no identity", pebblestore.ErrCorrupt, rowKey)
	})
	if err != nil {
		return err
	}
	batch := s.NewBatch(nil)
	batch.SetMessage(key, identity)
	return s.Commit(batch, pebble.Sync)
}

func (s *Store) ReadMessage(key []byte, message interface{ UnmarshalVT([]byte) error }) error {
	value, closer, err := s.database.Get(key)
	if err != nil {
		return fmt.Errorf("read key %x: %w", key, err)
	}
	return errors.Join(message.UnmarshalVT(value), closer.Close())
}

func (s *Store) newIterator(span Span) (*Iterator, error) {
	return openIterator(s.database, span.makeIterOptions(), nil)
}

// Commit applies and releases batch. An error has failed the store.
func (s *Store) Commit(batch *Batch, options *pebble.WriteOptions) error {
	batch.CloseIterators()
	defer batch.writes.Close()
	if batch.writeError != nil {
		s.Fail(fmt.Errorf("build batch: %w", batch.writeError))
		return s.Err()
	}
	return s.Store.Commit(batch.writes, options)
}

// ID returns the random identity that the store received when it was created.
func (s *Store) ID() uint64 { return s.id }

// IsNew reports whether Open has created the store.
func (s *Store) IsNew() bool { return s.isNew }

// NewBatch returns a batch for the rows of descriptor, which is nil for the host's own rows.
func (s *Store) NewBatch(descriptor *Descriptor) *Batch { return newBatch(s.database, descriptor) }

// NewApplyBatch returns a batch for a state machine.
func (s *Store) NewApplyBatch(descriptor *Descriptor) *Batch {
	batch := s.NewBatch(descriptor)
	batch.filters, batch.skips = &s.filters, s.skips
	return batch
}

// Scan is View.Scan over the latest state.
func (s *Store) Scan(span Span, visit func(key, value []byte) error) error {
	return scanSpan(s.newIterator, span, visit)
}

// OpenView returns a view of the latest state. The caller ensures that the rows belong to descriptor.
func (s *Store) OpenView(descriptor *Descriptor) (*View, error) {
	if s.Err() != nil || !s.Acquire() {
		return nil, ErrClosed
	}
	iterator, err := openIterator(s.database, nil, s.skips)
	if err != nil {
		s.Release()
		return nil, err
	}
	return &View{descriptor: descriptor, iterator: iterator, users: &s.users}, nil
}

// RunFlushes drops obsolete entries until ctx ends or a flush cannot start; see skipBudget.
func (s *Store) RunFlushes(ctx context.Context) error { return s.skips.runFlushes(ctx, s.database) }

// Acquire delays Close until release. It returns false once Close was called.
func (s *Store) Acquire() bool { return s.users.acquire() }

// Release ends a successful acquire.
func (s *Store) Release() { s.users.release() }

// Use calls operation between acquire and release, or returns ErrClosed.
func (s *Store) Use(operation func() error) error {
	if !s.Acquire() {
		return ErrClosed
	}
	defer s.Release()
	return operation()
}

// Close waits for the open views and other users, and closes the database.
func (s *Store) Close() error {
	s.users.drain()
	return s.Store.Close()
}

package replication

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/pebblestore"
	"github.com/tristore/tristore/internal/release"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

const storeFormatVersion = 2

// store is the database of a host, with its identity.
type store struct {
	*pebblestore.Store
	config   *Config
	database *pebble.DB
	id       uint64
	filters  filterBudget
}

func makeStoreConfig(config *Config) pebblestore.Config {
	return pebblestore.Config{
		FS: config.FS, Directory: config.Directory, Logger: config.Logger,
		CacheBytes: config.CacheBytes, MemTableBytes: config.MemTableBytes,
	}
}

// MakeDatabaseOptions returns the Pebble options of a host's store, for a program that opens it offline.
func MakeDatabaseOptions(config Config) *pebble.Options {
	config.applyDefaults()
	return pebblestore.MakeOptions(makeStoreConfig(&config))
}

// openStore opens the database, and starts an empty one if it is corrupt.
func openStore(config *Config) (*store, error) {
	s := &store{config: config, filters: filterBudget{cacheBytes: config.CacheBytes}}
	_, err := pebblestore.Open(makeStoreConfig(config), func(opened *pebblestore.Store) error {
		s.Store = opened
		s.database = opened.Database()
		return s.loadIdentity()
	})
	if err != nil {
		return nil, err
	}
	return s, nil
}

func (s *store) loadIdentity() error {
	key, nodeID := []byte{prefixStore}, s.config.Transport.NodeID()
	identity := &pb.StoreIdentity{}
	err := s.readMessage(key, identity)
	if errors.Is(err, pebble.ErrNotFound) {
		identity = &pb.StoreIdentity{
			FormatVersion: storeFormatVersion, NodeId: nodeID, StoreId: newRandomID(),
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
func (s *store) writeIdentity(key []byte, identity *pb.StoreIdentity) error {
	err := scanSpan(s.newIterator, Span{Start: []byte{pebblestore.MinKeyByte}}, func(rowKey, _ []byte) error {
		return fmt.Errorf("%w: it has key %x but no identity", ErrCorrupt, rowKey)
	})
	if err != nil {
		return err
	}
	batch := newBatch(s.database, nil)
	batch.setMessage(key, identity)
	return s.commit(batch, pebble.Sync)
}

func (s *store) readMessage(key []byte, message interface{ UnmarshalVT([]byte) error }) error {
	value, closer, err := s.database.Get(key)
	if err != nil {
		return fmt.Errorf("read key %x: %w", key, err)
	}
	return errors.Join(message.UnmarshalVT(value), closer.Close())
}

func (s *store) newIterator(span Span) (*Iterator, error) {
	return openIterator(s.database, span.makeIterOptions(), nil)
}

// commit applies and releases batch. An error has failed the store.
func (s *store) commit(batch *Batch, options *pebble.WriteOptions) error {
	batch.closeIterators()
	defer batch.writes.Close()
	if batch.writeError != nil {
		s.Fail(fmt.Errorf("build batch: %w", batch.writeError))
		return s.Err()
	}
	return s.Commit(batch.writes, options)
}

// newRandomID returns a nonzero ID that no other process, earlier or later, is expected to draw.
func newRandomID() uint64 { return max(rand.Uint64(), 1) }

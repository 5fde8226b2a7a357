package pebblestore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"runtime"

	"github.com/cockroachdb/pebble/v2"
)

// testStore is a store with a random ID, which changes if Open replaces the database.
type testStore struct {
	*Store
	id uint64
}

func openTestStore(config Config) (*testStore, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	opened := &testStore{}
	_, err := Open(config, opened.loadIdentity)
	return opened, err
}

func (s *testStore) loadIdentity(opened *Store) error {
	s.Store = opened
	key := []byte{MinKeyByte}
	value, closer, err := s.database.Get(key)
	if err == nil {
		s.id = binary.BigEndian.Uint64(value)
		return closer.Close()
	}
	if !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	if err := scanKeys(opened, key, func([]byte) error { return ErrCorrupt }); err != nil {
		return err
	}
	s.id = rand.Uint64()
	return s.setRow(key, binary.BigEndian.AppendUint64(nil, s.id))
}

func (s *testStore) setRow(key, value []byte) error {
	batch := s.database.NewBatch()
	return errors.Join(batch.Set(key, value, nil), s.Commit(batch, pebble.Sync), batch.Close())
}

// waitForTableStatistics returns when Pebble has opened every table, or the store has failed.
func (s *testStore) waitForTableStatistics() {
	for s.failure.get() == nil && !s.database.Metrics().Table.InitialStatsCollectionComplete {
		runtime.Gosched()
	}
}

func scanKeys(opened *Store, start []byte, visit func(key []byte) error) error {
	iterator, err := opened.database.NewIter(&pebble.IterOptions{LowerBound: start})
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		err = visit(iterator.Key())
	}
	return errors.Join(err, iterator.Close())
}

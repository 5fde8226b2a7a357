package logstore

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// ErrForeignStore reports that a store belongs to another cluster, node or application. Its rows are
// left as they are.
var ErrForeignStore = errors.New("foreign store")

// Owner is the cluster that a store must belong to.
type Owner struct {
	// ClusterID is recorded in a new store and in its descriptors, and is sent with every message.
	ClusterID uint64
	// AdoptsLegacyStore lets a store of release 0.2.0 or earlier, which lacks a cluster ID, take ClusterID.
	AdoptsLegacyStore bool
}

// checkOwnership returns ErrForeignStore unless identity, the row at key, matches the configuration.
func (s *Store) checkOwnership(key []byte, identity *pb.StoreIdentity) error {
	owner, nodeID := s.config.Owner, s.config.NodeID
	switch isLegacy := identity.ApplicationName == ""; {
	case identity.NodeId != nodeID:
		return fmt.Errorf("%w: it belongs to node %d, not to node %d", ErrForeignStore, identity.NodeId, nodeID)
	case isLegacy && !owner.AdoptsLegacyStore:
		return fmt.Errorf("%w: an earlier release wrote it, and no incarnation file of that release assigns it to cluster %016x",
			ErrForeignStore, owner.ClusterID)
	case isLegacy:
		return s.adoptLegacyStore(key, identity)
	case identity.ClusterId != owner.ClusterID:
		return fmt.Errorf("%w: it belongs to cluster %016x, not to cluster %016x", ErrForeignStore, identity.ClusterId, owner.ClusterID)
	case identity.ApplicationName != s.config.Name:
		return fmt.Errorf("%w: it is the %s store, not the %s store", ErrForeignStore, identity.ApplicationName, s.config.Name)
	}
	return nil
}

// adoptLegacyStore records the cluster ID in the identity, the descriptors and the tombstones, atomically.
func (s *Store) adoptLegacyStore(identityKey []byte, identity *pb.StoreIdentity) error {
	descriptors := map[string]*Descriptor{}
	err := s.Scan(Span{Start: []byte{PrefixTombstone}, End: []byte{PrefixState + 1}}, func(key, value []byte) error {
		if key[0] == PrefixState && key[GroupPrefixLength] != SuffixDescriptor {
			return nil
		}
		descriptor := &Descriptor{}
		if err := descriptor.UnmarshalVT(value); err != nil {
			return err
		}
		if hasCell := descriptor.CellId != 0; hasCell != s.config.UsesCells {
			return fmt.Errorf("%w: group %d has cell ID %d, so it is not the %s store", ErrForeignStore, descriptor.GroupId, descriptor.CellId, s.config.Name)
		}
		descriptors[string(key)] = descriptor
		return nil
	})
	if err != nil {
		return err
	}
	batch := s.NewBatch(nil)
	for key, descriptor := range descriptors {
		descriptor.ClusterId = s.config.Owner.ClusterID
		batch.SetMessage([]byte(key), descriptor)
	}
	identity.FormatVersion = storeFormatVersion
	identity.ClusterId = s.config.Owner.ClusterID
	identity.ApplicationName = s.config.Name
	batch.SetMessage(identityKey, identity)
	return s.Commit(batch, pebble.Sync)
}

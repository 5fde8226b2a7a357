// Package replicationpb holds the disk and wire messages of package replication.
package replicationpb

import "github.com/tristore/tristore/internal/keyspan"

func (d *Descriptor) keys() keyspan.Span { return keyspan.Span{Start: d.StartKey, End: d.EndKey} }

// ContainsKey reports whether the group owns key.
func (d *Descriptor) ContainsKey(key []byte) bool { return d.keys().Contains(key) }

// Overlaps reports whether the key spans of the two descriptors intersect.
func (d *Descriptor) Overlaps(other *Descriptor) bool { return d.keys().Overlaps(other.keys()) }

// FindReplica returns the replica with replicaID, or nil.
func (d *Descriptor) FindReplica(replicaID uint64) *Replica {
	for _, replica := range d.Replicas {
		if replica.ReplicaId == replicaID {
			return replica
		}
	}
	return nil
}

// HasRemoved reports whether replicaID was a member of the group and no longer is.
func (d *Descriptor) HasRemoved(replicaID uint64) bool {
	return replicaID < d.NextReplicaId && d.FindReplica(replicaID) == nil
}

// VoterNodeIDs returns the nodes of all replicas that are not learners.
func (d *Descriptor) VoterNodeIDs() []uint32 {
	nodeIDs := make([]uint32, 0, len(d.Replicas))
	for _, replica := range d.Replicas {
		if replica.Role != Role_ROLE_LEARNER {
			nodeIDs = append(nodeIDs, replica.NodeId)
		}
	}
	return nodeIDs
}

// IsChangingMembership reports whether the group has a learner or a joint configuration.
func (d *Descriptor) IsChangingMembership() bool {
	for _, replica := range d.Replicas {
		if replica.Role != Role_ROLE_VOTER {
			return true
		}
	}
	return false
}

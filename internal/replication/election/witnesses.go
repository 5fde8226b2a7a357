package election

import pb "github.com/tristore/tristore/internal/replication/replicationpb"

// witnessSet holds, by replica ID, the highest proof level with which each other replica has
// responded to a term poll or to a vote check. Unproved replicas are left out.
type witnessSet map[uint64]pb.ProofLevel

func (s witnessSet) addResponse(response *pb.Message) {
	if response.ProofLevel > s[response.FromReplicaId] {
		s[response.FromReplicaId] = response.ProofLevel
	}
}

// getProofLevel returns the evidence that this replica has forgotten nothing.
func (m *Machine) getProofLevel(local LocalState) pb.ProofLevel {
	switch {
	case m.isConfirmed:
		return pb.ProofLevel_PROOF_LEVEL_CONFIRMED
	case local.IsStoreProved:
		return pb.ProofLevel_PROOF_LEVEL_STORE
	default:
		return pb.ProofLevel_PROOF_LEVEL_NONE
	}
}

// hasEnoughWitnesses reports whether witnesses and this replica share, with every majority of
// descriptor, a voter that has forgotten nothing. A majority of confirmed voters does. If some are
// only proved by their stores, one more is needed, because one such proof may be wrong.
func (m *Machine) hasEnoughWitnesses(witnesses witnessSet, descriptor *pb.Descriptor, local LocalState) bool {
	matchLevel := func(level pb.ProofLevel) func(*pb.Replica) bool {
		return func(member *pb.Replica) bool {
			if member.ReplicaId == m.replicaID {
				return m.getProofLevel(local) >= level
			}
			return witnesses[member.ReplicaId] >= level
		}
	}
	return holdsInBothHalves(func(voters voterSet) bool {
		confirmedCount, voterCount := voters.count(descriptor, matchLevel(pb.ProofLevel_PROOF_LEVEL_CONFIRMED))
		provedCount, _ := voters.count(descriptor, matchLevel(pb.ProofLevel_PROOF_LEVEL_STORE))
		majority := computeMajority(voterCount)
		return confirmedCount >= majority || provedCount >= min(majority+1, voterCount)
	})
}

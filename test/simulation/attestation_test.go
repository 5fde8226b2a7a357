package simulation

import (
	"context"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/internal/timing"
)

// attestationDelay is how long the operator lets a recovery wait before each look at the voters.
const attestationDelay = 20 * time.Second

// findCurrentStores returns the IDs of the stores whose replicas are all confirmed. Unless they are restored
// from a copy later, the operator can attest them truthfully.
func (s *simulation) findCurrentStores() map[uint64]bool {
	isCurrent := map[uint64]bool{}
	for _, role := range replicatedRoles {
		hosts, _ := listHosts(s.cluster, role)
		for _, host := range hosts {
			isCurrent[host.StoreID()] = !slices.ContainsFunc(host.ListReplicas(), func(status replication.ReplicaStatus) bool { return !status.IsConfirmed })
		}
	}
	return isCurrent
}

// recoverAndAttest follows the runbooks for a loss of index disks. The recovery restores the groups without a quorum.
// It waits for those that have exactly five voters left, whose restarted stores the operator attests.
// A group with six or more must resume unaided.
func (s *simulation) recoverAndAttest(isCurrentStore map[uint64]bool) error {
	var attestations sync.WaitGroup
	ctx, cancel := context.WithCancel(s.t.Context())
	defer attestations.Wait()
	defer cancel()
	attestations.Go(func() {
		for timing.Sleep(ctx, attestationDelay) {
			for _, role := range replicatedRoles {
				s.attestLastFiveVoters(role, isCurrentStore)
			}
		}
	})
	return s.recoverMetadata(3 * time.Minute)
}

func (s *simulation) attestLastFiveVoters(role config.Role, isCurrentStore map[uint64]bool) {
	hosts, _ := listHosts(s.cluster, role)
	needsAttestation := func(status replication.ReplicaStatus) bool {
		survivorCount := 0
		for _, member := range status.Descriptor.Replicas {
			host := hosts[member.NodeId]
			if host != nil && host.StoreID() == member.StoreId && slices.Contains(status.Descriptor.VoterNodeIDs(), member.NodeId) {
				survivorCount++
			}
		}
		return !status.IsConfirmed && survivorCount == placement.VoterCount/2+1
	}
	for nodeID, host := range hosts {
		if isCurrentStore[host.StoreID()] && slices.ContainsFunc(host.ListReplicas(), needsAttestation) {
			replicaCount, err := host.AttestStore()
			logEvent(s.t, "attest the %s store of node %d, one of five voters: %d replicas, error %v", role, nodeID, replicaCount, err)
		}
	}
}

// After a power loss of all nodes, control has four voters left, and the index has five.
func TestRecoveryOfControlWaitsForAttestationOfIndex(t *testing.T) {
	t.Parallel()
	runWithWatchdog(t, func(t *testing.T) {
		s := newSimulation(t, testcluster.Options{Seed: 1, DrivesPerNode: 1})
		s.plan = &schedule{}
		s.putObject(0)
		time.Sleep(cluster.MaxRecoveryPointAge)
		currentStores := s.findCurrentStores()
		s.cluster.Crash(s.cluster.ListNodes()...)
		s.cluster.WipeIndexDisks(0, 1, 2, 3)
		requireNoError(t, s.cluster.Disks(4).Index.RemoveAll(path.Join(s.cluster.Config.Nodes[4].IndexDirectory, node.ControlStoreDirectory)))
		s.cluster.Start(s.cluster.ListNodes()...)
		if s.recoverMetadata(attestationDelay) == nil {
			t.Fatal("the recovery ended without an attestation, expected that it waits")
		}
		requireNoError(t, s.recoverAndAttest(currentStores))
		s.readBack(history.Options{RequireReadBack: true})
	})
}

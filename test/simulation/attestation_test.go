package simulation

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/internal/timing"
)

// attestationDelay is how long the operator lets a recovery wait before each look at the voters.
const attestationDelay = 20 * time.Second

// missingEvidenceDelay is how long health shows EVIDENCE_MISSING before the operator acts on it.
const missingEvidenceDelay = 5 * time.Second

const quorumSize = placement.VoterCount/2 + 1

// listSurvivingVoters returns the node IDs of the voters of descriptor whose stores are among hosts. It omits
// outgoing voters, which delete their replicas once the end of the joint configuration is committed.
func listSurvivingVoters(hosts map[uint32]*replication.Host, descriptor *replication.Descriptor) (nodeIDs []uint32) {
	for _, member := range descriptor.Replicas {
		host := hosts[member.NodeId]
		if host != nil && host.StoreID() == member.StoreId && election.IsIncomingVoter(member) {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	return nodeIDs
}

// attestStores is the operator's statement that the surviving index disks were not rolled back. It is made only if
// health keeps asking for it, and only in the three states for which the manual says so.
func (s *simulation) attestStores() {
	hasLostSite := len(s.plan.suspectIndexDisks) >= placement.VotersPerSite
	if !hasLostSite && !s.hasRemovedNodes() || !s.isEvidenceMissing() {
		s.missingEvidenceStart = time.Time{}
		return
	}
	if s.missingEvidenceStart.IsZero() {
		s.missingEvidenceStart = time.Now()
	}
	if time.Since(s.missingEvidenceStart) < missingEvidenceDelay {
		return
	}
	for _, role := range replicatedRoles {
		hosts, _ := listHosts(s.cluster, role)
		// One command names all of these stores, so the first attestation must not change the decision for the others.
		isBesideRemovedVoters := map[uint32]bool{}
		for nodeID, host := range hosts {
			isBesideRemovedVoters[nodeID] = s.hasRestartedBesideRemovedVoters(hosts, host)
		}
		for nodeID, host := range hosts {
			isPrescribed := hasLostSite && (s.isAmongLastFiveVoters(hosts, host) || s.lacksWitness(role, nodeID)) || isBesideRemovedVoters[nodeID]
			if !s.plan.suspectIndexDisks[s.findNodeIndex(nodeID)] && isPrescribed {
				replicaCount, err := host.AttestStore()
				logEvent(s.t, "metadata fault attestation: the %s store of node %d: %d replicas, error %v", role, nodeID, replicaCount, err)
				s.lastInterventionTime = time.Now()
			}
		}
	}
}

// isEvidenceMissing reports the finding of that name, or the same remedy from nodes that have no cluster map.
func (s *simulation) isEvidenceMissing() bool {
	status, err := s.getStatus()
	if errors.Is(err, adminapi.ErrNoQuorum) {
		return strings.Contains(err.Error(), "tristore admin attest")
	}
	return slices.ContainsFunc(status.Findings, func(finding adminapi.Finding) bool { return finding.ID == "EVIDENCE_MISSING" })
}

// isAmongLastFiveVoters reports whether host has an unconfirmed replica of a group with only five undamaged voters.
func (s *simulation) isAmongLastFiveVoters(hosts map[uint32]*replication.Host, host *replication.Host) bool {
	return slices.ContainsFunc(host.ListReplicas(), func(status replication.ReplicaStatus) bool {
		undamagedIDs := slices.DeleteFunc(listSurvivingVoters(hosts, status.Descriptor), func(nodeID uint32) bool {
			return s.plan.suspectIndexDisks[s.findNodeIndex(nodeID)]
		})
		return !status.IsConfirmed && len(undamagedIDs) <= quorumSize
	})
}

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
// It waits for those that have exactly five voters left, and for those that lack a site and have a restarted voter. The
// operator attests their restarted stores. A group with six or more voters in three sites must resume unaided.
func (s *simulation) recoverAndAttest(isCurrentStore map[uint64]bool) error {
	var attestations sync.WaitGroup
	ctx, cancel := context.WithCancel(s.t.Context())
	defer attestations.Wait()
	defer cancel()
	attestations.Go(func() {
		for timing.Sleep(ctx, attestationDelay) {
			for _, role := range replicatedRoles {
				s.attestWaitingVoters(role, isCurrentStore)
			}
		}
	})
	return s.recoverMetadata(3 * time.Minute)
}

func (s *simulation) attestWaitingVoters(role config.Role, isCurrentStore map[uint64]bool) {
	hosts, _ := listHosts(s.cluster, role)
	needsAttestation := func(status replication.ReplicaStatus) bool {
		return !status.IsConfirmed && (len(listSurvivingVoters(hosts, status.Descriptor)) == quorumSize || s.hasRestartedVoterWithoutASite(hosts, status.Descriptor))
	}
	for nodeID, host := range hosts {
		// A store that isCurrentStore lacks was created after the loss, and no copy of it exists.
		if isCurrent, isKnown := isCurrentStore[host.StoreID()]; (isCurrent || !isKnown) && slices.ContainsFunc(host.ListReplicas(), needsAttestation) {
			replicaCount, err := host.AttestStore()
			logEvent(s.t, "attest the %s store of node %d during a recovery: %d replicas, error %v", role, nodeID, replicaCount, err)
		}
	}
}

// hasRestartedVoterWithoutASite reports whether a site of descriptor is stopped, and another voter's node has restarted since the loss.
func (s *simulation) hasRestartedVoterWithoutASite(hosts map[uint32]*replication.Host, descriptor *replication.Descriptor) bool {
	stoppedCount, hasRestartedVoter := 0, false
	for _, nodeID := range descriptor.VoterNodeIDs() {
		if hosts[nodeID] == nil {
			stoppedCount++
		} else if slices.Contains(s.restartedDuringRecovery, s.findNodeIndex(nodeID)) {
			hasRestartedVoter = true
		}
	}
	return hasRestartedVoter && stoppedCount >= placement.VotersPerSite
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

// A store that restarts before it has a replica may be an old copy, and two sites do not prove it.
func TestRecoveryWithoutASiteWaitsForAttestationOfARestartedVoter(t *testing.T) {
	t.Parallel()
	runWithWatchdog(t, func(t *testing.T) {
		s := newSimulation(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		s.plan = &schedule{cluster: s.cluster}
		s.putObject(0)
		time.Sleep(cluster.MaxRecoveryPointAge)
		currentStores, stopped := s.findCurrentStores(), s.cluster.ListSite(2)
		s.loseIndexDisks(s.plan.listOtherNodes(stopped), stopped)
		const restarted = 7
		ctx, cancel := context.WithCancel(t.Context())
		var firstAttempt sync.WaitGroup
		client := s.cluster.NewRecoveryClient()
		defer client.Close()
		firstAttempt.Go(func() { _, _ = client.Recover(ctx) }) // It opens the stores, and is then interrupted.
		for s.cluster.Node(restarted).ControlServer() == nil {
			time.Sleep(time.Millisecond)
		}
		cancel()
		firstAttempt.Wait()
		s.restartedDuringRecovery = []int{restarted}
		s.cluster.Crash(restarted)
		s.cluster.Start(restarted)
		if s.recoverMetadata(2*attestationDelay) == nil {
			t.Fatal("the recovery ended without an attestation, expected that it waits")
		}
		requireNoError(t, s.recoverAndAttest(currentStores))
		s.cluster.Start(stopped...)
		s.readBack(history.Options{RequireReadBack: true})
	})
}

// Without spare nodes, the removed voters stay in their groups.
func TestCrashOfAllNodesWaitsForAttestationOnlyBesideTwoRemovedVoters(t *testing.T) {
	for name, removed := range map[string][]int{"one": {0}, "two": {0, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithWatchdog(t, func(t *testing.T) {
				s := newSimulation(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
				s.plan = &schedule{}
				defer s.startTasks(s.trackWitnesses)()
				s.putObject(0)
				var request adminapi.RemoveRequest
				for _, index := range removed {
					request.Targets = append(request.Targets, s.cluster.Config.Nodes[index].Name)
				}
				s.cluster.Crash(removed...)
				callAdminUntilSuccess(s, adminapi.Remove, request)
				time.Sleep(2 * time.Second)
				s.cluster.Crash(s.cluster.ListNodes()...)
				s.cluster.Start(s.cluster.ListNodes()...)
				callAdminUntilSuccess(s, adminapi.Activate, adminapi.ActivateRequest{RestoreCertificate: true, Targets: request.Targets})
				if isAttested := !s.lastInterventionTime.IsZero(); isAttested != (len(removed) == 2) {
					t.Errorf("isAttested is %v with %d removed voters, expected %v", isAttested, len(removed), !isAttested)
				}
				s.readBack(history.Options{RequireReadBack: true})
			})
		})
	}
}

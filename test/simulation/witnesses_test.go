package simulation

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/internal/timing"
)

const (
	linkSampleInterval = 100 * time.Millisecond
	// minAbsenceDuration is the shortest outage after which a store may record a peer as absent.
	minAbsenceDuration = 200 * time.Millisecond
	// maxNoticeDelay is the longest time in which a store may count a lost peer for its quorum, or
	// may not yet have recorded its return.
	maxNoticeDelay = 700 * time.Millisecond
)

// link is the view that the store of one role on nodeID has of peerID.
type link struct {
	role           config.Role
	nodeID, peerID uint32
}

type linkHistory struct {
	lastConnected, lastDisconnected time.Time
	// isAbsent is set if the peer was unreachable when the store last had a quorum.
	isAbsent bool
}

// witnessTracker follows which peers can witness each store. It observes the processes and the network,
// and never the stores' own evidence.
type witnessTracker struct {
	mutex sync.Mutex
	links map[link]linkHistory
	// newestMap outlasts a crash of all nodes.
	newestMap *cluster.Map
}

func (s *simulation) trackWitnesses(ctx context.Context) {
	for timing.Sleep(ctx, linkSampleInterval) {
		s.sampleMaps()
		for _, role := range replicatedRoles {
			hosts, _ := listHosts(s.cluster, role)
			for index, member := range s.cluster.Config.Nodes {
				if host := findHost(s.cluster.StoppingNode(index), role); host != nil && host.Err() == nil {
					hosts[member.ID()] = host
				}
			}
			for _, member := range s.cluster.Config.Nodes {
				s.sampleLinks(role, member.ID(), hosts)
			}
		}
	}
}

func (s *simulation) sampleMaps() {
	s.witnesses.mutex.Lock()
	defer s.witnesses.mutex.Unlock()
	for _, index := range s.cluster.ListNodes() {
		if running := s.cluster.Node(index); running != nil && (s.witnesses.newestMap == nil || running.Control.Map().Version > s.witnesses.newestMap.Version) {
			s.witnesses.newestMap = running.Control.Map()
		}
	}
}

func (s *simulation) hasRemovedNodes() bool {
	s.witnesses.mutex.Lock()
	defer s.witnesses.mutex.Unlock()
	return s.witnesses.newestMap != nil && slices.ContainsFunc(s.cluster.Config.Nodes, func(member config.Node) bool {
		return s.witnesses.newestMap.Nodes[member.ID()].GetState() == clusterpb.Node_REMOVED
	})
}

// hasRestartedBesideRemovedVoters reports whether host has an unconfirmed replica of a group in which two voters are
// removed but not yet replaced, and three or more others have restarted.
func (s *simulation) hasRestartedBesideRemovedVoters(hosts map[uint32]*replication.Host, host *replication.Host) bool {
	s.witnesses.mutex.Lock()
	defer s.witnesses.mutex.Unlock()
	return s.witnesses.newestMap != nil && slices.ContainsFunc(host.ListReplicas(), func(own replication.ReplicaStatus) bool {
		removedCount, restartedCount := 0, 0
		for _, voterID := range own.Descriptor.VoterNodeIDs() {
			if s.witnesses.newestMap.Nodes[voterID].GetState() == clusterpb.Node_REMOVED {
				removedCount++
			} else if hosts[voterID] != nil {
				if status, _ := hosts[voterID].Status(own.Descriptor.GroupId); !status.IsConfirmed {
					restartedCount++
				}
			}
		}
		return !own.IsConfirmed && removedCount >= 2 && restartedCount >= 3
	})
}

func (s *simulation) sampleLinks(role config.Role, nodeID uint32, hosts map[uint32]*replication.Host) {
	var replicas []replication.ReplicaStatus
	if hosts[nodeID] != nil {
		replicas = hosts[nodeID].ListReplicas()
	}
	s.witnesses.mutex.Lock()
	defer s.witnesses.mutex.Unlock()
	hasQuorum := slices.ContainsFunc(replicas, func(status replication.ReplicaStatus) bool {
		return election.HasQuorum(status.Descriptor, func(member *replicationpb.Replica) bool {
			return time.Since(s.witnesses.links[link{role, nodeID, member.NodeId}].lastConnected) <= maxNoticeDelay
		})
	})
	isConfirmed := !slices.ContainsFunc(replicas, func(status replication.ReplicaStatus) bool { return !status.IsConfirmed })
	for _, peer := range s.cluster.Config.Nodes {
		key := link{role, nodeID, peer.ID()}
		history := s.witnesses.links[key]
		if hosts[nodeID] != nil && hosts[key.peerID] != nil && s.cluster.Network.IsConnected(nodeID, key.peerID) {
			history.lastConnected = time.Now()
		} else {
			history.lastDisconnected = time.Now()
		}
		if hasQuorum && time.Since(history.lastConnected) >= minAbsenceDuration {
			history.isAbsent = true
		} else if hasQuorum && isConfirmed && time.Since(history.lastDisconnected) > maxNoticeDelay {
			history.isAbsent = false
		}
		s.witnesses.links[key] = history
	}
}

// lacksWitness reports whether I10 makes a group wait for the intact store on nodeID, although only one site
// has lost its disks: all intact voters of the store's site have restarted, and those of the third
// site were absent. No running node can then tell whether the store's site was restored.
func (s *simulation) lacksWitness(role config.Role, nodeID uint32) bool {
	hosts, _ := listHosts(s.cluster, role)
	if hosts[nodeID] == nil {
		return false
	}
	nodeIDs := s.cluster.ListNodeIDs(s.cluster.ListNodes()...)
	ownSite := s.cluster.Config.Nodes[slices.Index(nodeIDs, nodeID)].Site
	s.witnesses.mutex.Lock()
	defer s.witnesses.mutex.Unlock()
	return slices.ContainsFunc(hosts[nodeID].ListReplicas(), func(own replication.ReplicaStatus) bool {
		lostCount := 0
		for _, voterID := range own.Descriptor.VoterNodeIDs() {
			switch index := slices.Index(nodeIDs, voterID); {
			case s.plan.suspectIndexDisks[index]:
				lostCount++
			case s.witnesses.links[link{role, nodeID, voterID}].isAbsent:
			case s.cluster.Config.Nodes[index].Site != ownSite || hosts[voterID] == nil:
				return false
			default:
				if status, _ := hosts[voterID].Status(own.Descriptor.GroupId); status.IsConfirmed {
					return false
				}
			}
		}
		return lostCount >= placement.VotersPerSite
	})
}

func TestOnlySiteWithoutWitnessIsAttested(t *testing.T) {
	for name, absence := range map[string]time.Duration{"simultaneous power loss": 0, "earlier outage": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := newSimulation(t, testcluster.Options{Seed: 1, NodesPerSite: 3})
				s.plan = &schedule{suspectIndexDisks: map[int]bool{}}
				go s.trackWitnesses(t.Context())
				time.Sleep(3 * time.Second)
				s.cluster.Crash(s.cluster.ListSite(1)...)
				time.Sleep(absence)
				s.cluster.Crash(s.cluster.ListNodes()...)
				for _, index := range s.cluster.ListSite(2) {
					s.plan.suspectIndexDisks[index] = true
					s.cluster.ReplaceDisks(index, s.cluster.NewEmptyDisks(index))
				}
				s.cluster.Start(s.cluster.ListNodes()...)
				time.Sleep(10 * time.Second)
				for index, member := range s.cluster.Config.Nodes {
					if s.plan.suspectIndexDisks[index] {
						continue
					}
					expected := absence > 0 && slices.Contains(s.cluster.ListSite(0), index)
					isProved := findHost(s.cluster.Node(index), config.RoleControl).IsStoreProved()
					if actual := s.lacksWitness(config.RoleControl, member.ID()); actual != expected || isProved == expected {
						t.Errorf("%s has lacksWitness %v and isProved %v, expected %v and %v", member.Name, actual, isProved, expected, !expected)
					}
				}
				s.waitUntil("every Raft group has nine voters", s.checkReplicaRedundancy)
			})
		})
	}
}

package simulation

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/maintenance/audit"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/testcluster"
)

func newCheckContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), 20*time.Second)
}

// checkProgress lets a check that visits every range resume after an error. With 150 ranges, one is often moving.
type checkProgress struct {
	// passedDescriptors are those of the groups that have passed since the last complete pass.
	passedDescriptors []*replication.Descriptor
}

// checkGroups runs check concurrently for each of leaders that has not passed it yet.
func (p *checkProgress) checkGroups(leaders []groupLeader, check func(context.Context, groupLeader) error) error {
	var checks errgroup.Group
	checks.SetLimit(32)
	var mutex sync.Mutex
	passed := slices.Clone(p.passedDescriptors)
	for _, leader := range leaders {
		if slices.ContainsFunc(passed, leader.Descriptor.EqualVT) {
			continue
		}
		checks.Go(func() error {
			ctx, cancel := newCheckContext()
			defer cancel()
			if err := check(ctx, leader); err != nil {
				return fmt.Errorf("group %x: %w", leader.Descriptor.GroupId, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			p.passedDescriptors = append(p.passedDescriptors, leader.Descriptor)
			return nil
		})
	}
	err := checks.Wait()
	if err == nil {
		p.passedDescriptors = nil
	}
	return err
}

var replicatedRoles = []config.Role{config.RoleControl, config.RoleIndex}

// listHosts returns the working hosts of one role by node ID, and an error if there is any other.
func listHosts(cluster *testcluster.Cluster, role config.Role) (map[uint32]*replication.Host, error) {
	hosts := make(map[uint32]*replication.Host)
	var err error
	for index, member := range cluster.Config.Nodes {
		if host := findHost(cluster.Node(index), role); host != nil && host.Err() == nil {
			hosts[member.ID()] = host
		} else if member.HasRole(role) {
			err = fmt.Errorf("the %s store of %s is stopped or has failed", role, member.Name)
		}
	}
	return hosts, err
}

func findHost(running *node.Node, role config.Role) *replication.Host {
	if running == nil {
		return nil
	}
	if server := running.IndexServer(); role == config.RoleIndex && server != nil {
		return server.Host()
	}
	if server := running.ControlServer(); role == config.RoleControl && server != nil {
		return server.Host()
	}
	return nil
}

// groupLeader is the leader of a group, and the working hosts of its role by node ID.
type groupLeader struct {
	replication.ReplicaStatus
	hosts map[uint32]*replication.Host
}

// listAllLeaders returns those of control and of the ranges. It fails unless every store works.
func (s *simulation) listAllLeaders() (all []groupLeader, err error) {
	for _, role := range replicatedRoles {
		hosts, hostErr := listHosts(s.cluster, role)
		leaders, err := listLeaders(hosts)
		if err := cmp.Or(hostErr, err); err != nil {
			return nil, fmt.Errorf("%s: %w", role, err)
		}
		all = append(all, leaders...)
	}
	return all, nil
}

// listLeaders fails unless the groups that hosts lead tile the key space.
func listLeaders(hosts map[uint32]*replication.Host) (leaders []groupLeader, err error) {
	leadersByStartKey := make(map[string]replication.ReplicaStatus)
	for _, host := range hosts {
		for _, status := range host.ListReplicas() {
			if startKey := string(status.Descriptor.StartKey); status.IsLeader && status.Term > leadersByStartKey[startKey].Term {
				leadersByStartKey[startKey] = status
			}
		}
	}
	for startKey := ""; ; {
		leader, found := leadersByStartKey[startKey]
		if !found {
			return nil, fmt.Errorf("no leader has a range that starts at %q", startKey)
		}
		leaders = append(leaders, groupLeader{leader, hosts})
		startKey = string(leader.Descriptor.EndKey)
		if startKey == "" {
			return leaders, nil
		}
	}
}

func (s *simulation) checkReplicaRedundancy() error {
	leaders, err := s.listAllLeaders()
	for _, leader := range leaders {
		var voterCounts [cluster.SiteCount]int
		for _, replica := range leader.Descriptor.Replicas {
			host := leader.hosts[replica.NodeId]
			status, _ := host.Status(leader.Descriptor.GroupId)
			if replica.Role != replicationpb.Role_ROLE_VOTER || host.StoreID() != replica.StoreId || !status.IsConfirmed {
				return fmt.Errorf("replica %v of group %x is not a confirmed voter; its node has store %d", replica, leader.Descriptor.GroupId, host.StoreID())
			}
			voterCounts[replica.Site]++
		}
		if voterCounts != [...]int{placement.VotersPerSite, placement.VotersPerSite, placement.VotersPerSite} {
			return fmt.Errorf("the sites have %v voters of group %x", voterCounts, leader.Descriptor.GroupId)
		}
	}
	return err
}

// checkReplicaConsistency fails the test for a divergence, which no injected fault can cause.
func (s *simulation) checkReplicaConsistency() error {
	leaders, err := s.listAllLeaders()
	if err != nil {
		return err
	}
	return s.consistencyProgress.checkGroups(leaders, func(ctx context.Context, leader groupLeader) error {
		report, err := leader.hosts[leader.LeaderNodeID].CheckConsistency(ctx, leader.Descriptor.GroupId)
		if len(report.DivergedNodeIDs) > 0 {
			s.t.Errorf("FAILURE: replicas of group %x diverged: %+v", leader.Descriptor.GroupId, report)
		}
		if err == nil && len(report.MatchingNodeIDs) < placement.VoterCount {
			err = fmt.Errorf("nodes %v did not report", report.SilentNodeIDs)
		}
		return err
	})
}

// waitUntilMovesEnd returns the number of slots that have moved since previous. A move has its source online, so it lowers no
// redundancy, and the time for all of them follows their number, which new drives determine.
func (s *simulation) waitUntilMovesEnd(previous *cluster.Map) (movedSlotCount int) {
	const moveTimeout = time.Minute
	startTime, deadline := time.Now(), time.Now().Add(moveTimeout)
	for {
		current, slotCount, hasMove := s.cluster.Node(0).Control.Map(), 0, false
		for id, group := range current.Groups {
			slotCount, hasMove = slotCount+len(group.DriveIds), hasMove || group.Move != nil
			if former := previous.Groups[id]; former != nil && !slices.Equal(former.DriveIds, group.DriveIds) {
				movedSlotCount, deadline = movedSlotCount+1, time.Now().Add(moveTimeout)
			}
		}
		if !hasMove {
			return movedSlotCount
		}
		if time.Now().After(deadline) || movedSlotCount > slotCount/4 && time.Since(startTime) > 2*time.Minute {
			s.logClusterState(0)
			s.t.Fatalf("FAILURE: %d of %d slots have moved, and the last %v ago; expected at most a quarter after two minutes, and one every %v",
				movedSlotCount, slotCount, time.Since(deadline)+moveTimeout, moveTimeout)
		}
		previous = current
		s.replaceRemovedDrives()
		s.attestStores()
		time.Sleep(time.Second)
	}
}

// checkDataRedundancy reads every block, and does not trust the missing slots that control records.
func (s *simulation) checkDataRedundancy() error {
	ctx, cancel := newCheckContext()
	defer cancel()
	observer := s.cluster.Node(0)
	clusterMap, err := observer.Control.RefreshMap(ctx)
	if err != nil {
		return err
	}
	var query cluster.ExtentQuery
	for _, group := range clusterMap.Groups {
		if online := cluster.SelectSlots(group, clusterMap.IsDriveOnline); online.Count() != len(group.DriveIds) || group.State == clusterpb.Group_FENCING && group.Move == nil {
			return fmt.Errorf("group %d is %v with online slots %v and move %v", group.Id, group.State, online, group.Move)
		}
		query.GroupIDs = append(query.GroupIDs, group.Id)
	}
	writtenExtents := make(map[string]bool)
	_ = s.visitShardFiles(func(_ string, file drivefs.Entry) error {
		writtenExtents[trimSlot(file.Name)] = true
		return nil
	})
	var rows []*clusterpb.Extent
	err = cluster.VisitExtents(ctx, observer.Control, query, func(row *clusterpb.Extent) error {
		if row.State == clusterpb.Extent_OPEN && !cluster.IsRecoveryExtent(row.Id) && writtenExtents[trimSlot(drive.ShardFilePath(row.Id, 0))] {
			return fmt.Errorf("extent %x has shard files and is still open: %s", row.Id, s.describeExtent(clusterMap, row))
		}
		if row.State == clusterpb.Extent_SEALED && row.BlockCount > 0 {
			if _, isTwoSite := erasure.Geometry(row.Geometry).ExcludedSite(); isTwoSite || !row.MissingSlots().IsEmpty() || row.Unrecoverable {
				return fmt.Errorf("extent %x is degraded: %s", row.Id, s.describeExtent(clusterMap, row))
			}
			rows = append(rows, row)
		}
		return nil
	})
	if err == nil && len(rows) > 0 && !slices.ContainsFunc(rows, func(row *clusterpb.Extent) bool { return erasure.Geometry(row.Geometry).HasLocalParity() }) {
		return fmt.Errorf("none of %d extents has local parity", len(rows))
	}
	var blocks errgroup.Group
	for _, row := range rows {
		for slot := 0; err == nil && slot < erasure.Geometry(row.Geometry).Width(); slot++ {
			blocks.Go(func() error {
				shard := drive.LocateShard(clusterMap, row.Id, slot)
				states, err := observer.Drives.Verify(ctx, drive.ClassClient, shard, 0, row.BlockCount)
				if err = cmp.Or(err, states.Err(0)); err != nil {
					return fmt.Errorf("%v of extent row %v: %w", shard, row, err)
				}
				return nil
			})
		}
	}
	return cmp.Or(err, blocks.Wait())
}

func trimSlot(shardFilePath string) string {
	return strings.TrimSuffix(shardFilePath, path.Ext(shardFilePath))
}

func (s *simulation) visitShardFiles(visit func(drivePath string, file drivefs.Entry) error) error {
	for _, index := range s.cluster.ListNodes() {
		for _, filesystem := range s.cluster.Disks(index).Drives {
			for _, file := range listShardFiles(filesystem) {
				if err := visit(filesystem.Path(), file); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// checkAudit fails the test for a dangling entry, which must never exist.
func (s *simulation) checkAudit() error {
	hosts, _ := listHosts(s.cluster, config.RoleIndex)
	leaders, err := listLeaders(hosts)
	if err != nil {
		return err
	}
	return s.auditProgress.checkGroups(leaders, func(ctx context.Context, leader groupLeader) error {
		report, err := audit.Run(ctx, s.cluster.Node(0).Index, s.cluster.Node(0).Control, leader.Descriptor.StartKey, leader.Descriptor.EndKey)
		if report.DanglingCount > 0 {
			s.t.Errorf("FAILURE: dangling entries: %+v", report.Dangling)
		}
		return err
	})
}

func (s *simulation) listShardPaths() (paths []string) {
	_ = s.visitShardFiles(func(drivePath string, file drivefs.Entry) error {
		paths = append(paths, path.Join(drivePath, file.Name))
		return nil
	})
	return paths
}

// logClusterState writes what explains most failures to converge.
func (s *simulation) logClusterState(observerIndex int) {
	ctx, cancel := newCheckContext()
	defer cancel()
	observer := s.cluster.Node(observerIndex)
	clusterMap := observer.Control.Map()
	logState := func(format string, arguments ...any) { fmt.Fprintf(s.t.Output(), "STATE "+format+"\n", arguments...) }
	logState("header %v", clusterMap.Header)
	var query cluster.ExtentQuery
	for _, group := range clusterMap.Groups {
		logState("group %v", group)
		query.GroupIDs = append(query.GroupIDs, group.Id)
	}
	for _, entity := range clusterMap.Drives {
		logState("drive %016x %v", entity.Id, entity)
	}
	logState("extent rows, error %v", cluster.VisitExtents(ctx, observer.Control, query, func(row *clusterpb.Extent) error {
		logState("extent %016x %v", row.Id, row)
		return nil
	}))
	keys, _, err := observer.Index.ScanReferences(ctx, nil, 1000)
	logState("references in the first range %v, error %v", keys, err)
	for _, role := range replicatedRoles {
		hosts, _ := listHosts(s.cluster, role)
		for nodeID, host := range hosts {
			for _, status := range host.ListReplicas() {
				logState("%s replica on node %d with store %d: %+v", role, nodeID, host.StoreID(), status)
			}
		}
	}
}

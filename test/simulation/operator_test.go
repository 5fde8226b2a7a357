package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/maintenance/repair"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/operator"
)

// untilFaultsEnd is longer than any schedule.
const untilFaultsEnd = time.Hour

// newAdminClient returns a client that tries the running nodes in a random order.
func newAdminClient(cluster *testcluster.Cluster) *adminapi.Client {
	return cluster.NewAdminClient(slices.DeleteFunc(rand.Perm(len(cluster.Config.Nodes)), func(index int) bool {
		return cluster.Node(index) == nil || !cluster.Config.Nodes[index].HasRole(config.RoleControl)
	})...)
}

// addOperator adds an operator who acts several times a second, while snapshots and repairs take seconds.
func (s *schedule) addOperator(offset time.Duration) {
	j := s.injector
	s.operator = &operator.Operator{
		Nodes: s.cluster.Config.Nodes, Machines: machines{j}, Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)),
		NewClient: func() *adminapi.Client { return newAdminClient(s.cluster) },
		Logf:      func(format string, arguments ...any) { logEvent(j.t, format, arguments...) },
	}
	delays := map[fault.Point]time.Duration{replication.PointSnapshotBeforeInstall: s.drawLength(), repair.PointBeforeWrite: s.drawLength()}
	interval := choose(s.random, 10*time.Millisecond, 200*time.Millisecond, time.Second)
	s.add(offset, func() {
		j.setPointDelays(delays)
		j.background.Go(func() {
			for !j.hasEnded() {
				s.operator.Act()
				j.wait(context.Background(), interval)
			}
		})
	}, "metadata fault operator: an operator acts every %v, with delays %v", interval, delays)
}

// The damage precedes the operator's first request, and nobody approved it. It is not silent, so the guards must allow for it.
func TestOperatorBesideDamage(t *testing.T) {
	runSeeds(t, max(1, *seedCount/4), func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 15))
		options := drawOptions(seed, random)
		options.ChangeBufferBytes = 0
		if !*isLong {
			delete(options.Settings, "range_max_bytes") // Hundreds of ranges take minutes of CPU.
		}
		s := newSimulation(t, options)
		s.plan = &schedule{injector: s.injector, cluster: s.cluster, random: random, suspectIndexDisks: map[int]bool{}}
		offset := drawDuration(random, quietDuration, faultDuration/2)
		s.plan.addVisibleDamage(offset)
		s.plan.addOperator(offset + drawDuration(random, time.Millisecond, time.Second))
		defer s.startTasks(s.watchHealth, s.trackWitnesses, s.trackRecoveryExtents)()
		s.verify(s.runPlan())
	})
}

// addVisibleDamage wipes some or all machines of a site, and empties a drive of another.
func (s *schedule) addVisibleDamage(offset time.Duration) {
	members := s.cluster.ListSite(s.random.IntN(cluster.SiteCount))
	for _, index := range members[s.random.IntN(len(members)):] {
		s.addDiskReplacement(index, offset, s.cluster.NewEmptyDisks(index), "every disk")
	}
	index := s.drawStorageNode(func(index int) bool { return !slices.Contains(members, index) })
	driveIndex := s.random.IntN(len(s.cluster.Config.Nodes[index].Drives))
	s.add(offset, func() { s.cluster.Disks(index).Drives[driveIndex].Empty() }, "empty drive %d of %s", driveIndex+1, s.formatNodes(index))
}

// machines implements operator.Machines.
type machines struct{ *injector }

func (m machines) StopNode(index int) { m.stopNodes(m.cluster.Crash, untilFaultsEnd, index) }

func (m machines) StartNode(index int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.restartTimes[index] = time.Now()
}

func (m machines) EmptyIndexDirectory(index int) {
	m.cluster.ReplaceDisks(index, testcluster.Disks{Index: m.cluster.NewEmptyDisks(index).Index})
}

func (m machines) EmptyDrive(index, driveIndex int) {
	m.cluster.Disks(index).Drives[driveIndex].Empty()
}

// watchHealth checks the reported health against the stores themselves, until ctx ends.
func (s *simulation) watchHealth(ctx context.Context) {
	oracle := operator.HealthOracle{
		NewClient: func() *adminapi.Client { return newAdminClient(s.cluster) },
		GetTruth:  s.getTruth,
		// node_down_timeout, and the heartbeat interval on either side of it.
		DetectionTimeout: 5 * time.Second,
	}
	checkedCount, err := oracle.Run(ctx)
	if err != nil {
		s.t.Errorf("FAILURE: %v", err)
	}
	logEvent(s.t, "%d statuses agreed with the stores", checkedCount)
}

func (s *simulation) getTruth() operator.Truth {
	indexHosts, _ := listHosts(s.cluster, config.RoleIndex)
	controlHosts, _ := listHosts(s.cluster, config.RoleControl)
	truth := operator.Truth{IndexVoterCount: s.countFewestHolders(indexHosts), ControlVoterCount: s.countFewestHolders(controlHosts)}
	// A node that the operator has removed is no impairment.
	if s.plan.operator == nil {
		truth.Impairment = s.describeStoppedStore(config.RoleIndex, indexHosts) + s.describeStoppedStore(config.RoleControl, controlHosts)
	}
	return truth
}

// describeStoppedStore names the last store of role that hosts lacks, or returns "". It skips a node
// in its graceful shutdown, whose stores still work.
func (s *simulation) describeStoppedStore(role config.Role, hosts map[uint32]*replication.Host) string {
	for index, member := range slices.Backward(s.cluster.Config.Nodes) {
		if member.HasRole(role) && hosts[member.ID()] == nil && s.cluster.StoppingNode(index) == nil {
			return fmt.Sprintf("the %s store of %s is stopped or has failed; ", role, member.Name)
		}
	}
	return ""
}

// countFewestHolders returns the lowest number, over all keys, of running stores that hold the key
// and that its newest descriptor names.
func (s *simulation) countFewestHolders(hosts map[uint32]*replication.Host) int {
	boundaries := map[string]bool{"": true}
	for _, host := range hosts {
		for _, status := range host.ListReplicas() {
			boundaries[string(status.Descriptor.StartKey)] = true
			boundaries[string(status.Descriptor.EndKey)] = true
		}
	}
	fewest := placement.VoterCount
	for key := range boundaries {
		var newest *replication.Descriptor
		holders := make(map[uint64]bool)
		for _, host := range hosts {
			if status, found := host.Lookup([]byte(key)); found && status.Descriptor.ClusterId == s.clusterID {
				holders[host.StoreID()] = true
				if status.Descriptor.Generation >= newest.GetGeneration() {
					newest = status.Descriptor
				}
			}
		}
		holderCount := 0
		for _, replica := range newest.GetReplicas() {
			if holders[replica.StoreId] {
				holderCount++
			}
		}
		fewest = min(fewest, holderCount)
	}
	return fewest
}

func (s *simulation) getStatus() (adminapi.Status, error) {
	ctx, cancel := newCheckContext()
	defer cancel()
	return adminapi.GetStatus.Call(ctx, newAdminClient(s.cluster), adminapi.Empty{})
}

// checkHealthy requires that a converged cluster reports no finding, except that one key can exceed
// the schedules' range_max_bytes.
func (s *simulation) checkHealthy() error {
	status, err := s.getStatus()
	hasOtherReason := func(affected string) bool { return !strings.Contains(affected, "too few objects to divide") }
	unexpected := slices.DeleteFunc(slices.Clone(status.Findings), func(finding adminapi.Finding) bool {
		return finding.ID == "RANGE_CANNOT_SPLIT" && !slices.ContainsFunc(finding.Affected, hasOtherReason)
	})
	if len(unexpected) > 0 {
		err = fmt.Errorf("health is %s: %+v", status.Health, unexpected)
	}
	return err
}

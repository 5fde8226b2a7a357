package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/testcluster"
)

// destroyAndRecoverAllMetadata ends a schedule. The events that interrupt a change log precede the loss so
// closely that no periodic checkpoint hides a gap.
func (s *simulation) destroyAndRecoverAllMetadata(random *rand.Rand) {
	if s.deletions.quarantineStart.IsZero() && random.IntN(2) == 0 {
		s.extendQuarantine()
	}
	undeleteBucket := func() {}
	if !s.deletions.quarantineStart.IsZero() && random.IntN(6) == 0 {
		undeleteBucket = s.deleteBucketBeforeRevocations()
	}
	s.waitUntil("the recovery point has the settings", func() error {
		err := s.checkRecoveryPoint()
		if start := s.deletions.quarantineStart; err == nil && time.Unix(0, s.statusRecoveryPoint).Before(start) {
			return fmt.Errorf("the recovery point precedes the extension of the quarantine at %v", start)
		}
		return err
	})
	stopLoad := s.startLoad()
	defer stopLoad()
	for range 1 + random.IntN(2) {
		time.Sleep(drawDuration(random, time.Second, 3*time.Second))
		choose(random, s.restartNodes, s.restartNodes, s.splitAndMoveRange, s.rotateAccessKey, s.rotateRootKey, s.rotateMasterKey)(random)
	}
	time.Sleep(drawDuration(random, 0, 4*time.Second))
	// A recovery needs the previous root-key.json until control has a checkpoint under the new one.
	time.Sleep(time.Until(s.rotatedKeys.rootKeyWriteTime.Add(cluster.MaxRecoveryPointAge)))
	s.waitUntil("health shows a recent recovery point", s.checkRecoveryPoint)

	nodes := s.cluster.ListNodes()
	s.loseIndexDisks(nodes, nil)
	requireNoError(s.t, s.recoverMetadata(3*time.Minute))
	stopLoad()
	if random.IntN(4) == 0 {
		s.recoverIntactCluster(random)
	}
	s.releaseHold()
	s.undeleteAndVerify()
	undeleteBucket()
	s.waitUntil("the rotated and revoked keys are in effect", s.checkRotatedKeys)
}

func (s *simulation) restartNodes(random *rand.Rand) {
	nodes := choose(random, s.cluster.ListNodes(), s.cluster.ListNodes(), s.cluster.ListSite(random.IntN(cluster.SiteCount)))
	logEvent(s.t, "restart %s", s.plan.formatNodes(nodes...))
	choose(random, s.cluster.Crash, s.cluster.Kill)(nodes...)
	s.cluster.Start(nodes...)
}

func (s *simulation) splitAndMoveRange(random *rand.Rand) {
	ctx, cancel := newCheckContext()
	defer cancel()
	requester := s.cluster.Node(0)
	key := index.Key{BucketID: s.deletions.bucketID, Name: formatDeletedKey(random.IntN(deletedPrefixCount))}
	logEvent(s.t, "split at %v: error %v", key, requester.Index.Split(ctx, []index.Key{key}))
	if cellCount := len(requester.Control.Map().Cells); cellCount > 1 {
		for _, position := range random.Perm(cellCount) {
			logEvent(s.t, "move %v to cell %d: error %v", key, position+1, requester.Index.Move(ctx, key, uint32(position+1)))
		}
	}
}

// alternateRangesBetweenCells makes the loss of one of two cells a loss of deletedPrefixCount/2 separate spans.
func (s *simulation) alternateRangesBetweenCells() {
	logEvent(s.t, "metadata fault spans: alternate %d ranges between the cells", deletedPrefixCount)
	var keys []index.Key
	for number := range deletedPrefixCount {
		keys = append(keys, index.Key{BucketID: s.deletions.bucketID, Name: fmt.Sprintf("%02d/", number)})
	}
	ctx, cancel := newCheckContext()
	defer cancel()
	client := s.cluster.Node(0).Index
	logEvent(s.t, "split: error %v", client.Split(ctx, keys))
	var moves sync.WaitGroup
	for position, key := range keys {
		moves.Go(func() { logEvent(s.t, "move %v: error %v", key, client.Move(ctx, key, uint32(1+position%2))) })
	}
	moves.Wait()
}

// loseCellAndMountOldDisks recovers one of two cells, releases the recovery, and then restarts the voters on the
// disks from before it, against the runbook. The history shows whether those stores serve anything.
func (s *simulation) loseCellAndMountOldDisks() {
	s.alternateRangesBetweenCells()
	s.waitUntil("every Raft group has nine voters", s.checkReplicaRedundancy)
	s.waitUntil("health shows a recent recovery point", s.checkRecoveryPoint)
	voters := s.listCellVoters(2)
	s.cluster.Crash(voters...)
	oldDisks := s.listIndexDisks(voters)
	s.loseIndexDisks(voters, nil)
	requireNoError(s.t, s.recoverMetadata(3*time.Minute))
	s.releaseHold()
	s.workload.sendRequests(2 * time.Second)
	s.waitUntil("every Raft group has nine voters", s.checkReplicaRedundancy)
	s.waitUntil("health shows a recent recovery point", s.checkRecoveryPoint)

	logEvent(s.t, "restart %s on the index disks from before the recovery", s.plan.formatNodes(voters...))
	s.addLossWindow()
	for nodeIndex, disks := range oldDisks {
		s.cluster.ReplaceDisks(nodeIndex, disks)
	}
	s.cluster.Start(voters...)
	s.workload.sendRequests(5 * time.Second)
	// The balancer can have moved current ranges to those stores. A loss window would also excuse writes to old replicas.
	time.Sleep(cluster.MaxRecoveryPointAge)
	s.cluster.WipeIndexDisks(voters...)
	s.cluster.Start(voters...)
	requireNoError(s.t, s.recoverMetadata(3*time.Minute))
	s.releaseHold()
}

func (s *simulation) listCellVoters(cellID uint32) (nodeIndexes []int) {
	for _, nodeID := range s.cluster.Node(0).Control.Map().Cells[cellID].NodeIds {
		nodeIndexes = append(nodeIndexes, s.findNodeIndex(nodeID))
	}
	return nodeIndexes
}

func (s *simulation) listIndexDisks(nodeIndexes []int) map[int]testcluster.Disks {
	disks := map[int]testcluster.Disks{}
	for _, nodeIndex := range nodeIndexes {
		disks[nodeIndex] = testcluster.Disks{Index: s.cluster.Disks(nodeIndex).Index}
	}
	return disks
}

// startTasks runs tasks until the first call of stop, which waits for them.
func (s *simulation) startTasks(tasks ...func(context.Context)) (stop func()) {
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(s.t.Context())
	for _, task := range tasks {
		running.Go(func() { task(ctx) })
	}
	return func() {
		cancel()
		running.Wait()
	}
}

// startLoad runs the workloads whose checks allow for lost writes.
func (s *simulation) startLoad() (stop func()) {
	return s.startTasks(func(ctx context.Context) {
		for ctx.Err() == nil {
			s.workload.sendRequestsUntilCanceled(ctx, 5*time.Second)
		}
	}, func(ctx context.Context) { s.sendDeletions(ctx, 300*time.Millisecond) })
}

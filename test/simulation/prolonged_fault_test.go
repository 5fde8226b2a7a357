package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
)

const (
	// prolongedFaultDuration exceeds every period of drawOptions, and two scrub periods.
	prolongedFaultDuration = 32 * time.Second
	// overdueWorkTimeout bounds the time until the scrub and the collection have advanced despite the fault.
	overdueWorkTimeout = 4 * time.Minute
)

// prolongedFault is an outage or a partial partition of a converged cluster.
type prolongedFault struct {
	// impairedSite is the site that some or all other nodes cannot reach.
	impairedSite int
	// absentNodes are stopped, or cut off from all others.
	absentNodes []int
	// partitionedNodes are those on either side of a partition.
	partitionedNodes []int
	// observerIndex is a node that reaches every node except absentNodes.
	observerIndex int
}

// runProlongedFault keeps one fault for longer than the background periods, and flips bits meanwhile. Before the fault
// ends, the damage must be found and collection must advance.
func (s *simulation) runProlongedFault(random *rand.Rand) {
	stopLoad := s.startLoad()
	defer stopLoad()
	time.Sleep(drawDuration(random, time.Second, 2*time.Second))
	oracle := &driveOracle{simulation: s, prolongedFault: s.startProlongedFault(random), overstatedSince: map[uint64]time.Time{}}
	commandRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
	stopCommands := s.startTasks(func(ctx context.Context) { s.runCommands(ctx, commandRandom, 8*time.Second) })
	defer stopCommands()
	time.Sleep(3 * time.Second)
	stopLoad()
	for start := time.Now(); time.Since(start) < prolongedFaultDuration; time.Sleep(driveSampleInterval) {
		if oracle.compareReportsWithDrives() == nil && time.Since(start) < prolongedFaultDuration*2/3 {
			oracle.flipBit(random)
			if random.IntN(5) == 0 {
				oracle.requestScrub()
			}
		}
	}
	stopCommands()

	epoch := oracle.status.Control.Epoch
	for deadline := time.Now().Add(overdueWorkTimeout); ; time.Sleep(driveSampleInterval) {
		err := oracle.checkBackgroundProgress(epoch)
		if err == nil {
			break
		}
		if time.Now().After(deadline) {
			s.logClusterState(oracle.observerIndex)
			s.t.Fatalf("FAILURE: background work has not ended in %v: %v; the findings are %+v", overdueWorkTimeout, err, oracle.status.Findings)
		}
	}
	logEvent(s.t, "the prolonged fault ends with the findings %+v", oracle.status.Findings)
	s.cluster.Network.Heal()
	s.cluster.Start(oracle.absentNodes...)
}

func (s *simulation) startProlongedFault(random *rand.Rand) prolongedFault {
	sites := random.Perm(cluster.SiteCount)
	fault := prolongedFault{impairedSite: sites[0], observerIndex: sites[2]}
	members := s.cluster.ListSite(fault.impairedSite)
	peers := s.cluster.ListSite(sites[1])
	switch random.IntN(5) {
	case 0:
		logEvent(s.t, "metadata fault prolonged-outage: crash %s", s.plan.formatNodes(members...))
		fault.absentNodes = members
		s.cluster.Crash(members...)
		return fault
	case 1:
		fault.absentNodes = members
		peers = s.plan.listOtherNodes(members)
	case 2, 3:
		peers = []int{choose(random, peers...)}
	}
	logEvent(s.t, "metadata fault prolonged-partition: block %s <-> %s", s.plan.formatNodes(members...), s.plan.formatNodes(peers...))
	fault.partitionedNodes = slices.Concat(members, peers)
	s.cluster.Network.Partition(s.cluster.ListNodeIDs(members...), s.cluster.ListNodeIDs(peers...))
	return fault
}

// checkBackgroundProgress requires that every flipped bit is found, and that the extents of epoch can be collected.
func (o *driveOracle) checkBackgroundProgress(epoch uint64) error {
	if err := o.compareReportsWithDrives(); err != nil {
		return err
	}
	// In an outage, the running nodes reach every online drive, so NODE_DOWN is no substitute for the scrub.
	isOutage := len(o.absentNodes) > 0
	for _, flip := range o.undetectedFlips {
		nodeName := o.cluster.Config.Nodes[flip.nodeIndex].Name
		if isOutage || !o.isReportedDown(flip.nodeIndex) {
			return fmt.Errorf("%v on %s is not detected; the row is {%v}, and the status has %+v", flip, nodeName, o.rows[flip.extentID], o.status.Scrub)
		}
	}
	if actual := o.status.Control.CollectableEpoch; actual < epoch && !isOutage {
		return fmt.Errorf("the collectable epoch is %d, expected at least %d", actual, epoch)
	}
	return nil
}

// isReportedDown reports whether health lists a node of the partition as down. The partition can separate it from the
// control leader. Its drives are then offline, and checkDataRedundancy requires their repair after the fault.
func (o *driveOracle) isReportedDown(nodeIndex int) bool {
	return slices.Contains(o.partitionedNodes, nodeIndex) && slices.ContainsFunc(o.status.Findings, func(finding adminapi.Finding) bool {
		return finding.ID == "NODE_DOWN" && slices.ContainsFunc(finding.Affected, func(affected string) bool {
			return strings.Fields(affected)[0] == o.cluster.Config.Nodes[nodeIndex].Name
		})
	})
}

// stopCellAndRecover stops the voters of one of two cells for longer than voter_replacement_delay. Their stores are
// intact, so recover must not replace them.
func (s *simulation) stopCellAndRecover(random *rand.Rand) {
	s.workload.sendRequests(2 * time.Second)
	voters := s.listCellVoters(2)
	logEvent(s.t, "metadata fault stopped-cell: kill %s", s.plan.formatNodes(voters...))
	s.cluster.Kill(voters...)
	time.Sleep(prolongedFaultDuration)
	s.recoverIntactCluster(random)
	s.cluster.Start(voters...)
}

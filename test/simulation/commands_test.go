package simulation

import (
	"context"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/admin"
	controlclient "github.com/tristore/tristore/internal/control/client"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/internal/timing"
)

// runCommands starts operator commands at random moments until ctx ends, and waits for them. They overlap each other,
// the faults and the writes. None is needed, so none may lose a write.
func (s *simulation) runCommands(ctx context.Context, random *rand.Rand, meanInterval time.Duration) {
	commands := []func(*rand.Rand){s.undeleteRandomPeriod, s.rotateAccessKey, s.rotateRootKey, s.rotateMasterKey}
	// The runbooks forbid a recovery while the index drives are only unmounted, and an attestation beside restored ones.
	if !s.plan.unmountsAllIndexDisks {
		commands = append(commands, s.recoverIntactCluster)
	}
	if len(s.plan.suspectIndexDisks) == 0 || s.injector.hasEnded() {
		commands = append(commands, s.attestRandomNodes)
	}
	var running sync.WaitGroup
	defer running.Wait()
	for timing.Sleep(ctx, drawDuration(random, 0, 2*meanInterval)) {
		command := choose(random, commands...)
		commandRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		running.Go(func() { command(commandRandom) })
	}
}

// recoverIntactCluster requires that recover restores nothing: a majority of every group still has its stores.
func (s *simulation) recoverIntactCluster(random *rand.Rand) {
	report, err := s.runRecover(choose(random, 3*time.Second, 40*time.Second, 40*time.Second), false)
	if report.Control != nil || report.Index != nil {
		s.t.Errorf("FAILURE: recover replaced intact groups: control %+v, index %+v, error %v", report.Control, report.Index, err)
	}
}

func (s *simulation) attestRandomNodes(random *rand.Rand) {
	dial := func(ctx context.Context, address string) (net.Conn, error) { return s.cluster.Dial(ctx, "", address) }
	client, transport, err := controlclient.ConnectAsAdministrator(s.cluster.Config.BuildMapNodes(), rpc.Config{Dial: dial})
	if err != nil {
		s.t.Errorf("FAILURE: %v", err)
		return
	}
	defer transport.Close()
	defer client.Close()
	ctx, cancel := context.WithTimeout(s.t.Context(), 5*time.Second)
	defer cancel()
	nodeIndexes := random.Perm(len(s.cluster.Config.Nodes))
	for _, nodeIndex := range nodeIndexes[random.IntN(len(nodeIndexes)):] {
		replicaCount, err := admin.Attest(ctx, transport, s.cluster.Config.Nodes[nodeIndex].ID(), false)
		logEvent(s.t, "command attest %s: %d replicas, error %v", s.plan.formatNodes(nodeIndex), replicaCount, err)
	}
}

// acceptDataLossOfIntactCluster names every node during writes. The newest replica has every acknowledged write, so
// the history may lack none.
func (s *simulation) acceptDataLossOfIntactCluster() {
	defer s.startLoad()()
	time.Sleep(time.Second)
	client := s.cluster.NewRecoveryClient()
	defer client.Close()
	ctx, cancel := context.WithTimeout(s.t.Context(), 3*time.Minute)
	defer cancel()
	report, err := client.AcceptDataLoss(ctx, strings.Split(s.plan.formatNodes(s.cluster.ListNodes()...), ","))
	logEvent(s.t, "metadata fault accepted-loss: control %+v, index %+v, error %v", report.Control, report.Index, err)
	requireNoError(s.t, err)
	s.releaseHold()
}

// undeleteRandomPeriod ignores errors, which the faults can cause. The checks of both workloads find a wrong result.
func (s *simulation) undeleteRandomPeriod(random *rand.Rand) {
	request := recovery.UndeleteRequest{Bucket: testcluster.Bucket, Since: time.Now().Add(-2 * time.Second), Overwrites: true, IsDryRun: true}
	if start := s.deletions.quarantineStart; !start.IsZero() && random.IntN(4) > 0 {
		request = recovery.UndeleteRequest{Bucket: deletionBucket, Since: start.Add(drawDuration(random, 0, time.Since(start)+1))}
	}
	_, _ = s.undelete(request)
}

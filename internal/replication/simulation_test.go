package replication_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/replication"
)

var (
	firstSeed = flag.Uint64("simulation.first-seed", 1, "seed of the first simulation")
	seedCount = flag.Uint64("simulation.seed-count", 3, "number of simulations")
)

const (
	simulationKeys        = "bfjnrv"
	simulationNodeCount   = 18
	simulationClientCount = 4
	quorumReaderCount     = 4
	simulationRoundCount  = 3
	faultsPerRound        = 10
)

// operation is an append of a unique token, or a read if token is empty. Every state of a key is a
// prefix of its final value, so linearizability reduces to comparing lengths.
type operation struct {
	key, token string
	// startOrder and endOrder come from one counter.
	startOrder, endOrder int64
	value                string
	err                  error
}

type simulation struct {
	*testCluster
	random *rand.Rand
	// oldDisks are rollback targets, from any earlier moment.
	oldDisks map[uint32]*vfs.MemFS
	// replacedNodeIDs are the nodes whose disk was rolled back or wiped.
	replacedNodeIDs []uint32
	// mayLoseDisk limits each round to one rollback or wipe, which is what I10 tolerates.
	mayLoseDisk bool
	background  sync.WaitGroup
	order       atomic.Int64
}

func TestSimulation(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			options := clusterOptions{nodeCount: simulationNodeCount, seed: seed, maxLogBytes: 500 << (seed % 4 * 2)}
			options.configure = func(_ uint32, config *replication.Config) { config.AllowsFollowerCommits = true }
			runCluster(t, options, func(t *testing.T, c *testCluster) {
				s := &simulation{testCluster: c, random: rand.New(rand.NewPCG(seed, 2)), oldDisks: map[uint32]*vfs.MemFS{}}
				var history []operation
				for round := range simulationRoundCount {
					history = append(history, s.runRound(round)...)
					s.recoverCluster()
					s.checkHistory(history)
				}
			})
		})
	}
}

func (s *simulation) runRound(round int) []operation {
	ctx, cancel := context.WithCancel(s.t.Context())
	histories := make([][]operation, simulationClientCount+quorumReaderCount)
	for client := range simulationClientCount {
		random := rand.New(rand.NewPCG(s.random.Uint64(), 3))
		s.background.Go(func() { histories[client] = s.runClient(ctx, random, fmt.Sprintf("%d.%d", round, client)) })
	}
	for reader := simulationClientCount; reader < len(histories); reader++ {
		random := rand.New(rand.NewPCG(uint64(round), uint64(reader)))
		s.background.Go(func() { histories[reader] = s.runQuorumReader(ctx, random) })
	}
	s.mayLoseDisk = true
	for range faultsPerRound {
		s.injectFault(ctx)
		time.Sleep(time.Duration(s.random.ExpFloat64() * float64(500*time.Millisecond)))
	}
	cancel()
	s.background.Wait()
	return slices.Concat(histories...)
}

func (s *simulation) runClient(ctx context.Context, random *rand.Rand, name string) (history []operation) {
	for sequence := 0; ctx.Err() == nil; sequence++ {
		time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond)
		op := operation{key: string(simulationKeys[random.IntN(len(simulationKeys))])}
		hosts, groupIDs := s.findOwners(op.key)
		if len(hosts) == 0 {
			continue
		}
		choice := random.IntN(len(hosts)) // deposed leaders get their share
		callContext, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		op.startOrder = s.order.Add(1)
		if random.IntN(2) == 0 {
			op.value, op.err = readKey(callContext, hosts[choice], groupIDs[choice], op.key)
		} else {
			op.token = fmt.Sprintf("<%s.%d>", name, sequence)
			op.value, op.err = proposeCommand(callContext, hosts[choice], groupIDs[choice], op.key+"+"+op.token)
		}
		op.endOrder = s.order.Add(1)
		cancel()
		history = append(history, op)
	}
	return history
}

// runQuorumReader reads from random replicas, including those that lag, are cut off or were removed.
func (s *simulation) runQuorumReader(ctx context.Context, random *rand.Rand) (history []operation) {
	for ctx.Err() == nil {
		time.Sleep(time.Duration(1+random.IntN(20)) * time.Millisecond)
		op := operation{key: string(simulationKeys[random.IntN(len(simulationKeys))])}
		host := s.Host(1 + random.Uint32N(simulationNodeCount))
		if host == nil {
			continue
		}
		if applied, err := readAppliedValue(host, op.key); err == nil {
			// It may be stale, so it has no start. But whatever a follower has applied, it may have acknowledged.
			history = append(history, operation{key: op.key, value: applied, endOrder: s.order.Add(1)})
		}
		op.startOrder = s.order.Add(1)
		op.value, op.err = readAnyReplica(host, op.key, 200*time.Millisecond)
		op.endOrder = s.order.Add(1)
		if op.err == nil {
			history = append(history, op)
		}
	}
	return history
}

// readAppliedValue also makes the replica commit its next entries before its leader does.
func readAppliedValue(host *replication.Host, key string) (string, error) {
	status, found := host.Lookup([]byte(key))
	if !found {
		return "", errWrongOwner
	}
	host.ExpectCommands(status.Descriptor.GroupId)
	view, err := host.ReadLocal(status.Descriptor.GroupId)
	if err != nil {
		return "", err
	}
	return readAndClose(view, key)
}

// chooseLeader returns a leader of a random key, if it has one.
func (s *simulation) chooseLeader() (nodeID uint32, host *replication.Host, descriptor *replication.Descriptor) {
	key := []byte{simulationKeys[s.random.IntN(len(simulationKeys))]}
	for _, nodeID := range s.ListNodeIDs() {
		if host := s.Host(nodeID); host != nil {
			if status, _ := host.Lookup(key); status.IsLeader {
				return nodeID, host, status.Descriptor
			}
		}
	}
	return 0, nil, nil
}

func (s *simulation) injectFault(ctx context.Context) {
	nodeIDs := s.ListNodeIDs()
	s.random.Shuffle(len(nodeIDs), func(i, j int) { nodeIDs[i], nodeIDs[j] = nodeIDs[j], nodeIDs[i] })
	leader, host, descriptor := s.chooseLeader()
	targetID, cut := nodeIDs[0], 1+s.random.IntN(len(nodeIDs)/2)
	if leader != 0 && s.random.IntN(2) == 0 {
		targetID = leader
	} else if leader != 0 {
		targetID = descriptor.Replicas[s.random.IntN(len(descriptor.Replicas))].NodeId
	}
	action := s.random.IntN(17)
	s.t.Logf("%s action %d, node %d, leader %d", time.Now().Format("04:05.000"), action, targetID, leader)
	switch action {
	case 0:
		s.Crash(targetID)
	case 1:
		s.Crash(targetID)
		s.Start(targetID)
	case 2:
		s.Crash(nodeIDs[:2*cut]...)
		s.Start(nodeIDs...)
	case 3:
		s.Network.Partition(nodeIDs[:cut], nodeIDs[cut:])
	case 4:
		s.Network.PartitionOneWay(nodeIDs[:cut], nodeIDs[cut:])
	case 5:
		s.Network.Isolate(targetID)
	case 6:
		s.Network.ResetConnections(targetID)
	case 7, 8:
		s.Network.Heal()
		s.Start(nodeIDs...)
	case 9:
		for _, nodeID := range nodeIDs[:cut] {
			s.oldDisks[nodeID] = s.CopyDisk(nodeID)
		}
	case 10, 11:
		if disk := s.oldDisks[targetID]; s.mayLoseDisk {
			if s.mayLoseDisk = false; disk == nil {
				disk = vfs.NewCrashableMem()
			}
			delete(s.oldDisks, targetID)
			s.replacedNodeIDs = append(s.replacedNodeIDs, targetID)
			s.ReplaceDisk(targetID, disk)
			s.Start(targetID)
		}
	default:
		if leader != 0 {
			s.changeGroup(ctx, action, host, descriptor, nodeIDs[1])
		}
	}
}

func (s *simulation) changeGroup(ctx context.Context, action int, host *replication.Host, descriptor *replication.Descriptor, nodeID uint32) {
	// Failures are expected here: the checks are on the state that results.
	switch action {
	case 12:
		host.TransferLeadership(descriptor.GroupId, nodeID)
	case 13, 14:
		child := makeChild(s.random.Uint64(), string(rune('c'+s.random.IntN(20))), nodeID)
		s.background.Go(func() { _ = host.Split(ctx, descriptor, []replication.SplitChild{child}) })
	default:
		s.background.Go(func() { _ = host.SetCell(ctx, descriptor, 1-descriptor.CellId) })
	}
}

// recoverCluster ends all faults and requires groups that tile the key space to converge.
func (s *simulation) recoverCluster() {
	defer s.logStatusesOnFailure()
	s.Network.Heal()
	s.Start(s.ListNodeIDs()...)
	for key := ""; ; {
		var descriptor *replication.Descriptor
		s.retryOnOwners(key, func(ctx context.Context, host *replication.Host, groupID uint64) error {
			view, err := host.Read(ctx, groupID)
			if err != nil {
				return err
			}
			defer view.Close()
			if descriptor = view.Descriptor(); string(descriptor.StartKey) != key {
				return errWrongOwner
			}
			return nil
		})
		s.requireConvergence(descriptor.GroupId)
		if key = string(descriptor.EndKey); key == "" {
			break
		}
	}
	for _, nodeID := range s.ListNodeIDs() {
		// A store whose groups have left can detect its rollback after they have converged. WaitUntil reopens it.
		var err error
		s.WaitUntil("the store is not rolled back", func() bool {
			err = s.Host(nodeID).Err()
			return !errors.Is(err, replication.ErrRolledBack) || !slices.Contains(s.replacedNodeIDs, nodeID)
		})
		requireNoError(s.t, err)
		if s.oldDisks[nodeID] == nil && s.random.IntN(4) > 0 {
			s.oldDisks[nodeID] = s.CopyDisk(nodeID)
		}
	}
}

func (s *simulation) checkHistory(history []operation) {
	finalValues := map[string]string{}
	for _, key := range strings.Split(simulationKeys, "") {
		s.retryOnOwners(key, func(ctx context.Context, host *replication.Host, groupID uint64) (err error) {
			finalValues[key], err = readKey(ctx, host, groupID, key)
			return err
		})
	}
	successCount := 0
	for _, op := range history {
		finalValue := finalValues[op.key]
		if op.token != "" {
			count := strings.Count(finalValue, op.token)
			if count > 1 || (op.err == nil && count == 0) || (count == 1 && op.err != nil && !errors.Is(op.err, replication.ErrOutcomeUnknown)) {
				s.t.Fatalf("append %s to key %s returned %v and took effect %d times", op.token, op.key, op.err, count)
			}
		}
		if op.err != nil {
			continue
		}
		successCount++
		if !strings.HasPrefix(finalValue, op.value) || !strings.HasSuffix(op.value, op.token) {
			s.t.Fatalf("operation %+v saw a state that does not precede the final value %q", op, finalValue)
		}
		for _, earlier := range history {
			if earlier.err == nil && earlier.key == op.key && earlier.endOrder < op.startOrder && len(op.value)-len(op.token) < len(earlier.value) {
				s.t.Fatalf("operation %+v saw an older state than %+v, which had finished", op, earlier)
			}
		}
	}
	s.t.Logf("%d of %d operations succeeded", successCount, len(history))
}

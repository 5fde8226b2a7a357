package replication_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/replicationtest"
)

const (
	rootGroupID   = 1
	siteRoundTrip = 20 * time.Millisecond
	rowPrefix     = "r"
)

var (
	errWrongOwner   = errors.New("key is outside the group")
	commandCountKey = []byte("command_count")
)

// testApplication stores strings. The command "key=value" sets a row, and "key+value" appends to it.
// A group-local row counts the commands.
type testApplication struct {
	desiredVoters func(*replication.Descriptor) []replication.Member
	// mutateValue, if set, makes a replica diverge.
	mutateValue func(value []byte) []byte
}

func makeRowKey(key string) []byte { return []byte(rowPrefix + key) }

func (a *testApplication) RowSpans(startKey, endKey []byte) []replication.Span {
	span := replication.Span{Start: makeRowKey(string(startKey)), End: []byte{rowPrefix[0] + 1}}
	if len(endKey) > 0 {
		span.End = makeRowKey(string(endKey))
	}
	return []replication.Span{span}
}

func (a *testApplication) DesiredVoters(descriptor *replication.Descriptor) []replication.Member {
	return a.desiredVoters(descriptor)
}

func (a *testApplication) NewStateMachine(view *replication.View) (replication.StateMachine, error) {
	commandCount, err := readCommandCount(view)
	return &testStateMachine{application: a, commandCount: commandCount}, err
}

func readCommandCount(view *replication.View) (uint64, error) {
	value, _, err := view.GetLocal(commandCountKey)
	commandCount, _ := binary.Uvarint(value)
	return commandCount, err
}

type testStateMachine struct {
	application  *testApplication
	commandCount uint64
}

func (m *testStateMachine) Apply(batch *replication.Batch, command []byte) (any, error) {
	separator := slices.IndexFunc(command, func(b byte) bool { return b == '=' || b == '+' })
	key, value := command[:separator], command[separator+1:]
	if !batch.Descriptor().ContainsKey(key) {
		return errWrongOwner, nil
	}
	rowKey := makeRowKey(string(key))
	if command[separator] == '+' {
		previous, _, err := batch.Get(rowKey)
		if err != nil {
			return nil, err
		}
		value = append(previous, value...)
	}
	if m.application.mutateValue != nil {
		value = m.application.mutateValue(value)
	}
	batch.Set(rowKey, value)
	m.commandCount++
	return value, nil
}

func (m *testStateMachine) Flush(batch *replication.Batch) error {
	if m.commandCount > 0 {
		batch.SetLocal(commandCountKey, binary.AppendUvarint(nil, m.commandCount))
	}
	return nil
}

// testCluster runs testApplication. Cell c is the nine nodes from 9c+1 on, unless setDesiredVoters
// overrides it.
type testCluster struct {
	*replicationtest.Cluster
	t *testing.T

	mutex         sync.Mutex
	desiredVoters []replication.Member
	registries    map[uint32]*prometheus.Registry
	// leaderRuns holds the run of a host that led each term of each group.
	leaderRuns map[[3]uint64]*replication.Config
	faultHook  func(nodeID uint32, point fault.Point)
}

type clusterOptions struct {
	nodeCount     int
	seed          uint64
	siteRoundTrip time.Duration
	maxLogBytes   int
	skipBootstrap bool
	configure     func(nodeID uint32, config *replication.Config)
}

func runCluster(t *testing.T, options clusterOptions, test func(t *testing.T, c *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, registries: map[uint32]*prometheus.Registry{}, leaderRuns: map[[3]uint64]*replication.Config{}}
		if options.siteRoundTrip == 0 {
			options.siteRoundTrip = siteRoundTrip
		}
		c.Cluster = replicationtest.New(t, replicationtest.Options{
			NodeCount: options.nodeCount, Seed: options.seed, SiteRoundTrip: options.siteRoundTrip,
			Configure: func(nodeID uint32, config *replication.Config) {
				config.Application = &testApplication{desiredVoters: c.getDesiredVoters}
				config.MaxLogBytes = options.maxLogBytes
				config.Registerer = c.getRegistry(nodeID)
				config.FaultHook = func(point fault.Point) { c.reachFaultPoint(nodeID, point) }
				config.OnReplicaChange = func(status replication.ReplicaStatus) {
					checkVoterLayout(t, status.Descriptor)
					c.checkSingleLeader(config, status)
				}
				if options.configure != nil {
					options.configure(nodeID, config)
				}
			},
		})
		if !options.skipBootstrap {
			c.Bootstrap(rootGroupID, nil)
		}
		test(t, c)
	})
}

// checkVoterLayout checks I11 for every descriptor that any replica of any test publishes.
func checkVoterLayout(t *testing.T, descriptor *replication.Descriptor) {
	for _, excludedRole := range []string{"ROLE_INCOMING_VOTER", "ROLE_OUTGOING_VOTER"} {
		var countBySite [3]int
		nodeIDs := map[uint32]bool{}
		for _, member := range descriptor.Replicas {
			if role := member.Role.String(); role != "ROLE_LEARNER" && role != excludedRole {
				countBySite[replicationtest.GetSite(member.NodeId)]++
				nodeIDs[member.NodeId] = true
			}
		}
		if countBySite != [3]int{3, 3, 3} || len(nodeIDs) != replicationtest.VoterCount {
			t.Errorf("voters are not 3/3/3 on nine nodes: %v", descriptor)
		}
	}
}

// checkSingleLeader checks, in every test, that no term has two leaders, or one leader twice.
func (c *testCluster) checkSingleLeader(run *replication.Config, status replication.ReplicaStatus) {
	if !status.IsLeader {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := [3]uint64{status.Descriptor.GroupId, status.Term, replication.GetIncarnation(status.Descriptor.Generation)}
	if previous := c.leaderRuns[key]; previous != nil && previous != run {
		c.t.Errorf("nodes %d and %d both led term %d of group %d", previous.Transport.NodeID(), run.Transport.NodeID(), key[1], key[0])
	}
	c.leaderRuns[key] = run
}

func (c *testCluster) getRegistry(nodeID uint32) *prometheus.Registry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.registries[nodeID] == nil {
		c.registries[nodeID] = prometheus.NewRegistry()
	}
	return c.registries[nodeID]
}

// sumMetric adds up a counter or gauge over the given nodes, or over all.
func (c *testCluster) sumMetric(name string, nodeIDs ...uint32) int {
	if len(nodeIDs) == 0 {
		nodeIDs = c.ListNodeIDs()
	}
	var registries []prometheus.Gatherer
	for _, nodeID := range nodeIDs {
		registries = append(registries, c.getRegistry(nodeID))
	}
	return sumMetric(c.t, name, registries)
}

// sumMetric takes the sample count of a histogram.
func sumMetric(t testing.TB, name string, registries []prometheus.Gatherer) (sum int) {
	for _, registry := range registries {
		families, err := registry.Gather()
		requireNoError(t, err)
		for _, family := range families {
			if metric := family.Metric[0]; family.GetName() == "tristore_replication_"+name {
				sum += int(metric.GetCounter().GetValue()+metric.GetGauge().GetValue()) + int(metric.GetHistogram().GetSampleCount())
			}
		}
	}
	return sum
}

func (c *testCluster) setFaultHook(hook func(nodeID uint32, point fault.Point)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.faultHook = hook
}

func (c *testCluster) reachFaultPoint(nodeID uint32, point fault.Point) {
	c.mutex.Lock()
	hook := c.faultHook
	c.mutex.Unlock()
	if hook != nil {
		hook(nodeID, point)
	}
}

func (c *testCluster) getDesiredVoters(descriptor *replication.Descriptor) []replication.Member {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.desiredVoters != nil {
		return c.desiredVoters
	}
	return replicationtest.MakeMembers(descriptor.CellId*replicationtest.VoterCount + 1)
}

func (c *testCluster) setDesiredVoters(nodeIDs ...uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.desiredVoters = nil
	for _, nodeID := range nodeIDs {
		c.desiredVoters = append(c.desiredVoters, replication.Member{NodeID: nodeID, Site: replicationtest.GetSite(nodeID)})
	}
}

// findOwners returns every running node that believes that it leads the group of key.
func (c *testCluster) findOwners(key string) (hosts []*replication.Host, groupIDs []uint64) {
	for _, nodeID := range c.ListNodeIDs() {
		if host := c.Host(nodeID); host != nil && host.Err() == nil {
			if status, _ := host.Lookup([]byte(key)); status.IsLeader {
				hosts, groupIDs = append(hosts, host), append(groupIDs, status.Descriptor.GroupId)
			}
		}
	}
	return hosts, groupIDs
}

func proposeCommand(ctx context.Context, host *replication.Host, groupID uint64, command string) (string, error) {
	result, err := host.Propose(ctx, groupID, []byte(command))
	if rejection, isRejected := result.(error); isRejected {
		return "", rejection
	}
	value, _ := result.([]byte)
	return string(value), err
}

func readKey(ctx context.Context, host *replication.Host, groupID uint64, key string) (string, error) {
	view, err := host.Read(ctx, groupID)
	if err != nil {
		return "", err
	}
	return readAndClose(view, key)
}

func readAndClose(view *replication.View, key string) (string, error) {
	defer view.Close()
	if !view.Descriptor().ContainsKey([]byte(key)) {
		return "", errWrongOwner
	}
	value, _, err := view.Get(makeRowKey(key))
	return string(value), err
}

// retryOnOwners repeats operation on the presumed leaders of key until it succeeds.
func (c *testCluster) retryOnOwners(key string, operation func(context.Context, *replication.Host, uint64) error) {
	c.t.Helper()
	c.WaitUntil("a leader serves key "+key, func() bool {
		hosts, groupIDs := c.findOwners(key)
		for i, host := range hosts {
			ctx, cancel := context.WithTimeout(c.t.Context(), 500*time.Millisecond)
			err := operation(ctx, host, groupIDs[i])
			cancel()
			if err == nil {
				return true
			}
		}
		return false
	})
}

func (c *testCluster) put(key, value string) {
	c.t.Helper()
	c.retryOnOwners(key, func(ctx context.Context, host *replication.Host, groupID uint64) error {
		_, err := proposeCommand(ctx, host, groupID, key+"="+value)
		return err
	})
}

// putMany writes count rows of valueSize bytes under prefix, in separate entries.
func (c *testCluster) putMany(prefix string, count, valueSize int) {
	c.t.Helper()
	for i := range count {
		c.put(fmt.Sprintf("%s%04d", prefix, i), strings.Repeat("v", valueSize))
	}
}

func (c *testCluster) requireValue(key, expected string) {
	c.t.Helper()
	var actual string
	c.retryOnOwners(key, func(ctx context.Context, host *replication.Host, groupID uint64) (err error) {
		actual, err = readKey(ctx, host, groupID, key)
		return err
	})
	if actual != expected {
		c.t.Fatalf("key %q has value %q, expected %q", key, actual, expected)
	}
}

func (c *testCluster) getStatus(nodeID uint32, groupID uint64) replication.ReplicaStatus {
	status, _ := c.Host(nodeID).Status(groupID)
	return status
}

func (c *testCluster) split(groupID uint64, children ...replication.SplitChild) {
	c.t.Helper()
	leader := c.WaitForLeader(groupID)
	requireNoError(c.t, c.Host(leader).Split(c.t.Context(), c.getStatus(leader, groupID).Descriptor, children))
}

func makeChild(groupID uint64, startKey string, leaderNodeID uint32) replication.SplitChild {
	return replication.SplitChild{GroupID: groupID, StartKey: []byte(startKey), LeaderNodeID: leaderNodeID}
}

func (c *testCluster) moveLeader(groupID uint64, nodeID uint32) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("node %d leads group %d", nodeID, groupID), func() bool {
		leader := c.FindLeader(groupID)
		if leader != 0 && leader != nodeID {
			c.Host(leader).TransferLeadership(groupID, nodeID)
		}
		return leader == nodeID
	})
}

// isConverged reports whether the group has exactly its desired voters, all confirmed and equally
// far, and no other running node has a replica.
func (c *testCluster) isConverged(groupID uint64) bool {
	leader := c.FindLeader(groupID)
	if leader == 0 {
		return false
	}
	expected := c.getStatus(leader, groupID)
	if !expected.IsLeader || expected.Descriptor.IsChangingMembership() {
		return false
	}
	desired := c.getDesiredVoters(expected.Descriptor)
	for _, nodeID := range c.ListNodeIDs() {
		isDesired := slices.ContainsFunc(desired, func(member replication.Member) bool { return member.NodeID == nodeID })
		if slices.Contains(expected.Descriptor.VoterNodeIDs(), nodeID) != isDesired {
			return false
		}
		if c.Host(nodeID) == nil {
			continue
		}
		status, found := c.Host(nodeID).Status(groupID)
		if found != isDesired || (found && (!status.IsConfirmed || status.AppliedIndex != expected.AppliedIndex || status.LeaderNodeID != leader)) {
			return false
		}
	}
	return true
}

// requireConvergence waits for isConverged, and requires all running replicas to hold equal rows.
func (c *testCluster) requireConvergence(groupIDs ...uint64) {
	c.t.Helper()
	defer c.logStatusesOnFailure()
	for _, groupID := range groupIDs {
		c.WaitUntil(fmt.Sprintf("group %d has converged", groupID), func() bool { return c.isConverged(groupID) && c.compareReplicas(groupID) })
	}
}

// compareReplicas reports whether every running replica took part in one consistency check. It fails the test if one differs,
// or is silent although the leader has not lost contact with it. A check does not wait for a peer that is still reconnecting.
func (c *testCluster) compareReplicas(groupID uint64) bool {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
	defer cancel()
	leader := c.Host(c.WaitForLeader(groupID))
	report, err := leader.CheckConsistency(ctx, groupID)
	if err != nil {
		return false
	}
	if len(report.DivergedNodeIDs) > 0 {
		c.t.Fatalf("group %d is inconsistent: %+v", groupID, report)
	}
	silentNodeIDs := slices.DeleteFunc(slices.Clone(report.SilentNodeIDs), func(nodeID uint32) bool { return c.Host(nodeID) == nil })
	if len(silentNodeIDs) == 0 {
		return true
	}
	time.Sleep(250 * time.Millisecond) // ListPeers lags by up to 200 ms.
	for _, nodeID := range silentNodeIDs {
		wasDead := func(peer replication.PeerStatus) bool {
			return peer.NodeID == nodeID && (!peer.IsLive || peer.HasJustReturned)
		}
		if !slices.ContainsFunc(leader.ListPeers(), wasDead) {
			c.t.Fatalf("live node %d did not report a checksum of group %d: %+v", nodeID, groupID, report)
		}
	}
	return false
}

func (c *testCluster) logStatusesOnFailure() {
	if !c.t.Failed() {
		return
	}
	for _, nodeID := range c.ListNodeIDs() {
		if host := c.Host(nodeID); host != nil {
			c.t.Logf("node %d: store %x, failure %v", nodeID, host.StoreID(), host.Err())
			for _, s := range host.ListReplicas() {
				c.t.Logf("  group %d generation %d term %d leader %d applied %d confirmed %t voters %v of %d", s.Descriptor.GroupId,
					s.Descriptor.Generation, s.Term, s.LeaderNodeID, s.AppliedIndex, s.IsConfirmed, s.Descriptor.VoterNodeIDs(), len(s.Descriptor.Replicas))
			}
		}
	}
}

// listSiteNodes returns the nodes of site among the first nine.
func listSiteNodes(site uint32) []uint32 { return []uint32{site + 1, site + 4, site + 7} }

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireErrorIs(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error %v, expected %v", actual, expected)
	}
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

// requireWithin requires operation to take at most limit of virtual time.
func requireWithin(t *testing.T, limit time.Duration, operation func()) {
	t.Helper()
	startTime := time.Now()
	operation()
	elapsed := time.Since(startTime)
	if t.Logf("took %v", elapsed); elapsed > limit {
		t.Fatalf("expected at most %v", limit)
	}
}

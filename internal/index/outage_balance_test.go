package index_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/timing"
)

// outageScenario has two cells, a site that is down, and a hot prefix that begins in one range of cell 1.
type outageScenario struct {
	*fixture
	downIDs, liveIDs []uint32
	stopLoad         func()
	// names were acknowledged. They belong to the load until stopLoad has returned.
	names []string
}

func runOutageScenario(t *testing.T, failSite func(s *outageScenario), test func(s *outageScenario)) {
	const downSite = 2
	options := limitWrites(40, true)
	options.CellCount = 2
	runFixture(t, options, func(f *fixture) {
		s := &outageScenario{fixture: f}
		for _, nodeID := range f.ListNodeIDs() {
			if indextest.GetSite(nodeID) == downSite {
				s.downIDs = append(s.downIDs, nodeID)
			} else {
				s.liveIDs = append(s.liveIDs, nodeID)
			}
		}
		time.Sleep(3 * time.Second)
		failSite(s)
		f.Source.SetDown(true, s.downIDs...)

		ctx, cancel := context.WithCancel(f.ctx)
		var tasks sync.WaitGroup
		s.stopLoad = func() {
			cancel()
			tasks.Wait()
		}
		defer s.stopLoad()
		tasks.Go(func() { s.writeHotPrefix(ctx) })
		tasks.Go(func() { s.monitorVoterSites(ctx) })
		test(s)
	})
}

func (s *outageScenario) writeHotPrefix(ctx context.Context) {
	nextName := makePhotoNames(1, "2027/01/08")
	for ctx.Err() == nil {
		report := runOpenLoop(s.ctx, []*index.Client{s.client}, nextName, 80, time.Second, 50*time.Millisecond)
		if errorCount := report.errorCount.Load(); errorCount > 0 {
			s.t.Errorf("%d PUTs failed", errorCount)
		}
		s.names = append(s.names, report.names...)
	}
}

// monitorVoterSites checks I11 for both halves of every configuration that a store has applied.
func (s *outageScenario) monitorVoterSites(ctx context.Context) {
	for timing.Sleep(ctx, 10*time.Millisecond) {
		for _, descriptor := range s.listDescriptors() {
			var counts [cluster.SiteCount]map[replicationpb.Role]int
			for site := range counts {
				counts[site] = map[replicationpb.Role]int{}
			}
			for _, replica := range descriptor.Replicas {
				counts[replica.Site][replica.Role]++
			}
			for _, count := range counts {
				incomingCount := count[replicationpb.Role_ROLE_INCOMING_VOTER]
				if count[replicationpb.Role_ROLE_VOTER]+incomingCount != 3 || incomingCount != count[replicationpb.Role_ROLE_OUTGOING_VOTER] {
					s.t.Errorf("descriptor is %v, expected three voters in each site", descriptor)
					return
				}
			}
		}
	}
}

func (f *fixture) listDescriptors() (descriptors []*replicationpb.Descriptor) {
	for _, nodeID := range f.ListNodeIDs() {
		if server := f.Server(nodeID); server != nil {
			for _, status := range server.Host().ListReplicas() {
				descriptors = append(descriptors, status.Descriptor)
			}
		}
	}
	return descriptors
}

func (s *outageScenario) waitUntilSpread() {
	s.WaitUntil("each cell leads at least a quarter of the writes", func() bool {
		return s.measureImbalance(generateNames(makePhotoNames(2, "2027/01/08"), 1000)) <= 0.5
	})
}

func (s *outageScenario) waitUntilMoveStarts() {
	for !slices.ContainsFunc(s.listDescriptors(), (*replicationpb.Descriptor).IsChangingMembership) && timing.Sleep(s.ctx, time.Millisecond) {
	}
	s.expectSuccess(s.ctx.Err())
}

func (s *outageScenario) expectAllNames() {
	s.t.Helper()
	names, err := listAll(s.ctx, s.client, index.ListQuery{BucketID: bucketID, Limit: 1000})
	s.expectSuccess(err)
	expectEqual(s.fixture, "listing", names, slices.Sorted(slices.Values(s.names)))
}

// exchangeDownSite makes the moved ranges depend on their voters in the old cell, which have missed the move.
func (s *outageScenario) exchangeDownSite(losesPower bool) {
	s.waitUntilSpread()
	s.stopLoad()
	time.Sleep(3 * time.Second)
	returningIDs := s.downIDs
	s.downIDs = slices.DeleteFunc(slices.Clone(s.liveIDs), func(nodeID uint32) bool { return indextest.GetSite(nodeID) != 0 })
	if losesPower {
		s.Crash(s.ListNodeIDs()...)
	}
	s.Crash(s.downIDs...)
	s.Source.SetDown(true, s.downIDs...)
	s.Network.Heal()
	s.Start(slices.DeleteFunc(s.ListNodeIDs(), func(nodeID uint32) bool { return slices.Contains(s.downIDs, nodeID) })...)
	s.Source.SetDown(false, returningIDs...)
	// The returning site is no witness for the one that has restarted, with or without a move.
	for _, nodeID := range s.liveIDs {
		if server := s.Server(nodeID); losesPower && server != nil {
			_, err := server.Host().AttestStore()
			s.expectSuccess(err)
		}
	}
	s.expectAllNames()
}

// endOutage returns the site, and expects every move to complete.
func (s *outageScenario) endOutage() {
	s.Network.Heal()
	s.Start(s.downIDs...)
	s.Source.SetDown(false, s.downIDs...)
	time.Sleep(2 * time.Second)
	s.stopLoad()
	time.Sleep(5 * time.Second) // The last measured load can still start a move.
	s.WaitUntil("every range has exactly the stores of its cell", func() bool {
		ranges := s.listRanges()
		return len(s.listDescriptors()) == len(ranges)*indextest.CellSize && !slices.ContainsFunc(ranges, func(status *indexpb.RangeStatus) bool {
			return !slices.Equal(slices.Sorted(slices.Values(status.Route.NodeIds)), s.Source.Map().Cells[status.CellId].NodeIds)
		})
	})
	s.expectAllNames()
	s.expectConsistentReplicas()
}

func TestHotPrefixSpreadsOverCellsDuringASiteOutage(t *testing.T) {
	crashSite := func(s *outageScenario) { s.Crash(s.downIDs...) }
	t.Run("site is cut off", func(t *testing.T) {
		cutOffSite := func(s *outageScenario) { s.Network.Partition(s.downIDs, append([]uint32{s.clientID}, s.liveIDs...)) }
		runOutageScenario(t, cutOffSite, func(s *outageScenario) {
			s.waitUntilSpread()
			s.endOutage()
		})
	})
	for name, injectFault := range map[string]func(s *outageScenario){
		"site returns during a move": (*outageScenario).waitUntilMoveStarts,
		"target store fails during a move": func(s *outageScenario) {
			s.waitUntilMoveStarts()
			s.Crash(10)
			time.Sleep(4 * time.Second)
			s.Start(10)
		},
		"source store fails during a move": func(s *outageScenario) {
			s.waitUntilMoveStarts()
			s.Crash(1)
			s.waitUntilSpread()
			s.Start(1)
		},
		"live sites lose power": func(s *outageScenario) {
			s.waitUntilSpread()
			s.stopLoad()
			time.Sleep(3 * time.Second)
			s.Crash(s.liveIDs...)
			s.Start(s.liveIDs...)
			s.expectAllNames()
		},
		"another site fails as it returns":     func(s *outageScenario) { s.exchangeDownSite(false) },
		"another site is lost in a power loss": func(s *outageScenario) { s.exchangeDownSite(true) },
	} {
		t.Run(name, func(t *testing.T) {
			runOutageScenario(t, crashSite, func(s *outageScenario) {
				injectFault(s)
				s.endOutage()
			})
		})
	}
}

// Node 10 is in a live site of cell 2.
func TestNoRangeMovesToACellWithAFurtherNodeDown(t *testing.T) {
	failSiteAndNode := func(s *outageScenario) {
		s.downIDs = append(s.downIDs, 10)
		s.Crash(s.downIDs...)
	}
	runOutageScenario(t, failSiteAndNode, func(s *outageScenario) {
		time.Sleep(10 * time.Second)
		ranges := s.listRanges()
		if len(ranges) < 2 || slices.ContainsFunc(ranges, func(status *indexpb.RangeStatus) bool { return status.CellId != 1 }) {
			t.Errorf("ranges are %v, expected several, all in cell 1", ranges)
		}
	})
}

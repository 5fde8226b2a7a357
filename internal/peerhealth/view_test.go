package peerhealth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
)

const (
	groupWidth    = 18
	normalLatency = 20 * time.Millisecond
)

// fixture has one group. The node and the drive of each slot have the ID slot+1.
type fixture struct {
	*View
	t          *testing.T
	clusterMap *cluster.Map
	driveIDs   []uint64
	queueDelay time.Duration // Of every read of runLoad.
}

func runWithView(t *testing.T, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{View: NewView(func(uint32) bool { return true }), t: t}
		f.clusterMap = &cluster.Map{Nodes: map[uint32]*clusterpb.Node{}, Drives: map[uint64]*clusterpb.Drive{}}
		for id := uint32(1); id <= groupWidth; id++ {
			f.clusterMap.Nodes[id] = &clusterpb.Node{Id: id}
			f.clusterMap.Drives[uint64(id)] = &clusterpb.Drive{Id: uint64(id), NodeId: id}
			f.driveIDs = append(f.driveIDs, uint64(id))
		}
		f.runLoad(time.Second, erasure.SlotSet{}, 0)
		test(f)
	})
}

func (f *fixture) startRequest(operation Operation, slot int) Request {
	return f.StartRequest(operation, drive.Shard{Address: drive.Address{NodeID: uint32(slot + 1), DriveID: uint64(slot + 1)}, Slot: slot})
}

// runLoad reads from every slot each 25 ms. Every fourth read of the delayed slots takes delay longer.
func (f *fixture) runLoad(duration time.Duration, delayed erasure.SlotSet, delay time.Duration) {
	const interval = 25 * time.Millisecond
	for round := range int(duration / interval) {
		f.assess(ClientRead)
		for slot := range groupWidth {
			request, latency := f.startRequest(ClientRead, slot), normalLatency+f.queueDelay
			if delayed.Contains(slot) && round%4 == 0 {
				latency += delay
			}
			time.AfterFunc(latency, func() { f.FinishRequest(request, nil) })
		}
		time.Sleep(interval)
	}
	time.Sleep(delay)
}

func (f *fixture) assess(operation Operation) Assessment {
	return f.AssessGroup(operation, f.clusterMap, f.driveIDs)
}

func (f *fixture) requireSlots(name string, actual, expected erasure.SlotSet) {
	f.t.Helper()
	if actual != expected {
		f.t.Fatalf("%s slots are %v, expected %v", name, actual, expected)
	}
}

func TestNodeWithRecurringStallsIsSlowUntilItRecovers(t *testing.T) {
	runWithView(t, func(f *fixture) {
		starved := erasure.SlotSetOf(0, 3, 4)
		f.runLoad(time.Second, starved, 60*time.Millisecond)
		f.requireSlots("slow", f.assess(ClientAppend).Slow, starved)
		f.requireSlots("unavailable", f.assess(ClientAppend).Unavailable, erasure.SlotSet{})
		if actual := f.EstimateReadLatency(starved).Headroom; actual != 1 {
			f.t.Errorf("the sites' headroom is %v, expected 1", actual)
		}
		f.runLoad(6*time.Second, erasure.SlotSet{}, 0)
		f.requireSlots("slow", f.assess(ClientAppend).Slow, erasure.SlotSet{})
	})
}

func TestAssessmentOfANodeWithoutRequestsExpires(t *testing.T) {
	runWithView(t, func(f *fixture) {
		f.runLoad(time.Second, erasure.SlotSetOf(0), 60*time.Millisecond)
		f.requireSlots("slow", f.assess(ClientRead).Slow, erasure.SlotSetOf(0))
		time.Sleep(10 * time.Second)
		f.requireSlots("slow", f.assess(ClientRead).Slow, erasure.SlotSet{})
	})
}

func TestDelaysOfAllNodesOrOfOneRequestMakeNoNodeSlow(t *testing.T) {
	runWithView(t, func(f *fixture) {
		f.runLoad(25*time.Millisecond, erasure.SlotSetOf(0), 80*time.Millisecond)
		time.Sleep(comparisonInterval)
		f.requireSlots("slow", f.assess(ClientRead).Slow, erasure.SlotSet{})
		f.runLoad(3*time.Second, erasure.AllSlots(groupWidth), 60*time.Millisecond)
		f.requireSlots("slow", f.assess(ClientRead).Slow, erasure.SlotSet{})
	})
}

func TestNoNodeIsSlowForAppendsWhileAllHaveQueues(t *testing.T) {
	runWithView(t, func(f *fixture) {
		f.queueDelay = 20 * time.Millisecond
		f.runLoad(10*time.Second, erasure.SlotSetOf(0), 200*time.Millisecond)
		f.requireSlots("slow", f.assess(ClientAppend).Slow, erasure.SlotSet{})
		f.requireSlots("slow", f.assess(ClientRead).Slow, erasure.SlotSetOf(0))
		if actual := f.EstimateReadLatency(erasure.SlotSetOf(0)).Headroom; actual != 0 {
			f.t.Errorf("the site's headroom is %v, expected 0", actual)
		}
	})
}

func TestFailedAndStalledAppendsLeaveADriveReadable(t *testing.T) {
	runWithView(t, func(f *fixture) {
		f.startRequest(ClientAppend, 0)
		time.Sleep(2 * minStallTimeout)
		f.FinishRequest(f.startRequest(ClientAppend, 1), drive.ErrNoSpace)
		f.requireSlots("unavailable", f.assess(ClientAppend).Unavailable, erasure.SlotSetOf(0, 1))
		f.requireSlots("full", f.assess(ClientAppend).Full, erasure.SlotSetOf(1))
		f.requireSlots("unreadable", f.assess(ClientRead).Unavailable, erasure.SlotSet{})
	})
}

func TestDistantSiteIsSilentOnlyDuringItsFirstRequests(t *testing.T) {
	runWithView(t, func(f *fixture) {
		for round := range 10 {
			first := f.startRequest(ClientRead, 0)
			second := f.startRequest(ClientRead, 3)
			f.FinishRequest(f.startRequest(ClientRead, 1), nil)
			f.FinishRequest(f.startRequest(ClientRead, 2), nil)
			time.Sleep(2 * minSiteLag)
			if actual := f.IsSiteSilent(0); actual != (round == 0) {
				f.t.Fatalf("IsSiteSilent is %t in round %d", actual, round)
			}
			f.FinishRequest(first, nil)
			f.FinishRequest(second, nil)
		}
	})
}

func TestDriveIsNotStalledWhileAllDrivesTakeAsLong(t *testing.T) {
	runWithView(t, func(f *fixture) {
		var unavailable erasure.SlotSet
		for range 10 {
			var requests []Request
			for slot := range groupWidth {
				requests = append(requests, f.startRequest(ClientAppend, slot))
			}
			time.Sleep(2 * minStallTimeout)
			unavailable = f.assess(ClientAppend).Unavailable
			for _, request := range requests {
				f.FinishRequest(request, nil)
			}
		}
		f.requireSlots("unavailable", unavailable, erasure.SlotSet{})
	})
}

func TestOnlyClientRequestsMakeASiteSilent(t *testing.T) {
	for operation, expected := range map[Operation]erasure.SlotSet{ClientRead: erasure.AllSlots(groupWidth).InSite(0), BackgroundRead: {}} {
		runWithView(t, func(f *fixture) {
			f.startRequest(operation, 0)
			f.startRequest(operation, 3)
			f.FinishRequest(f.startRequest(ClientRead, 1), nil)
			f.FinishRequest(f.startRequest(ClientRead, 2), nil)
			time.Sleep(minSiteLag)
			f.requireSlots("unavailable", f.assess(ClientAppend).Unavailable, expected)
			if actual := f.IsSiteSilent(0); actual == expected.IsEmpty() {
				f.t.Errorf("IsSiteSilent is %t with the unavailable slots %v", actual, expected)
			}
		})
	}
}

func TestHandshakeMakesNoNodeSlow(t *testing.T) {
	runWithView(t, func(f *fixture) {
		delete(f.nodes, 1)
		requests := []Request{f.startRequest(ClientRead, 0), f.startRequest(ClientRead, 0)}
		time.Sleep(4 * normalLatency)
		for _, request := range requests {
			f.FinishRequest(request, nil)
		}
		time.Sleep(comparisonInterval)
		f.requireSlots("slow", f.assess(ClientAppend).Slow, erasure.SlotSet{})
	})
}

func TestOneLongReadBarelyRaisesTheAverageOfItsSite(t *testing.T) {
	runWithView(t, func(f *fixture) {
		request := f.startRequest(ClientRead, 0)
		time.Sleep(2 * time.Second)
		f.FinishRequest(request, nil)
		if actual := f.EstimateReadLatency(erasure.SlotSetOf(0)).Average; actual > 2*normalLatency {
			f.t.Errorf("the average is %v, expected at most %v", actual, 2*normalLatency)
		}
	})
}

func TestRepeatedErrorsLengthenTheBackoff(t *testing.T) {
	runWithView(t, func(f *fixture) {
		for _, expected := range []erasure.SlotSet{{}, erasure.SlotSetOf(0)} {
			f.FinishRequest(f.startRequest(ClientAppend, 0), drive.ErrNoSpace)
			time.Sleep(minErrorBackoff)
			f.requireSlots("unavailable", f.assess(ClientAppend).Unavailable, expected)
		}
	})
}

func TestStragglersOfAllDrivesHaveACommonLimit(t *testing.T) {
	runWithView(t, func(f *fixture) {
		for _, driveID := range f.driveIDs[1:] {
			f.AddStragglerBytes(driveID, maxDriveStragglerBytes)
		}
		f.requireSlots("unavailable", f.assess(ClientAppend).Unavailable, erasure.AllSlots(groupWidth).Without(0))
	})
}

func TestStallOfThisProcessBarelyDelaysTheAssessmentOfASite(t *testing.T) {
	runWithView(t, func(f *fixture) {
		for _, lag := range []time.Duration{600 * time.Millisecond, 250 * time.Millisecond} {
			requests := []Request{f.startRequest(ClientRead, 0), f.startRequest(ClientRead, 3)}
			f.FinishRequest(f.startRequest(ClientRead, 1), nil)
			f.FinishRequest(f.startRequest(ClientRead, 2), nil)
			time.Sleep(lag)
			if !f.IsSiteSilent(0) {
				f.t.Fatalf("site 0 is not silent after a lag of %v", lag)
			}
			for _, request := range requests {
				f.FinishRequest(request, nil)
			}
		}
	})
}

func TestLateAnswerFromAnotherSiteDoesNotDelayTheAssessmentOfASite(t *testing.T) {
	runWithView(t, func(f *fixture) {
		late := f.startRequest(ClientRead, 1)
		time.Sleep(600 * time.Millisecond)
		f.startRequest(ClientRead, 0)
		f.startRequest(ClientRead, 3)
		f.FinishRequest(late, nil)
		f.FinishRequest(f.startRequest(ClientRead, 2), nil)
		f.FinishRequest(f.startRequest(ClientRead, 4), nil)
		time.Sleep(minSiteLag)
		if !f.IsSiteSilent(0) {
			f.t.Fatalf("site 0 is not silent after a lag of %v", minSiteLag)
		}
	})
}

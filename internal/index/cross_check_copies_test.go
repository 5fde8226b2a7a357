package index_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/index/indextest"
)

func runWithShortLogs(t *testing.T, test func(f *fixture)) {
	options := indextest.Options{SiteRoundTrip: time.Millisecond, Configure: func(_ uint32, config *indexserver.Config) { config.MaxLogBytes = 4096 }}
	runFixture(t, options, func(f *fixture) {
		f.prepareRemoteLeader()
		test(f)
	})
}

// outdateLogs stops nodeIDs, and writes until they need a snapshot.
func (f *fixture) outdateLogs(nodeIDs ...uint32) {
	f.Crash(nodeIDs...)
	for i := range 300 {
		f.put(fmt.Sprint("filler", i), 1)
		time.Sleep(50 * time.Millisecond)
	}
}

// waitForCopies waits until each of nodeIDs serves rows that descend from those of the leader.
func (f *fixture) waitForCopies(nodeIDs ...uint32) {
	rangeID := f.locate("key").RangeId
	for _, nodeID := range nodeIDs {
		f.WaitUntil("the voter has its snapshot", func() bool {
			status, _ := f.Server(nodeID).Host().Status(rangeID)
			return status.IsVerified && status.OriginNodeID == remoteLeaderID
		})
	}
}

// With a site down, two wrong voters leave no majority, so no consistency check ends.
func TestLaggingVoterAndItsSenderConfirmNoWrongRow(t *testing.T) {
	for name, restartsVoter := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			runWithShortLogs(t, func(f *fixture) {
				f.outdateLogs(5)
				f.Crash(3, 6, 9)
				f.loseRows(remoteLeaderID)
				f.Start(5)
				f.waitForCopies(5)
				if restartsVoter {
					f.Crash(5)
					f.Start(5)
					f.waitForCopies(5)
				}
				time.Sleep(10 * time.Second)
				ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
				defer cancel()
				if _, err := f.client.Get(ctx, makeKey("key")); errors.Is(err, index.ErrNotFound) {
					f.t.Errorf("the GET returned %v, expected the object or a refusal", err)
				}
				ctx, cancel = context.WithTimeout(f.ctx, 5*time.Second)
				defer cancel()
				if _, err := f.client.Put(ctx, makeKey("key"), epoch, makeObject(2), index.Conditions{IfAbsent: true}); err == nil {
					f.t.Error("the PUT with IfAbsent has replaced an object")
				}
			})
		})
	}
}

func TestComparisonEndsTheOriginOfACopy(t *testing.T) {
	runWithShortLogs(t, func(f *fixture) {
		rangeID := f.locate("key").RangeId
		f.outdateLogs(5, 8)
		f.Start(5, 8)
		f.expectVersion("key", 1)
		time.Sleep(10 * time.Second)
		f.Crash(5)
		f.Start(5)
		for _, nodeID := range []uint32{5, 8} {
			if status, found := f.Server(nodeID).Host().Status(rangeID); !found || status.OriginNodeID != 0 || status.AppliedIndex < 300 {
				f.t.Errorf("node %d has the replica %+v, expected a current one without an origin", nodeID, status)
			}
		}
	})
}

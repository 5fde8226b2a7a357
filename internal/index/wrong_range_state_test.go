package index_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/replication"
)

// loseRangeState restarts the leader without its epoch floor, bucket markers and bucket configurations, and lets it lead again.
// The map shows none of them either.
func (f *fixture) loseRangeState() {
	time.Sleep(time.Second)
	f.expectSuccess(f.Server(remoteLeaderID).Host().InjectRowLoss(replication.GetLocalRowSpan()))
	f.Crash(remoteLeaderID)
	f.Start(remoteLeaderID)
	f.assignLeaders(func(int) uint32 { return remoteLeaderID })
}

// After a disagreement, the client cannot know whether its first attempt has had an effect.
func (f *fixture) expectRefusedPut(expected error) {
	f.t.Helper()
	_, err := f.client.Put(f.ctx, makeKey("late"), epoch, makeObject(2), index.Conditions{})
	if !errors.Is(err, expected) && !errors.Is(err, index.ErrOutcomeUnknown) {
		f.t.Errorf("the PUT returned %v, expected %v or %v", err, expected, index.ErrOutcomeUnknown)
	}
}

func TestLeaderWithoutItsEpochFloorAcknowledgesNoLatePut(t *testing.T) {
	runWithRemoteLeader(t, time.Millisecond, func(f *fixture) {
		f.expectSuccess(f.client.RaiseEpochFloorEverywhere(f.ctx, epoch+1))
		f.loseRangeState()
		f.expectRefusedPut(index.ErrBelowEpochFloor)
	})
}

func TestLeaderWithoutItsMarkerAcknowledgesNoPutIntoADeletedBucket(t *testing.T) {
	runWithRemoteLeader(t, time.Millisecond, func(f *fixture) {
		_, err := f.client.Delete(f.ctx, makeKey("key"), epoch, index.Conditions{})
		f.expectSuccess(err)
		_, err = f.client.DeleteBucket(f.ctx, bucketID)
		f.expectSuccess(err)
		f.loseRangeState()
		f.expectRefusedPut(index.ErrBucketDeleted)
	})
}

func TestLeaderWithoutItsConfigurationReportsTheVersionOfAPut(t *testing.T) {
	runWithRemoteLeader(t, time.Millisecond, func(f *fixture) {
		f.configureBucket(1, versioningEnabled)
		f.loseRangeState()
		object := makeObject(2)
		if _, err := f.client.Put(f.ctx, makeKey("new"), epoch, object, index.Conditions{}); err != nil || !object.HasVersionId {
			f.t.Errorf("the PUT returned %v with error %v, expected a version ID", object, err)
		}
	})
}

// All replicas accept the first PUT, so only the digest of their epoch floors differs.
func TestSuccessOfACurrentPutConfirmsNoWrongFloor(t *testing.T) {
	runWithRemoteLeader(t, time.Millisecond, func(f *fixture) {
		f.expectSuccess(f.client.RaiseEpochFloorEverywhere(f.ctx, epoch+1))
		f.loseRangeState()
		_, err := f.client.Put(f.ctx, makeKey("current"), epoch+1, makeObject(2), index.Conditions{})
		f.expectSuccess(err)
		f.expectRefusedPut(index.ErrBelowEpochFloor)
	})
}

// The peers of the leader's site are paused, so a cross-check would wait for its hedges.
func TestPutInAConfirmedStateNeedsNoCrossCheck(t *testing.T) {
	runWithRemoteLeader(t, time.Millisecond, func(f *fixture) {
		f.put("first", 1)
		for _, nodeID := range []uint32{5, 8} {
			f.Network.Pause(nodeID)
			defer f.Network.Resume(nodeID)
		}
		f.expectWithin(20*time.Millisecond, func() { f.put("second", 1) })
	})
}

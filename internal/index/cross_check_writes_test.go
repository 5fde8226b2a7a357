package index_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indextest"
)

func (f *fixture) putIf(name string, conditions index.Conditions) error {
	_, err := f.client.Put(f.ctx, makeKey(name), epoch, makeObject(2), conditions)
	return err
}

// The other replicas refuse the PUT, so an acknowledged object would exist only on the leader.
func TestLeaderWithAWrongRowAcknowledgesNoConditionalPut(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.put("key", 1)
		f.loseRows(f.locate("key").LeaderNodeId)
		f.expectError(f.putIf("key", index.Conditions{IfAbsent: true}), index.ErrConditionFailed)
		f.expectVersion("key", 1)
	})
}

// A replica without rows refuses each of these writes, which the others apply.
func TestReplicaWithAWrongRowRefusesNoWrite(t *testing.T) {
	key := makeKey("key")
	for name, write := range map[string]func(f *fixture) error{
		"if-match": func(f *fixture) error { return f.putIf("key", index.Conditions{IfMatch: &indexpb.ETag{}}) },
		"part": func(f *fixture) error {
			_, err := f.putPart("key", "id", 2, 6)
			return err
		},
		"completion": func(f *fixture) error {
			_, err := f.client.CompleteUpload(f.ctx, key, epoch, []byte("id"), makeObject(3), []*indexpb.PartVersion{{Number: 1, VersionId: 5}}, index.Conditions{})
			return err
		},
		"version": func(f *fixture) error {
			_, _, err := f.client.DeleteVersion(f.ctx, key, epoch, makeObject(1).Selector(), index.Conditions{})
			return err
		},
		"tags": func(f *fixture) error {
			_, err := f.client.SetTags(f.ctx, key, epoch, nil, []*clusterpb.Tag{{Key: "a"}})
			return err
		},
		"relocation": func(f *fixture) error {
			return f.client.Relocate(f.ctx, key, epoch, &indexpb.Relocation{OldLocators: makeObject(1).Locators, NewLocator: makeLocator(9)})
		},
	} {
		for role, nodeID := range map[string]uint32{"leader": remoteLeaderID, "peer": 5} {
			t.Run(role+"/"+name, func(t *testing.T) {
				runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
					f.createUpload("key", "id")
					_, err := f.putPart("key", "id", 1, 5)
					f.expectSuccess(err)
					f.loseRows(nodeID)
					f.expectSuccess(write(f))
					time.Sleep(10 * time.Second)
					f.expectConsistentReplicas()
				})
			})
		}
	}
}

func TestCrossCheckOfAWriteAddsNoRoundTripBetweenSites(t *testing.T) {
	for name, crashedIDs := range map[string][]uint32{"nine voters": nil, "five voters": {3, 6, 9, 5}} {
		t.Run(name, func(t *testing.T) {
			runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
				f.Crash(crashedIDs...)
				time.Sleep(5 * time.Second)
				f.expectSuccess(f.putIf("first", index.Conditions{IfAbsent: true})) // Opens the connections.
				f.expectWithin(failoverRoundTrip*5/2, func() { f.expectSuccess(f.putIf("second", index.Conditions{IfAbsent: true})) })
			})
		})
	}
}

func TestLeaderWithoutAPeerInItsSiteConfirmsWrites(t *testing.T) {
	runWithRemoteLeader(t, failoverRoundTrip, func(f *fixture) {
		f.Crash(5, 8, 4, 7)
		time.Sleep(5 * time.Second)
		f.expectError(f.putIf("key", index.Conditions{IfAbsent: true}), index.ErrConditionFailed)
	})
}

// The learner has a copy of the leader's wrong rows, and is the peer that the leader asks first.
// It remains uncompared, because the five voters have no majority of equal rows.
func TestUncomparedLearnerConfirmsNoConditionalPut(t *testing.T) {
	runWithRemoteLeader(t, time.Millisecond, func(f *fixture) {
		rangeID := f.locate("key").RangeId
		f.Crash(3, 6, 9)
		f.loseRows(remoteLeaderID)
		f.Wipe(5)
		f.Start(5)
		f.WaitUntil("the learner has its snapshot", func() bool {
			status, _ := f.Server(5).Host().Status(rangeID)
			return status.AppliedIndex > 0
		})
		time.Sleep(10 * time.Second)
		ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		_, err := f.client.Put(ctx, makeKey("key"), epoch, makeObject(2), index.Conditions{IfAbsent: true})
		if !errors.Is(err, index.ErrConditionFailed) && !errors.Is(err, index.ErrOutcomeUnknown) {
			f.t.Errorf("the PUT returned %v, expected %v or %v", err, index.ErrConditionFailed, index.ErrOutcomeUnknown)
		}
	})
}

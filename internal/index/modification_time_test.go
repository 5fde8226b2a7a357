package index_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/release"
)

func makeObjectAt(versionID uint64, modifiedMs int64) *indexpb.Object {
	object := makeObject(versionID)
	object.ModifiedMs = modifiedMs
	return object
}

// expectStoredTime writes the key name with the time sentMs.
func (f *fixture) expectStoredTime(name string, epoch uint64, sentMs, expectedMs int64) {
	f.t.Helper()
	sent := makeObjectAt(1, sentMs)
	_, err := f.client.Put(f.ctx, makeKey(name), epoch, sent, index.Conditions{})
	f.expectSuccess(err)
	stored, err := f.client.Get(f.ctx, makeKey(name))
	f.expectSuccess(err)
	expectEqual(f, "returned and stored time", []int64{sent.ModifiedMs, stored.ModifiedMs}, []int64{expectedMs, expectedMs})
}

// runAtBothVersions runs test before and from release.FinalTimes.
func runAtBothVersions(t *testing.T, buildOptions func() indextest.Options, test func(f *fixture)) {
	for _, version := range []release.Version{release.Baseline, release.FinalTimes} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			runFixture(t, buildOptions(), func(f *fixture) {
				f.Source.ModifyHeader(func(header *clusterpb.Header) { header.ClusterVersion = uint32(version) })
				test(f)
			})
		})
	}
}

func buildDefaultOptions() indextest.Options { return indextest.Options{} }

// addLeaderTime gives the stores of options the cluster time.
func addLeaderTime(options indextest.Options) indextest.Options {
	configure := options.Configure
	options.Configure = func(nodeID uint32, config *indexserver.Config) {
		if configure != nil {
			configure(nodeID, config)
		}
		config.IsTimeKnown = func() bool { return true }
	}
	return options
}

func (f *fixture) setTimeEpoch(timeEpoch uint64) {
	f.Source.ModifyHeader(func(header *clusterpb.Header) { header.TimeEpoch = timeEpoch })
}

func TestModificationTimeDecreasesOnlyAfterAReset(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.expectStoredTime("photo", epoch, 900_500, 900_500)
		f.expectStoredTime("other", epoch, 100_000, 900_000)
		_, err := f.client.Delete(f.ctx, makeKey("photo"), epoch, index.Conditions{})
		f.expectSuccess(err)
		f.split("m")
		f.restartAllStores()
		f.expectStoredTime("photo", epoch+1, 100_000, 900_000)
		f.expectSuccess(f.client.AdvanceTime(f.ctx, makeKey("photo"), epoch+2, 100_000))
		f.expectStoredTime("photo", epoch+2, 100_000, 900_000)
		f.setTimeEpoch(7)
		f.expectStoredTime("photo", epoch, 899_000, 900_000)
		f.expectStoredTime("photo", epoch, 100_000, 100_000)
		f.expectStoredTime("photo", epoch, 10_000, 100_000)
		f.expectSuccess(f.client.AdvanceTime(f.ctx, makeKey("a"), epoch, 100_000))
		f.expectStoredTime("a", epoch, 10_000, 100_000)
	})
}

func TestFloorFallsAgainAfterAWriteOfAGatewayThatMissedTheReset(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		for _, write := range []struct {
			timeEpoch uint64
			timeMs    int64
		}{{0, 900_000}, {7, 100_000}, {0, 901_000}, {7, 101_000}} {
			f.setTimeEpoch(write.timeEpoch)
			f.expectStoredTime("key", epoch, write.timeMs, write.timeMs)
		}
	})
}

func TestLeaderThatMissedAResetDatesNoLaterWrite(t *testing.T) {
	options := addLeaderTime(indextest.Options{Configure: func(_ uint32, config *indexserver.Config) {
		config.FindTimeEpoch = func(int64) uint64 { return 0 }
	}})
	runFixture(t, options, func(f *fixture) {
		f.setTimeEpoch(7)
		f.expectStoredTime("key", epoch, 100_000, 100_000)
	})
}

func TestFloorOfThePreviousReleaseFallsInANewEpochOrAfterTheUpgrade(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.Source.ModifyHeader(func(header *clusterpb.Header) { header.ClusterVersion = uint32(release.Baseline) })
		f.expectStoredTime("key", epoch, 900_000, 900_000)
		f.expectStoredTime("uncorrected", epoch+1, 900_500, 900_500)
		f.expectStoredTime("key", epoch+1, 100_000, 900_000)
		f.expectStoredTime("key", epoch+2, 899_000, 900_000)
		f.expectStoredTime("key", epoch+3, 130_000, 130_000)
		f.Source.ModifyHeader(func(header *clusterpb.Header) { header.ClusterVersion = uint32(release.FinalTimes) })
		f.expectStoredTime("key", epoch+3, 10_000, 10_000)
	})
}

func TestAdvanceTimeRaisesLaterWritesAfterASplitAndARestart(t *testing.T) {
	runAtBothVersions(t, buildDefaultOptions, func(f *fixture) {
		f.expectStoredTime("a", epoch, 50_100, 50_100)
		for _, timeMs := range []int64{53_400, 53_400, 51_000} {
			f.expectSuccess(f.client.AdvanceTime(f.ctx, makeKey("a"), epoch, timeMs))
		}
		f.split("m")
		f.restartAllStores()
		read, err := f.client.ReadVersion(f.ctx, makeKey("a"), nil, nil)
		f.expectSuccess(err)
		expectEqual(f, "time of the object and floor", []int64{read.Object.ModifiedMs, read.TimeFloorMs}, []int64{50_100, 53_000})
		f.expectStoredTime("a", epoch, 50_200, 53_000)
		f.expectStoredTime("z", epoch, 50_200, 53_000)
		f.expectConsistentReplicas()
	})
}

func TestOverwritesAndDeletionsWithinOneSecondTakeOneCommitEach(t *testing.T) {
	var commitCount atomic.Int64
	options := indextest.Options{Configure: func(_ uint32, config *indexserver.Config) {
		config.FaultHook = func(point fault.Point) {
			if point == indexserver.PointCommitBeforeReply {
				commitCount.Add(1)
			}
		}
	}}
	runFixture(t, options, func(f *fixture) {
		f.put("key", 1)
		commitCount.Store(0)
		f.put("key", 2)
		_, err := f.client.Delete(f.ctx, makeKey("key"), epoch, index.Conditions{})
		f.expectSuccess(err)
		f.put("other", 3)
		expectEqual(f, "commits of three mutations", []int64{commitCount.Load()}, []int64{3})
	})
}

func TestLeaderDatesADelayedWrite(t *testing.T) {
	runAtBothVersions(t, func() indextest.Options { return addLeaderTime(indextest.Options{}) }, func(f *fixture) {
		startMs := time.Now().UnixMilli()
		sent := makeObjectAt(1, startMs-5000)
		f.putObject("key", sent)
		stored, err := f.client.Get(f.ctx, makeKey("key"))
		f.expectSuccess(err)
		if stored.ModifiedMs < startMs || sent.ModifiedMs != stored.ModifiedMs {
			f.t.Errorf("the write reported %d and stored %d, expected one time from %d on", sent.ModifiedMs, stored.ModifiedMs, startMs)
		}
	})
}

func TestGatewaysWithDifferentTimesKeepTheFloorAtTheLaterOne(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		start := time.Now()
		for i := range 200 {
			time.Sleep(50 * time.Millisecond)
			laterMs := 100_000 + time.Since(start).Milliseconds()
			sent := makeObjectAt(uint64(i+1), laterMs-int64(i%2)*3000)
			f.putObject("key", sent)
			if leadMs := sent.ModifiedMs - laterMs; leadMs > 0 {
				t.Fatalf("write %d is dated %d ms after the later gateway's time", i, leadMs)
			}
		}
	})
}

// While the writer waits for its response, a reader closes the object's second, and may delete it.
func TestWriteWithALateOrLostResponseReportsItsStoredTime(t *testing.T) {
	for name, c := range map[string]struct {
		version                  release.Version
		responseDelay            time.Duration
		hasLeaderTime, isDeleted bool
	}{
		"late":                       {release.FinalTimes, 0, false, true},
		"lost, raised by the floor":  {release.FinalTimes, time.Minute, false, true},
		"lost, raised by the leader": {release.FinalTimes, time.Minute, true, true},
		"lost, previous version":     {release.Baseline, time.Minute, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			hook := &oneShotHook{point: indexserver.PointCommitBeforeReply}
			options := hook.buildOptions()
			if c.hasLeaderTime {
				options = addLeaderTime(options)
			}
			runFixture(t, options, func(f *fixture) {
				f.Source.ModifyHeader(func(header *clusterpb.Header) { header.ClusterVersion = uint32(c.version) })
				f.putObject("key", makeObjectAt(1, 5000))
				other, _ := f.NewClient(nil)
				readTimes := make(chan int64, 1)
				hook.arm(func() {
					stored, err := other.Get(f.ctx, makeKey("key"))
					readTimes <- stored.GetModifiedMs()
					if err == nil {
						err = other.AdvanceTime(f.ctx, makeKey("key"), epoch, stored.ModifiedMs+1000)
					}
					if err == nil && c.isDeleted {
						_, err = other.Delete(f.ctx, makeKey("key"), epoch, index.Conditions{})
					}
					if err != nil {
						f.t.Error(err)
					}
					time.Sleep(c.responseDelay)
				})
				sent := makeObjectAt(2, 1999)
				f.putObject("key", sent)
				time.Sleep(c.responseDelay)
				expectEqual(f, "reported time", []int64{sent.ModifiedMs}, []int64{<-readTimes})
			})
		})
	}
}

func TestRemovalOfASuccessorRestartsNoNoncurrentAge(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.configureBucket(1, versioningEnabled)
		for versionID := range uint64(3) {
			f.putObject("key", makeObjectAt(versionID+1, int64(versionID+1)*10_000))
		}
		expectAgeStartAfterRemoval := func(versionID uint64, expectedMs int64) {
			_, _, err := f.client.DeleteVersion(f.ctx, makeKey("key"), epoch, &indexpb.VersionSelector{HasVersionId: true, VersionId: versionID}, index.Conditions{})
			f.expectSuccess(err)
			versions := f.listKeyVersions("key")
			expectEqual(f, "start of the age of version 1", []int64{versions[len(versions)-1].NoncurrentSinceMs}, []int64{expectedMs})
		}
		expectAgeStartAfterRemoval(2, 20_000)
		expectAgeStartAfterRemoval(3, 0)
		f.putObject("key", makeObjectAt(4, 40_000))
		f.putObject("key", makeObjectAt(5, 50_000))
		expectAgeStartAfterRemoval(4, 40_000)
	})
}

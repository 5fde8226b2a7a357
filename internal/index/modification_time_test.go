package index_test

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/test/knownissue"
)

// advanceInterval is the age from which a confirmation advances a time floor.
const advanceInterval = 1100 * time.Millisecond

func makeObjectAt(versionID uint64, modifiedMs int64) *indexpb.Object {
	object := makeObject(versionID)
	object.ModifiedMs = modifiedMs
	return object
}

// expectStoredTime writes the key name with the time sentMs.
func (f *fixture) expectStoredTime(name string, epoch uint64, sentMs, expectedMs int64) {
	f.t.Helper()
	sent := makeObjectAt(1, sentMs)
	_, err := f.client.Put(f.ctx, makeKey(name), epoch, sent, index.Conditions{NeedsStoredTime: true})
	f.expectSuccess(err)
	stored, err := f.client.Get(f.ctx, makeKey(name))
	f.expectSuccess(err)
	expectEqual(f, "returned and stored time", []int64{sent.ModifiedMs, stored.ModifiedMs}, []int64{expectedMs, expectedMs})
}

// restartAndWaitForLeader keeps the duration of an election out of the confirmed time of the next write of the key name.
func (f *fixture) restartAndWaitForLeader(name string) {
	f.t.Helper()
	f.restartAllStores()
	_, err := f.client.Delete(f.ctx, makeKey(name+"/absent"), epoch, index.Conditions{})
	f.expectSuccess(err)
}

func TestModificationTimeDecreasesOnlyAfterCorrection(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.expectStoredTime("photo", epoch, 900_500, 900_500)
		f.expectStoredTime("other", epoch, 100_000, 900_000)
		time.Sleep(advanceInterval)
		f.expectStoredTime("photo", epoch, 100_000, 901_000)
		_, err := f.client.Delete(f.ctx, makeKey("photo"), epoch, index.Conditions{})
		f.expectSuccess(err)
		f.split("m")
		f.restartAndWaitForLeader("photo")
		f.expectStoredTime("photo", epoch, 100_000, 902_000)
		time.Sleep(advanceInterval)
		f.expectStoredTime("photo", epoch+1, 899_000, 903_000)
		f.expectStoredTime("photo", epoch+2, 100_000, 100_000)
	})
}

func TestOverwritesAdvanceAFloorThatIsAheadUntilTheTimeCatchesUp(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		for _, write := range []struct{ delayMs, sentMs, expectedMs int64 }{
			{0, 20_000, 20_000}, {1100, 17_000, 21_000}, {300, 17_300, 21_000}, {1200, 18_500, 22_000}, {100, 18_600, 22_000},
			{1100, 12_000, 23_000}, // A second step back.
			{11_000, 23_000, 24_000}, {1000, 24_000, 24_000}, {2000, 26_000, 26_000}, {100, 26_100, 26_100}, {0, 25_900, 26_000},
		} {
			time.Sleep(time.Duration(write.delayMs) * time.Millisecond)
			f.expectStoredTime("key", epoch, write.sentMs, write.expectedMs)
		}
		// The time has reached the floor between two writes that were raised to it.
		f.expectStoredTime("new", epoch, 10_000, 26_000)
		f.restartAndWaitForLeader("new")
		f.expectStoredTime("new", epoch, 26_000, 27_000)
	})
}

// A replica that replays or catches up applies a change of the floor long after its commit, like the first write here.
func TestFirstConfirmationOfAReplicaAdvancesAFloorThatIsAhead(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.expectStoredTime("key", epoch, 50_000, 50_000)
		f.expectStoredTime("key", epoch, 10_000, 51_000)
		f.expectStoredTime("key", epoch, 10_000, 51_000)
	})
}

func TestSplitKeepsTheAgeOfTheFloor(t *testing.T) {
	for name, c := range map[string]struct {
		age                    time.Duration
		sentMs, expectedSecond int64
	}{
		"old floor that is ahead":             {2 * advanceInterval, 12_000, 51},
		"old floor that the time has reached": {2 * advanceInterval, 50_000, 51},
		"new floor":                           {0, 50_000, 50},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, indextest.Options{}, func(f *fixture) {
				f.expectStoredTime("a", epoch, 50_000, 50_000)
				f.expectStoredTime("z", epoch, 10_000, 50_000)
				time.Sleep(c.age)
				f.split("m")
				for _, key := range []string{"a", "z"} {
					sent := makeObjectAt(2, c.sentMs)
					f.putObject(key, sent)
					expectEqual(f, "second of the overwrite of "+key, []int64{sent.ModifiedMs / 1000}, []int64{c.expectedSecond})
				}
			})
		})
	}
}

func TestFloorFallsInTheNextEpochIfAnUncorrectedWriteIsFirst(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.expectStoredTime("key", epoch, 900_000, 900_000)
		f.expectStoredTime("uncorrected", epoch+1, 900_500, 900_500)
		time.Sleep(advanceInterval)
		f.expectStoredTime("key", epoch+1, 100_000, 901_000)
		f.expectStoredTime("key", epoch+2, 130_000, 130_000)
	})
}

// Version 2 commits after the second of version 1, and is not confirmed. Version 3 hides it until its deletion.
func expectNewSecondAfterRestoration(t *testing.T, hidingMs int64, isDeleteMarker bool) {
	hook := &oneShotHook{point: indexserver.PointCommitBeforeReply}
	runFixture(t, hook.buildOptions(), func(f *fixture) {
		f.configureBucket(1, versioningEnabled)
		f.Source.ModifyHeader(func(header *clusterpb.Header) { header.ClusterVersion = uint32(release.Release040) })
		f.putObject("key", makeObjectAt(1, 1000))
		other, _ := f.NewClient(nil)
		hook.arm(func() { // The range then refuses the confirmation.
			if err := other.RaiseEpochFloorEverywhere(f.ctx, epoch+1); err != nil {
				f.t.Error(err)
			}
		})
		f.putObject("key", makeObjectAt(2, 1500))
		time.Sleep(3 * time.Second)
		var err error
		if hiding := makeObjectAt(3, hidingMs); isDeleteMarker {
			_, _, err = f.client.PutDeleteMarker(f.ctx, makeKey("key"), epoch+1, hiding, index.Conditions{})
		} else {
			_, err = f.client.Put(f.ctx, makeKey("key"), epoch+1, hiding, index.Conditions{})
		}
		f.expectSuccess(err)
		hiddenMs := f.listKeyVersions("key")[1].Object.ModifiedMs
		_, _, err = f.client.DeleteVersion(f.ctx, makeKey("key"), epoch+1, &indexpb.VersionSelector{HasVersionId: true, VersionId: 3}, index.Conditions{})
		f.expectSuccess(err)
		restored, err := f.client.Get(f.ctx, makeKey("key"))
		f.expectSuccess(err)
		expectEqual(f, "ID and time of the restored version", []int64{int64(restored.VersionId), restored.ModifiedMs}, []int64{2, hiddenMs})
		if restored.ModifiedMs/1000 == 1 && !restored.HasProvisionalTime {
			f.t.Error("the restored version has the final date of its predecessor")
		}
	})
}

func TestUnconfirmedVersionIsRestoredWithANewSecond(t *testing.T) {
	for name, isDeleteMarker := range map[string]bool{"overwrite": false, "delete marker": true} {
		t.Run(name, func(t *testing.T) { expectNewSecondAfterRestoration(t, 4500, isDeleteMarker) })
	}
}

func TestUnconfirmedVersionHiddenByAStalledWriteIsRestoredWithANewSecond(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `the restored version has the final date of its predecessor`})
	expectNewSecondAfterRestoration(t, 1600, false)
}

func TestConfirmationOfANewerEpochLowersTheFloorAfterACorrection(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.expectStoredTime("key", epoch, 900_000, 900_000)
		time.Sleep(advanceInterval)
		_, err := f.client.ConfirmTime(f.ctx, makeKey("key"), epoch+1, makeObject(1), 100_000)
		f.expectSuccess(err)
		f.expectStoredTime("other", epoch+1, 101_000, 101_000)
	})
}

func TestGatewaysWithDifferentTimesKeepTheFloorNearTheLaterOne(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		start := time.Now()
		for i := range 200 {
			time.Sleep(50 * time.Millisecond)
			laterMs := 100_000 + time.Since(start).Milliseconds()
			sent := makeObjectAt(uint64(i+1), laterMs-int64(i%2)*3000)
			f.putObject("key", sent)
			if leadMs := sent.ModifiedMs - laterMs; leadMs > 1100 {
				t.Fatalf("write %d is dated %d ms after the later gateway's time", i, leadMs)
			}
		}
	})
}

func TestWriteReportsItsConfirmedTimeAlthoughItIsDeleted(t *testing.T) {
	hook := &oneShotHook{point: indexserver.PointCommitBeforeReply}
	runFixture(t, hook.buildOptions(), func(f *fixture) {
		f.put("key", 1)
		other, _ := f.NewClient(nil)
		readTimes := make(chan int64, 1)
		hook.arm(func() {
			time.Sleep(2 * time.Millisecond)
			hook.arm(func() {
				stored, _ := other.Get(f.ctx, makeKey("key"))
				readTimes <- stored.GetModifiedMs()
				if _, err := other.Delete(f.ctx, makeKey("key"), epoch, index.Conditions{}); err != nil {
					f.t.Error(err)
				}
			})
		})
		sent := makeObjectAt(2, 1999)
		_, err := f.client.Put(f.ctx, makeKey("key"), epoch, sent, index.Conditions{NeedsStoredTime: true})
		f.expectSuccess(err)
		expectEqual(f, "returned and read second", []int64{sent.ModifiedMs / 1000, <-readTimes / 1000}, []int64{2, 2})
	})
}

func TestWriteReportsNoProvisionalTime(t *testing.T) {
	hook := &oneShotHook{point: indexserver.PointCommitBeforeReply}
	runFixture(t, hook.buildOptions(), func(f *fixture) {
		f.put("key", 1)
		other, _ := f.NewClient(nil)
		hook.arm(func() { // The range then refuses the confirmation.
			if err := other.RaiseEpochFloorEverywhere(f.ctx, epoch+1); err != nil {
				f.t.Error(err)
			}
		})
		_, err := f.client.Put(f.ctx, makeKey("key"), epoch, makeObject(2), index.Conditions{NeedsStoredTime: true})
		f.expectError(err, index.ErrOutcomeUnknown)
	})
}

// A reader moves the provisional time to the next second, and the object is deleted, while the writer waits for its response.
func (f *fixture) expectNoEarlierTimeAfterDelay(hook *oneShotHook, delay time.Duration) {
	f.put("key", 1)
	other, _ := f.NewClient(nil)
	readTimes := make(chan int64, 1)
	hook.arm(func() {
		finalMs, confirmErr := other.ConfirmTime(f.ctx, makeKey("key"), epoch, makeObject(2), 2000)
		readTimes <- finalMs
		if _, err := other.Delete(f.ctx, makeKey("key"), epoch, index.Conditions{}); err != nil || confirmErr != nil {
			f.t.Error(err, confirmErr)
		}
		time.Sleep(delay)
	})
	sent := makeObjectAt(2, 1999)
	_, err := f.client.Put(f.ctx, makeKey("key"), epoch, sent, index.Conditions{NeedsStoredTime: true})
	if readMs := <-readTimes; err != nil {
		f.expectError(err, index.ErrOutcomeUnknown)
	} else if sent.ModifiedMs/1000 != readMs/1000 {
		f.t.Errorf("the write reported second %d, and a read second %d", sent.ModifiedMs/1000, readMs/1000)
	}
	time.Sleep(delay)
}

func TestWriteWithALostResponseReportsNoEarlierTime(t *testing.T) {
	hook := &oneShotHook{point: indexserver.PointCommitBeforeReply}
	runFixture(t, hook.buildOptions(), func(f *fixture) { f.expectNoEarlierTimeAfterDelay(hook, time.Minute) })
}

func TestWriteWithALateResponseReportsNoEarlierTime(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `the write reported second 1, and a read second 2`})
	hook := &oneShotHook{point: indexserver.PointCommitBeforeReply}
	runFixture(t, hook.buildOptions(), func(f *fixture) { f.expectNoEarlierTimeAfterDelay(hook, 0) })
}

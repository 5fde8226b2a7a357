package index_test

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/index/indextest"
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
		f.expectStoredTime("photo", epoch, 100_000, 901_000)
		_, err := f.client.Delete(f.ctx, makeKey("photo"), epoch, index.Conditions{})
		f.expectSuccess(err)
		f.split("m")
		f.restartAndWaitForLeader("photo")
		f.expectStoredTime("photo", epoch, 100_000, 901_000)
		f.expectStoredTime("photo", epoch+1, 899_000, 902_000)
		f.expectStoredTime("photo", epoch+2, 100_000, 100_000)
	})
}

func TestOverwritesAdvanceAFloorThatIsAheadUntilTheTimeCatchesUp(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		for _, write := range [][2]int64{
			{20_000, 20_000}, {17_000, 21_000}, {17_300, 21_000}, {18_500, 22_000}, {18_600, 22_000},
			{12_000, 23_000}, // A second step back.
			{23_000, 24_000}, {24_000, 24_000}, {26_000, 26_000}, {26_100, 26_100}, {25_900, 26_000},
		} {
			f.expectStoredTime("key", epoch, write[0], write[1])
		}
		// The time has reached the floor between two writes that were raised to it.
		f.expectStoredTime("new", epoch, 10_000, 26_000)
		f.restartAndWaitForLeader("new")
		f.expectStoredTime("new", epoch, 26_000, 27_000)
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

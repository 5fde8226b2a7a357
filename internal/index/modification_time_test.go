package index_test

import (
	"testing"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indextest"
)

func TestModificationTimeDecreasesOnlyAfterCorrection(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		expectStoredTime := func(epoch uint64, sentMs, expectedMs int64) {
			f.t.Helper()
			sent := makeObject(1)
			sent.ModifiedMs = sentMs
			_, err := f.client.Put(f.ctx, makeKey("photo"), epoch, sent, index.Conditions{})
			f.expectSuccess(err)
			stored, err := f.client.Get(f.ctx, makeKey("photo"))
			f.expectSuccess(err)
			expectEqual(f, "returned and stored time", []int64{sent.ModifiedMs, stored.ModifiedMs}, []int64{expectedMs, expectedMs})
		}
		expectStoredTime(epoch, 900_500, 900_500)
		expectStoredTime(epoch, 100_000, 900_000)
		_, err := f.client.Delete(f.ctx, makeKey("photo"), epoch, index.Conditions{})
		f.expectSuccess(err)
		f.split("m")
		f.restartAllStores()
		expectStoredTime(epoch, 100_000, 900_000)
		expectStoredTime(epoch+1, 899_000, 900_000)
		expectStoredTime(epoch+2, 100_000, 100_000)
	})
}

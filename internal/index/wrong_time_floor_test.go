package index_test

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/index"
)

func TestLeaderWithoutItsTimeFloorReportsNoEarlierDate(t *testing.T) {
	const floorMs, delayedMs = 900_000, 100_000
	runWithRemoteLeader(t, time.Millisecond, func(f *fixture) {
		f.expectStoredTime("first", epoch, floorMs, floorMs)
		f.loseRangeState()
		// A peer checks the first mutation after a restart. The outcome of this one does not depend on the time floor.
		_, err := f.client.Delete(f.ctx, makeKey("absent"), epoch, index.Conditions{})
		f.expectSuccess(err)
		for versionID := range uint64(3) {
			object := makeObjectAt(2+versionID, delayedMs)
			if _, err := f.client.Put(f.ctx, makeKey("first"), epoch, object, index.Conditions{}); err == nil && object.ModifiedMs != floorMs {
				f.t.Errorf("PUT %d was acknowledged with the time %d, expected an error or %d, which the other replicas store", versionID, object.ModifiedMs, floorMs)
			}
		}
	})
}

package versions

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/test/correctness/fixture"
)

var retentionSeedCount = flag.Uint64("retention.seed-count", 1, "number of fault schedules of TestRandomFaultsDelayARetentionOnlyByTheOutagesOfTwoSites")

// A client cannot see control's quorum, so the model of the API accepts SlowDown for any time. This test knows its faults, and bounds it.
func TestRandomFaultsDelayARetentionOnlyByTheOutagesOfTwoSites(t *testing.T) {
	t.Parallel()
	for seed := range *retentionSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runRetentionFaults(t, rand.New(rand.NewPCG(seed, 1))) })
		})
	}
}

func runRetentionFaults(t *testing.T, random *rand.Rand) {
	const maxFaultDuration, recoveryDuration, maxUnrecordedDuration = 6 * time.Second, 6 * time.Second, 2 * time.Second
	f, _ := fixture.NewWithRestarts(t)
	enableObjectLock(f, 1)
	until := time.Now().Add(time.Minute)
	versionPath := putRetainedVersion(f, until)
	maxDelay := 500 * time.Millisecond
	for time.Until(until) > 2*maxFaultDuration+recoveryDuration {
		leaderIndex, _ := f.FindLeader(node.ControlStoreDirectory)
		nodeIndexes := [][]int{{leaderIndex}, f.ListSite(random.IntN(3)), f.ListNodes()}[random.IntN(3)]
		duration, isCrash, startTime := time.Duration(random.Int64N(int64(maxFaultDuration))), random.IntN(2) == 0, time.Now()
		if isCrash {
			f.Crash(nodeIndexes...)
			time.Sleep(duration)
			f.Start(nodeIndexes...)
		} else {
			f.Network.Isolate(f.ListNodeIDs(nodeIndexes...)...)
			time.Sleep(duration)
			f.Network.Heal()
		}
		f.WaitUntilReady()
		if isCrash && len(nodeIndexes) == len(f.ListNodes()) {
			maxDelay += time.Since(startTime) + maxUnrecordedDuration
		}
		time.Sleep(recoveryDuration)
	}
	requireRetentionEnd(f, versionPath, until, maxDelay)
}

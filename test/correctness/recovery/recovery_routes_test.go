package recovery

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// The gateway keeps running, and has cached the routes of ranges whose split the recovery loses.
func TestRunningGatewayReachesKeysOfLostSplit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, DrivesPerNode: 1})
		voters := f.ListNodes()[:placement.VoterCount]
		gateway := f.NewS3Client(placement.VoterCount)
		keys := []string{"b", "c", "d", "e"}
		time.Sleep(fixture.MaxLostWrites)
		f.WaitForLogWrite()
		f.SplitAt(keys...)
		for _, key := range keys {
			fixture.RequireNoError(t, gateway.Put(key, 1, 1000).Err)
		}
		f.WipeIndexDisks(voters...)
		f.Start(voters...)
		report, err := f.RecoverMetadata()
		fixture.RequireNoError(t, err)
		if report.Index.GroupCount != 1 {
			t.Fatalf("the recovery restored %d ranges, expected 1", report.Index.GroupCount)
		}
		for _, key := range keys {
			fixture.RequireNoError(t, gateway.Put(key, 2, 1000).Err)
			fixture.RequireNoError(t, gateway.Get(key).Err)
		}
	})
}

package recovery

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// The log of the index ends without a gap, like that of a cluster which has stopped.
func TestRecoveryReportsALogThatHadStalled(t *testing.T) {
	t.Parallel()
	for name, hasResumed := range map[string]bool{"the stall lasts": false, "the stall has ended": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
				keys, deletionTime := f.DeleteWithStalledLog()
				f.SetDrivesFull(true)
				time.Sleep(fixture.MaxLostWrites + 3*time.Second)
				if hasResumed {
					f.SetDrivesFull(false)
					f.FailReads()
					time.Sleep(fixture.MaxLostWrites)
				}
				report := f.CrashAndRecover()
				if hasResumed {
					f.RequireKeys(0, nil, keys)
				} else if report.Index.LateChange.Sub(deletionTime).Abs() > time.Second {
					t.Errorf("the late change has the time %v, expected that of the lost deletion, %v", report.Index.LateChange, deletionTime)
				}
				if report.IsLogIncomplete() == hasResumed {
					t.Errorf("the results are %+v and %+v, expected IsLogIncomplete to be %t", report.Control, report.Index, !hasResumed)
				}
			})
		})
	}
}

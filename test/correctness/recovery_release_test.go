package correctness

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/testcluster"
)

func TestReleaseIsRefusedDuringARecovery(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		hook := &stepHook{text: "restoring the index rows"}
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Log: hook})
		keys := f.putObjects(0, "photo", 1)
		time.Sleep(maxLostWrites)
		var releaseErr error
		hook.onStep = func() {
			client := f.NewRecoveryClient()
			defer client.Close()
			_, releaseErr = client.ReleaseHold(t.Context())
		}
		report := f.loseAndRecoverMetadata(f.ListNodes()...)
		if releaseErr == nil || !report.IsHeld || report.IndexPoint.IsZero() {
			t.Fatalf("the release gave error %v, and the recovery %+v; expected a refusal and a recovery point", releaseErr, report)
		}
		f.releaseAndConverge()
		f.requireKeys(0, keys, nil)
	})
}

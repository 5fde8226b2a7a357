package recovery

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestReleaseIsRefusedDuringARecovery(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		hook := &stepHook{text: "restoring the index rows"}
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Log: hook})
		keys := f.PutObjects(0, "photo", 1)
		time.Sleep(fixture.MaxLostWrites)
		var releaseErr error
		hook.onStep = func() {
			client := f.NewRecoveryClient()
			defer client.Close()
			_, releaseErr = client.ReleaseHold(t.Context())
		}
		report := f.LoseAndRecoverMetadata(f.ListNodes()...)
		if releaseErr == nil || !report.IsHeld || report.IndexPoint.IsZero() {
			t.Fatalf("the release gave error %v, and the recovery %+v; expected a refusal and a recovery point", releaseErr, report)
		}
		releaseAndConverge(f)
		f.RequireKeys(0, keys, nil)
	})
}

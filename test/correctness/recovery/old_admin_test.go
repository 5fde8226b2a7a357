package recovery

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestAdminCommandOfAnEarlierReleaseIsRefused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		keys := f.PutObjects(0, "photo", 1)
		time.Sleep(fixture.MaxLostWrites)
		dial := func(ctx context.Context, address string) (net.Conn, error) { return f.Dial(ctx, "", address) }
		oldVersions := release.Range{Oldest: release.Release020, Newest: release.Release040}
		oldClient, err := recovery.NewClient(f.Config.BuildMapNodes(), rpc.Config{Dial: dial, Versions: oldVersions}, io.Discard)
		fixture.RequireNoError(t, err)
		defer oldClient.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		requireRefusal := func(_ any, err error) {
			t.Helper()
			if !strings.Contains(fmt.Sprint(err), fmt.Sprintf("the cluster is at version %d, and the binary supports 3 to 5", release.SupportedVersions().Newest)) {
				t.Fatalf("the error is %v, expected one that names both versions", err)
			}
		}
		requireRefusal(oldClient.ReleaseHold(ctx))
		requireRefusal(oldClient.Undelete(ctx, recovery.UndeleteRequest{Bucket: testcluster.Bucket, Since: time.Now()}, nil))

		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		requireRefusal(oldClient.Recover(ctx))
		if report, err := f.RecoverMetadata(); err != nil || report.Control == nil || report.Index == nil {
			t.Fatalf("the recovery gave %+v and %v, expected that it restores control and the index", report, err)
		}
		f.RequireKeys(0, keys, nil)
	})
}

func TestRecoveryFinishesOneThatWasReleasedTooEarly(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// From release.RecoveryPhases on, control rejects such a release.
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, ModifyEnvironment: func(_ int, environment *node.Environment) {
			environment.Versions = release.Range{Oldest: release.Baseline, Newest: release.RecoveryPhases - 1}
		}})
		fixture.RequireNoError(t, f.Node(0).Control.ModifyHeader(t.Context(), func(header *clusterpb.Header) { header.HasUnreconciledBuckets = true }))
		if report, err := f.RecoverMetadata(); err != nil || !report.IsHeld {
			t.Fatalf("the recovery gave %+v and %v, expected that it continues", report, err)
		}
		releaseAndConverge(f)
		if header := f.Node(0).Control.Map().Header; header.HasUnreconciledBuckets || header.DeletionsSuspendedReason != "" {
			t.Errorf("the header is %v, expected a finished and released recovery", header)
		}
	})
}

package recovery

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// The node that has restored control crashes before it sends a snapshot, and returns after a second attempt.
func TestRepeatedRecoveryOfControlUsesANewIncarnation(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		keys := f.PutObjects(0, "photo", 1)
		time.Sleep(fixture.MaxLostWrites)
		builderIndex := f.FindNodeIndex(f.Node(0).Control.Map().Header.ControlNodes[0])
		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		f.Network.SetLatency(func(_, _ uint32) time.Duration { return 10 * time.Millisecond }, 0)
		ctx, interrupt := context.WithCancel(t.Context())
		var firstAttempt sync.WaitGroup
		firstAttempt.Go(func() {
			client := f.NewRecoveryClient()
			defer client.Close()
			_, _ = client.Recover(ctx) // It is interrupted.
			interrupt()
		})
		for ctx.Err() == nil && len(f.ListReplicaHolders(node.ControlStoreDirectory)) == 0 {
			time.Sleep(time.Millisecond)
		}
		if holders := f.ListReplicaHolders(node.ControlStoreDirectory); !slices.Equal(holders, []int{builderIndex}) {
			t.Errorf("nodes %v have a replica of control, expected only node %d", holders, builderIndex)
		}
		interrupt()
		f.Kill(builderIndex)
		firstAttempt.Wait()

		_, err := f.RecoverMetadata()
		fixture.RequireNoError(t, err)
		if _, status := f.FindLeader(node.ControlStoreDirectory); replication.GetIncarnation(status.Descriptor.Generation) < 2 {
			t.Fatalf("control has the descriptor {%v}, expected an incarnation above 1", status.Descriptor)
		}
		f.Start(builderIndex)
		releaseAndConverge(f)
		f.RequireKeys(builderIndex, keys, nil)
	})
}

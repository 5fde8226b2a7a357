package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// The operator has resolved an unwitnessed restore, as in TestUnwitnessedRestoreSuspendsDeletionsUntilResolved.
func TestRecoveryIgnoresTheLogOfAnAbandonedHistory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		keys := f.PutObjects(0, "kept", 3)
		time.Sleep(fixture.MaxLostWrites)
		copies := f.CopyNodeDisks(f.ListNodes()...)
		for nodeIndex, disks := range copies {
			copies[nodeIndex] = testcluster.Disks{Index: disks.Index}
		}
		f.PutObjects(0, "abandoned", 40)
		f.DeleteKeys(keys)
		time.Sleep(fixture.MaxLostWrites)
		f.CrashAndRestore(copies)
		f.Start(f.ListNodes()...)
		time.Sleep(fixture.MaxLostWrites)
		f.AcceptDataLoss(f.ListNodes()...)
		f.WaitUntilReady()
		time.Sleep(time.Minute)
		f.PutObjects(0, "kept", 3)
		time.Sleep(time.Minute)
		f.RequireKeys(0, keys, nil)
		t.Logf("findings before the loss: %v", f.ListFindingIDs())

		report := f.LoseAndRecoverMetadata(f.ListNodes()...)
		if result := f.ReadObjects(0, keys); result.IntactCount != len(keys) {
			t.Errorf("reading %d objects that were written 1 minute before the loss gave %+v; the report is %+v", len(keys), result, report.Index)
		}
	})
}

// Only copies of the control stores remain, and the operator runs `tristore admin attest --accept-data-loss`.
// The index and the data drives are intact.
func TestAcceptedLossOfControlWritesReissuesNoBucketID(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewWithRoles(t, fixture.ControlRole, fixture.ControlRole, fixture.ControlRole, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.RolesWithoutControl)
		const gatewayIndex = 9
		time.Sleep(fixture.MaxLostWrites)
		voters := f.ListReplicaHolders(node.ControlStoreDirectory)
		copies := f.CopyNodeDisks(voters...)
		lostBucket, err := f.Node(0).Control.CreateBucket(t.Context(), "first", "alice")
		fixture.RequireNoError(t, err)
		f.BucketID = lostBucket.Id
		privateKeys := f.PutObjects(gatewayIndex, "private", 3)
		time.Sleep(fixture.MaxLostWrites)
		f.CrashAndRestore(copies)
		f.Start(f.ListNodes()...)
		time.Sleep(fixture.MaxLostWrites)
		if report := f.AcceptDataLoss(voters...); report.LostBucketCount != 1 {
			t.Errorf("the report is %+v, expected one lost bucket", report)
		}
		f.WaitUntilReady()
		time.Sleep(2 * fixture.MaxLostWrites)

		bucket, err := f.Node(0).Control.CreateBucket(t.Context(), "second", "bob")
		fixture.RequireNoError(t, err)
		f.BucketID = bucket.Id
		if result := f.ReadObjects(gatewayIndex, privateKeys); result.IntactCount > 0 {
			t.Errorf("the new bucket of owner bob has ID %d and %d objects of owner alice; the findings are %v", bucket.Id, result.IntactCount, f.ListFindingIDs())
		}
	})
}

func TestAcceptedLossContinuesFromTheCopiesAndReissuesNoExtentID(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.SplitAt("b", "m")
		kept := f.PutObjects(0, "kept", 3)
		time.Sleep(fixture.MaxLostWrites)
		copies := f.CopyNodeDisks(f.ListNodes()...)
		for nodeIndex, disks := range copies {
			copies[nodeIndex] = testcluster.Disks{Index: disks.Index}
		}
		allocateSequence := func() uint64 {
			rows, err := f.Node(0).Control.AllocateExtents(t.Context(), cluster.AllocationRequest{WriterID: 1, Count: 16})
			fixture.RequireNoError(t, err)
			return cluster.GetExtentSequence(rows[0].Id)
		}
		var lostSequence uint64
		for range 100 {
			lostSequence = allocateSequence()
		}
		abandoned := f.PutObjects(0, "abandoned", 3)
		time.Sleep(fixture.MaxLostWrites)
		f.CrashAndRestore(copies)
		f.Start(f.ListNodes()...)
		time.Sleep(fixture.MaxLostWrites)
		f.AcceptDataLoss(f.ListNodes()...)
		f.RequireKeys(0, kept, abandoned)
		if sequence := allocateSequence(); sequence <= lostSequence {
			t.Errorf("a new extent has sequence number %d, expected more than %d", sequence, lostSequence)
		}
		f.LoseAndRecoverMetadata(f.ListNodes()...)
		f.RequireKeys(0, kept, abandoned)
		releaseAndConverge(f)
	})
}

func TestAcceptedLossIsIncompleteWithoutCheckpoints(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		time.Sleep(fixture.MaxLostWrites)
		f.FailReads(cluster.CheckpointExtent)
		client := f.NewRecoveryClient()
		defer client.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
		defer cancel()
		if _, err := client.AcceptDataLoss(ctx, f.ListNodeNames(f.ListNodes()...)); err == nil || !strings.Contains(err.Error(), "have no checkpoint") {
			t.Fatalf("the command gave error %v, expected a missing checkpoint", err)
		}
		f.FailReads()
		_, err := f.RecoverMetadata()
		fixture.RequireNoError(t, err)
	})
}

// stepHook is a log that calls its function for each line with text.
type stepHook struct {
	text   string
	onStep func()
}

func (h *stepHook) Write(line []byte) (int, error) {
	if strings.Contains(string(line), h.text) {
		h.onStep()
	}
	return len(line), nil
}

func TestAcceptedLossStopsTheChildOfAConcurrentSplit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		hook := &stepHook{text: "stopping the replicas on"}
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Log: hook})
		keys := slices.Concat(f.PutObjects(0, "a", 1), f.PutObjects(0, "z", 1))
		time.Sleep(fixture.MaxLostWrites)
		hook.onStep = func() { f.SplitAt("m") } // The command has surveyed the stores.
		var nodeNames []string
		for _, member := range f.Config.Nodes {
			nodeNames = append(nodeNames, member.Name)
		}
		client := f.NewRecoveryClient()
		defer client.Close()
		report, err := client.AcceptDataLoss(t.Context(), nodeNames)
		if err != nil || report.Index.GroupCount != 2 {
			t.Fatalf("the result is %+v with error %v, expected 2 new ranges", report.Index, err)
		}
		f.WaitUntilReady()
		f.RequireKeys(0, keys, nil)
	})
}

func TestAcceptedLossWithFiveVotersStopsNoReplica(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewWithRoles(t, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.IndexRole, fixture.IndexRole, fixture.IndexRole)
		keys := f.PutObjects(0, "photo", 2)
		time.Sleep(fixture.MaxLostWrites)
		voters := f.ListReplicaHolders(node.IndexStoreDirectory)
		f.Kill(voters[5:]...)
		client := f.NewRecoveryClient()
		defer client.Close()
		if _, err := client.AcceptDataLoss(t.Context(), f.ListNodeNames(voters[:5]...)); err == nil || !strings.Contains(err.Error(), "expected at least 6") {
			t.Fatalf("the command gave error %v, expected a refusal for lack of voters", err)
		}
		f.RequireKeys(0, keys, nil)
	})
}

// Site 0 is restored from copies that are taken when site 2 fails, and both sites then serve. The intact site 1 has the
// higher term and wins an election, which contradicts the majority. The operator follows the runbook.
func TestAcceptedLossContinuesFromAContradictedMajority(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		kept := f.PutObjects(0, "kept", 3)
		time.Sleep(5 * time.Second)
		f.Crash(f.ListSite(2)...)
		copies := f.CopyNodeDisks(f.ListSite(0)...)
		time.Sleep(15 * time.Second)
		intact := f.ListSite(1)
		for round := range 12 {
			leaderIndex, status := f.FindLeader(node.IndexStoreDirectory)
			f.FindHost(leaderIndex, node.IndexStoreDirectory).TransferLeadership(status.Descriptor.GroupId, f.ListNodeIDs(intact[round%len(intact)])[0])
			time.Sleep(500 * time.Millisecond)
		}
		abandoned := f.PutObjects(0, "abandoned", 3)
		f.CrashAndRestore(copies)
		majority := slices.Concat(f.ListSite(0), f.ListSite(2))
		f.Start(majority...)
		f.Attest(majority...) // The attestation is false.
		f.WaitUntilReadable(kept)
		kept = append(kept, f.PutObjects(0, "later", 3)...)

		stopped := majority[4:]
		f.Kill(stopped...)
		time.Sleep(15 * time.Second)
		f.Start(intact...)
		time.Sleep(3 * time.Second) // The running voters release their pinned witnesses, and so all hear the next leader.
		f.Attest(intact...)
		f.WaitUntil(func() error {
			for _, nodeIndex := range majority[:4] {
				if statuses := f.FindHost(nodeIndex, node.IndexStoreDirectory).ListReplicas(); !statuses[0].IsContradicted {
					return fmt.Errorf("the replica of node %d is not contradicted: %+v", nodeIndex, statuses[0])
				}
			}
			return nil
		})
		f.WipeIndexDisks(intact...)
		f.Start(slices.Concat(intact, stopped)...)
		time.Sleep(fixture.MaxLostWrites)
		f.AcceptDataLoss(majority...)
		f.RequireKeys(0, kept, abandoned)
		releaseAndConverge(f)
		f.RequireKeys(1, kept, abandoned)
	})
}

// The copies are taken at a power loss, so the last PUT is in their Raft logs, and not among their rows.
func TestAcceptedLossKeepsTheUnappliedEntriesOfTheCopies(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, SiteRTT: 20 * time.Millisecond})
		time.Sleep(fixture.MaxLostWrites)
		keys := f.PutObjects(0, "photo", 3)
		f.Crash(f.ListNodes()...)
		copies := f.CopyNodeDisks(f.ListNodes()...)
		for nodeIndex, disks := range copies {
			copies[nodeIndex] = testcluster.Disks{Index: disks.Index}
		}
		f.Start(f.ListNodes()...)
		time.Sleep(fixture.MaxLostWrites)
		f.CrashAndRestore(copies)
		f.Start(f.ListNodes()...)
		time.Sleep(fixture.MaxLostWrites)
		f.AcceptDataLoss(f.ListNodes()...)
		f.RequireKeys(0, keys, nil)
	})
}

// The sources of a restoration are the replicas with the lowest node IDs, and only an abandoned replica can be replaced.
func TestAcceptedLossOfTwoVotersFindsAStoreToRestoreOn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		keys := f.PutObjects(0, "photo", 1)
		time.Sleep(fixture.MaxLostWrites)
		f.Kill(f.ListSite(2)...)
		time.Sleep(fixture.MaxLostWrites)
		voters := slices.Concat(f.ListSite(0), f.ListSite(1))
		slices.SortFunc(voters, func(a, b int) int { return cmp.Compare(f.ListNodeIDs(a)[0], f.ListNodeIDs(b)[0]) })
		client := f.NewRecoveryClient()
		defer client.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		_, err := client.AcceptDataLoss(ctx, f.ListNodeNames(voters[:2]...), f.ListNodeNames(f.ListSite(2)...)...)
		fixture.RequireNoError(t, err)
		f.RequireKeys(0, keys, nil)
	})
}

// After the restart, the witnesses report the rollback again.
func TestRecoveryCompletesAnAcceptedLossAfterARestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		hook := &stepHook{text: "control has lost its quorum", onStep: cancel}
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Log: hook})
		keys := f.PutObjects(0, "photo", 1)
		time.Sleep(fixture.MaxLostWrites)
		copies := f.CopyNodeDisks(f.ListNodes()...)
		for nodeIndex, disks := range copies {
			copies[nodeIndex] = testcluster.Disks{Index: disks.Index}
		}
		time.Sleep(fixture.MaxLostWrites)
		f.CrashAndRestore(copies)
		f.Start(f.ListNodes()...)
		time.Sleep(fixture.MaxLostWrites)
		client := f.NewRecoveryClient()
		_, err := client.AcceptDataLoss(ctx, f.ListNodeNames(f.ListNodes()...))
		client.Close()
		if err == nil {
			t.Fatal("the command was not interrupted")
		}
		f.Crash(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		time.Sleep(3 * time.Second)
		_, err = f.RecoverMetadata()
		fixture.RequireNoError(t, err)
		f.RequireKeys(0, keys, nil)
	})
}

// The stores write their counters to one data drive at a time, so others still have those of the abandoned history.
func TestClusterServesAfterARestartThatFollowsAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 10})
		keys := f.PutObjects(0, "photo", 1)
		time.Sleep(2 * time.Second)
		copies := f.CopyNodeDisks(f.ListNodes()...)
		for nodeIndex, disks := range copies {
			copies[nodeIndex] = testcluster.Disks{Index: disks.Index}
		}
		time.Sleep(15 * time.Second)
		f.CrashAndRestore(copies)
		f.Start(f.ListNodes()...)
		time.Sleep(2 * time.Second)
		f.AcceptDataLoss(f.ListNodes()...)
		f.Kill(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		time.Sleep(fixture.MaxLostWrites)
		f.RequireKeys(0, keys, nil)
	})
}

// The command abandons the stores one after another.
func TestAbandonedStoresMakeNoOtherCopyDispensable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		time.Sleep(fixture.MaxLostWrites)
		copies := f.CopyNodeDisks(f.ListNodes()...)
		for nodeIndex, disks := range copies {
			copies[nodeIndex] = testcluster.Disks{Index: disks.Index}
		}
		time.Sleep(fixture.MaxLostWrites)
		f.CrashAndRestore(copies)
		f.Start(f.ListNodes()...)
		time.Sleep(fixture.MaxLostWrites)
		for _, nodeIndex := range f.ListNodes()[:6] {
			fixture.RequireNoError(t, f.FindHost(nodeIndex, node.IndexStoreDirectory).AbandonReplicas(func(*replication.Descriptor) bool { return true }))
		}
		time.Sleep(fixture.MaxLostWrites)
		for _, nodeIndex := range f.ListNodes()[6:] {
			if host := f.FindHost(nodeIndex, node.IndexStoreDirectory); host == nil || len(host.ListReplicas()) == 0 {
				t.Errorf("node %d has discarded its index store", nodeIndex)
			}
		}
	})
}

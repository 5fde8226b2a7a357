package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// indexFork is a cluster whose index majority serves after a restore from copies. The minority is stopped, and has
// the discarded history, whose positions are higher.
type indexFork struct {
	*fixture.Fixture
	majority, minority []int
	// presentKeys and absentKeys describe the history that is served.
	presentKeys, absentKeys []string
}

// runWithEachLogFormat runs test with a log that is chained by digests, and with one that needs the legacy rules.
func runWithEachLogFormat(t *testing.T, test func(*testing.T, release.Version)) {
	for _, version := range []release.Version{release.Release040, release.ChainedLog} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { test(t, version) })
		})
	}
}

// newFixtureWithIndexNodes returns a cluster at version whose index voters have no other role.
func newFixtureWithIndexNodes(t *testing.T, version release.Version) *fixture.Fixture {
	options := fixture.MakeOptionsWithRoles(fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.IndexRole, fixture.IndexRole, fixture.IndexRole)
	options.ModifyEnvironment = func(_ int, environment *node.Environment) {
		environment.Versions = release.Range{Oldest: release.Baseline, Newest: version}
	}
	return fixture.New(t, options)
}

// newIndexFork calls beforeWrites at the start of the discarded history.
func newIndexFork(t *testing.T, version release.Version, beforeWrites func(f *fixture.Fixture)) *indexFork {
	f := &indexFork{Fixture: newFixtureWithIndexNodes(t, version)}
	sharedKeys := f.PutObjects(0, "shared", 2)
	time.Sleep(fixture.MaxLostWrites)
	voters := f.ListReplicaHolders(node.IndexStoreDirectory)
	for _, nodeIndex := range voters {
		if slices.Contains(f.ListSite(2), nodeIndex) {
			f.minority = append(f.minority, nodeIndex)
		} else {
			f.majority = append(f.majority, nodeIndex)
		}
	}
	f.Kill(voters...)
	copies := f.CopyNodeDisks(f.majority...)
	f.Start(voters...)
	f.WaitUntilReadable(sharedKeys)
	beforeWrites(f.Fixture)
	f.DeleteKeys(sharedKeys[:1])
	f.absentKeys = f.PutObjects(0, "discarded", 30)
	time.Sleep(fixture.MaxLostWrites)
	f.Crash(voters...)
	for nodeIndex, disks := range copies {
		f.ReplaceDisks(nodeIndex, disks)
	}
	others := slices.DeleteFunc(f.ListNodes(), func(nodeIndex int) bool { return slices.Contains(voters, nodeIndex) })
	f.Kill(others...) // They have cached the routes of the discarded history.
	f.Start(slices.Concat(others, f.majority)...)
	f.Attest(f.majority...) // The attestation is false.
	f.WaitUntilReadable(sharedKeys)
	f.absentKeys = append(f.absentKeys, f.DeleteKeys(sharedKeys[1:])...)
	f.presentKeys = append(f.PutObjects(0, "kept", 1), sharedKeys[0])
	time.Sleep(fixture.MaxLostWrites)
	return f
}

func (f *indexFork) requireServedHistory(report recovery.Report) {
	f.T.Helper()
	if report.IsLogIncomplete() || report.Index.MayMixHistories {
		f.T.Errorf("the recovery gave %+v, expected no warning", report.Index)
	}
	f.RequireKeys(0, f.presentKeys, f.absentKeys)
}

// recoverHistory requires that a recovery lists two histories, and then recovers the one at historyIndex.
// Below release.ChainedLog, the recovery selects one itself.
func recoverHistory(f *fixture.Fixture, historyIndex int, trustsSurvivor bool) (recovery.Report, error) {
	f.T.Helper()
	client := f.NewRecoveryClient()
	defer client.Close()
	if slices.ContainsFunc([]int{0, 9}, func(nodeIndex int) bool { return f.Node(nodeIndex).Control.Map().Supports(release.ChainedLog) }) { // One has kept its map.
		report, err := f.RecoverMetadata()
		fork, isForked := errors.AsType[*recovery.ForkError](err)
		if !isForked || len(fork.ListHistories()) != 2 {
			f.T.Fatalf("the recovery gave %+v and the error %v, expected a list of two histories", report.Index, err)
		}
		client.HistoryMs = fork.ListHistories()[historyIndex].SelectorMs
	}
	client.TrustsSingleSurvivor = trustsSurvivor
	ctx, cancel := context.WithTimeout(f.T.Context(), 90*time.Second)
	defer cancel()
	return client.Recover(ctx)
}

// loseAndRecoverHistory is LoseAndRecoverMetadata for a log with two histories.
func loseAndRecoverHistory(f *fixture.Fixture, historyIndex int, nodeIndexes ...int) recovery.Report {
	f.T.Helper()
	f.WipeIndexDisks(nodeIndexes...)
	f.Start(nodeIndexes...)
	report, err := recoverHistory(f, historyIndex, false)
	fixture.RequireNoError(f.T, err)
	return report
}

func splitAndWriteCheckpoints(f *fixture.Fixture) {
	f.SplitAt("a", "e", "l")
	requestTime := time.Now()
	fixture.RequireNoError(f.T, backup.RequestCheckpoints(f.T.Context(), f.Node(0).Control))
	f.WaitUntil(func() error {
		if !f.HasCheckpoint(backup.IndexStore, requestTime) {
			return errors.New("the discarded history has no checkpoint")
		}
		return nil
	})
}

func TestRetentionEndsAfterAnUnrecordedFork(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const checkpointPeriod = 20 * time.Second
		f := newIndexFork(t, release.ChainedLog, splitAndWriteCheckpoints)
		earlier := f.ListExtents(func(row *clusterpb.Extent) bool { return cluster.IsRecoveryExtent(row.Id) })
		fixture.RequireNoError(t, f.Node(0).Control.ModifyHeader(t.Context(), func(header *clusterpb.Header) {
			settings := header.Settings
			settings.CheckpointPeriodMs, settings.QuarantinePeriodMs, settings.CollectionIntervalMs = checkpointPeriod.Milliseconds(), 5000, 2000
		}))
		time.Sleep(3 * checkpointPeriod)
		retained := f.ListExtents(func(row *clusterpb.Extent) bool {
			return row.State != clusterpb.Extent_QUARANTINED && slices.ContainsFunc(earlier, func(other *clusterpb.Extent) bool { return other.Id == row.Id })
		})
		if len(retained) > 0 {
			t.Errorf("%d of %d recovery extents remain after three checkpoint periods, such as {%v}", len(retained), len(earlier), retained[0])
		}
		forkVersion := f.Node(0).Control.Map().Header.ForkVersion
		f.presentKeys = append(f.presentKeys, f.PutObjects(0, "later", 1)...)
		time.Sleep(checkpointPeriod)
		if current := f.Node(0).Control.Map().Header.ForkVersion; current != forkVersion {
			t.Errorf("the fork was recorded again at map version %d, expected only %d", current, forkVersion)
		}
		f.requireServedHistory(f.LoseAndRecoverMetadata(slices.Concat(f.majority, f.minority)...))
	})
}

func TestRecoveryIgnoresTheCheckpointOfAnUnrecordedFork(t *testing.T) {
	t.Parallel()
	runWithEachLogFormat(t, func(t *testing.T, version release.Version) {
		f := newIndexFork(t, version, splitAndWriteCheckpoints)
		report := loseAndRecoverHistory(f.Fixture, 1, slices.Concat(f.majority, f.minority)...)
		f.requireServedHistory(report)
		if !report.Index.HasDiscardedChanges {
			t.Errorf("the recovery gave %+v, expected HasDiscardedChanges", report.Index)
		}
		if repeated, err := f.RecoverMetadata(); err != nil || !repeated.MayOmitGaps {
			t.Errorf("the repeated recovery gave %+v and the error %v, expected MayOmitGaps", repeated, err)
		}
	})
}

// A later recovery and undelete follow the selected history, although the log still has the other one.
func TestRecoveryOfTheFirstHistory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var since time.Time
		f := newIndexFork(t, release.ChainedLog, func(f *fixture.Fixture) {
			since = time.Now()
			f.SplitAt("a", "e", "l")
		})
		voters := slices.Concat(f.majority, f.minority)
		if report := loseAndRecoverHistory(f.Fixture, 0, voters...); !report.Index.HasDiscardedChanges || report.IsLogIncomplete() || report.Index.MayMixHistories {
			t.Errorf("the recovery gave %+v, expected only HasDiscardedChanges", report.Index)
		}
		f.RequireKeys(0, f.absentKeys, f.presentKeys)
		f.LoseAndRecoverMetadata(voters...)
		f.RequireKeys(0, f.absentKeys, f.presentKeys)
		outcomes, gaps, err := f.UndeleteSince(since)
		if deletedKey := f.presentKeys[1]; err != nil || len(gaps) > 0 || len(outcomes) != 1 || outcomes[0].Key != deletedKey {
			t.Errorf("undelete gave %+v, the gaps %q and the error %v, expected only %q", outcomes, gaps, err, deletedKey)
		}
	})
}

func TestUpgradeRequestsCheckpointsWithDigests(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		version := release.Release040
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, ModifyEnvironment: func(_ int, environment *node.Environment) {
			environment.Versions = release.Range{Oldest: release.Baseline, Newest: version}
		}})
		keys := f.PutObjects(0, "before", 1)
		time.Sleep(fixture.MaxLostWrites)
		client := f.NewRecoveryClient()
		defer client.Close()
		client.HistoryMs = recovery.LatestHistoryMs // It needs such checkpoints.
		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		if _, err := client.Recover(t.Context()); err == nil || !strings.Contains(err.Error(), "cluster version 6") {
			t.Fatalf("the recovery gave the error %v, expected a refusal of the history", err)
		}
		_, err := f.RecoverMetadata()
		fixture.RequireNoError(t, err)
		time.Sleep(2 * fixture.MaxLostWrites) // The voters store that no checkpoint is due.
		version = release.ChainedLog
		f.Kill(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		f.WaitUntilReady()
		keys = append(keys, f.PutObjects(0, "after", 1)...)
		time.Sleep(2 * fixture.MaxLostWrites)
		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		_, err = client.Recover(t.Context())
		fixture.RequireNoError(t, err)
		f.RequireKeys(0, keys, nil)
	})
}

func TestRecoveryKeepsAHistoryWhoseVotersHaveReturned(t *testing.T) {
	t.Parallel()
	for name, discardedCount := range map[string]int{"idle copies": 0, "copies with higher positions": 40} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithEachLogFormat(t, func(t *testing.T, version release.Version) {
				f := newFixtureWithIndexNodes(t, version)
				sharedKeys := f.PutObjects(0, "shared", 1)
				time.Sleep(fixture.MaxLostWrites)
				voters := f.ListReplicaHolders(node.IndexStoreDirectory)
				// exchangeDisks restarts the voters from disks, and returns copies of their previous ones.
				exchangeDisks := func(disks map[int]testcluster.Disks) map[int]testcluster.Disks {
					time.Sleep(fixture.MaxLostWrites)
					f.Kill(voters...)
					previous := f.CopyNodeDisks(voters...)
					for nodeIndex, replacement := range disks {
						f.ReplaceDisks(nodeIndex, replacement)
					}
					f.Start(voters...)
					f.WaitUntilReadable(sharedKeys)
					return previous
				}
				copies := exchangeDisks(nil)
				originalKeys := f.PutObjects(0, "original", 30)
				originals := exchangeDisks(copies)
				discardedKeys := f.PutObjects(0, "discarded", discardedCount)
				exchangeDisks(originals)
				laterKeys := f.PutObjects(0, "later", 1)
				time.Sleep(fixture.MaxLostWrites)
				var report recovery.Report
				if discardedCount > 0 {
					report = loseAndRecoverHistory(f, 1, voters...)
				} else {
					report = f.LoseAndRecoverMetadata(voters...)
				}
				if report.Index.MayMixHistories || report.Index.HasDiscardedChanges != (discardedCount > 0) {
					t.Errorf("the recovery gave %+v, expected only a warning of %d discarded changes", report.Index, discardedCount)
				}
				f.RequireKeys(0, slices.Concat(sharedKeys, originalKeys, laterKeys), discardedKeys)
			})
		})
	}
}

func TestRecoveryIgnoresRestoredVotersThatHaveChangedNothing(t *testing.T) {
	t.Parallel()
	runWithEachLogFormat(t, func(t *testing.T, version release.Version) {
		f := newFixtureWithIndexNodes(t, version)
		sharedKeys := f.PutObjects(0, "shared", 1)
		time.Sleep(fixture.MaxLostWrites)
		voters := f.ListReplicaHolders(node.IndexStoreDirectory)
		f.Kill(voters...)
		copies := f.CopyNodeDisks(voters...)
		f.Start(voters...)
		f.WaitUntilReadable(sharedKeys)
		originalKeys := f.PutObjects(0, "original", 20)
		since := time.Now()
		deletedKeys := f.DeleteKeys(f.PutObjects(0, "deleted", 1))
		time.Sleep(fixture.MaxLostWrites)
		f.Kill(voters...)
		for nodeIndex, disks := range copies {
			f.ReplaceDisks(nodeIndex, disks)
		}
		f.Start(voters...)
		f.WaitUntilReadable(sharedKeys)
		time.Sleep(fixture.MaxLostWrites)
		if report := loseAndRecoverHistory(f, 0, voters...); report.Index.MayMixHistories != (version < release.ChainedLog) {
			t.Errorf("the recovery gave %+v, expected MayMixHistories only from the legacy rules", report.Index)
		}
		f.RequireKeys(0, slices.Concat(sharedKeys, originalKeys), nil)
		deletedKeys = append(deletedKeys, f.DeleteKeys(originalKeys[:1])...)
		if outcomes, gaps, err := f.UndeleteSince(since); err != nil || len(outcomes) != len(deletedKeys) || len(gaps) > 0 {
			t.Errorf("undelete gave %+v, the gaps %q and the error %v, expected the keys %q and no gap", outcomes, gaps, err, deletedKeys)
		}
		f.RequireKeys(0, deletedKeys, nil)
	})
}

func TestListingOfUnindexedUploadsSkipsExtentsWhoseKeysCannotBeRead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.NewWithRoles(t, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.RolesWithoutIndex, fixture.IndexRole, fixture.IndexRole, fixture.IndexRole)
		point := time.Now()
		f.PutObjects(0, "photo", 1)
		time.Sleep(fixture.MaxLostWrites)
		f.LoseAndRecoverMetadata(f.ListNodes()...)
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err := client.Recover(t.Context()) // It gives the client its map.
		fixture.RequireNoError(t, err)
		f.Kill(f.ListNodes()[9:]...) // The index nodes.
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
		defer cancel()
		if _, skippedCount, err := client.ListUnindexed(ctx, point); err != nil || skippedCount == 0 {
			t.Errorf("the listing skipped %d extents with the error %v, expected skipped extents and no error", skippedCount, err)
		}
	})
}

func TestRecoveryRefusesTheSurvivorsOfADiscardedHistory(t *testing.T) {
	t.Parallel()
	runWithEachLogFormat(t, func(t *testing.T, version release.Version) {
		f := newIndexFork(t, version, func(f *fixture.Fixture) { f.SplitAt("a", "e", "l") })
		f.WipeIndexDisks(f.majority...)
		f.Start(slices.Concat(f.majority, f.minority)...)
		if report, err := recoverHistory(f.Fixture, 1, false); !errors.Is(err, recovery.ErrForkedSurvivor) {
			t.Fatalf("the recovery gave %+v and the error %v, expected ErrForkedSurvivor", report.Index, err)
		}
		f.requireServedHistory(loseAndRecoverHistory(f.Fixture, 1, f.minority...))
	})
}

func TestRecoveryWarnsOfTrustedSurvivorsOfAFork(t *testing.T) {
	t.Parallel()
	runWithEachLogFormat(t, func(t *testing.T, version release.Version) {
		f := newIndexFork(t, version, func(*fixture.Fixture) {})
		f.WipeIndexDisks(f.majority...)
		f.Start(slices.Concat(f.majority, f.minority)...)
		report, err := recoverHistory(f.Fixture, 1, true)
		if err != nil || !report.Index.MayMixHistories {
			t.Errorf("the recovery gave %+v and the error %v, expected MayMixHistories", report.Index, err)
		}
		if report, err = f.RecoverMetadata(); err != nil || !report.MayOmitGaps {
			t.Errorf("the repeated recovery gave %+v and the error %v, expected MayOmitGaps", report, err)
		}
	})
}

// The coverage of the minority states that the log has the positions at which the majority writes.
func TestContradictedReplicasHideNoChangesFromTheLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newIndexFork(t, release.ChainedLog, func(*fixture.Fixture) {})
		f.Start(f.minority...)
		f.WaitForCriticalFinding("REPLICA_CONTRADICTED")
		time.Sleep(3 * fixture.MaxLostWrites) // The checkpoints of the fork are written.
		for _, prefix := range []string{"first", "second"} {
			f.presentKeys = append(f.presentKeys, f.PutObjects(0, prefix, 1)...)
			time.Sleep(fixture.MaxLostWrites)
		}
		report := f.LoseAndRecoverMetadata(slices.Concat(f.majority, f.minority)...)
		f.requireServedHistory(report)
		if report.Index.HasDiscardedChanges {
			t.Errorf("the recovery gave %+v, expected no warning after a recorded fork", report.Index)
		}
	})
}

func TestUndeleteIgnoresTheDeletionsOfADiscardedHistory(t *testing.T) {
	t.Parallel()
	runWithEachLogFormat(t, func(t *testing.T, version release.Version) {
		var since time.Time
		f := newIndexFork(t, version, func(f *fixture.Fixture) {
			since = time.Now()
			f.DeleteKeys(f.PutObjects(0, "temporary", 1))
		})
		outcomes, gaps, err := f.UndeleteSince(since)
		if deletedKey := f.absentKeys[len(f.absentKeys)-1]; err != nil || len(gaps) > 0 || len(outcomes) != 1 || outcomes[0].Key != deletedKey {
			t.Errorf("undelete gave %+v, the gaps %q and the error %v, expected only %q", outcomes, gaps, err, deletedKey)
		}
	})
}

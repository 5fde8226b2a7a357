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

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// putAfterCopyOfSite writes objects in several intervals of the log. rollBack crashes the nodes of site 1, and
// returns their data drives to the time before those writes.
func putAfterCopyOfSite(f *fixture.Fixture) (keys []string, rollBack func()) {
	time.Sleep(fixture.MaxLostWrites)
	copies := map[int]testcluster.Disks{}
	for _, nodeIndex := range f.ListSite(1) {
		copies[nodeIndex] = testcluster.Disks{Drives: f.CopyDisks(nodeIndex).Drives}
	}
	for round := range 3 {
		keys = append(keys, f.PutObjects(0, fmt.Sprint("round", round), 1)...)
		time.Sleep(fixture.MaxLostWrites / 2)
	}
	return keys, func() {
		for nodeIndex, disks := range copies {
			f.ReplaceDisks(nodeIndex, disks)
		}
	}
}

// Site 0 alone has the end of the log, because site 1 is rolled back and site 2 is stopped.
func TestRecoveryRefusesOrReportsAnUndecodableLog(t *testing.T) {
	t.Parallel()
	for _, isSiteLost := range []bool{false, true} {
		t.Run(fmt.Sprint("isSiteLost=", isSiteLost), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				otherRoles := []config.Role{config.RoleGateway, config.RoleStorage, config.RoleControl}
				indexRoles := []config.Role{config.RoleIndex}
				f := fixture.NewWithRoles(t, otherRoles, otherRoles, otherRoles, indexRoles, indexRoles, indexRoles)
				keys, rollBack := putAfterCopyOfSite(f)
				f.WipeIndexDisks(f.ListNodes()...)
				rollBack()
				f.Start(slices.Concat(f.ListSite(0), f.ListSite(1))...)
				if report, err := f.RecoverMetadata(); !strings.Contains(fmt.Sprint(err), "needs storage nodes that do not answer") {
					t.Fatalf("recovered %+v with error %v, expected a refusal", report, err)
				}
				if !isSiteLost {
					f.Start(f.ListSite(2)...)
					if report, err := f.RecoverMetadata(); err != nil || report.IsLogIncomplete() {
						t.Fatalf("recovered %+v and %+v with error %v, expected a complete log", report.Control, report.Index, err)
					}
					f.RequireKeys(0, keys, nil)
					return
				}
				var lostNames []string
				for _, nodeIndex := range f.ListSite(2) {
					lostNames = append(lostNames, f.Config.Nodes[nodeIndex].Name)
				}
				client := f.NewRecoveryClient()
				defer client.Close()
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
				defer cancel()
				if report, err := client.Recover(ctx, lostNames...); err != nil || len(report.Index.UndecodableStripes) == 0 {
					t.Errorf("recovered %+v with error %v, expected undecodable stripes", report.Index, err)
				}
			})
		})
	}
}

func TestUndeleteReportsAnUndecodableLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		keys := f.PutObjects(0, "photo", 1)
		time.Sleep(2 * fixture.MaxLostWrites)
		since := time.Now().Add(-time.Second)
		f.DeleteKeys(keys)
		time.Sleep(fixture.MaxLostWrites)
		f.TruncateIndexLog(slices.Concat(f.ListSite(1), f.ListSite(2))...)
		if outcomes, gaps, err := f.UndeleteSince(since); len(gaps) == 0 || err != nil {
			t.Errorf("undelete gave the outcomes %+v, no gap and error %v, expected a gap", outcomes, err)
		}
	})
}

// hideIndexLog removes the files of the log of the index from the drives of nodeIndexes, until restoreFiles is called.
func hideIndexLog(f *fixture.Fixture, nodeIndexes ...int) (restoreFiles func()) {
	var restorations []func()
	for _, nodeIndex := range nodeIndexes {
		for _, filesystem := range f.Disks(nodeIndex).Drives {
			for _, entry := range filesystem.ListFiles() {
				if !fixture.IsIndexLogFile(entry.Name) {
					continue
				}
				file, err := filesystem.Open(entry.Name, drivefs.ModeReadCached)
				fixture.RequireNoError(f.T, err)
				content := make([]byte, entry.Size)
				_, err = file.ReadAt(content, 0)
				fixture.RequireNoError(f.T, errors.Join(err, filesystem.Remove(entry.Name)))
				restorations = append(restorations, func() {
					file, err := filesystem.Open(entry.Name, drivefs.ModeCreate)
					fixture.RequireNoError(f.T, err)
					fixture.RequireNoError(f.T, errors.Join(file.WriteAt([][]byte{content}, 0), file.Sync()))
				})
			}
		}
	}
	return func() {
		for _, restore := range restorations {
			restore()
		}
	}
}

// Most files of the extent appear after the listing, as those of an extent that is opened during it do.
func TestUndeleteReadsLogFilesThatTheListingMissed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		hook := &stepHook{text: "index checkpoints among"}
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Log: hook})
		keys := f.PutObjects(0, "photo", 1)
		time.Sleep(2 * fixture.MaxLostWrites)
		since := time.Now().Add(-time.Second)
		f.DeleteKeys(keys)
		time.Sleep(fixture.MaxLostWrites)
		hook.onStep = hideIndexLog(f, slices.Concat(f.ListSite(1), f.ListSite(2))...)
		f.RequireCompleteUndelete(since, keys)
	})
}

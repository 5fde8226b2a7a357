package recovery

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// The control nodes have no data drives and are all restored from copies. Before release.AsyncWitnesses, their stores have no witness.
// The index is intact, and refers to extents that the copies have not allocated.
func TestRestoredControlNeitherSweepsNorReissuesLaterExtents(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		restartsOthers bool
		startDelay     time.Duration
		hasWitnesses   bool
	}{
		"other nodes keep running": {},
		"all nodes restart":        {restartsOthers: true},
		"other nodes start later":  {restartsOthers: true, startDelay: 20 * time.Second},
		"with witnesses":           {restartsOthers: true, hasWitnesses: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				options := fixture.MakeOptionsWithRoles(fixture.ControlRole, fixture.ControlRole, fixture.ControlRole, fixture.RolesWithoutControl, fixture.RolesWithoutControl, fixture.RolesWithoutControl)
				expectedCause := "are older than other nodes remember them"
				if !test.hasWitnesses {
					expectedCause = control.ErrOutdated.Error()
					options.ModifyEnvironment = func(_ int, environment *node.Environment) {
						environment.Versions = release.Range{Oldest: release.Baseline, Newest: release.AsyncWitnesses - 1}
					}
				}
				f := fixture.New(t, options)
				_, err := fixture.CallAdmin(f, 0, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{
					"collection_interval": "1s", "quarantine_period": "0s", "writer_lease": "6s", "epoch_interval": "2s", "extent_max_age": "2s",
				}})
				fixture.RequireNoError(t, err)
				voters := f.ListReplicaHolders(node.ControlStoreDirectory)
				others := slices.DeleteFunc(f.ListNodes(), func(nodeIndex int) bool { return slices.Contains(voters, nodeIndex) })
				keys := f.PutObjects(others[0], "before", 1)
				time.Sleep(fixture.MaxLostWrites)
				copies := f.CopyNodeDisks(voters...)
				for round := range 5 {
					keys = append(keys, f.PutObjects(others[0], fmt.Sprint("later", round), 1)...)
					time.Sleep(3 * time.Second)
				}

				f.Crash(voters...)
				if test.restartsOthers {
					f.Crash(others...)
				}
				for nodeIndex, disks := range copies {
					f.ReplaceDisks(nodeIndex, disks)
				}
				f.Start(voters...)
				time.Sleep(test.startDelay)
				f.Start(f.ListNodes()...)
				for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(3 * time.Second) {
					key := fmt.Sprint("restored", time.Now().Unix())
					if f.SendRequest(others[0], http.MethodPut, key, string(fixture.GenerateContent(key))).Status == http.StatusOK {
						keys = append(keys, key)
					}
				}
				if status, err := fixture.CallAdmin(f, 0, adminapi.GetStatus, adminapi.Empty{}); err == nil || !strings.Contains(err.Error(), expectedCause) {
					t.Errorf("health is %q with error %v, expected an error that names the cause", status.Health, err)
				}

				f.AcceptDataLoss(voters...)
				f.WaitUntilReady()
				keys = append(keys, f.PutObjects(others[0], "recovered", 1)...)
				client := f.NewRecoveryClient()
				defer client.Close()
				_, err = client.ReleaseHold(t.Context())
				fixture.RequireNoError(t, err)
				time.Sleep(fixture.MaxLostWrites)
				if reason := f.Node(others[0]).Control.Map().Header.DeletionsSuspendedReason; reason != "" {
					t.Errorf("after the release, deletions are suspended: %s", reason)
				}
				f.RequireKeys(others[2], keys, nil)
			})
		})
	}
}

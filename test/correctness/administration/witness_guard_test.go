package administration

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// newClusterWithWitnesses returns a cluster with nine voters, and its twelve other nodes. Those are storage nodes whose
// drives are drained, so that they hold only registers.
func newClusterWithWitnesses(t *testing.T, settings map[string]string) (f *fixture.Fixture, witnessIndexes []int) {
	voter, storage := append([]config.Role{config.RoleIndex}, fixture.RolesWithoutIndex...), []config.Role{config.RoleStorage}
	options := fixture.MakeOptionsWithRoles(voter, voter, voter, storage, storage, storage, storage)
	options.Settings = settings
	f = fixture.New(t, options)
	witnessIndexes = f.ListNodes()[9:]
	var driveNames []string
	for _, nodeIndex := range witnessIndexes {
		for _, path := range f.Config.Nodes[nodeIndex].Drives {
			driveNames = append(driveNames, f.Config.Nodes[nodeIndex].Name+":"+path)
		}
	}
	drainTargets(f, driveNames)
	return f, witnessIndexes
}

func drainTargets(f *fixture.Fixture, names []string) {
	response, err := fixture.CallAdmin(f, 0, adminapi.Drain, adminapi.DrainRequest{Targets: names})
	if err != nil || !response.Started {
		f.T.Fatalf("the drain of %v gave %+v and error %v", names, response, err)
	}
	f.WaitUntil(func() error {
		safety, err := fixture.CallAdmin(f, 0, adminapi.CheckRemove, adminapi.TargetRequest{Targets: names})
		if err == nil && !safety.Safe {
			err = fmt.Errorf("safe-to-remove refuses: %v", safety.Reasons)
		}
		return err
	})
}

func TestRemovedWitnessesStopNoService(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, witnessIndexes := newClusterWithWitnesses(t, map[string]string{"permanent_witnesses": "true"})
		request := adminapi.RemoveRequest{Targets: f.ListNodeNames(witnessIndexes...)}
		if _, err := fixture.CallAdmin(f, 0, adminapi.Remove, request); err == nil {
			t.Fatal("remove accepted the witnesses before their drain")
		}
		drainTargets(f, request.Targets)
		_, err := fixture.CallAdmin(f, 0, adminapi.Remove, request)
		fixture.RequireNoError(t, err)
		f.Kill(witnessIndexes...)
		time.Sleep(10 * time.Second)
		f.RequireKeys(0, f.PutObjects(0, "photo", 1), nil)
	})
}

func TestMaintenanceOfWitnessesInAnOutageStopsNoService(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, witnessIndexes := newClusterWithWitnesses(t, nil)
		f.Kill(f.ListSite(2)...)
		time.Sleep(20 * time.Second)
		witnessIndexes = slices.DeleteFunc(witnessIndexes, func(nodeIndex int) bool { return f.Node(nodeIndex) == nil })
		names := f.ListNodeNames(witnessIndexes...)
		if safety, err := fixture.CallAdmin(f, 0, adminapi.CheckStop, adminapi.TargetRequest{Targets: names}); err != nil || safety.Safe {
			t.Fatalf("safe-to-stop of the witnesses gave %+v and error %v, expected a refusal", safety, err)
		}
		_, err := f.NewAdminClient(0).StartMaintenance(t.Context(), adminapi.MaintenanceRequest{Targets: names, Seconds: 3600}, func(string) {})
		fixture.RequireNoError(t, err)
		f.Kill(witnessIndexes...)
		time.Sleep(10 * time.Second)
		f.RequireKeys(0, f.PutObjects(0, "photo", 1), nil)
	})
}

package recovery

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// The index nodes reach every node but those of control, so no heartbeat reports that the log lacks a deletion.
func TestQuarantineWaitsForALogThatControlDoesNotHear(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		dataRoles, control, index := []config.Role{config.RoleGateway, config.RoleStorage}, fixture.ControlRole, fixture.IndexRole
		f := fixture.NewWithRoles(t, dataRoles, dataRoles, control, control, control, index, index, index)
		controlVoters := f.ListReplicaHolders(node.ControlStoreDirectory)
		_, err := fixture.CallAdmin(f, controlVoters[0], adminapi.ChangeSettings, adminapi.Settings{Values: makeFastCollectionOptions().Settings})
		fixture.RequireNoError(t, err)
		keys := f.PutObjects(0, "photo", 1)
		extentID := f.GetExtentID(keys[0])
		f.WaitForLogWrite()
		f.StallIndexLog()
		f.Network.Partition(f.ListNodeIDs(f.ListReplicaHolders(node.IndexStoreDirectory)...), f.ListNodeIDs(controlVoters...))
		f.DeleteKeys(keys)
		time.Sleep(time.Minute)
		row, err := f.Node(0).Control.GetExtent(t.Context(), extentID)
		if err != nil || row.QuarantinedMs == 0 || time.Since(time.UnixMilli(row.QuarantinedMs)) < 20*time.Second {
			t.Fatalf("the extent of the recovery point has the row {%v} and error %v, expected one that is quarantined beyond quarantine_period", row, err)
		}
		f.FailReads()
		f.Network.Heal()
		f.WaitUntil(func() error { return f.CheckFilesDeleted(extentID) })
	})
}

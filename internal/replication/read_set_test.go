package replication

import "testing"

// noRows is an application's ReadSet. Its Union is missing, so a call panics.
type noRows struct{ ReadSet }

func (noRows) IsAffectedBy([]byte) bool { return false }

func TestUnionWithAllRowsDoesNotCallTheApplication(t *testing.T) {
	for _, readSets := range [][]ReadSet{{noRows{}, allRows{}}, {allRows{}, noRows{}}} {
		if !uniteReadSets(readSets).IsAffectedBy([]byte("command")) {
			t.Errorf("no command affects the union of %#v", readSets)
		}
	}
}

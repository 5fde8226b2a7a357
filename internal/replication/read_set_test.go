package replication

import "testing"

// noRows is an application's ReadSet. Its Union is missing, so a call panics.
type noRows struct{ ReadSet }

func (noRows) IsAffectedBy([]byte) bool { return false }

func TestUnionWithAllRowsDoesNotCallTheApplication(t *testing.T) {
	for _, reads := range [][]request{{{readSet: noRows{}}, {readSet: allRows{}}}, {{}, {readSet: noRows{}}}} {
		if !uniteReadSets(reads).IsAffectedBy([]byte("command")) {
			t.Errorf("no command affects the union of %#v", reads)
		}
	}
}

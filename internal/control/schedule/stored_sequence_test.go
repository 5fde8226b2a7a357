package schedule

import "testing"

func TestTwoDrivesOfOneNodeProveAStoredSequence(t *testing.T) {
	m := newModel(t, 3, 2)
	m.completeGrowth()
	reports := m.Nodes[listByID(m.Map.Nodes)[0].Id].Heartbeat.Drives
	for index, expected := range []uint64{0, 7} {
		reports[index].LastExtentSequence = 7
		if actual, isKnown := FindStoredExtentSequence(m.Observation); actual != expected || !isKnown {
			t.Errorf("with %d drives, the sequence is %d (known: %t), expected %d", index+1, actual, isKnown, expected)
		}
	}
}

package state

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster"
)

// Below cluster version 5, bucket IDs are consecutive, so only this advance excludes those of lost commands.
func TestRecoveryAdvancesTheBucketIDs(t *testing.T) {
	s := newSmallStore(t)
	expected := s.counters.LastBucketId + cluster.RecoveryAdvance
	s.check(FinishRecovery(s, Recovery{Incarnation: 1, ListNewerExtents: func(uint64) (DriveListing, error) { return DriveListing{}, nil }}))
	s.reload()
	if actual := s.counters.LastBucketId; actual != expected {
		t.Errorf("LastBucketId is %d, expected %d", actual, expected)
	}
}

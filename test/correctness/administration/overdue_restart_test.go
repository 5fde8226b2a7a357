package administration

import (
	"testing"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestAgeOfOverdueWorkContinuesUnderALeaderThatHasRestarted(t *testing.T) {
	t.Parallel()
	runStalledCollection(t, func(f *fixture.Fixture) {
		leaderIndex, _ := f.FindLeader(node.ControlStoreDirectory)
		successorIndex := (leaderIndex + 1) % 3
		f.Shutdown(successorIndex)
		f.Start(successorIndex)
		f.WaitUntilReady()
		f.EnsureLeader(successorIndex, node.ControlStoreDirectory)
	})
}

package state

import (
	"errors"
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
)

// recoveryTransitions lead from the phase none through all others.
var recoveryTransitions = []struct {
	apply    func(*clusterpb.Header)
	expected cluster.RecoveryPhase
}{
	{func(h *clusterpb.Header) { BeginIndexRestoration(h, 1, 1000) }, cluster.RecoveryRestoring},
	{func(h *clusterpb.Header) {
		RecordIndexResult(h, 1, IndexResult{PointMs: 2000, HasRestoredGroups: true})
	}, cluster.RecoveryRestoring},
	{func(h *clusterpb.Header) { AddRecoveredSpans(h, []*clusterpb.RecoveredSpan{{Incarnation: 1}}) }, cluster.RecoveryReconciling},
	{func(h *clusterpb.Header) { FinishReconciliation(h, 1) }, cluster.RecoveryAwaitingRelease},
	{func(h *clusterpb.Header) { _ = ReleaseRecovery(h, 1) }, cluster.RecoveryNone},
}

func buildRecoveryMap(version release.Version, transitionCount int) *cluster.Map {
	m := cluster.NewEmptyMap()
	m.Header.ClusterVersion = uint32(version)
	for _, transition := range recoveryTransitions[:transitionCount] {
		transition.apply(m.Header)
	}
	return m
}

func TestRecoveryTransitionsAreAccepted(t *testing.T) {
	for index, transition := range recoveryTransitions {
		current := buildRecoveryMap(release.RecoveryPhases, index)
		next := current.Header.CloneVT()
		transition.apply(next)
		if actual, rejection := cluster.GetRecoveryPhase(next), checkRecoveryTransition(current, next); actual != transition.expected || rejection != nil {
			t.Errorf("transition %d gave the phase %q and the rejection {%v}, expected %q", index, actual, rejection, transition.expected)
		}
		next = current.Header.CloneVT()
		BeginIncarnation(next, 2)
		if rejection := checkRecoveryTransition(current, next); rejection != nil {
			t.Errorf("another incarnation before transition %d was rejected: %v", index, rejection)
		}
	}
}

func TestStepsOfAnEarlierIncarnationHaveNoEffect(t *testing.T) {
	for _, isReconciled := range []bool{false, true} {
		expected := buildRecoveryMap(release.RecoveryPhases, 4).Header
		BeginIndexRestoration(expected, 2, 500)
		if isReconciled {
			FinishReconciliation(expected, 2)
		}
		actual := expected.CloneVT()
		for _, transition := range recoveryTransitions[1:] {
			transition.apply(actual)
		}
		if err := ReleaseRecovery(actual, 1); !actual.EqualVT(expected) || !errors.Is(err, ErrRecoveryUnfinished) {
			t.Errorf("the header is {%v} and the release gave error %v, expected {%v} and a refusal", actual, err, expected)
		}
	}
}

func TestOtherChangesOfARecoveryAreRejected(t *testing.T) {
	for name, change := range map[string]struct {
		transitionCount int
		apply           func(*clusterpb.Header)
	}{
		"reconciliation without an incarnation": {0, func(h *clusterpb.Header) { h.HasUnreconciledBuckets = true }},
		"hold without an incarnation":           {0, holdDeletions},
		"incarnation without a hold":            {0, func(h *clusterpb.Header) { h.RecoveryIncarnation++ }},
		"release while restoring":               {1, func(h *clusterpb.Header) { h.RecoveryHold = "" }},
		"release while reconciling":             {3, func(h *clusterpb.Header) { h.RecoveryHold, h.HasUnreconciledBuckets = "", false }},
		"deletions before the release":          {4, func(h *clusterpb.Header) { h.DeletionsSuspendedReason = "" }},
		"earlier incarnation":                   {5, func(h *clusterpb.Header) { h.RecoveryIncarnation = 0 }},
		"removed span":                          {5, func(h *clusterpb.Header) { h.RecoveredSpans = nil }},
	} {
		for _, version := range []release.Version{release.RecoveryPhases - 1, release.RecoveryPhases} {
			s := newSmallStore(t)
			header := s.workingMap.Header
			header.ClusterVersion = uint32(version)
			for _, transition := range recoveryTransitions[:change.transitionCount] {
				transition.apply(header)
			}
			next := header.CloneVT()
			change.apply(next)
			result, err := s.changeMap(s, &clusterpb.MapUpdate{Header: next}, s.nowMs, 0)
			s.check(err)
			if isRejected := result.Code == controlpb.Result_INVALID; isRejected != (version == release.RecoveryPhases) {
				t.Errorf("%s gave {%v} at cluster version %d", name, result, version)
			}
		}
	}
}

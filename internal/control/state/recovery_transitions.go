package state

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
)

// The transitions of a metadata recovery are pure functions of a copy of the header:
//
//	any phase                -> restoring         BeginIncarnation, BeginIndexRestoration
//	restoring                -> reconciling       AddRecoveredSpans
//	restoring or reconciling -> awaiting release  FinishReconciliation
//	awaiting release         -> none              ReleaseRecovery
//
// Commands can be interrupted and can run concurrently. A step that belongs to one incarnation therefore names it, and
// has no effect on another. checkRecoveryTransition rejects every other change of the phase.

const recoveryHoldReason = "metadata was recovered from the data drives; check the result, then run 'tristore admin recover --release'"

// ErrRecoveryUnfinished reports a release before the last step of the recovery.
var ErrRecoveryUnfinished = errors.New("the recovery has not finished; wait for 'tristore admin recover --confirm', or repeat it")

// BeginIncarnation records a recovery in header, and suspends deletions. It starts a new epoch, and makes the writers
// give up the extents of all earlier ones.
func BeginIncarnation(header *clusterpb.Header, incarnation uint64) {
	header.RecoveryIncarnation = incarnation
	header.HasUnreconciledBuckets = true
	holdDeletions(header)
	header.CompletedErasureMs = 0
	header.UnusedLostKeyIds = nil
	header.CollectableEpoch = header.Epoch
	header.Epoch++
}

func holdDeletions(header *clusterpb.Header) {
	header.RecoveryHold = recoveryHoldReason
	header.DeletionsSuspendedReason = cmp.Or(header.DeletionsSuspendedReason, recoveryHoldReason)
}

// BeginIndexRestoration is BeginIncarnation for a restoration from checkpoints and the log. Until RecordIndexResult,
// the header assumes the worst: a log with gaps, and checkpointMs, if that is not zero, as the recovery point.
func BeginIndexRestoration(header *clusterpb.Header, incarnation uint64, checkpointMs int64) {
	BeginIncarnation(header, incarnation)
	header.RecoveryPointMs = min(cmp.Or(header.RecoveryPointMs, checkpointMs), cmp.Or(checkpointMs, header.RecoveryPointMs))
	header.MayHaveLogGaps = true
}

// IndexResult is the outcome of all restorations of the index since the last release.
type IndexResult struct {
	// PointMs is zero if no group was restored, or if surviving replicas had every entry of the restored ones.
	PointMs           int64
	HasRestoredGroups bool
	MayHaveLogGaps    bool
}

// RecordIndexResult replaces the assumptions of BeginIndexRestoration.
func RecordIndexResult(header *clusterpb.Header, incarnation uint64, result IndexResult) {
	if header.RecoveryHold == "" || header.RecoveryIncarnation != incarnation {
		return
	}
	header.MayHaveLogGaps = result.MayHaveLogGaps
	if result.PointMs != 0 || !result.HasRestoredGroups {
		header.RecoveryPointMs = result.PointMs
	}
}

// ResumeRecovery suspends deletions again if a command of an earlier release has released an unfinished recovery.
func ResumeRecovery(header *clusterpb.Header) {
	if cluster.GetRecoveryPhase(header).IsUnfinished() && header.RecoveryHold == "" {
		holdDeletions(header)
	}
}

// AddRecoveredSpans retires the old replicas of the keys whose incarnation header does not list yet. ranges has the
// newest incarnation of all keys, in key order.
func AddRecoveredSpans(header *clusterpb.Header, ranges []*clusterpb.RecoveredSpan) {
	var listedIncarnation uint64
	for _, span := range header.RecoveredSpans {
		listedIncarnation = max(listedIncarnation, span.Incarnation)
	}
	var previousIncarnation uint64
	for _, span := range ranges {
		if span.Incarnation > listedIncarnation {
			if span.Incarnation != previousIncarnation {
				header.RecoveredSpans = append(header.RecoveredSpans, span.CloneVT())
			}
			header.RecoveredSpans[len(header.RecoveredSpans)-1].EndKey = span.EndKey
		}
		previousIncarnation = span.Incarnation
	}
}

// FinishReconciliation permits the deletion of buckets and the release.
func FinishReconciliation(header *clusterpb.Header, incarnation uint64) {
	if header.RecoveryIncarnation == incarnation {
		header.HasUnreconciledBuckets = false
	}
}

// ReleaseRecovery lets deletions resume, unless they are also suspended for another reason. It returns
// ErrRecoveryUnfinished, and changes nothing, if the recovery has steps left or another one has begun.
func ReleaseRecovery(header *clusterpb.Header, incarnation uint64) error {
	if header.RecoveryIncarnation != incarnation || cluster.GetRecoveryPhase(header).IsUnfinished() {
		return ErrRecoveryUnfinished
	}
	if header.DeletionsSuspendedReason == header.RecoveryHold {
		header.DeletionsSuspendedReason = ""
	}
	header.RecoveryHold = ""
	header.RecoveryPointMs = 0
	header.MayHaveLogGaps = false
	return nil
}

func checkRecoveryTransition(current *cluster.Map, next *clusterpb.Header) *controlpb.Result {
	if next == nil || current.StoredVersion() < release.RecoveryPhases {
		return nil
	}
	if violation := findRecoveryViolation(current.Header, next); violation != "" {
		return reject(controlpb.Result_INVALID, "the header changes the recovery from the phase %q to %q, and %s",
			cluster.GetRecoveryPhase(current.Header), cluster.GetRecoveryPhase(next), violation)
	}
	return nil
}

// findRecoveryViolation returns "" if the transitions can lead from current to next.
func findRecoveryViolation(current, next *clusterpb.Header) string {
	isUnfinished, staysUnfinished := cluster.GetRecoveryPhase(current).IsUnfinished(), cluster.GetRecoveryPhase(next).IsUnfinished()
	wasHeld, isHeld := current.RecoveryHold != "", next.RecoveryHold != ""
	keptSpans := next.RecoveredSpans[:min(len(current.RecoveredSpans), len(next.RecoveredSpans))]
	switch {
	case next.RecoveryIncarnation < current.RecoveryIncarnation:
		return "lowers recovery_incarnation"
	case !slices.EqualFunc(current.RecoveredSpans, keptSpans, (*clusterpb.RecoveredSpan).EqualVT):
		return "removes or modifies one of recovered_spans"
	case isHeld && next.DeletionsSuspendedReason == "":
		return "resumes deletions before the release"
	case next.RecoveryIncarnation > current.RecoveryIncarnation:
		if !staysUnfinished || !isHeld || next.Epoch <= current.Epoch {
			return "begins an incarnation without a reconciliation, a hold or a new epoch"
		}
	case !isUnfinished && (staysUnfinished || isHeld && !wasHeld):
		return "begins no incarnation"
	case isUnfinished && wasHeld && !isHeld:
		return "releases it before the reconciliation"
	}
	return ""
}

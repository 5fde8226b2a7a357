package cluster

import "github.com/tristore/tristore/internal/cluster/clusterpb"

// RecoveryPhase is the progress of the last metadata recovery. It is derived from the header, and is not stored.
// Package control/state has the transitions.
type RecoveryPhase int

const (
	// RecoveryNone means that no recovery has begun, or that the last one is released.
	RecoveryNone RecoveryPhase = iota
	// RecoveryRestoring means that an incarnation has begun, and that the header lists none of its index ranges.
	// A recovery of control alone has no such range, so it reconciles the buckets in this phase.
	RecoveryRestoring
	// RecoveryReconciling means that the old ranges are retired, and that control and the index may disagree on buckets.
	RecoveryReconciling
	// RecoveryAwaitingRelease means that the recovery has finished, and that deletions wait for the operator.
	RecoveryAwaitingRelease
)

func (p RecoveryPhase) String() string {
	return [...]string{"none", "restoring", "reconciling", "awaiting release"}[p]
}

// IsUnfinished reports whether the recovery command has steps left.
func (p RecoveryPhase) IsUnfinished() bool { return p == RecoveryRestoring || p == RecoveryReconciling }

// GetRecoveryPhase returns the phase that header records.
func GetRecoveryPhase(header *clusterpb.Header) RecoveryPhase {
	switch {
	case header.HasUnreconciledBuckets && getFencedIncarnation(header) < header.RecoveryIncarnation:
		return RecoveryRestoring
	case header.HasUnreconciledBuckets:
		return RecoveryReconciling
	case header.RecoveryHold != "":
		return RecoveryAwaitingRelease
	default:
		return RecoveryNone
	}
}

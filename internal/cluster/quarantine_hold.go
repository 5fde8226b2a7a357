package cluster

import (
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// QuarantineHoldLease is the time after its last renewal for which a QuarantineHold applies.
const QuarantineHoldLease = 2 * time.Minute

// IsHoldExpired reports whether the lease of hold has ended at the cluster time now, or starts so much later that its time is wrong.
func IsHoldExpired(hold *clusterpb.QuarantineHold, now time.Time, history *clusterpb.ClockHistory) bool {
	renewal := time.UnixMilli(hold.RenewedMs)
	return history.HasElapsed(renewal, now, QuarantineHoldLease) || renewal.Sub(now) > QuarantineHoldLease
}

// ComputeHeldPeriod returns the shortest quarantine period that keeps the extents of every hold at the cluster time now, or zero.
func (m *Map) ComputeHeldPeriod(now time.Time) (period time.Duration) {
	for _, hold := range m.Header.GetQuarantineHolds() {
		if !IsHoldExpired(hold, now, m.Header.ClockHistory) {
			// The addend covers the errors of the clocks, and a checkpoint that was replaced just before since_ms.
			period = max(period, now.Sub(time.UnixMilli(hold.SinceMs))+MaxRecoveryPointAge)
		}
	}
	return period
}

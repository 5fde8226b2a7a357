package replication

import "github.com/tristore/tristore/internal/fault"

// The steps at which a test can crash or pause a host.
const (
	PointLogBeforeStore        fault.Point = "replication.log_before_store"
	PointLogBeforeSync         fault.Point = "replication.log_before_sync"
	PointLogAfterSync          fault.Point = "replication.log_after_sync"
	PointSplitBeforeApply      fault.Point = "replication.split_before_apply"
	PointSplitAfterApply       fault.Point = "replication.split_after_apply"
	PointSnapshotBeforeInstall fault.Point = "replication.snapshot_before_install"
	PointSnapshotAfterInstall  fault.Point = "replication.snapshot_after_install"
)

// FaultPoints lists the package's fault points.
var FaultPoints = []fault.Point{
	PointLogBeforeStore, PointLogBeforeSync, PointLogAfterSync, PointSplitBeforeApply, PointSplitAfterApply,
	PointSnapshotBeforeInstall, PointSnapshotAfterInstall,
}

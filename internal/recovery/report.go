package recovery

import (
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive/drivepb"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
)

// Result describes what was recovered of one kind of store.
type Result struct {
	GroupCount uint64 `json:"group_count"`
	RowCount   uint64 `json:"row_count"`
	// SurvivorCount counts the key spans that began from a surviving replica, which may be newer than Point.
	SurvivorCount int `json:"survivor_count"`
	// Point is the time before which every change of every key was recovered, or zero.
	Point time.Time `json:"point,omitzero"`
	// Gaps lists the keys and intervals of which the log lacks changes. None begins before Point.
	Gaps []string `json:"gaps,omitempty"`
	// UndecodableStripes lists the stripes of the log that may hold changes after Point, of any key.
	UndecodableStripes []string `json:"undecodable_stripes,omitempty"`
	// LateChange, unless it is zero, is the time of a change from Point on that the log lacked for longer than cluster.MaxRecoveryPointAge.
	LateChange time.Time `json:"late_change,omitzero"`
	// LostAccessKeyCount counts the access keys that the key files of the control node could not decrypt.
	LostAccessKeyCount uint64 `json:"lost_access_key_count,omitempty"`
	// MayMixHistories reports that some rows can belong to the history that was discarded after a contradiction.
	MayMixHistories bool `json:"may_mix_histories,omitempty"`
	// HasDiscardedChanges reports that logged changes of another history were left out, although control had not recorded that fork.
	HasDiscardedChanges bool `json:"has_discarded_changes,omitempty"`
	// mayOmitGaps is Report.MayOmitGaps.
	mayOmitGaps bool
	// hasUnreportedGroups reports a node that may have restored groups without returning its response.
	hasUnreportedGroups bool
}

func (r *Result) isLogIncomplete() bool {
	return r != nil && (len(r.Gaps)+len(r.UndecodableStripes) > 0 || !r.LateChange.IsZero())
}

// addLateLogs sets LateChange from the records of store, once Point is final.
func (r *Result) addLateLogs(store string, lateLogs []*drivepb.LateLog) {
	for _, late := range lateLogs {
		changeTime := time.UnixMilli(cluster.DiscardFutureTime(late.ChangeMs, time.Now().UnixMilli())).UTC()
		// The margin covers the delay of the apply and the error of the replica's cluster time.
		if late.Store == store && !r.Point.IsZero() && changeTime.Add(backup.LogInterval).After(r.Point) && changeTime.After(r.LateChange) {
			r.LateChange = changeTime
		}
	}
}

// Report is the outcome of Recover. A store that had its quorum has no result.
type Report struct {
	Control *Result `json:"control"`
	Index   *Result `json:"index"`
	// IsHeld reports that this recovery, or an earlier one that may have been interrupted, awaits its release.
	IsHeld bool `json:"held"`
	// IndexPoint is the recovery point of the index in that recovery, or zero.
	IndexPoint time.Time `json:"index_point,omitzero"`
	// MayOmitGaps reports that an earlier run of that recovery has restored keys whose log was, or may have been, incomplete.
	MayOmitGaps bool `json:"may_omit_gaps,omitempty"`
	// LostBucketCount counts the buckets that control lacked, although the index has their objects.
	LostBucketCount int `json:"lost_bucket_count,omitempty"`
	// RestoredBuckets lists them, from cluster version 5.
	RestoredBuckets []RestoredBucket `json:"restored_buckets,omitempty"`
	// DeletedKeys lists the keys of the versions and uploads that were removed again, because tombstones prove that
	// they were deleted or overwritten after the recovery point.
	DeletedKeys []DanglingKey `json:"deleted_keys,omitempty"`
	// DanglingKeys lists all keys that keep a version or a part whose data is deleted or lost.
	DanglingKeys []DanglingKey `json:"dangling_keys,omitempty"`
	// UncheckedGroupCount counts the placement groups whose keys it may omit, because drives do not answer or seals are pending.
	UncheckedGroupCount int `json:"unchecked_group_count,omitempty"`
	// ReopenedGroupCount counts the placement groups that an unfinished recovery of control had left fenced.
	ReopenedGroupCount int `json:"reopened_group_count,omitempty"`
}

// IsLogIncomplete reports whether the recovery may have lost more than the changes that were not archived yet.
// Deleted and dangling keys show that the log lacks changes for longer than a quarantine.
func (r Report) IsLogIncomplete() bool {
	return len(r.DeletedKeys)+len(r.DanglingKeys) > 0 || r.Control.isLogIncomplete() || r.Index.isLogIncomplete()
}

func newResult(bases []*recoverypb.Base, forkVersion uint64) *Result {
	result, isChained := &Result{}, areChained(bases)
	for _, base := range bases {
		if base.Checkpoint == nil {
			result.SurvivorCount++
		}
		if !base.IgnoresLog && !isChained && base.ForkVersion < forkVersion {
			result.MayMixHistories = true
		}
	}
	return result
}

// addPoint lowers Point to pointMs, unless that is zero.
func (r *Result) addPoint(pointMs int64) {
	if point := time.UnixMilli(pointMs).UTC(); pointMs > 0 && (r.Point.IsZero() || point.Before(r.Point)) {
		r.Point = point
	}
}

func (r *Result) addResponse(response *recoverypb.RestoreResponse) {
	r.GroupCount += response.GetGroupCount()
	r.MayMixHistories = r.MayMixHistories || response.GetMayMixHistories()
	r.HasDiscardedChanges = r.HasDiscardedChanges || response.GetHasDiscardedChanges()
	r.RowCount += response.GetRowCount()
	r.LostAccessKeyCount += response.GetLostAccessKeyCount()
	r.addPoint(response.GetPointMs())
	r.UndecodableStripes = slices.Compact(slices.Sorted(slices.Values(append(r.UndecodableStripes, response.GetUndecodableStripes()...))))
	for _, gap := range response.GetGapIntervals() {
		r.Gaps = append(r.Gaps, formatGap(gap))
	}
}

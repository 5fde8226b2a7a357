package recovery

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/rpc"
)

// errPositionTaken is the outcome of a version that UndeleteRequest.Overwrites does not suffice to restore.
var errPositionTaken = errors.New("a later object of the key has its position, as in a bucket that was created again; " +
	"create an empty bucket with versioning, and repeat the command with --to and its name")

// keyRestoration executes the plan of one key.
type keyRestoration struct {
	*undeletion
	restorationPlan
	// nextNumber exceeds the numbers of all deleted versions.
	nextNumber uint64
	// isCurrentRestored reports that nothing remains to be done for restorationPlan.current.
	isCurrentRestored bool
	// hasNewerVersion reports that the key has a version above those that remain, so that none of them can become current.
	hasNewerVersion bool
	// hasNullVersion reports that the key has one, which a dry run cannot learn from the gateway.
	hasNullVersion bool
}

// undeleteKey reports a failure to visit, so that other keys continue.
//
// Each version that the key no longer has returns to its position, newest first. No other version than plan.current ever
// becomes current, also if the command is interrupted: where one would, a copy of plan.current is first inserted above it.
// If plan.current is not current after the versions, for example because a delete marker hides it, a copy becomes a new object.
func (u *undeletion) undeleteKey(ctx context.Context, plan restorationPlan) {
	r := keyRestoration{undeletion: u, restorationPlan: plan}
	if len(plan.versions) > 0 {
		r.nextNumber = plan.versions[0].object.VersionNumber + 1
	}
	versions, err := u.dropUnneededMarkers(ctx, plan.versions)
	if err != nil {
		u.reportOutcome(plan.versions[0].describeVersion(), false, err)
		return
	}
	// The key stays hidden by the marker that it had at Since.
	if len(versions) > 0 && versions[0].object.IsDeleteMarker && !plan.hasOriginal && plan.current != nil && plan.current.bucketID == versions[0].bucketID {
		r.current = nil
	}
	r.isCurrentRestored = r.current == nil
	for _, row := range versions {
		if err := r.restoreVersion(ctx, row); err != nil && !r.hasNewerVersion {
			return
		}
	}
	if !r.isCurrentRestored {
		response, err := u.callGateway(ctx, *r.current, false, u.request.IsDryRun)
		u.reportOutcome(r.current.describeObject(), response.GetIsSkipped(), err)
	}
}

// restoreVersion reports its outcome, and also returns an error.
func (r *keyRestoration) restoreVersion(ctx context.Context, row deletedRow) error {
	// With Overwrites, the null version that the key had at Since returns under a version ID.
	isSecondNull, isCurrent := r.hasNullVersion && !row.object.HasVersionId, r.isCurrent(row)
	// The outcome of restorationPlan.current covers its own version.
	reportsDisplacement := !row.isRecent && !row.object.IsDeleteMarker && !isCurrent
	if isSecondNull && (row.isRecent || row.object.IsDeleteMarker || !r.request.Overwrites) {
		if !reportsDisplacement {
			return nil
		}
		response, err := r.callGateway(ctx, row, true, true)
		if !response.GetVersionExists() || response.IsDisplaced {
			r.reportOutcome(row.describeVersion(), err == nil, err)
		}
		return err
	}
	if !isCurrent && !r.isCurrentRestored && !r.hasNewerVersion {
		if err := r.insertCurrentAbove(ctx, row); err != nil {
			return err
		}
	}
	if isCurrent && !r.isCurrentRestored {
		row.omittedWriteAt = r.current.omittedWriteAt
	}
	response, err := r.callGateway(ctx, row, true, r.request.IsDryRun)
	isPresent := err == nil && !response.IsSkipped
	outcome := row.describeVersion()
	if isPresent && (response.HasVersionId || r.hasNullVersion) { // The ID null names another version of the key.
		outcome.VersionID = (&indexpb.Object{HasVersionId: true, VersionId: row.object.VersionId}).FormatVersionID()
	}
	r.hasNullVersion = r.hasNullVersion || isPresent && !row.object.HasVersionId
	// Another null version, which counts as this one without Overwrites, can be older.
	r.hasNewerVersion = r.hasNewerVersion || isPresent && (row.object.HasVersionId || !response.VersionExists)
	// The version that exists can have the later metadata or tags.
	mayDiffer := response.GetVersionExists() && (row.omitsLaterTags || !row.omittedWriteAt.IsZero() && row.object.VersionNumber == 0)
	r.isCurrentRestored = r.isCurrentRestored || isCurrent && response.GetIsCurrent() && !mayDiffer
	// If a later object of the same bucket has number zero, row was deleted before versioning was enabled, and is no version.
	isUnversioned := row.bucketID == r.bucket.Id && row.object.VersionNumber == 0
	isSkippedSilently := response.GetIsSkipped() && (row.object.IsDeleteMarker || isUnversioned || !r.isCurrentRestored && (isCurrent || row.wasCurrent && row.isRecent))
	switch {
	case response.GetIsDisplaced() && reportsDisplacement:
		r.reportOutcome(row.describeVersion(), true, nil)
	case response.GetVersionExists() || isSkippedSilently:
	case response.GetIsSkipped() && r.request.Overwrites && !row.isRecent:
		r.reportOutcome(outcome, false, errPositionTaken)
	default:
		r.reportOutcome(outcome, response.GetIsSkipped(), err)
	}
	return err
}

// insertCurrentAbove gives the key a copy of r.current as a new version, if the restoration of row would make row current.
// A PUT would not do: the versions of another bucket can have higher numbers than the next one of the destination.
func (r *keyRestoration) insertCurrentAbove(ctx context.Context, row deletedRow) error {
	position, err := r.callGateway(ctx, row, true, true)
	if err == nil && (position.VersionExists || !position.IsCurrent) {
		return nil
	}
	var response *recoverypb.UndeleteResponse
	if err == nil {
		response, err = r.insertCurrent(ctx)
	}
	r.reportOutcome(r.current.describeObject(), response.GetIsSkipped(), err)
	r.isCurrentRestored, r.hasNewerVersion = err == nil, err == nil && !response.IsSkipped
	return err
}

func (r *keyRestoration) insertCurrent(ctx context.Context) (*recoverypb.UndeleteResponse, error) {
	now, err := r.control.WaitForTime(ctx)
	if err != nil {
		return nil, err
	}
	object := r.current.object.CloneVT()
	object.VersionId, object.HasVersionId, object.VersionNumber = rand.Uint64(), true, r.nextNumber
	object.ModifiedMs, object.FirstModifiedMs, object.NoncurrentSinceMs = now.UnixMilli(), 0, 0
	object.Lock = nil // A new version has only the bucket's default retention.
	return r.callGateway(ctx, deletedRow{key: r.current.key, object: object}, true, r.request.IsDryRun)
}

// dropUnneededMarkers keeps a delete marker only if it is older than the deletions to undo, and either hid a version
// that will be restored or was restored by an earlier run.
func (u *undeletion) dropUnneededMarkers(ctx context.Context, rows []deletedRow) ([]deletedRow, error) {
	isOldMarker := func(row deletedRow) bool {
		return row.object.IsDeleteMarker && row.object.ModifiedMs < u.request.Since.UnixMilli()
	}
	hasOldMarker := slices.ContainsFunc(rows, isOldMarker)
	hasMissingVersion := map[uint64]bool{} // By bucket ID.
	var selected []deletedRow
	for _, row := range slices.Backward(rows) {
		isMarker := row.object.IsDeleteMarker
		if isMarker && !isOldMarker(row) {
			continue
		}
		exists := false
		if hasOldMarker && !hasMissingVersion[row.bucketID] {
			response, err := u.callGateway(ctx, row, true, true)
			if err != nil {
				return nil, err
			}
			exists = response.VersionExists
			hasMissingVersion[row.bucketID] = !exists && !isMarker
		}
		if exists || hasMissingVersion[row.bucketID] || !isMarker {
			selected = append(selected, row)
		}
	}
	slices.Reverse(selected)
	return selected, nil
}

// callGateway tries the gateways until one receives the request. The map can still list those of a site that has just failed.
func (u *undeletion) callGateway(ctx context.Context, row deletedRow, restoresVersion, isDryRun bool) (response *recoverypb.UndeleteResponse, err error) {
	request := &recoverypb.UndeleteRequest{
		BucketId: u.bucket.Id, Key: []byte(row.key), Row: indexpb.EncodeRow(row.object),
		Overwrites: u.request.Overwrites, IsDryRun: isDryRun, RestoresVersion: restoresVersion,
	}
	for _, index := range rand.Perm(len(u.gatewayIDs)) {
		response, err = undeleteMethod.Call(ctx, u.transport, u.gatewayIDs[index], rpc.LaneMetadata, request)
		if !errors.Is(err, rpc.ErrNotSent) {
			break
		}
	}
	return response, err
}

func (u *undeletion) reportOutcome(outcome UndeletedObject, isSkipped bool, err error) {
	outcome.IsSkipped = isSkipped
	if err != nil {
		outcome.Error = err.Error()
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.visit(outcome)
}

package cluster

import (
	"context"
	"errors"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/erasure"
)

// Errors of the control tables. Any other error leaves the outcome of a change unknown.
var (
	ErrExtentNotFound     = errors.New("extent does not exist")
	ErrRevisionMismatch   = errors.New("extent row has another revision")
	ErrNoWritableGroup    = errors.New("no placement group can accept writes")
	ErrBucketExists       = errors.New("bucket name is in use")
	ErrBucketNotFound     = errors.New("bucket does not exist")
	ErrObjectLockConflict = errors.New("object lock requires that versioning is and stays enabled")
	ErrTooManyBuckets     = errors.New("limit on the count or total size of buckets reached")
)

// Source provides a node's cached cluster map.
type Source interface {
	// Map returns the cached map, never nil, with the cost of an atomic load.
	Map() *Map
	// RefreshMap returns a map that includes every change committed before the call.
	// Concurrent calls share requests.
	RefreshMap(ctx context.Context) (*Map, error)
	// MapChanged returns a channel that is closed when the cached map is next replaced.
	MapChanged() <-chan struct{}
}

// AllocationRequest asks for open extents.
type AllocationRequest struct {
	WriterID uint64
	Count    int
	// PreferredGroups are used if they are still good choices.
	PreferredGroups []uint32
	// AvoidedGroups are used only if no other group is writable.
	AvoidedGroups []uint32
	// UseReserve admits groups whose drives are full for clients, for the rewrites that free space and for the
	// recovery points that must record them.
	UseReserve bool
	// RepackWidth, unless zero, admits only groups of that width that satisfy Outage.AcceptsRepackedExtents.
	// Other requests never get a wide group.
	RepackWidth int
	// Geometry, unless zero, is the two-site code of width RepackWidth that the packer writes. Control does not receive it.
	Geometry erasure.Geometry
	// NeedsHeadroom admits only groups whose drives stay far from full after an extent of OutputBytes object bytes.
	NeedsHeadroom bool
	OutputBytes   uint64
	Kind          ExtentKind
	// OldestDataMs, unless zero, bounds the extents' ErasedBeforeMs.
	OldestDataMs int64
	// IsSpare sets Extent.IsSpare in recovery extents. It needs release.SpareLogExtents.
	IsSpare bool
}

// ExtentFilter selects extent rows.
type ExtentFilter int

// Every filter but AllExtents costs control time in proportion to the result.
const (
	AllExtents ExtentFilter = iota
	// AbandonedExtents are open, and their writer is dead, their group generation is old, or they satisfy NeedsSealForRepair.
	AbandonedExtents
	// DegradedExtents satisfy IsRebuiltByRepair and have missing slots.
	DegradedExtents
	// CollectableExtents have an epoch at or below the collectable epoch, and are sealed and either
	// never measured or assessed, last measured before the audit period, at the compaction threshold or in need of
	// re-encoding, or are quarantined for longer than the quarantine period.
	CollectableExtents
	// UnscrubbedExtents satisfy Map.IsScrubDue.
	UnscrubbedExtents
	// UncopiedExtents satisfy IsRebuiltByRepair, and are in a group with a move that they have not completed.
	UncopiedExtents
	// UnrecoverableExtents are sealed or quarantined and unrecoverable or without their names, with an epoch at or below the collectable epoch.
	UnrecoverableExtents
	// RepackableExtents are sealed and recoverable, have an epoch at or below the collectable epoch, and
	// have a repack reason that is due.
	RepackableExtents
	// UrgentRepackableExtents are those of RepackableExtents whose reason satisfies IsUrgent. Only release 0.4.0 asks for them.
	UrgentRepackableExtents
)

// ExtentQuery selects a page of extent rows in ID order.
type ExtentQuery struct {
	GroupIDs []uint32 // An empty list selects nothing.
	Filter   ExtentFilter
	AfterID  uint64
	Limit    int
}

// ExtentTable is control's table of extents. Reads are linearizable. Calls retry across control
// elections until ctx ends. When a call returns rows, Source.Map knows their groups and generations.
type ExtentTable interface {
	// AllocateExtents returns between one and request.Count new open extents.
	AllocateExtents(ctx context.Context, request AllocationRequest) ([]*clusterpb.Extent, error)
	// SealExtent records seal as Seal.ApplyTo defines, and returns the resulting row.
	SealExtent(ctx context.Context, seal Seal) (*clusterpb.Extent, error)
	// RenewExtents gives the current epoch to those of extentIDs that are sealed and were allocated to
	// writerID, and returns their rows.
	RenewExtents(ctx context.Context, writerID uint64, extentIDs []uint64) ([]*clusterpb.Extent, error)
	// GetExtent returns ErrExtentNotFound for an extent that was deleted or never allocated.
	GetExtent(ctx context.Context, extentID uint64) (*clusterpb.Extent, error)
	// GetExtents returns the rows of those of extentIDs that exist.
	GetExtents(ctx context.Context, extentIDs []uint64) ([]*clusterpb.Extent, error)
	// ListExtents returns fewer than query.Limit rows only at the end of the selection.
	ListExtents(ctx context.Context, query ExtentQuery) ([]*clusterpb.Extent, error)
	// IsRepairIdle reports that, a few seconds ago, the groups that this node maintains had no abandoned
	// and no degraded extent. It makes no call, and is false if that is unknown.
	IsRepairIdle() bool
	// UpdateExtent replaces a sealed or quarantined row if its revision equals row.Revision, and
	// returns the new row. The epoch, geometry and block count cannot change. With a provisional seal,
	// only the results of repair and scrubbing can.
	UpdateExtent(ctx context.Context, row *clusterpb.Extent) (*clusterpb.Extent, error)
	// ReadDeletionState reads a group and at most MaxDeletionStateExtents of its extents at replicas in
	// two sites. It fails with ErrDeletionsSuspended while no shard file may be deleted.
	ReadDeletionState(ctx context.Context, groupID uint32, extentIDs []uint64) (DeletionState, error)
	// DeleteExtent removes row if it is still in the same quarantine. An absent row is not an error.
	DeleteExtent(ctx context.Context, row *clusterpb.Extent) error
	// ReportDamage queues repair of those slots. It does not block, and a report may be lost.
	ReportDamage(extentID uint64, slots erasure.SlotSet)
	// ReportGarbage adds to Extent.GarbageBytes. It does not block, and a report may be lost.
	ReportGarbage(released []*clusterpb.ExtentBytes)
}

// BucketTable changes buckets. When a call returns, Source.Map includes the change.
type BucketTable interface {
	// AddBucket creates a bucket that has no ID yet. It returns ErrBucketExists if the name is in use, whatever the owner.
	AddBucket(ctx context.Context, bucket *clusterpb.Bucket) (*clusterpb.Bucket, error)
	// MarkBucketDeleted frees the name. The caller has finalized the deletion in the index.
	MarkBucketDeleted(ctx context.Context, bucketID uint64) error
	// ModifyBucket stores and returns a copy of the bucket that modify has changed. It calls modify again after a conflict.
	// It fails with ErrObjectLockConflict.
	ModifyBucket(ctx context.Context, bucketID uint64, modify func(*clusterpb.Bucket)) (*clusterpb.Bucket, error)
	// SetBucketCORS replaces the bucket's CORS document; an empty one removes it.
	SetBucketCORS(ctx context.Context, bucketID uint64, corsXML []byte) error
}

// ModifyExtent applies modify to a copy of row and stores it, starting again from the current row
// after a concurrent change. If modify returns false, nothing is stored and that row is returned.
func ModifyExtent(ctx context.Context, table ExtentTable, row *clusterpb.Extent, modify func(*clusterpb.Extent) bool) (*clusterpb.Extent, error) {
	for {
		modified := row.CloneVT()
		if !modify(modified) {
			return row, nil
		}
		stored, err := table.UpdateExtent(ctx, modified)
		if !errors.Is(err, ErrRevisionMismatch) {
			return stored, err
		}
		if row, err = table.GetExtent(ctx, row.Id); err != nil {
			return nil, err
		}
	}
}

// VisitExtents calls visit for every row that query selects, and stops at the first error.
func VisitExtents(ctx context.Context, table ExtentTable, query ExtentQuery, visit func(*clusterpb.Extent) error) error {
	const pageSize = 1000
	query.Limit = pageSize
	for {
		rows, err := table.ListExtents(ctx, query)
		if err != nil {
			return err
		}
		for _, row := range rows {
			if err := visit(row); err != nil {
				return err
			}
		}
		if len(rows) < pageSize {
			return nil
		}
		query.AfterID = rows[len(rows)-1].Id
	}
}

// VisitExtentsWithTimeout is VisitExtents with pageTimeout for each call to table, so that a selection of any size completes.
func VisitExtentsWithTimeout(ctx context.Context, table ExtentTable, query ExtentQuery, pageTimeout time.Duration, visit func(*clusterpb.Extent) error) error {
	return VisitExtents(ctx, timedTable{table, pageTimeout}, query, visit)
}

// timedTable gives each call of ListExtents a timeout.
type timedTable struct {
	ExtentTable
	timeout time.Duration
}

func (t timedTable) ListExtents(ctx context.Context, query ExtentQuery) ([]*clusterpb.Extent, error) {
	ctx, cancel := context.WithTimeout(ctx, t.timeout)
	defer cancel()
	return t.ExtentTable.ListExtents(ctx, query)
}

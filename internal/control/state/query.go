package state

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/replication"
)

// workIndex names a secondary index of the extent table. Within a group, its entries are ordered
// by a rank, and the extents that need work are those up to a rank that the settings determine.
type workIndex byte

const (
	openIndex        workIndex = 'o' // rank 0
	degradedIndex    workIndex = 'd' // rank 0
	measurementIndex workIndex = 'j' // time of the last measurement; 0 if the extent needs one now
	garbageIndex     workIndex = 'g' // percentage of live bytes
	quarantineIndex  workIndex = 'q' // time of the quarantine
	scrubIndex       workIndex = 's' // time of the seal or of the last scrub
	repackIndex      workIndex = 'r' // time of the seal; 0 if the reason is urgent
)

var errStopScan = errors.New("scan stopped")

// listWorkKeys returns the keys of the index entries of row.
func listWorkKeys(row *clusterpb.Extent) [][]byte {
	var keys [][]byte
	addKey := func(index workIndex, rank int64) {
		keys = append(keys, buildWorkKey(index, cluster.ExtentGroupID(row.Id), uint64(max(0, rank)), row.Id))
	}
	if cluster.IsSealedData(row) && !row.UnrepairedSlots().IsEmpty() {
		addKey(degradedIndex, 0)
	}
	switch row.State {
	case clusterpb.Extent_OPEN:
		addKey(openIndex, 0)
	case clusterpb.Extent_QUARANTINED:
		addKey(quarantineIndex, row.QuarantinedMs)
	case clusterpb.Extent_SEALED:
		switch {
		case cluster.IsRecoveryExtent(row.Id): // Package backup ends its retention.
		case cluster.NeedsReencoding(row):
			addKey(measurementIndex, 0)
		default:
			addKey(measurementIndex, row.MeasuredMs)
		}
		if row.GarbageBytes > 0 && row.RecordBytes > 0 {
			addKey(garbageIndex, 100-int64(min(row.GarbageBytes, row.RecordBytes)*100/row.RecordBytes))
		}
		if cluster.IsUrgent(row.RepackReason) {
			addKey(repackIndex, 0)
		} else if row.RepackReason > clusterpb.RepackReason_NONE {
			addKey(repackIndex, row.SealedMs)
		}
		if row.BlockCount > 0 {
			addKey(scrubIndex, cmp.Or(row.ScrubbedMs, row.SealedMs))
		}
	}
	return keys
}

// Lister answers queries of the extent table.
type Lister struct {
	Reader       Reader
	Map          *cluster.Map
	NowMs        int64
	IsWriterDead func(writerID uint64) bool
	// FinishedScrubMs is the time of a request for a scrub that is known to have no extent left, or zero.
	FinishedScrubMs int64
}

// extendToScrubRequest returns the last time of a quarantine to examine: maxRank, or any while a request is unfinished, because
// an extent can be quarantined before its turn. A request counts for one scrub_period, which bounds these scans.
func (l Lister) extendToScrubRequest(maxRank int64) int64 {
	requestedMs := l.Map.Header.ScrubRequestedMs
	if requestedMs != 0 && requestedMs != l.FinishedScrubMs && l.NowMs-requestedMs < l.Map.Settings().ScrubPeriodMs {
		return math.MaxInt64
	}
	return maxRank
}

// ListExtents returns the first query.Limit selected rows.
func (l Lister) ListExtents(query cluster.ExtentQuery) ([]*clusterpb.Extent, error) {
	groupIDs := slices.Sorted(slices.Values(query.GroupIDs))
	var rows []*clusterpb.Extent
	collect := func(row *clusterpb.Extent) error {
		if rows = append(rows, row); len(rows) >= query.Limit {
			return errStopScan
		}
		return nil
	}
	for _, groupID := range slices.Compact(groupIDs) {
		group := l.Map.Groups[groupID]
		if group == nil || groupID < cluster.ExtentGroupID(query.AfterID) {
			continue
		}
		if err := l.visitGroup(group, query, collect); errors.Is(err, errStopScan) {
			break
		} else if err != nil {
			return nil, err
		}
	}
	return rows, nil
}

func (l Lister) visitGroup(group *clusterpb.Group, query cluster.ExtentQuery, visit func(*clusterpb.Extent) error) error {
	header, settings := l.Map.Header, l.Map.Settings()
	isSelected := func(*clusterpb.Extent) bool { return true }
	visitIfSelected := func(row *clusterpb.Extent) error {
		if !isSelected(row) {
			return nil
		}
		return visit(row)
	}
	var maxRanks map[workIndex]int64
	var unindexedIDs []uint64
	switch query.Filter {
	case cluster.AllExtents:
		return scanGroup(l.Reader, group.Id, query.AfterID, visit)
	case cluster.UncopiedExtents:
		if group.Move == nil {
			return nil
		}
		isSelected = func(row *clusterpb.Extent) bool {
			return cluster.IsRebuiltByRepair(row) && row.CopiedMoveId != group.Move.Id
		}
		return scanGroup(l.Reader, group.Id, query.AfterID, visitIfSelected)
	case cluster.AbandonedExtents:
		maxRanks = map[workIndex]int64{openIndex: 0}
		isSelected = l.isAbandoned
	case cluster.DegradedExtents:
		maxRanks = map[workIndex]int64{degradedIndex: 0}
		isSelected = func(row *clusterpb.Extent) bool {
			return cluster.IsRebuiltByRepair(row) && !row.UnrepairedSlots().IsEmpty()
		}
		found, err := l.hasClass(group.Id, func(class *clusterpb.ExtentClass) bool {
			return class.State == clusterpb.Extent_QUARANTINED && cluster.IsRebuiltByRepair(class) && !class.UnrepairedSlots().IsEmpty()
		})
		if err != nil {
			return err
		}
		if found { // degradedIndex omits them.
			maxRanks[quarantineIndex] = math.MaxInt64
		}
	case cluster.UnrecoverableExtents:
		// The summary avoids a scan of the degraded extents of every group during a rebuild.
		if found, err := l.hasClass(group.Id, func(class *clusterpb.ExtentClass) bool { return class.Unrecoverable || class.LacksNames }); !found {
			return err
		}
		isSelected = func(row *clusterpb.Extent) bool {
			return (row.Unrecoverable || row.LacksNames) && row.Epoch <= header.CollectableEpoch
		}
		return scanGroup(l.Reader, group.Id, query.AfterID, visitIfSelected)
	case cluster.CollectableExtents:
		maxRanks = map[workIndex]int64{
			measurementIndex: l.NowMs - settings.AuditPeriodMs,
			garbageIndex:     100 - int64(settings.CompactionGarbagePercent),
			quarantineIndex:  l.NowMs - settings.QuarantinePeriodMs,
		}
		isSelected = func(row *clusterpb.Extent) bool { return row.Epoch <= header.CollectableEpoch }
		var err error
		if unindexedIDs, err = l.listUnassessedExtents(group.Id, query.AfterID); err != nil {
			return err
		}
	case cluster.RepackableExtents, cluster.UrgentRepackableExtents:
		maxRanks = map[workIndex]int64{repackIndex: l.NowMs - settings.RepackAgeMs}
		if query.Filter == cluster.UrgentRepackableExtents {
			maxRanks[repackIndex] = 0
		}
		isSelected = func(row *clusterpb.Extent) bool { return !row.Unrecoverable && row.Epoch <= header.CollectableEpoch }
	case cluster.UnscrubbedExtents:
		dueMs := max(l.NowMs-l.Map.ComputeScrubDueAgeMs(), header.ScrubRequestedMs)
		// scrubIndex omits the quarantined extents. Their quarantine counts as a scrub, so that this normally reads none of them.
		maxRanks = map[workIndex]int64{scrubIndex: dueMs, quarantineIndex: l.extendToScrubRequest(dueMs), openIndex: 0}
		isSelected = func(row *clusterpb.Extent) bool { return l.Map.IsScrubDue(row, l.NowMs) }
	default:
		return fmt.Errorf("list extents with unknown filter %d", query.Filter)
	}
	return l.visitIndexed(group.Id, maxRanks, query.AfterID, unindexedIDs, visitIfSelected)
}

func (l Lister) hasClass(groupID uint32, matches func(*clusterpb.ExtentClass) bool) (bool, error) {
	summary := &clusterpb.GroupSummary{}
	_, err := readRow(l.Reader, buildKey(prefixSummary, uint64(groupID)), summary)
	return err == nil && slices.ContainsFunc(summary.Classes, matches), err
}

// listUnassessedExtents returns the extents that were last measured before the cluster could repack.
func (l Lister) listUnassessedExtents(groupID uint32, afterID uint64) (extentIDs []uint64, err error) {
	isUnassessed := func(state clusterpb.Extent_State, reason clusterpb.RepackReason, recordBytes uint64, isUnrecoverable bool) bool {
		return state == clusterpb.Extent_SEALED && reason == clusterpb.RepackReason_UNASSESSED && recordBytes > 0 && !isUnrecoverable
	}
	found, err := l.hasClass(groupID, func(class *clusterpb.ExtentClass) bool {
		return isUnassessed(class.State, class.RepackReason, class.RecordBytes, class.Unrecoverable)
	})
	if !found {
		return nil, err
	}
	err = scanGroup(l.Reader, groupID, afterID, func(row *clusterpb.Extent) error {
		if isUnassessed(row.State, row.RepackReason, row.RecordBytes, row.Unrecoverable) {
			extentIDs = append(extentIDs, row.Id)
		}
		return nil
	})
	return extentIDs, err
}

// isAbandoned requires an open extent. The epoch test finds the allocations whose response a live
// writer never received. The writer of a damaged extent may never learn of the damage.
func (l Lister) isAbandoned(row *clusterpb.Extent) bool {
	if row.IsSpare { // No commit refers to it, so it may outlast its epoch.
		return l.Map.IsSpareObsolete(row, l.NowMs, 2*l.Map.ComputeMaxSpareAge()) || l.IsWriterDead(row.WriterId)
	}
	return row.GroupGeneration < l.Map.Groups[cluster.ExtentGroupID(row.Id)].GetGeneration() ||
		row.Epoch <= l.Map.Header.CollectableEpoch || l.IsWriterDead(row.WriterId) || cluster.NeedsSealForRepair(row)
}

// VisitOpenExtents visits those of all groups with one scan.
func (l Lister) VisitOpenExtents(visit func(row *clusterpb.Extent, isAbandoned bool)) error {
	return l.visitOpenExtents(func(*clusterpb.Extent) bool { return true }, func(row *clusterpb.Extent) { visit(row, l.isAbandoned(row)) })
}

// VisitAbandonedExtents visits those of all groups with one scan.
func (l Lister) VisitAbandonedExtents(visit func(*clusterpb.Extent)) error {
	return l.visitOpenExtents(l.isAbandoned, visit)
}

func (l Lister) visitOpenExtents(isSelected func(*clusterpb.Extent) bool, visit func(*clusterpb.Extent)) error {
	span := replication.Span{Start: buildWorkKey(openIndex, 0, 0, 0), End: buildWorkKey(openIndex+1, 0, 0, 0)}
	return l.Reader.Scan(span, func(key, _ []byte) error {
		_, extentID := parseWorkKey(key)
		row, err := ReadExtent(l.Reader, extentID)
		if row != nil && isSelected(row) {
			visit(row)
		}
		return err
	})
}

// visitIndexed visits, in ID order, extentIDs and the rows above afterID that have an entry in one of the
// indexes of maxRanks with at most that rank. A time more than its period ahead was written by a
// wrong clock, and is due too.
func (l Lister) visitIndexed(groupID uint32, maxRanks map[workIndex]int64, afterID uint64, extentIDs []uint64, visit func(*clusterpb.Extent) error) error {
	collect := func(key, _ []byte) error {
		if _, extentID := parseWorkKey(key); extentID > afterID {
			extentIDs = append(extentIDs, extentID)
		}
		return nil
	}
	settings := l.Map.Settings()
	periodsMs := map[workIndex]int64{
		measurementIndex: settings.AuditPeriodMs, quarantineIndex: settings.QuarantinePeriodMs, scrubIndex: settings.ScrubPeriodMs,
		repackIndex: settings.RepackAgeMs,
	}
	for index, maxRank := range maxRanks {
		err := l.Reader.Scan(buildWorkSpan(index, groupID, maxRank), collect)
		if periodMs, isTimeIndex := periodsMs[index]; isTimeIndex && err == nil {
			future := buildWorkSpan(index, groupID, math.MaxInt64)
			future.Start = buildWorkSpan(index, groupID, l.NowMs+periodMs).End
			err = l.Reader.Scan(future, collect)
		}
		if err != nil {
			return fmt.Errorf("scan work index %q of group %d: %w", rune(index), groupID, err)
		}
	}
	slices.Sort(extentIDs)
	for _, extentID := range slices.Compact(extentIDs) {
		row, err := ReadExtent(l.Reader, extentID)
		if err != nil {
			return err
		}
		if row == nil {
			return fmt.Errorf("a work index of group %d names extent %016x, which has no row", groupID, extentID)
		}
		if err := visit(row); err != nil {
			return err
		}
	}
	return nil
}

func buildWorkSpan(index workIndex, groupID uint32, maxRank int64) replication.Span {
	return replication.Span{
		Start: buildWorkKey(index, groupID, 0, 0),
		End:   buildWorkKey(index, groupID, uint64(max(0, maxRank))+1, 0),
	}
}

// FindOldestScrub returns the earliest time since which a scrubbable extent has not been scrubbed, or
// zero if there is no such extent. Quarantined extents count only while a requested scrub waits for nothing else.
func (l Lister) FindOldestScrub() (int64, error) {
	var oldestMs int64
	for groupID := range l.Map.Groups {
		err := l.Reader.Scan(buildWorkSpan(scrubIndex, groupID, math.MaxInt64), func(key, _ []byte) error {
			if rank, _ := parseWorkKey(key); oldestMs == 0 || int64(rank) < oldestMs {
				oldestMs = int64(rank)
			}
			return errStopScan
		})
		if err != nil && !errors.Is(err, errStopScan) {
			return 0, fmt.Errorf("scan the scrub index of group %d: %w", groupID, err)
		}
	}
	addExtent := func(row *clusterpb.Extent) {
		if verifiedMs := cluster.FindVerifiedMs(row); verifiedMs != 0 && (oldestMs == 0 || verifiedMs < oldestMs) {
			oldestMs = verifiedMs
		}
	}
	err := l.visitOpenExtents(l.Map.IsScrubbable, addExtent)
	requestedMs := l.Map.Header.ScrubRequestedMs
	for groupID := range l.Map.Groups {
		if err != nil || requestedMs == 0 || oldestMs != 0 && oldestMs <= requestedMs {
			break
		}
		err = l.visitIndexed(groupID, map[workIndex]int64{quarantineIndex: l.extendToScrubRequest(requestedMs)}, 0, nil, func(row *clusterpb.Extent) error {
			if l.Map.IsScrubbable(row) && cluster.FindVerifiedMs(row) <= requestedMs {
				addExtent(row)
			}
			return nil
		})
	}
	return oldestMs, err
}

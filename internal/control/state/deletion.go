package state

import (
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
)

// ReadDeletionState answers request from the rows of reader, and not from a cached map.
func ReadDeletionState(reader Reader, request *controlpb.DeletionStateRequest) (*controlpb.DeletionState, error) {
	if request.ReadsOnlySequence {
		counters := &controlpb.Counters{}
		_, err := readRow(reader, []byte{prefixCounters}, counters)
		return &controlpb.DeletionState{LastExtentSequence: counters.LastExtentSequence, LastBucketId: counters.LastBucketId}, err
	}
	entities := &clusterpb.MapUpdate{}
	for _, key := range [][]byte{buildMapEntityKey('h', nil), buildMapEntityKey('g', encodeID(uint64(request.GroupId)))} {
		if _, err := readRow(reader, key, entities); err != nil {
			return nil, err
		}
	}
	result := &controlpb.DeletionState{
		ClockHistory:             entities.Header.GetClockHistory(),
		QuarantinePeriodMs:       entities.Header.GetSettings().GetQuarantinePeriodMs(),
		DeletionsSuspendedReason: entities.Header.GetDeletionsSuspendedReason(),
	}
	if len(entities.Groups) > 0 {
		result.Group = entities.Groups[0]
	}
	ring, err := ReadKeyRing(reader)
	if err != nil {
		return nil, err
	}
	for _, key := range ring.GetKeys() {
		result.ClusterKeyIds = append(result.ClusterKeyIds, key.Id)
	}
	result.Extents, err = ReadExtents(reader, request.ExtentIds)
	return result, err
}

// ReadExtents returns the rows of those of extentIDs that exist.
func ReadExtents(reader Reader, extentIDs []uint64) ([]*clusterpb.Extent, error) {
	var rows []*clusterpb.Extent
	for _, extentID := range extentIDs {
		row, err := ReadExtent(reader, extentID)
		if err != nil {
			return nil, err
		}
		if row != nil {
			rows = append(rows, row)
		}
	}
	return rows, nil
}

func (m *Machine) areDeletionsSuspended() bool {
	return m.workingMap.AreDeletionsSuspended()
}

func (m *Machine) rejectSuspendedDeletion(extentID uint64) *controlpb.Result {
	return reject(controlpb.Result_INVALID, "extent %016x is kept, because deletions are suspended: %s", extentID, m.workingMap.Header.DeletionsSuspendedReason)
}

package drive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive/drivepb"
	"github.com/tristore/tristore/internal/rpc"
)

// mapRefreshTimeout bounds the wait of an append for the map that has its group.
const mapRefreshTimeout = 2 * time.Second

// handleFenceGroup fences a drive. For one that is not open or has no space, the node's map takes the place of the
// superblock: checkMapGeneration enforces it if the drive returns to this process, and a later process
// reads the committed map before it opens any drive.
func (s *Service) handleFenceGroup(ctx context.Context, request *drivepb.GroupRequest) (*rpc.Empty, error) {
	// The map must have the generation before the drive is seen closed, because it can open at any time.
	isInMap := func() bool {
		return s.config.Source.Map().Groups[request.GroupId].GetGeneration() >= request.Generation
	}
	wasInMap := isInMap()
	target, err := s.findDrive(request.DriveId)
	switch {
	case err == nil && !target.isQuiescent() && (wasInMap || !request.RequiresMap):
		return &rpc.Empty{}, target.fenceGroup(request.GroupId, request.Generation, wasInMap)
	case wasInMap:
		return &rpc.Empty{}, nil
	}
	if _, err := s.config.Source.RefreshMap(ctx); err != nil || !isInMap() {
		return nil, errors.Join(fmt.Errorf("%w: the fence of drive %016x needs generation %d of group %d, which the map lacks",
			ErrUnavailable, request.DriveId, request.Generation, request.GroupId), err)
	}
	return s.handleFenceGroup(ctx, request)
}

// checkMapGeneration rejects a request whose generation is below that of the node's map. The caller has
// already found the drive.
func (s *Service) checkMapGeneration(groupID uint32, generation uint64) error {
	if current := s.config.Source.Map().Groups[groupID].GetGeneration(); generation < current {
		return fmt.Errorf("%w: generation %d of group %d is below the map's %d", ErrFenced, generation, groupID, current)
	}
	return nil
}

// learnGroup calls proceed once the node's map has groupID, or else fail. It does not block. A recovery of control
// fences only the groups in the maps of the running nodes, so a drive accepts appends to no others.
func (s *Service) learnGroup(groupID uint32, proceed func(), fail func(error)) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed {
		fail(ErrUnavailable)
		return
	}
	s.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(s.lifetime, mapRefreshTimeout)
		defer cancel()
		if _, err := s.config.Source.RefreshMap(ctx); s.config.Source.Map().Groups[groupID] == nil {
			fail(errors.Join(fmt.Errorf("%w: the map lacks group %d", ErrUnavailable, groupID), err))
			return
		}
		proceed()
	})
}

// checkFencesLocked decides whether an append is admitted. A fence is set under the same mutex and
// then queues behind the admitted appends, so each append is either rejected or awaited.
func (d *drive) checkFencesLocked(key fileKey, generation uint64) error {
	if err := d.checkGroupFenceLocked(key.groupID(), generation); err != nil {
		return err
	}
	if _, isFenced := d.fences.ExtentGenerations[key.extentID]; isFenced {
		return ErrFenced
	}
	return nil
}

func (d *drive) checkGroupFenceLocked(groupID uint32, generation uint64) error {
	if minimum := d.fences.GroupGenerations[groupID]; generation < minimum {
		return fmt.Errorf("%w: generation %d of group %d is below %d", ErrFenced, generation, groupID, minimum)
	}
	return nil
}

func (d *drive) fenceExtent(key fileKey, generation uint64) (blockCount uint32, err error) {
	d.mutex.Lock()
	if d.checkFencesLocked(key, generation) == nil {
		d.fences.ExtentGenerations[key.extentID] = generation
		d.fences.Sequence++
	}
	d.mutex.Unlock()
	if err := d.persistFences(); err != nil {
		return 0, err
	}
	// An earlier process may have written blocks without syncing them, and the sealer will count them.
	return d.sync(key)
}

func (d *drive) raiseGroupFenceLocked(groupID uint32, generation uint64) {
	if generation <= d.fences.GroupGenerations[groupID] {
		return
	}
	d.fences.GroupGenerations[groupID] = generation
	maps.DeleteFunc(d.fences.ExtentGenerations, func(extentID, extentGeneration uint64) bool {
		return cluster.ExtentGroupID(extentID) == groupID && extentGeneration < generation
	})
	d.fences.Sequence++
}

func (d *drive) fenceGroup(groupID uint32, generation uint64, isInMap bool) error {
	var keys []fileKey
	clusterMap := d.config.Source.Map()
	d.mutex.Lock()
	if generation > d.fences.GroupGenerations[groupID] {
		d.raiseGroupFenceLocked(groupID, generation)
		// Control fences many groups in one round. The map already rejects their old appends, so they share this write.
		for otherID := range d.groupBytes {
			if other := clusterMap.Groups[otherID]; other.GetState() == clusterpb.Group_FENCING {
				d.raiseGroupFenceLocked(otherID, other.Generation)
			}
		}
	}
	for key := range d.writers {
		if key.groupID() == groupID {
			keys = append(keys, key)
		}
	}
	d.mutex.Unlock()
	if err := d.persistFences(); err != nil && (!isInMap || !errors.Is(err, ErrNoSpace)) {
		return err
	}
	for _, key := range keys {
		if err := d.runOnFile(key, func(*fileWriter) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}

// persistFences returns when the fences that were set before the call are in both superblock copies.
// Concurrent callers share a write.
func (d *drive) persistFences() error {
	d.superblockToken <- struct{}{}
	defer func() { <-d.superblockToken }()

	for copyIndex := range superblockCopyCount {
		if d.durableSequence != 0 && checkSuperblockPrefix(d.filesystem, copyIndex, d.durableHeader) != nil {
			d.durableSequence, d.nextSuperblockCopy = 0, copyIndex // The copy was deleted or rolled back.
		}
	}
	d.mutex.Lock()
	sequence, err := d.fences.Sequence, d.failure
	var encoded []byte
	if err == nil && sequence != d.durableSequence {
		encoded, err = superblock{identity: d.identity, fences: d.fences}.encode()
	}
	d.mutex.Unlock()
	if encoded == nil {
		return err
	}
	for range superblockCopyCount {
		// After a failure, the next write starts with the same copy, and leaves the intact one alone.
		err := d.superblockStall.runModification(func() error { return writeSuperblockCopy(d.filesystem, d.nextSuperblockCopy, encoded) })
		if err != nil {
			return d.classifyWriteError(err)
		}
		d.nextSuperblockCopy = (d.nextSuperblockCopy + 1) % superblockCopyCount
	}
	d.durableSequence, d.durableHeader = sequence, encoded[:superblockHeaderSize]
	return nil
}

// ListUnmappedFences returns, by group ID, the highest fenced generation of the open drives if it exceeds that of the map.
func (s *Service) ListUnmappedFences() map[uint32]uint64 {
	clusterMap := s.config.Source.Map()
	generations := map[uint32]uint64{}
	s.mutex.RLock()
	drives := maps.Clone(s.drives)
	s.mutex.RUnlock()
	for driveID, d := range drives {
		if clusterMap.Drives[driveID] == nil {
			continue
		}
		d.mutex.Lock()
		for groupID, generation := range d.fences.GroupGenerations {
			if generation > max(generations[groupID], clusterMap.Groups[groupID].GetGeneration()) {
				generations[groupID] = generation
			}
		}
		d.mutex.Unlock()
	}
	return generations
}

// HasRecoveryFence reports whether an open drive refuses appends because of a recovery that has not replaced control.
func (s *Service) HasRecoveryFence() bool {
	for groupID, fence := range s.ListUnmappedFences() {
		if group := s.config.Source.Map().Groups[groupID]; group != nil && cluster.IsRecoveryFence(group.Generation, fence) {
			return true
		}
	}
	return false
}

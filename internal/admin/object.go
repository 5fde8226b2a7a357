package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/health"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// The values of adminapi.Shard.State.
const (
	shardPresent = "present"
	shardMissing = "missing"
	shardOffline = "offline"
	shardValid   = "valid"
	shardAbsent  = "absent"
	shardCorrupt = "corrupt"
)

func (s *Service) locateObject(ctx context.Context, request adminapi.ObjectRequest) (location adminapi.ObjectLocation, err error) {
	bucket, err := s.findBucket(ctx, request.Bucket)
	if err != nil {
		return location, err
	}
	key := index.Key{BucketID: bucket.Id, Name: request.Key}
	object, err := callWithTimeout(ctx, func(ctx context.Context) (*indexpb.Object, error) { return s.Index.Get(ctx, key) })
	if errors.Is(err, index.ErrNotFound) {
		return location, fmt.Errorf("object %q in bucket %q: %w", request.Key, request.Bucket, errNotFound)
	} else if err != nil {
		return location, err
	}
	route, err := callWithTimeout(ctx, func(ctx context.Context) (*indexpb.Route, error) { return s.Index.Locate(ctx, key) })
	if err != nil {
		return location, err
	}
	location = adminapi.ObjectLocation{
		Size: object.Size, Modified: adminapi.ConvertTime(object.ModifiedMs), Range: describeRange(s.Control.Map(), &indexpb.RangeStatus{Route: route}),
		Extents: []adminapi.ObjectExtent{}, Problems: []string{}, Readable: request.Verify,
	}
	if request.Verify {
		if masterKeyID := s.findLostKeys(ctx).findInObject(object); masterKeyID != 0 {
			location.Problems, location.Readable = append(location.Problems, describeLostKey(masterKeyID)), false
		}
	}
	for _, locators := range groupByExtent(object.Locators) {
		described, err := s.describeExtent(ctx, locators)
		if err != nil {
			return location, err
		}
		if request.Verify {
			location.Problems = append(location.Problems, s.verifyShards(ctx, locators, &described)...)
			if err := s.readRecords(ctx, locators); err != nil {
				location.Problems, location.Readable = append(location.Problems, err.Error()), false
			}
		}
		location.Extents = append(location.Extents, described)
	}
	return location, nil
}

// groupByExtent orders the extents by their first locator.
func groupByExtent(locators []*clusterpb.Locator) [][]*clusterpb.Locator {
	var groups [][]*clusterpb.Locator
	indexes := map[uint64]int{}
	for _, locator := range locators {
		if _, found := indexes[locator.ExtentId]; !found {
			indexes[locator.ExtentId], groups = len(groups), append(groups, nil)
		}
		groups[indexes[locator.ExtentId]] = append(groups[indexes[locator.ExtentId]], locator)
	}
	return groups
}

func (s *Service) describeExtent(ctx context.Context, locators []*clusterpb.Locator) (adminapi.ObjectExtent, error) {
	extentID, geometry := locators[0].ExtentId, erasure.Geometry(locators[0].Geometry)
	row, err := callWithTimeout(ctx, func(ctx context.Context) (*clusterpb.Extent, error) { return s.Control.GetExtent(ctx, extentID) })
	if err != nil {
		return adminapi.ObjectExtent{}, err
	}
	m := s.Control.Map()
	group := m.Groups[cluster.ExtentGroupID(extentID)]
	layout := health.NewGroupLayout(m, group)
	missing := row.MissingSlots()
	described := adminapi.ObjectExtent{
		ID: adminapi.FormatID(extentID), Group: group.Id, State: strings.ToLower(row.State.String()), Code: geometry.String(),
		RecordCount: len(locators), Margin: layout.ComputeExtentMargin(geometry, missing),
	}
	for _, locator := range locators {
		described.Bytes += uint64(locator.Length)
	}
	for slot := range geometry.Slots().All() {
		entity := m.Drives[group.DriveIds[slot]]
		node := m.Nodes[entity.NodeId]
		shard := adminapi.Shard{
			Slot: slot, Site: health.GetSiteName(m, node.Site), Node: node.Name, State: shardPresent,
			Path: entity.Path + "/" + drive.ShardFilePath(extentID, slot),
		}
		if !layout.Online.Contains(slot) {
			shard.State = shardOffline
		} else if missing.Contains(slot) {
			shard.State = shardMissing
		}
		described.Shards = append(described.Shards, shard)
	}
	return described, nil
}

// verifyShards checks the blocks of the locators' stripes on every drive, updates the shard states
// and the margin of described, queues repairs, and returns the problems.
func (s *Service) verifyShards(ctx context.Context, locators []*clusterpb.Locator, described *adminapi.ObjectExtent) []string {
	var checks sync.WaitGroup
	for position := range described.Shards {
		if shard := &described.Shards[position]; shard.State != shardOffline {
			checks.Go(func() { shard.State = s.verifyShard(ctx, locators, shard.Slot) })
		}
	}
	checks.Wait()
	var problems []string
	var valid erasure.SlotSet
	for _, shard := range described.Shards {
		if shard.State == shardValid {
			valid = valid.With(shard.Slot)
			continue
		}
		problems = append(problems, fmt.Sprintf("%s:%s is %s", shard.Node, shard.Path, shard.State))
		if shard.State != shardOffline {
			s.Control.ReportDamage(locators[0].ExtentId, erasure.SlotSetOf(shard.Slot))
		}
	}
	m := s.Control.Map()
	described.Margin = health.NewGroupLayout(m, m.Groups[described.Group]).ComputeMargin(erasure.Geometry(locators[0].Geometry), valid)
	return problems
}

func (s *Service) verifyShard(ctx context.Context, locators []*clusterpb.Locator, slot int) string {
	shard := drive.LocateShard(s.Control.Map(), locators[0].ExtentId, slot)
	for _, locator := range locators {
		for offset := uint32(0); offset < locator.UnitBlockCount; offset += drive.MaxRequestBlocks {
			states, err := callWithTimeout(ctx, func(ctx context.Context) (drive.BlockStates, error) {
				return s.Drives.Verify(ctx, drive.ClassRepair, shard, locator.StripeBlock+offset, min(locator.UnitBlockCount-offset, drive.MaxRequestBlocks))
			})
			switch {
			case err != nil:
				return shardOffline
			case slices.Contains(states, drive.BlockCorrupt):
				return shardCorrupt
			case !states.AllValid():
				return shardAbsent
			}
		}
	}
	return shardValid
}

// readRecords reads the records through their end-to-end checksums.
func (s *Service) readRecords(ctx context.Context, locators []*clusterpb.Locator) error {
	for _, locator := range locators {
		data, err := callWithTimeout(ctx, func(ctx context.Context) (reader.Data, error) {
			return s.Reader.Read(ctx, locator, 0, int(locator.Length))
		})
		if err != nil {
			return fmt.Errorf("read the record at block %d of extent %s: %w", locator.StripeBlock, adminapi.FormatID(locator.ExtentId), err)
		}
		data.Release()
	}
	return nil
}

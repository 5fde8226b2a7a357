package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
)

// execute applies command exactly once, unless ctx ends first, and brings the map up to its result.
func (c *Client) execute(ctx context.Context, command *controlpb.Command) (*controlpb.Result, error) {
	command.ClusterId = c.config.Identity.ClusterID()
	command.RequestId = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, c.requestOrigin), c.requestSequence.Add(1))
	if c.Map().Supports(release.CommandChecksums) {
		command.Checksum = command.ComputeChecksum()
	}
	result, err := callLeader(ctx, c, control.ExecuteMethod, command)
	if err != nil {
		return nil, err
	}
	if err := c.RequireMapVersion(ctx, result.MapVersion); err != nil {
		return nil, err
	}
	return result, control.ConvertResult(result)
}

func (c *Client) executeOnExtent(ctx context.Context, command *controlpb.Command) (*clusterpb.Extent, error) {
	result, err := c.execute(ctx, command)
	if err != nil {
		return nil, err
	}
	return result.Extents[0], nil
}

// AllocateExtents implements cluster.ExtentTable.
func (c *Client) AllocateExtents(ctx context.Context, request cluster.AllocationRequest) ([]*clusterpb.Extent, error) {
	result, err := c.execute(ctx, &controlpb.Command{Operation: &controlpb.Command_Allocate{Allocate: &controlpb.Allocation{
		WriterId: request.WriterID, Count: uint32(request.Count), UseReserve: request.UseReserve,
		PreferredGroupIds: request.PreferredGroups, AvoidedGroupIds: request.AvoidedGroups,
		RepackWidth: uint32(request.RepackWidth), NeedsHeadroom: request.NeedsHeadroom, OutputBytes: request.OutputBytes,
		Kind: uint32(request.Kind), OldestDataMs: request.OldestDataMs, IsSpare: request.IsSpare,
	}}})
	return result.GetExtents(), err
}

// SealExtent implements cluster.ExtentTable.
func (c *Client) SealExtent(ctx context.Context, seal cluster.Seal) (*clusterpb.Extent, error) {
	row := &clusterpb.Extent{Id: seal.ExtentID, Geometry: seal.Geometry, BlockCount: seal.BlockCount, HasProvisionalSeal: seal.IsProvisional, Unrecoverable: seal.MayBeLost}
	row.SetMissingSlots(seal.MissingSlots)
	row.SkippedShards = seal.SkippedShards
	return c.executeOnExtent(ctx, &controlpb.Command{Operation: &controlpb.Command_Seal{Seal: row}})
}

// RenewExtents implements cluster.ExtentTable.
func (c *Client) RenewExtents(ctx context.Context, writerID uint64, extentIDs []uint64) ([]*clusterpb.Extent, error) {
	renewal := &controlpb.Renewal{WriterId: writerID, ExtentIds: extentIDs}
	result, err := c.execute(ctx, &controlpb.Command{Operation: &controlpb.Command_Renew{Renew: renewal}})
	return result.GetExtents(), err
}

// UpdateExtent implements cluster.ExtentTable.
func (c *Client) UpdateExtent(ctx context.Context, row *clusterpb.Extent) (*clusterpb.Extent, error) {
	return c.executeOnExtent(ctx, &controlpb.Command{Operation: &controlpb.Command_Update{Update: row}})
}

// DeleteExtent implements cluster.ExtentTable.
func (c *Client) DeleteExtent(ctx context.Context, row *clusterpb.Extent) error {
	command := &controlpb.Command{Operation: &controlpb.Command_DeleteExtentId{DeleteExtentId: row.Id}}
	command.ExpectedQuarantinedMs = row.QuarantinedMs
	_, err := c.execute(ctx, command)
	return err
}

// GetExtent implements cluster.ExtentTable.
func (c *Client) GetExtent(ctx context.Context, extentID uint64) (*clusterpb.Extent, error) {
	rows, err := c.GetExtents(ctx, []uint64{extentID})
	if err != nil {
		return nil, err
	}
	if len(rows) == 0 {
		return nil, fmt.Errorf("extent %016x: %w", extentID, cluster.ErrExtentNotFound)
	}
	return rows[0], nil
}

// GetExtents implements cluster.ExtentTable.
func (c *Client) GetExtents(ctx context.Context, extentIDs []uint64) ([]*clusterpb.Extent, error) {
	var rows []*clusterpb.Extent
	for chunk := range slices.Chunk(extentIDs, control.MaxExtentsPerPage) {
		page, err := c.readExtents(ctx, &controlpb.ExtentsRequest{ExtentIds: chunk})
		if err != nil {
			return nil, err
		}
		rows = append(rows, page...)
	}
	return rows, nil
}

// ListExtents implements cluster.ExtentTable.
func (c *Client) ListExtents(ctx context.Context, query cluster.ExtentQuery) ([]*clusterpb.Extent, error) {
	var rows []*clusterpb.Extent
	for len(query.GroupIDs) > 0 && len(rows) < query.Limit {
		pageSize := min(query.Limit-len(rows), control.MaxExtentsPerPage)
		page, err := c.readExtents(ctx, &controlpb.ExtentsRequest{
			GroupIds: query.GroupIDs, Filter: uint32(query.Filter), AfterId: query.AfterID, Limit: uint32(pageSize),
		})
		if err != nil {
			return nil, err
		}
		if rows = append(rows, page...); len(page) < pageSize {
			break
		}
		query.AfterID = page[len(page)-1].Id
	}
	return rows, nil
}

func (c *Client) readExtents(ctx context.Context, request *controlpb.ExtentsRequest) ([]*clusterpb.Extent, error) {
	request.ClusterId = c.config.Identity.ClusterID()
	response, err := callLeader(ctx, c, control.ListExtentsMethod, request)
	if err != nil {
		return nil, err
	}
	return response.Extents, c.RequireMapVersion(ctx, response.MapVersion)
}

// CreateBucket is AddBucket for a bucket without a configuration.
func (c *Client) CreateBucket(ctx context.Context, name, owner string, tags ...*clusterpb.Tag) (*clusterpb.Bucket, error) {
	return c.AddBucket(ctx, &clusterpb.Bucket{Name: name, Owner: owner, Tags: tags})
}

// AddBucket implements cluster.BucketTable.
func (c *Client) AddBucket(ctx context.Context, bucket *clusterpb.Bucket) (*clusterpb.Bucket, error) {
	change := &clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{bucket.CloneVT()}}
	result, err := c.execute(ctx, &controlpb.Command{Operation: &controlpb.Command_ChangeMap{ChangeMap: change}})
	if err != nil {
		return nil, err
	}
	// Another client may have deleted the bucket already, and the map may have dropped it.
	return cmp.Or(c.Map().Buckets[result.CreatedBucketId], &clusterpb.Bucket{Id: result.CreatedBucketId, Name: bucket.Name, Owner: bucket.Owner, State: clusterpb.Bucket_DELETED}), nil
}

// MarkBucketDeleted implements cluster.BucketTable. A bucket that is already deleted is not an error.
func (c *Client) MarkBucketDeleted(ctx context.Context, bucketID uint64) error {
	return c.ChangeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		bucket := m.Buckets[bucketID].CloneVT()
		if bucket == nil {
			return nil, fmt.Errorf("delete bucket %d: %w", bucketID, cluster.ErrBucketNotFound)
		}
		if bucket.State == clusterpb.Bucket_DELETED {
			return nil, nil
		}
		bucket = cluster.CopyWithoutDocuments(bucket)
		bucket.State = clusterpb.Bucket_DELETED
		return &clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{bucket}}, nil
	})
}

// RestoreBucket makes a bucket that is unknown or deleted active, under Map.ChooseRestoredBucketName.
func (c *Client) RestoreBucket(ctx context.Context, bucketID uint64) error {
	_, err := c.execute(ctx, &controlpb.Command{Operation: &controlpb.Command_RestoreBucketId{RestoreBucketId: bucketID}})
	return err
}

// RevokeKeys revokes an access key, and all that were created at or after createdSince. It needs release.BulkRevocation.
func (c *Client) RevokeKeys(ctx context.Context, accessKeyID string, createdSince time.Time) error {
	revocation := &controlpb.Revocation{AccessKeyId: accessKeyID, CreatedSinceMs: createdSince.UnixMilli()}
	_, err := c.execute(ctx, &controlpb.Command{Operation: &controlpb.Command_RevokeKeys{RevokeKeys: revocation}})
	return err
}

// SetBucketCORS implements cluster.BucketTable.
func (c *Client) SetBucketCORS(ctx context.Context, bucketID uint64, corsXML []byte) error {
	_, err := c.ModifyBucket(ctx, bucketID, func(bucket *clusterpb.Bucket) { bucket.CorsXml = slices.Clone(corsXML) })
	return err
}

// ModifyBucket implements cluster.BucketTable.
func (c *Client) ModifyBucket(ctx context.Context, bucketID uint64, modify func(*clusterpb.Bucket)) (bucket *clusterpb.Bucket, err error) {
	err = c.ChangeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		bucket = m.Buckets[bucketID].CloneVT()
		if bucket == nil || bucket.State == clusterpb.Bucket_DELETED {
			return nil, fmt.Errorf("modify bucket %d: %w", bucketID, cluster.ErrBucketNotFound)
		}
		modify(bucket)
		if bucket.ObjectLock != nil && bucket.Versioning != clusterpb.Versioning_VERSIONING_ENABLED {
			return nil, fmt.Errorf("modify bucket %d: %w", bucketID, cluster.ErrObjectLockConflict)
		}
		return &clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{bucket}}, nil
	})
	return bucket, err
}

// LeaseRewrite sends request to the queue of the control leader. When it returns inputs, Map knows their groups.
func (c *Client) LeaseRewrite(ctx context.Context, request *controlpb.RewriteRequest) (*controlpb.RewriteLease, error) {
	request.ClusterId = c.config.Identity.ClusterID()
	lease, err := callLeader(ctx, c, control.LeaseRewriteMethod, request)
	if err != nil {
		return nil, err
	}
	return lease, c.RequireMapVersion(ctx, lease.MapVersion)
}

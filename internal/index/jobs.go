package index

import (
	"context"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// RecordPass stores pass in the range of startKey. The pass must have covered a span from startKey
// that was once a whole range. It needs release.RangeJobs.
func (c *Client) RecordPass(ctx context.Context, startKey []byte, pass *indexpb.CompletedPass) error {
	_, err := c.executeCommand(ctx, &indexpb.Mutation{Kind: indexpb.Mutation_RECORD_PASS, Key: startKey, Row: indexpb.EncodeRow(pass)})
	return err
}

// FindLeader returns the node that leads the range of indexKey.
func (c *Client) FindLeader(ctx context.Context, indexKey []byte) (nodeID uint32, err error) {
	result, err := c.read(ctx, &indexpb.Read{Kind: indexpb.Read_GET_EPOCH_FLOOR, Key: indexKey})
	return result.GetDetails().GetRoute().GetLeaderNodeId(), err
}

// UploadCursor is the position at which a scan of uploads continues.
type UploadCursor struct {
	// Key is an index key. It is empty at the end of the index.
	Key []byte
	// AfterUploadID, unless it is empty, skips the uploads of Key up to that one.
	AfterUploadID []byte
}

// ScanUploads is ScanVersions for the uploads whose index key has prefix.
func (c *Client) ScanUploads(ctx context.Context, prefix []byte, limit int, cursor UploadCursor) ([]*indexpb.ListedUpload, UploadCursor, error) {
	result, err := c.read(ctx, &indexpb.Read{Kind: indexpb.Read_LIST_UPLOADS, Key: cursor.Key, UploadId: cursor.AfterUploadID, Prefix: prefix, Limit: uint32(limit)})
	page := result.GetDetails().GetUploads()
	if len(page) < limit {
		return page, UploadCursor{Key: result.GetDetails().GetNextKey()}, err
	}
	last := page[len(page)-1]
	return page, UploadCursor{indexkey.Encode(indexkey.BucketID(prefix), last.Key), last.Upload.UploadId}, err
}

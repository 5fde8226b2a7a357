package index

import (
	"context"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// RaiseEpochFloor makes the ranges that own keys reject every later mutation below floor.
func (c *Client) RaiseEpochFloor(ctx context.Context, keys []Key, floor uint64) error {
	return c.visitKeyOwners(ctx, encodeSorted(keys), func(ctx context.Context, keys [][]byte) ([]byte, error) {
		return c.raiseRangeFloor(ctx, keys[0], floor)
	})
}

// RaiseEpochFloorEverywhere is RaiseEpochFloor for every range.
func (c *Client) RaiseEpochFloorEverywhere(ctx context.Context, floor uint64) error {
	return c.visitRanges(ctx, indexkey.Span{}, func(key []byte) *operation {
		return newReadOperation(&indexpb.Read{Kind: indexpb.Read_GET_EPOCH_FLOOR, Key: key})
	}, func(op *operation) *operation {
		if op.read == nil || op.result.Details.GetEpochFloor() >= floor {
			return nil
		}
		return &operation{key: op.key, mutation: &indexpb.Mutation{Kind: indexpb.Mutation_RAISE_EPOCH_FLOOR, Key: op.key, Epoch: floor}}
	})
}

// raiseRangeFloor returns the end of the range of key. It writes only if the floor is too low.
func (c *Client) raiseRangeFloor(ctx context.Context, key []byte, floor uint64) ([]byte, error) {
	result, err := c.read(ctx, &indexpb.Read{Kind: indexpb.Read_GET_EPOCH_FLOOR, Key: key})
	if err == nil && result.Details.GetEpochFloor() < floor {
		result, err = c.executeCommand(ctx, &indexpb.Mutation{Kind: indexpb.Mutation_RAISE_EPOCH_FLOOR, Key: key, Epoch: floor})
	}
	return result.GetDetails().GetNextKey(), err
}

// References is the locators of all rows of a key, and the range's epoch floor in the same snapshot.
type References struct {
	Locators   []*clusterpb.Locator
	EpochFloor uint64
	// IsEncrypted reports that there are Locators, and that the row of each is encrypted.
	IsEncrypted bool
}

// GetReferences returns one value per key, or an error. A deleted bucket is not an error. If
// extentIDs, which is sorted, is not empty, only the locators in those extents are returned. All
// locators of a key can exceed a message. Replicas in two sites agree on each value.
func (c *Client) GetReferences(ctx context.Context, keys []Key, extentIDs ...uint64) ([]References, error) {
	const maxConcurrentReads = 4096
	references := make([]References, 0, len(keys))
	for chunk := range slices.Chunk(keys, maxConcurrentReads) {
		operations := make([]*operation, len(chunk))
		for i, key := range chunk {
			read := &indexpb.Read{Kind: indexpb.Read_REFERENCES, Key: key.encode(), ExtentIds: extentIDs}
			operations[i] = &operation{key: read.Key, read: read}
		}
		if err := c.execute(ctx, operations...); err != nil {
			return nil, err
		}
		for _, op := range operations {
			if err := convertStatus(op.result.Status); err != nil {
				return nil, err
			}
			details := op.result.Details
			references = append(references, References{Locators: details.GetLocators(), EpochFloor: details.GetEpochFloor(), IsEncrypted: details.GetIsEncrypted()})
		}
	}
	return references, nil
}

// ScanReferences returns, in order, about limit keys that have rows, from cursor on, and the
// next cursor. The first cursor is nil, and so is the one after the last page. A page can be empty.
// If extentIDs, which is sorted, is not empty, the page has only the keys and locators that refer to those extents,
// and replicas in two sites agree on it.
func (c *Client) ScanReferences(ctx context.Context, cursor []byte, limit int, extentIDs ...uint64) (keys []*indexpb.KeyReferences, nextCursor []byte, err error) {
	result, err := c.read(ctx, &indexpb.Read{Kind: indexpb.Read_SCAN_REFERENCES, Key: cursor, Limit: uint32(limit), ExtentIds: extentIDs})
	if err != nil {
		return nil, nil, err
	}
	return result.Details.GetKeys(), result.Details.GetNextKey(), nil
}

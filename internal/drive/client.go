package drive

import (
	"context"

	"github.com/tristore/tristore/internal/buffer"
)

// Client calls the drives of any node. It is safe for concurrent use. It neither retries nor sets
// timeouts: every call ends with its context.
type Client struct{}

// Append writes blocks, which have their trailers, at firstBlock of the shard file, creating it if
// necessary. generation is the extent's group generation. It does not block. done is called exactly
// once, with nil after the blocks are synced; it must not block, and may run before Append returns.
// Appends to one file may be in flight together, and may leave gaps. blocks is a BlockSize-aligned
// part of owner, which Append retains for as long as it needs it.
func (c *Client) Append(ctx context.Context, class Class, shard Shard, generation uint64, firstBlock uint32, blocks []byte, owner *buffer.Buffer, done func(error)) {
	panic("unimplemented")
}

// WriteRepair writes and syncs blocks like Append, but ignores fences, may overwrite blocks and may use
// the reserve. The blocks must be those that the extent's writer computed.
func (c *Client) WriteRepair(ctx context.Context, class Class, shard Shard, firstBlock uint32, blocks []byte, owner *buffer.Buffer) error {
	panic("unimplemented")
}

// Read returns blockCount verified blocks with their trailers, or ErrCorrupt or ErrAbsent unless all
// are valid. The caller releases the buffer. ClassClient reads may come from the page cache.
func (c *Client) Read(ctx context.Context, class Class, shard Shard, firstBlock, blockCount uint32) (*buffer.Buffer, error) {
	panic("unimplemented")
}

// ReadAvailable reads blockCount blocks from the medium and returns them with their states. Absent and
// corrupt blocks, and a missing file, are not errors; such blocks have undefined contents.
func (c *Client) ReadAvailable(ctx context.Context, class Class, shard Shard, firstBlock, blockCount uint32) (*buffer.Buffer, BlockStates, error) {
	panic("unimplemented")
}

// Verify is ReadAvailable without the transfer of the blocks.
func (c *Client) Verify(ctx context.Context, class Class, shard Shard, firstBlock, blockCount uint32) (BlockStates, error) {
	panic("unimplemented")
}

// FenceExtent durably rejects all further appends to the extent on that drive, also if it has no file
// yet. It waits for appends in progress, syncs the file and returns its length as ShardFile.BlockCount
// defines it, or zero. generation is the extent's group generation.
func (c *Client) FenceExtent(ctx context.Context, shard Shard, generation uint64) (blockCount uint32, err error) {
	panic("unimplemented")
}

// FenceGroup durably rejects all further appends to the group's extents with a generation below
// generation on that drive, and waits for appends in progress.
func (c *Client) FenceGroup(ctx context.Context, address Address, groupID uint32, generation uint64) error {
	panic("unimplemented")
}

// Trim releases the space after the first blockCount blocks, the length that control recorded in the
// seal. It never extends a file, deletes it if blockCount is zero, and succeeds if there is none.
func (c *Client) Trim(ctx context.Context, shard Shard, blockCount uint32) error {
	panic("unimplemented")
}

// Delete removes the shard file. It succeeds if there is none.
func (c *Client) Delete(ctx context.Context, shard Shard) error {
	panic("unimplemented")
}

// ListShardFiles returns the drive's shard files of one group, ordered by extent ID and slot.
func (c *Client) ListShardFiles(ctx context.Context, address Address, groupID uint32) ([]ShardFile, error) {
	panic("unimplemented")
}

// ListGroups returns the groups of which the drive may have shard files.
func (c *Client) ListGroups(ctx context.Context, address Address) ([]uint32, error) {
	panic("unimplemented")
}

package drive

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive/drivepb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/rpc"
)

// maxSharedRequestBlocks bounds the time for which client traffic waits behind one request of a split transfer.
// It exceeds the units of the wide codes, because each further request costs a seek.
const maxSharedRequestBlocks = 160

// Client calls the drives of any node. It is safe for concurrent use. It neither retries nor sets
// default timeouts.
type Client struct {
	transport         *rpc.Transport
	grant             *rpc.Grant // Released by the next transfer. May be nil.
	prefersLatency    bool
	margin            uint32
	minBytesPerSecond uint64
	// minRepackRate is shared with the copies of the client.
	minRepackRate *atomic.Uint64
}

// NewClient returns a client that calls through transport.
func NewClient(transport *rpc.Transport) *Client {
	return &Client{transport: transport, minRepackRate: new(atomic.Uint64)}
}

// WithMargin returns a client for the rebuild of an extent with that margin. Links and drives serve lower margins first.
func (c *Client) WithMargin(margin int) *Client {
	modified := *c
	modified.margin = uint32(max(margin, 0))
	return &modified
}

// WithMinRate returns a client whose background transfers with each site keep that rate on a saturated link.
func (c *Client) WithMinRate(bytesPerSecond uint64) *Client {
	modified := *c
	modified.minBytesPerSecond = bytesPerSecond
	return &modified
}

// SetMinRepackRate is WithMinRate for the later transfers of ClassRepack, by c and all its copies.
func (c *Client) SetMinRepackRate(bytesPerSecond uint64) { c.minRepackRate.Store(bytesPerSecond) }

// MinRate returns the argument of WithMinRate.
func (c *Client) MinRate() uint64 { return c.minBytesPerSecond }

// WithLatencyPreference returns a client whose appends are answered a fraction of a millisecond sooner, and cost
// the storage node more processor time (journal/photo-put-regression.md).
func (c *Client) WithLatencyPreference() *Client {
	modified := *c
	modified.prefersLatency = true
	return &modified
}

// Scheduler returns the scheduler of the node's link.
func (c *Client) Scheduler() *rpc.Scheduler { return c.transport.Scheduler() }

// WaitForLink waits until blockCount blocks of shard may be transferred, for an operation that began at startTime.
// With ClassClient they belong to a large object. The caller makes exactly one Append or read with the returned
// client, and starts its timeout only now. The error is that of ctx.
func (c *Client) WaitForLink(ctx context.Context, startTime time.Time, class Class, direction rpc.Direction, shard Shard, blockCount uint32) (*Client, error) {
	grant, err := c.AcquireLink(ctx, startTime, class, direction, shard, int(blockCount)*BlockSize)
	if err != nil {
		return nil, err
	}
	scheduled := *c
	scheduled.grant = grant
	return &scheduled, nil
}

// AcquireLink is WaitForLink for another call to the node of shard. The caller ends the grant, which may be nil.
func (c *Client) AcquireLink(ctx context.Context, startTime time.Time, class Class, direction rpc.Direction, shard Shard, byteCount int) (*rpc.Grant, error) {
	if shard.NodeID == c.transport.NodeID() && class != ClassClient {
		return nil, nil // The link is not used, and the drive's scheduler limits the class.
	}
	minBytesPerSecond := c.minBytesPerSecond
	if class == ClassRepack {
		minBytesPerSecond = c.minRepackRate.Load()
	}
	return c.Scheduler().Acquire(ctx, rpc.Transfer{
		Priority: class.LinkPriority(), Direction: direction, Site: erasure.SlotSite(shard.Slot), NodeID: shard.NodeID,
		ByteCount: byteCount, Deadline: startTime.Add(class.computeLinkTimeout(c.margin)), MinBytesPerSecond: minBytesPerSecond,
	})
}

// SplitTransfer returns the block counts of the requests that transfer blockCount consecutive blocks.
// There is one request unless the node has clients.
func (c *Client) SplitTransfer(blockCount uint32) []uint32 {
	if !c.Scheduler().HasClients() || blockCount <= maxSharedRequestBlocks {
		return []uint32{blockCount}
	}
	blockCounts := make([]uint32, (blockCount+maxSharedRequestBlocks-1)/maxSharedRequestBlocks)
	for index := range blockCounts {
		blockCounts[index] = blockCount / uint32(len(blockCounts)-index)
		blockCount -= blockCounts[index]
	}
	return blockCounts
}

// IsReachable is a cheap hint that the node answers calls.
func (c *Client) IsReachable(nodeID uint32) bool { return c.transport.IsReachable(nodeID) }

// Connect starts to open the connection for client I/O to the node, unless it exists. It does not block.
func (c *Client) Connect(nodeID uint32) { c.transport.Connect(nodeID, ClassClient.Lane()) }

// WarmUp is rpc.Transport.WarmUp for that connection.
func (c *Client) WarmUp(nodeID uint32) bool { return c.transport.WarmUp(nodeID, ClassClient.Lane()) }

func newShardRequest(class Class, shard Shard, firstBlock, blockCount uint32) *drivepb.ShardRequest {
	return &drivepb.ShardRequest{
		DriveId: shard.DriveID, ExtentId: shard.ExtentID, Slot: uint32(shard.Slot),
		Class: uint32(class), FirstBlock: firstBlock, BlockCount: blockCount,
	}
}

// recordRequest tells the scheduler of transport about a request of a client. The appends of the change log
// have ClassClient too, but continue in an idle cluster.
func recordRequest(transport *rpc.Transport, class Class, extentID uint64) {
	if class == ClassClient && !cluster.IsRecoveryExtent(extentID) {
		transport.Scheduler().RecordClientRequest()
	}
}

func decodeDriveTime(response *drivepb.BlockStates) time.Duration {
	return time.Duration(response.GetDriveTimeUs()) * time.Microsecond
}

func annotateError(shard Shard, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%v: %w", shard, err)
}

// Append writes blocks, which have their trailers, at firstBlock of the shard file, creating it if
// necessary. generation is the extent's group generation. It does not block. done is called exactly
// once, with nil after the blocks are synced; it must not block, and never runs on the calling
// goroutine. Appends to one file may be in flight together, and may leave gaps. Append retains the
// buffer of blocks for as long as it needs it.
//
// syncedEnd is the end of the blocks that the drive acknowledged last for this file, or zero. The result is ErrAbsent
// if the file has lost synced blocks. A write after them would hide that loss from the inventory.
func (c *Client) Append(class Class, shard Shard, generation uint64, firstBlock, syncedEnd uint32, blocks rpc.Payload, timeout time.Duration, done func(error)) {
	c.AppendTimed(class, shard, generation, firstBlock, syncedEnd, blocks, timeout, func(_ time.Duration, err error) { done(err) })
}

// AppendTimed is Append that can be withdrawn, and that passes the time at the drive to done. That time
// is zero if the node runs release 0.4.0.
func (c *Client) AppendTimed(
	class Class, shard Shard, generation uint64, firstBlock, syncedEnd uint32, blocks rpc.Payload, timeout time.Duration,
	done func(driveTime time.Duration, err error),
) rpc.AsyncCall {
	recordRequest(c.transport, class, shard.ExtentID)
	request := newShardRequest(class, shard, firstBlock, syncedEnd)
	request.Generation = generation
	request.PrefersLatency = c.prefersLatency
	method := appendMethod
	if cluster.IsRecoveryExtent(shard.ExtentID) {
		method = appendRecoveryMethod
	}
	return method.CallAsync(c.transport, shard.NodeID, class.Lane(), request, blocks, timeout, func(response *drivepb.BlockStates, _ rpc.Payload, err error) {
		driveTime := decodeDriveTime(response)
		c.grant.Release(driveTime, err)
		done(driveTime, annotateError(shard, err))
	})
}

// WriteRepair writes and syncs blocks like Append, but ignores fences, may overwrite blocks and may use
// the reserve. The blocks must be those that the extent's writer computed.
func (c *Client) WriteRepair(ctx context.Context, class Class, shard Shard, firstBlock uint32, blocks rpc.Payload) error {
	return c.ContinueRepair(ctx, class, shard, firstBlock, 0, blocks)
}

// ContinueRepair is WriteRepair with the syncedEnd of Append.
func (c *Client) ContinueRepair(ctx context.Context, class Class, shard Shard, firstBlock, syncedEnd uint32, blocks rpc.Payload) error {
	request := newShardRequest(class, shard, firstBlock, syncedEnd)
	request.Margin = c.margin
	_, _, err := writeRepairMethod.CallWithPayload(ctx, c.transport, shard.NodeID, class.Lane(), request, blocks)
	return annotateError(shard, err)
}

// Read returns blockCount verified blocks with their trailers, or ErrCorrupt or ErrAbsent unless all
// are valid. The caller releases the buffer, which it owns. ClassClient reads may come from the page cache.
func (c *Client) Read(ctx context.Context, class Class, shard Shard, firstBlock, blockCount uint32) (*buffer.Buffer, error) {
	recordRequest(c.transport, class, shard.ExtentID)
	if c.needsDriveTime(class) {
		return c.readWithDriveTime(ctx, shard, newShardRequest(class, shard, firstBlock, blockCount))
	}
	response, payload, err := readMethod.CallWithPayload(ctx, c.transport, shard.NodeID, class.Lane(), newShardRequest(class, shard, firstBlock, blockCount), rpc.Payload{})
	c.grant.Release(decodeDriveTime(response), err)
	return checkReadResult(shard, blockCount, payload, err)
}

// needsDriveTime reports whether a request waits for its class's share of the drive, which is no delay of the link.
func (c *Client) needsDriveTime(class Class) bool {
	return c.grant != nil && class != ClassClient
}

// readWithDriveTime is Read through ReadAvailable, whose response has the time at the drive.
func (c *Client) readWithDriveTime(ctx context.Context, shard Shard, request *drivepb.ShardRequest) (*buffer.Buffer, error) {
	blocks, states, _, err := c.sendReadAvailable(ctx, shard, request)
	if err == nil && !states.AllValid() {
		blocks.Release()
		return nil, annotateError(shard, states.Err(request.FirstBlock))
	}
	return blocks, err
}

// ReadAsync is Read without blocking. done is called exactly once; it must not block, and never runs on
// the calling goroutine. The result is the argument of CancelRead.
func (c *Client) ReadAsync(class Class, shard Shard, firstBlock, blockCount uint32, timeout time.Duration, done func(*buffer.Buffer, error)) (readID uint64) {
	recordRequest(c.transport, class, shard.ExtentID)
	request := newShardRequest(class, shard, firstBlock, blockCount)
	request.ReadId = rand.Uint64()
	if c.needsDriveTime(class) {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), timeout)
			defer cancel()
			done(c.readWithDriveTime(ctx, shard, request))
		}()
		return request.ReadId
	}
	readMethod.CallAsync(c.transport, shard.NodeID, class.Lane(), request, rpc.Payload{}, timeout, func(response *drivepb.BlockStates, payload rpc.Payload, err error) {
		c.grant.Release(decodeDriveTime(response), err)
		done(checkReadResult(shard, blockCount, payload, err))
	})
	return request.ReadId
}

// CancelRead asks the drive not to start a read of ReadAsync, which then fails with ErrCancelled. It does not block. A read
// that has started completes, and so does any read if the message is lost.
func (c *Client) CancelRead(class Class, shard Shard, readID uint64) {
	request := newShardRequest(class, shard, 0, 0)
	request.ReadId = readID
	_ = cancelReadMethod.Send(c.transport, shard.NodeID, class.Lane(), request, rpc.Payload{})
}

func checkReadResult(shard Shard, blockCount uint32, payload rpc.Payload, err error) (*buffer.Buffer, error) {
	if err == nil && len(payload.Bytes) != int(blockCount)*BlockSize {
		payload.Release()
		return nil, fmt.Errorf("%v: received %d bytes, expected %d blocks", shard, len(payload.Bytes), blockCount)
	}
	return payload.Buffer, annotateError(shard, err)
}

// ReadAvailable reads blockCount blocks from the medium and returns them with their states. Absent and
// corrupt blocks, and a missing file, are not errors; such blocks have undefined contents.
func (c *Client) ReadAvailable(ctx context.Context, class Class, shard Shard, firstBlock, blockCount uint32) (*buffer.Buffer, BlockStates, error) {
	blocks, states, _, err := c.ReadTimed(ctx, class, shard, firstBlock, blockCount)
	return blocks, states, err
}

// ReadTimed is ReadAvailable that also returns the duration of the call without its time at the drive.
func (c *Client) ReadTimed(ctx context.Context, class Class, shard Shard, firstBlock, blockCount uint32) (*buffer.Buffer, BlockStates, time.Duration, error) {
	return c.sendReadAvailable(ctx, shard, newShardRequest(class, shard, firstBlock, blockCount))
}

func (c *Client) sendReadAvailable(ctx context.Context, shard Shard, request *drivepb.ShardRequest) (*buffer.Buffer, BlockStates, time.Duration, error) {
	startTime, blockCount := time.Now(), request.BlockCount
	request.Margin = c.margin
	response, payload, err := readAvailableMethod.CallWithPayload(ctx, c.transport, shard.NodeID, Class(request.Class).Lane(), request, rpc.Payload{})
	c.grant.Release(decodeDriveTime(response), err)
	if err == nil && (len(payload.Bytes) != int(blockCount)*BlockSize || len(response.States) != int(blockCount)) {
		payload.Release()
		return nil, nil, 0, fmt.Errorf("%v: received %d bytes and %d states, expected %d blocks", shard, len(payload.Bytes), len(response.States), blockCount)
	}
	transferDuration := time.Since(startTime) - decodeDriveTime(response)
	return payload.Buffer, response.GetStates(), transferDuration, annotateError(shard, err)
}

// Verify is ReadAvailable without the transfer of the blocks.
func (c *Client) Verify(ctx context.Context, class Class, shard Shard, firstBlock, blockCount uint32) (BlockStates, error) {
	response, err := verifyMethod.Call(ctx, c.transport, shard.NodeID, class.Lane(), newShardRequest(class, shard, firstBlock, blockCount))
	if err == nil && len(response.States) != int(blockCount) {
		return nil, fmt.Errorf("%v: received %d states, expected %d", shard, len(response.States), blockCount)
	}
	return response.GetStates(), annotateError(shard, err)
}

// VerifyAndFold is Verify that also returns the XOR of the blocks' payloads. The erasure code is linear,
// so the folds of the same valid blocks in all slots form a code word.
func (c *Client) VerifyAndFold(ctx context.Context, class Class, shard Shard, firstBlock, blockCount uint32) (states BlockStates, fold []byte, err error) {
	response, payload, err := verifyAndFoldMethod.CallWithPayload(ctx, c.transport, shard.NodeID, class.Lane(), newShardRequest(class, shard, firstBlock, blockCount), rpc.Payload{})
	defer payload.Release()
	if err == nil && (len(payload.Bytes) != BlockPayloadSize || len(response.States) != int(blockCount)) {
		return nil, nil, fmt.Errorf("%v: received a fold of %d bytes and %d states, expected %d blocks", shard, len(payload.Bytes), len(response.States), blockCount)
	}
	return response.GetStates(), bytes.Clone(payload.Bytes), annotateError(shard, err)
}

// FenceExtent durably rejects all further appends to the extent on that drive, also if it has no file
// yet. It waits for appends in progress, syncs the file and returns its length as ShardFile.BlockCount
// defines it, or zero. generation is the extent's group generation.
func (c *Client) FenceExtent(ctx context.Context, shard Shard, generation uint64) (blockCount uint32, err error) {
	request := newShardRequest(ClassClient, shard, 0, 0)
	request.Generation = generation
	response, err := fenceExtentMethod.Call(ctx, c.transport, shard.NodeID, rpc.LaneData, request)
	return response.GetBlockCount(), annotateError(shard, err)
}

// FenceGroup durably rejects all further appends to the group's extents with a generation below
// generation on that drive, and waits for appends in progress.
func (c *Client) FenceGroup(ctx context.Context, address Address, groupID uint32, generation uint64) error {
	_, err := fenceGroupMethod.Call(ctx, c.transport, address.NodeID, rpc.LaneData, &drivepb.GroupRequest{DriveId: address.DriveID, GroupId: groupID, Generation: generation})
	return err
}

// FenceGroupInMap is FenceGroup for a generation that control has committed. The node's map then enforces the
// fence too, so it survives a rollback of the drive.
func (c *Client) FenceGroupInMap(ctx context.Context, address Address, groupID uint32, generation uint64) error {
	request := &drivepb.GroupRequest{DriveId: address.DriveID, GroupId: groupID, Generation: generation, RequiresMap: true}
	_, err := fenceGroupMethod.Call(ctx, c.transport, address.NodeID, rpc.LaneData, request)
	return err
}

// Trim releases the space after the first blockCount blocks, the length that control recorded in the
// seal. It never extends a file, deletes it if blockCount is zero, and succeeds if there is none.
func (c *Client) Trim(ctx context.Context, shard Shard, blockCount uint32) error {
	_, err := trimMethod.Call(ctx, c.transport, shard.NodeID, rpc.LaneData, newShardRequest(ClassClient, shard, 0, blockCount))
	return annotateError(shard, err)
}

// Delete removes the shard file. It succeeds if there is none.
func (c *Client) Delete(ctx context.Context, shard Shard) error {
	return c.Trim(ctx, shard, 0)
}

// DeleteStale removes a shard file that the drive need not hold at the given group generation. It fails
// with ErrFenced if the drive has a later group fence, because the drive may have rejoined the group.
func (c *Client) DeleteStale(ctx context.Context, shard Shard, generation uint64) error {
	request := newShardRequest(ClassRepair, shard, 0, 0)
	request.Generation = generation
	_, err := trimMethod.Call(ctx, c.transport, shard.NodeID, rpc.LaneRepair, request)
	return annotateError(shard, err)
}

// Sync makes the file durable, including blocks that a crashed process wrote and did not sync. It
// returns the file's length as ShardFile.BlockCount defines it, or zero if there is no file.
func (c *Client) Sync(ctx context.Context, shard Shard) (blockCount uint32, err error) {
	response, err := syncMethod.Call(ctx, c.transport, shard.NodeID, rpc.LaneRepair, newShardRequest(ClassRepair, shard, 0, 0))
	return response.GetBlockCount(), annotateError(shard, err)
}

// ListShardFiles returns the drive's shard files of one group, ordered by extent ID and slot.
func (c *Client) ListShardFiles(ctx context.Context, address Address, groupID uint32) ([]ShardFile, error) {
	files, _, err := c.ListGroupFiles(ctx, address, groupID)
	return files, err
}

// ListGroupFiles is ListShardFiles that also returns the extents of which the drive has a tombstone.
func (c *Client) ListGroupFiles(ctx context.Context, address Address, groupID uint32) (files []ShardFile, tombstones []Tombstone, err error) {
	response, err := listShardFilesMethod.Call(ctx, c.transport, address.NodeID, rpc.LaneRepair, &drivepb.GroupRequest{DriveId: address.DriveID, GroupId: groupID})
	for _, file := range response.GetFiles() {
		files = append(files, ShardFile{ExtentID: file.ExtentId, Slot: int(file.Slot), BlockCount: file.BlockCount})
	}
	return files, decodeTombstones(response), err
}

// ListGroups returns the groups of which the drive may have shard files.
func (c *Client) ListGroups(ctx context.Context, address Address) ([]uint32, error) {
	response, err := listGroupsMethod.Call(ctx, c.transport, address.NodeID, rpc.LaneRepair, &drivepb.GroupRequest{DriveId: address.DriveID})
	return response.GetGroupIds(), err
}

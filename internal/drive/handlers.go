package drive

import (
	"context"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/drive/drivepb"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/rpc"
)

var (
	appendMethod         = rpc.NewMethod[drivepb.ShardRequest, drivepb.BlockStates](400, "drive.Append", rpc.GatewayNodes|rpc.StorageNodes)
	writeRepairMethod    = rpc.NewMethod[drivepb.ShardRequest, rpc.Empty](401, "drive.WriteRepair", rpc.StorageNodes)
	readMethod           = rpc.NewMethod[drivepb.ShardRequest, drivepb.BlockStates](402, "drive.Read", rpc.GatewayNodes|rpc.StorageNodes|rpc.ControlNodes)
	readAvailableMethod  = rpc.NewMethod[drivepb.ShardRequest, drivepb.BlockStates](403, "drive.ReadAvailable", rpc.GatewayNodes|rpc.StorageNodes|rpc.ControlNodes)
	verifyMethod         = rpc.NewMethod[drivepb.ShardRequest, drivepb.BlockStates](404, "drive.Verify", rpc.GatewayNodes|rpc.StorageNodes|rpc.ControlNodes)
	fenceExtentMethod    = rpc.NewMethod[drivepb.ShardRequest, drivepb.FileLength](405, "drive.FenceExtent", rpc.StorageNodes)
	fenceGroupMethod     = rpc.NewMethod[drivepb.GroupRequest, rpc.Empty](406, "drive.FenceGroup", rpc.StorageNodes|rpc.ControlNodes)
	trimMethod           = rpc.NewMethod[drivepb.ShardRequest, rpc.Empty](407, "drive.Trim", rpc.StorageNodes)
	listShardFilesMethod = rpc.NewMethod[drivepb.GroupRequest, drivepb.ShardFileList](408, "drive.ListShardFiles", rpc.StorageNodes)
	listGroupsMethod     = rpc.NewMethod[drivepb.GroupRequest, drivepb.GroupList](409, "drive.ListGroups", rpc.StorageNodes)
	appendRecoveryMethod = rpc.NewMethod[drivepb.ShardRequest, drivepb.BlockStates](420, "drive.AppendRecovery", rpc.IndexNodes|rpc.ControlNodes)
	syncMethod           = rpc.NewMethod[drivepb.ShardRequest, drivepb.FileLength](410, "drive.Sync", rpc.StorageNodes)
	cancelReadMethod     = rpc.NewMethod[drivepb.ShardRequest, rpc.Empty](419, "drive.CancelRead", rpc.GatewayNodes|rpc.StorageNodes|rpc.ControlNodes)
	verifyAndFoldMethod  = rpc.NewMethod[drivepb.ShardRequest, drivepb.BlockStates](450, "drive.VerifyAndFold", rpc.StorageNodes)
)

// shardCall is a validated ShardRequest.
type shardCall struct {
	*drivepb.ShardRequest
	drive  *drive
	key    fileKey
	class  Class
	blocks []byte
}

func (s *Service) resolveShardCall(request *drivepb.ShardRequest, payload rpc.Payload) (shardCall, error) {
	if request.Class >= uint32(classCount) || request.Slot >= erasure.MaxWidth {
		return shardCall{}, fmt.Errorf("%w: class %d, slot %d", ErrInvalidRequest, request.Class, request.Slot)
	}
	recordRequest(s.config.Transport, Class(request.Class), request.ExtentId)
	target, err := s.findDrive(request.DriveId)
	return shardCall{request, target, fileKey{request.ExtentId, int(request.Slot)}, Class(request.Class), payload.Bytes}, err
}

func handleShardMethod[Response rpc.Message](
	s *Service, method rpc.Method[*drivepb.ShardRequest, Response], handler func(context.Context, shardCall) (Response, rpc.Payload, error),
) {
	method.HandleWithPayload(s.config.Transport, func(ctx context.Context, request *drivepb.ShardRequest, payload rpc.Payload) (response Response, _ rpc.Payload, _ error) {
		call, err := s.resolveShardCall(request, payload)
		if err != nil {
			return response, rpc.Payload{}, err
		}
		if request.Margin != 0 {
			ctx = context.WithValue(ctx, marginKey{}, request.Margin)
		}
		return handler(ctx, call)
	})
}

func handleGroupMethod[Response rpc.Message](
	s *Service, method rpc.Method[*drivepb.GroupRequest, Response], handler func(context.Context, *drive, *drivepb.GroupRequest) (Response, error),
) {
	method.Handle(s.config.Transport, func(ctx context.Context, request *drivepb.GroupRequest) (response Response, _ error) {
		target, err := s.findDrive(request.DriveId)
		if err != nil {
			return response, err
		}
		return handler(ctx, target, request)
	})
}

func (s *Service) registerHandlers() {
	appendMethod.HandleInline(s.config.Transport, s.handleAppend)
	appendRecoveryMethod.HandleInline(s.config.Transport, s.handleRecoveryAppend)
	handleShardMethod(s, readMethod, handleRead)
	cancelReadMethod.HandleInline(s.config.Transport, s.handleCancelRead)
	handleShardMethod(s, readAvailableMethod, handleReadAvailable)
	handleShardMethod(s, verifyMethod, func(ctx context.Context, call shardCall) (*drivepb.BlockStates, rpc.Payload, error) {
		states, payload, err := handleReadAvailable(ctx, call)
		payload.Release()
		return states, rpc.Payload{}, err
	})
	handleShardMethod(s, verifyAndFoldMethod, func(ctx context.Context, call shardCall) (*drivepb.BlockStates, rpc.Payload, error) {
		states, payload, err := handleReadAvailable(ctx, call)
		defer payload.Release()
		return states, rpc.Payload{Bytes: FoldBlocks(payload.Bytes)}, err
	})
	handleShardMethod(s, writeRepairMethod, func(ctx context.Context, call shardCall) (*rpc.Empty, rpc.Payload, error) {
		return &rpc.Empty{}, rpc.Payload{}, call.drive.writeRepair(ctx, call.class, call.key, call.FirstBlock, call.BlockCount, call.blocks)
	})
	handleShardMethod(s, fenceExtentMethod, func(_ context.Context, call shardCall) (*drivepb.FileLength, rpc.Payload, error) {
		blockCount, err := call.drive.fenceExtent(call.key, call.Generation)
		return &drivepb.FileLength{BlockCount: blockCount}, rpc.Payload{}, err
	})
	handleShardMethod(s, syncMethod, func(_ context.Context, call shardCall) (*drivepb.FileLength, rpc.Payload, error) {
		blockCount, err := call.drive.sync(call.key)
		return &drivepb.FileLength{BlockCount: blockCount}, rpc.Payload{}, err
	})
	handleShardMethod(s, trimMethod, func(_ context.Context, call shardCall) (*rpc.Empty, rpc.Payload, error) {
		if err := s.checkMapGeneration(call.key.groupID(), call.Generation); err != nil && call.Generation != 0 {
			return nil, rpc.Payload{}, err
		}
		if call.IsExtentDeleted {
			call.drive.recordExtentDeletion(call.ExtentId)
		}
		return &rpc.Empty{}, rpc.Payload{}, call.drive.trim(call.key, call.BlockCount, call.Generation)
	})
	fenceGroupMethod.Handle(s.config.Transport, s.handleFenceGroup)
	handleGroupMethod(s, listShardFilesMethod, func(ctx context.Context, target *drive, request *drivepb.GroupRequest) (*drivepb.ShardFileList, error) {
		return target.listShardFiles(ctx, request.GroupId)
	})
	s.registerTombstoneHandlers()
	s.registerLinkProbe()
	handleGroupMethod(s, listGroupsMethod, func(_ context.Context, target *drive, _ *drivepb.GroupRequest) (*drivepb.GroupList, error) {
		groupIDs, err := target.listGroups()
		return &drivepb.GroupList{GroupIds: groupIDs}, err
	})
}

// handleRecoveryAppend keeps the index and control roles from writing to the extents of objects.
func (s *Service) handleRecoveryAppend(request *drivepb.ShardRequest, serverCall rpc.ServerCall[*drivepb.BlockStates]) {
	if err := checkRecoveryExtent(request.ExtentId); err != nil {
		serverCall.Payload.Release()
		serverCall.Fail(err)
		return
	}
	s.handleAppend(request, serverCall)
}

// handleAppend runs on the connection's goroutine. It hands the receive buffer to the file's queue.
func (s *Service) handleAppend(request *drivepb.ShardRequest, serverCall rpc.ServerCall[*drivepb.BlockStates]) {
	startTime := time.Now()
	done := func(err error) {
		serverCall.Payload.Release()
		if err != nil {
			serverCall.Fail(err)
		} else {
			serverCall.Reply(&drivepb.BlockStates{DriveTimeUs: measureDriveTimeUs(startTime)})
		}
	}
	call, err := s.resolveShardCall(request, serverCall.Payload)
	if err == nil {
		err = s.checkMapGeneration(call.key.groupID(), call.Generation)
	}
	if err != nil {
		done(err)
		return
	}
	if groupID := call.key.groupID(); s.config.Source.Map().Groups[groupID] == nil {
		s.learnGroup(groupID, func() { s.handleAppend(request, serverCall) }, done)
		return
	}
	call.drive.submitWrite(call.key, call.Generation, operation{
		class: call.class, firstBlock: call.FirstBlock, syncedEnd: call.BlockCount, blocks: call.blocks, prefersLatency: call.PrefersLatency, done: done,
	})
}

func handleRead(ctx context.Context, call shardCall) (*drivepb.BlockStates, rpc.Payload, error) {
	startTime := time.Now()
	allowCache := call.class == ClassClient && call.drive.readHistory.recordRead(call.key, call.FirstBlock)
	blocks, states, err := call.drive.read(ctx, call.class, call.ReadId, call.key, call.FirstBlock, call.BlockCount, allowCache)
	if err == nil {
		err = states.Err(call.FirstBlock)
	}
	if err != nil {
		blocks.Release()
		return nil, rpc.Payload{}, err
	}
	return &drivepb.BlockStates{DriveTimeUs: measureDriveTimeUs(startTime)}, rpc.Payload{Buffer: blocks, Bytes: blocks.Bytes}, nil
}

// measureDriveTimeUs returns at least 1, because a client takes zero as unknown.
func measureDriveTimeUs(startTime time.Time) uint64 {
	return uint64(max(time.Since(startTime).Microseconds(), 1))
}

// handleCancelRead ignores a read that is not in the queue, because the sender accepts either outcome.
func (s *Service) handleCancelRead(request *drivepb.ShardRequest, call rpc.ServerCall[*rpc.Empty]) {
	call.Payload.Release()
	if resolved, err := s.resolveShardCall(request, rpc.Payload{}); err == nil {
		resolved.drive.scheduler.cancelRead(resolved.class, request.ReadId)
	}
	call.Reply(&rpc.Empty{})
}

func handleReadAvailable(ctx context.Context, call shardCall) (*drivepb.BlockStates, rpc.Payload, error) {
	startTime := time.Now()
	blocks, states, err := call.drive.read(ctx, call.class, call.ReadId, call.key, call.FirstBlock, call.BlockCount, false)
	if err != nil {
		return nil, rpc.Payload{}, err
	}
	response := &drivepb.BlockStates{States: states, DriveTimeUs: measureDriveTimeUs(startTime)}
	return response, rpc.Payload{Buffer: blocks, Bytes: blocks.Bytes}, nil
}

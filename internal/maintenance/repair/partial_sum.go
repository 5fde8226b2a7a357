package repair

import (
	"context"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/maintenance/repair/repairpb"
	"github.com/tristore/tristore/internal/rpc"
)

// handlePartialSum combines a subset of the sources: those in this node's site, or the two of a relayed triple.
func (s *Service) handlePartialSum(ctx context.Context, request *repairpb.PartialSumRequest, _ rpc.Payload) (*repairpb.PartialSumResponse, rpc.Payload, error) {
	t, err := s.parseTarget(request.Target)
	if err != nil {
		return nil, rpc.Payload{}, err
	}
	if sumCount := 1 + request.SecondarySlots().Count(); request.BlockCount > windowBlocks || sumCount > 1+maxSecondarySlots {
		return nil, rpc.Payload{}, fmt.Errorf("%d partial sums of %d blocks, expected at most %d of %d", sumCount, request.BlockCount, 1+maxSecondarySlots, windowBlocks)
	}
	for slot := range request.SubsetSlots().OutsideSite(t.site).All() {
		if t.drives.Scheduler().IsSiteCongested(erasure.SlotSite(slot)) {
			return nil, rpc.Payload{}, fmt.Errorf("relay slot %d: the link from its site is congested", slot)
		}
	}
	if err := s.partialSumLimit.acquire(ctx, t.Priority); err != nil {
		return nil, rpc.Payload{}, err
	}
	defer s.partialSumLimit.release()
	response, sums, err := t.computePartialSums(ctx, request)
	if request.StoresSum && err == nil && sums.Buffer != nil {
		if response.SumId = s.sums.storeSum(sums); response.SumId != 0 {
			return response, rpc.Payload{}, nil
		}
	}
	return response, sums, err
}

// computePartialSums reads the request's subset of the sources, and returns their sum for each of its slots.
func (t *target) computePartialSums(ctx context.Context, request *repairpb.PartialSumRequest) (*repairpb.PartialSumResponse, rpc.Payload, error) {
	subset := request.SubsetSlots()
	failed, shards := subset, make([][]byte, t.geometry.Width())
	buffers, latenciesMs := t.readSources(ctx, subset, request.FirstBlock, request.BlockCount)
	for slot, blocks := range buffers {
		if blocks != nil {
			defer blocks.Release()
			failed, shards[slot] = failed.Without(slot), blocks.Bytes
		}
	}
	response, sumBytes := &repairpb.PartialSumResponse{ReadLatenciesMs: latenciesMs}, int(request.BlockCount)*drive.BlockSize
	t.countInterSiteBytes(subset.Subtract(failed), sumBytes)
	if !failed.IsEmpty() {
		response.SetFailedSlots(failed)
		return response, rpc.Payload{}, nil
	}
	slots := slices.AppendSeq([]int{t.slot}, request.SecondarySlots().All())
	sums := buffer.Get(len(slots) * sumBytes)
	var err error
	for index := 0; index < len(slots) && err == nil; index++ {
		err = t.geometry.ComputePartialSum(sums.Bytes[index*sumBytes:][:sumBytes], slots[index], shards, request.SourceSlots(), subset)
	}
	return response, rpc.Payload{Buffer: sums, Bytes: sums.Bytes}, err
}

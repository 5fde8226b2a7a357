package indexserver

import (
	"context"
	"slices"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/rpc"
)

// authorizeMutations returns nil if the caller of a handler may request all of mutations.
func authorizeMutations(ctx context.Context, mutations []*indexpb.Mutation) error {
	for i, mutation := range mutations {
		if i > 0 && mutation.Kind == mutations[i-1].Kind {
			continue
		}
		// An index node relays the mutations of other nodes, after this same check.
		if err := rpc.Authorize(ctx, getMutationCallers(mutation.Kind)|rpc.IndexNodes); err != nil {
			return err
		}
	}
	return nil
}

// dropUnknownMutations answers INVALID to the mutations at which a replica would stop, and returns the
// shares of the others.
func dropUnknownMutations(mutations []*indexpb.Mutation, shares []*rangeShare, response *indexpb.Response) []*rangeShare {
	for _, share := range shares {
		known := share.indexes[:0]
		for _, i := range share.indexes {
			if rangestate.CheckMutation(mutations[i]) == nil {
				known = append(known, i)
			} else {
				response.Results[i].Status = indexpb.Status_INVALID
			}
		}
		share.indexes = known
	}
	return slices.DeleteFunc(shares, func(share *rangeShare) bool { return len(share.indexes) == 0 })
}

func getMutationCallers(kind indexpb.Mutation_Kind) rpc.Callers {
	switch kind {
	case indexpb.Mutation_PUT, indexpb.Mutation_DELETE, indexpb.Mutation_REPLACE_METADATA, indexpb.Mutation_CONFIRM_TIME, indexpb.Mutation_ADVANCE_TIME,
		indexpb.Mutation_DELETE_VERSION, indexpb.Mutation_RESTORE_VERSION, indexpb.Mutation_SET_TAGS, indexpb.Mutation_CONFIGURE_BUCKET,
		indexpb.Mutation_SET_RETENTION, indexpb.Mutation_SET_LEGAL_HOLD, indexpb.Mutation_TRIM_OUTBOX,
		indexpb.Mutation_CREATE_UPLOAD, indexpb.Mutation_PUT_PART, indexpb.Mutation_COMPLETE_UPLOAD,
		indexpb.Mutation_BEGIN_BUCKET_DELETION, indexpb.Mutation_CLOSE_BUCKET,
		indexpb.Mutation_DECIDE_BUCKET_DELETION, indexpb.Mutation_FINISH_BUCKET_DELETION:
		return rpc.GatewayNodes
	case indexpb.Mutation_ABORT_UPLOAD:
		return rpc.GatewayNodes | rpc.StorageNodes
	case indexpb.Mutation_RELOCATE, indexpb.Mutation_RAISE_EPOCH_FLOOR, indexpb.Mutation_EXPIRE:
		return rpc.StorageNodes
	case indexpb.Mutation_SPLIT, indexpb.Mutation_MOVE:
		return rpc.ControlNodes
	default:
		return rpc.AdminOnly
	}
}

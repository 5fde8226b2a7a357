package indexserver

import (
	"context"

	"github.com/tristore/tristore/internal/index/indexpb"
)

// InterceptMutations passes each request to damageRequest before its handler, and each response to damageResponse.
func (s *Server) InterceptMutations(damageRequest func(*indexpb.WriterBatch), damageResponse func(*indexpb.Response)) {
	indexpb.MutateMethod.Handle(s.config.Transport, func(ctx context.Context, request *indexpb.WriterBatch) (*indexpb.Response, error) {
		damageRequest(request)
		response, err := s.handleMutate(ctx, request)
		if err == nil {
			damageResponse(response)
		}
		return response, err
	})
}

// InterceptReads is InterceptMutations for reads.
func (s *Server) InterceptReads(damageRequest func(*indexpb.ReadBatch), damageResponse func(*indexpb.Response)) {
	indexpb.ReadMethod.Handle(s.config.Transport, func(ctx context.Context, request *indexpb.ReadBatch) (*indexpb.Response, error) {
		damageRequest(request)
		response, err := s.handleRead(ctx, request)
		if err == nil {
			damageResponse(response)
		}
		return response, err
	})
}

package indexserver

import (
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
)

// encodeCommand returns the command of mutations, which are those of request at indexes or substitutes for them.
//
// The leader never computes the checksum from its own copy, which may be damaged. It adds up the writer's checksums,
// and for a substitute it adds only the difference from the original. Any other difference from what the writer sent
// makes every replica skip the command. A mutation of request must therefore not be modified in place.
func encodeCommand(request *indexpb.WriterBatch, indexes []int, mutations []*indexpb.Mutation) []byte {
	if len(request.Checksums) != len(request.Mutations) {
		return rangestate.EncodeCommand(request.WriterId, request.Watermark, mutations...)
	}
	var checksum uint64
	for j, i := range indexes {
		checksum += request.Checksums[i]
		if original := request.Mutations[i]; mutations[j] != original {
			checksum += request.ComputeMutationChecksum(mutations[j]) - request.ComputeMutationChecksum(original)
		}
	}
	return rangestate.EncodeChecksummedCommand(request.WriterId, request.Watermark, checksum, mutations...)
}

func (s *Server) reportDamagedCommand(rangeID uint64) {
	s.metrics.damagedCommands.Inc()
	s.config.Logger.Error("an index command does not match its checksum; check the memory of this node and of the sender", "range", rangeID)
}

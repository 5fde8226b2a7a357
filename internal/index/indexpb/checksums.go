package indexpb

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/tristore/tristore/internal/rpc"
)

// ComputeMutationChecksum returns the element of WriterBatch.Checksums for mutation.
func (b *WriterBatch) ComputeMutationChecksum(mutation *Mutation) uint64 {
	return ComputeEncodedMutationChecksum(b.WriterId, b.Watermark, encodeMessage(mutation))
}

// ComputeEncodedMutationChecksum is WriterBatch.ComputeMutationChecksum for an encoded mutation.
func ComputeEncodedMutationChecksum(writerID, watermark uint64, encoded []byte) uint64 {
	return hashWords(writerID, watermark, xxhash.Sum64(encoded))
}

func hashWords(first, second, third uint64) uint64 {
	var words [24]byte
	binary.BigEndian.PutUint64(words[0:], first)
	binary.BigEndian.PutUint64(words[8:], second)
	binary.BigEndian.PutUint64(words[16:], third)
	return xxhash.Sum64(words[:])
}

func encodeMessage(message rpc.Message) []byte {
	encoded := make([]byte, message.SizeVT())
	if _, err := message.MarshalToSizedBufferVT(encoded); err != nil {
		panic(fmt.Sprintf("encode index message %T: %v", message, err))
	}
	return encoded
}

package object

import (
	"context"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/extent/reader"
)

// plaintextQueue holds decrypted chunks of one stream. Its buffers are separate, so a blocked write keeps only one in memory.
type plaintextQueue []plaintextPiece

type plaintextPiece struct {
	data         *buffer.Buffer
	storedLength int
}

// decryptDownload consumes the storedLength bytes of download, which start at a multiple of encryption.StoredChunkSize
// in their record. decoder is a result of forkChunks.
func decryptDownload(ctx context.Context, download *reader.Download, storedLength int, decoder *RangeDecoder) (queue plaintextQueue, err error) {
	for storedLength > 0 {
		plaintext, storedCount, err := decodeDownload(ctx, download, min(storedLength, reader.WriteSize), decoder)
		if err != nil {
			queue.release()
			return nil, err
		}
		queue = append(queue, plaintextPiece{plaintext, storedCount})
		storedLength -= storedCount
	}
	return queue, nil
}

// takeNext removes the first buffer, or only its first chunk if the buffer has more than maxStoredBytes. The caller releases plaintext.
func (q *plaintextQueue) takeNext(maxStoredBytes int) (plaintext *buffer.Buffer, storedCount int) {
	first := &(*q)[0]
	if first.storedLength <= maxStoredBytes {
		*q = (*q)[1:]
		return first.data, first.storedLength
	}
	plaintext = buffer.Get(encryption.ChunkSize)
	first.data.Bytes = first.data.Bytes[copy(plaintext.Bytes, first.data.Bytes):]
	first.storedLength -= encryption.StoredChunkSize
	return plaintext, encryption.StoredChunkSize
}

func (q *plaintextQueue) release() {
	for _, piece := range *q {
		piece.data.Release()
	}
	*q = nil
}

package object

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// The stored bytes are cut at random. Each piece goes through a fork and a plaintextQueue if it can, and otherwise through Decode.
func TestForksOfADecoderReturnTheSamePlaintext(t *testing.T) {
	random, dataKey := rand.New(rand.NewPCG(1, 1)), encryption.GenerateDataKey()
	var streams []*indexpb.ObjectPart
	var content, stored []byte
	for index, size := range []int{9 * encryption.ChunkSize, 100_000, 70_000, 0, 1, 200_000} {
		part := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(part)
		content, streams = append(content, part...), append(streams, &indexpb.ObjectPart{Size: uint64(size)})
		if index == 2 {
			stored = append(stored, part...)
		} else {
			stored, streams[index].Envelope = dataKey.NewEncryptor().Encrypt(stored, part), []byte{1}
		}
	}
	forkCount := 0
	for range 500 {
		offset := random.IntN(len(content))
		length := 1 + random.IntN(len(content)-offset)
		decoder := NewRangeDecoder(streams, int64(offset), int64(length), func([]byte) (*encryption.DataKey, error) { return dataKey, nil })
		var actual []byte
		for remaining := stored[decoder.StoredOffset:][:decoder.StoredLength]; len(remaining) > 0; {
			byteCount := min((1+random.IntN(6))*encryption.StoredChunkSize/2, len(remaining))
			if random.IntN(2) == 0 {
				byteCount = max(min(byteCount, int(decoder.streamRanges[0].storedLength)), 1)
			}
			selected, fork := decoder, decoder.forkChunks(0, int64(byteCount))
			if fork != nil {
				selected = fork
			}
			plaintext, err := selected.Decode(remaining[:byteCount])
			if err != nil {
				t.Fatalf("decode %d bytes at offset %d: %v", length, offset, err)
			}
			remaining = remaining[byteCount:]
			if fork == nil {
				actual = append(actual, plaintext.Bytes...)
				continue
			}
			forkCount++
			for queue := (plaintextQueue{{plaintext, byteCount}}); len(queue) > 0; {
				piece, storedCount := queue.takeNext((1 + random.IntN(2)) * encryption.StoredChunkSize)
				actual = append(actual, piece.Bytes...)
				decoder.skipChunks(int64(storedCount))
			}
		}
		if !bytes.Equal(actual, content[offset:][:length]) {
			t.Fatalf("the %d bytes at offset %d differ from the %d decoded bytes", length, offset, len(actual))
		}
	}
	if forkCount < 200 {
		t.Errorf("%d forks, expected at least 200", forkCount)
	}
}

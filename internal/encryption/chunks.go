package encryption

import (
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"slices"
)

// The ciphertext of an object or part is a sequence of AES-GCM messages, whose nonces are their indexes. It does not
// depend on the boundaries of records, so those can be cut and joined without a key.
const (
	// StoredChunkSize is the ciphertext of every chunk but the last. It is the buffer that a slow client keeps anyway.
	StoredChunkSize = 16 << 10
	// ChunkSize is the plaintext of such a chunk.
	ChunkSize = StoredChunkSize - tagLength
)

// ComputeStoredSize returns the length of the ciphertext of size bytes.
func ComputeStoredSize(size int64) int64 { return size + (size+ChunkSize-1)/ChunkSize*tagLength }

// LocateChunks returns the ciphertext of the chunks with length bytes at offset, in a plaintext of size bytes.
func LocateChunks(size, offset, length int64) (storedOffset, storedLength int64) {
	storedOffset = offset / ChunkSize * StoredChunkSize
	endChunk := (offset + length + ChunkSize - 1) / ChunkSize
	return storedOffset, min(endChunk*StoredChunkSize, ComputeStoredSize(size)) - storedOffset
}

// chunkStream numbers the chunks of one stream.
type chunkStream struct {
	aead       cipher.AEAD
	nonce      [nonceLength]byte
	chunkIndex uint64
}

// takeNonce returns that of the next chunk.
func (s *chunkStream) takeNonce() []byte {
	binary.BigEndian.PutUint64(s.nonce[nonceLength-8:], s.chunkIndex)
	s.chunkIndex++
	return s.nonce[:]
}

// Encryptor encrypts one stream.
type Encryptor struct {
	chunkStream
	hasEnded bool
}

// NewEncryptor is called at most once for a result of GenerateDataKey, because a second stream would repeat the nonces.
func (k *DataKey) NewEncryptor() *Encryptor {
	return &Encryptor{chunkStream: chunkStream{aead: k.key.newGCM()}}
}

// Encrypt appends the ciphertext of piece, which has ComputeStoredSize bytes, to output. Only the last piece of a
// stream may end within a chunk.
func (e *Encryptor) Encrypt(output, piece []byte) []byte {
	for chunk := range slices.Chunk(piece, ChunkSize) {
		if e.hasEnded {
			panic(fmt.Sprintf("encryption: chunk %d follows a short chunk", e.chunkIndex))
		}
		e.hasEnded = len(chunk) < ChunkSize
		output = e.aead.Seal(output, e.takeNonce(), chunk, nil)
	}
	return output
}

// Decryptor decrypts a byte range of one stream.
type Decryptor struct {
	chunkStream
	// partial is the start of a chunk whose end is in a later piece.
	partial []byte
	// storedLength is the ciphertext that Decrypt has not received yet.
	storedLength int64
	// The plaintext that Decrypt has not returned is length bytes after skippedBytes.
	skippedBytes int
	length       int64
}

// NewDecryptor returns a Decryptor of the ciphertext that LocateChunks returns for the same arguments.
func (k *DataKey) NewDecryptor(size, offset, length int64) *Decryptor {
	_, storedLength := LocateChunks(size, offset, length)
	stream := chunkStream{aead: k.key.newGCM(), chunkIndex: uint64(offset / ChunkSize)}
	return &Decryptor{chunkStream: stream, storedLength: storedLength, skippedBytes: int(offset % ChunkSize), length: length}
}

// takeChunk removes a chunk of chunkLength bytes from d.partial and piece. If those are too short, it keeps them and returns nil.
func (d *Decryptor) takeChunk(piece *[]byte, chunkLength int) (chunk []byte) {
	byteCount := min(chunkLength-len(d.partial), len(*piece))
	chunk = (*piece)[:byteCount]
	*piece = (*piece)[byteCount:]
	if byteCount == chunkLength {
		return chunk
	}
	if d.partial = append(d.partial, chunk...); len(d.partial) < chunkLength {
		return nil
	}
	chunk = d.partial
	d.partial = nil
	return chunk
}

// CountPendingBytes returns the ciphertext that Decrypt holds. Its next output is shorter than that and its piece together.
func (d *Decryptor) CountPendingBytes() int { return len(d.partial) }

// Decrypt takes the next piece of the ciphertext, and appends to output the authenticated bytes of the range that it completes.
func (d *Decryptor) Decrypt(output, piece []byte) ([]byte, error) {
	for len(piece) > 0 {
		pieceLength := len(piece)
		chunk := d.takeChunk(&piece, int(min(StoredChunkSize, int64(len(d.partial))+d.storedLength)))
		d.storedLength -= int64(pieceLength - len(piece))
		if chunk == nil {
			break
		}
		start := len(output)
		var err error
		if output, err = d.aead.Open(output, d.takeNonce(), chunk, nil); err != nil {
			return nil, fmt.Errorf("decrypt chunk %d: %w", d.chunkIndex-1, ErrAuthentication)
		}
		output = slices.Delete(output, start, start+d.skippedBytes)
		d.skippedBytes = 0
		byteCount := min(int64(len(output)-start), d.length)
		output = output[:start+int(byteCount)]
		d.length -= byteCount
	}
	return output, nil
}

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

	tagLength   = 16
	nonceLength = 12
)

// ComputeStoredSize returns the length of the ciphertext of size bytes.
func ComputeStoredSize(size int64) int64 { return size + (size+ChunkSize-1)/ChunkSize*tagLength }

// LocateChunks returns the ciphertext of the chunks with length bytes at offset, in a plaintext of size bytes.
func LocateChunks(size, offset, length int64) (storedOffset, storedLength int64) {
	storedOffset = offset / ChunkSize * StoredChunkSize
	endChunk := (offset + length + ChunkSize - 1) / ChunkSize
	return storedOffset, min(endChunk*StoredChunkSize, ComputeStoredSize(size)) - storedOffset
}

// chunkStream divides a stream that arrives in pieces of any length into chunks.
type chunkStream struct {
	aead       cipher.AEAD
	nonce      [nonceLength]byte
	chunkIndex uint64
	// partial is the start of a chunk whose end is in a later piece.
	partial []byte
}

// takeNonce returns that of the next chunk.
func (s *chunkStream) takeNonce() []byte {
	binary.BigEndian.PutUint64(s.nonce[nonceLength-8:], s.chunkIndex)
	s.chunkIndex++
	return s.nonce[:]
}

// takeChunk removes a chunk of chunkLength bytes from s.partial and piece. If those are too short, it keeps them and returns nil.
func (s *chunkStream) takeChunk(piece *[]byte, chunkLength int) (chunk []byte) {
	byteCount := min(chunkLength-len(s.partial), len(*piece))
	chunk = (*piece)[:byteCount]
	*piece = (*piece)[byteCount:]
	if byteCount == chunkLength {
		return chunk
	}
	if s.partial = append(s.partial, chunk...); len(s.partial) < chunkLength {
		return nil
	}
	chunk = s.partial
	s.partial = nil
	return chunk
}

// Encryptor encrypts one stream.
type Encryptor struct{ chunkStream }

// NewEncryptor is called at most once for a result of GenerateDataKey, because a second stream would repeat the nonces.
func (k *DataKey) NewEncryptor() *Encryptor { return &Encryptor{chunkStream{aead: k.key.newGCM()}} }

// ComputeOutputSize returns the number of bytes that Encrypt appends for a piece of pieceLength bytes.
func (e *Encryptor) ComputeOutputSize(pieceLength int, isLast bool) int {
	length := len(e.partial) + pieceLength
	if !isLast {
		length -= length % ChunkSize
	}
	return int(ComputeStoredSize(int64(length)))
}

// Encrypt appends the chunks that piece completes to output. isLast ends the stream, and with it the last chunk.
func (e *Encryptor) Encrypt(output, piece []byte, isLast bool) []byte {
	for len(e.partial)+len(piece) > 0 {
		chunkLength := ChunkSize
		if isLast {
			chunkLength = min(ChunkSize, len(e.partial)+len(piece))
		}
		chunk := e.takeChunk(&piece, chunkLength)
		if chunk == nil {
			break
		}
		output = e.aead.Seal(output, e.takeNonce(), chunk, nil)
	}
	return output
}

// Decryptor decrypts a byte range of one stream.
type Decryptor struct {
	chunkStream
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

// ComputeStorageSize returns the capacity that Decrypt uses for the next pieceLength bytes.
func (d *Decryptor) ComputeStorageSize(pieceLength int) int {
	length := len(d.partial) + pieceLength
	if int64(pieceLength) < d.storedLength {
		length -= length % StoredChunkSize
	}
	return length
}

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

// Package snapshot encodes the state of a replica as chunks, and installs them atomically in another store.
// Package replication decides when a snapshot is sent or accepted.
//
// After its offer is accepted, the sender transmits one numbered, checksummed chunk at a time. A payload is a
// sequence of length-prefixed keys and values: first the parts of the observer's state, then the rows in key order.
// The recipient stages them while its old replica keeps running. The last chunk replaces that replica's rows, state
// and log in one durable step, so a crash leaves either the old replica or the new one.
package snapshot

import (
	"fmt"
	"hash/crc32"

	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// chunkBytes ends a chunk.
const chunkBytes = 2 << 20

func computeChunkChecksum(payload []byte) uint32 {
	return crc32.Checksum(payload, crc32.MakeTable(crc32.Castagnoli))
}

// CheckChunk returns an error unless payload is intact and chunk has expectedSequence.
func CheckChunk(chunk *pb.SnapshotChunk, payload []byte, expectedSequence uint64) error {
	if chunk.Sequence != expectedSequence || chunk.PayloadCrc32C != computeChunkChecksum(payload) {
		return fmt.Errorf("snapshot chunk %d is damaged or is not the expected chunk %d", chunk.Sequence, expectedSequence)
	}
	return nil
}

// Encoder cuts one snapshot into chunks.
type Encoder struct {
	SessionID uint64
	// Send returns once the recipient has taken the chunk. It must not use payload after a success.
	Send func(chunk *pb.SnapshotChunk, payload []byte) error

	sequence uint64
	payload  []byte
}

// AddObserverPart appends one part of the observer's state.
func (e *Encoder) AddObserverPart(part []byte) error {
	return e.AddRow([]byte{logstore.PrefixObserverRecord}, part)
}

// AddRow appends a row, and sends the chunk if it is full.
func (e *Encoder) AddRow(key, value []byte) error {
	e.payload = logstore.AppendField(logstore.AppendField(e.payload, key), value)
	if len(e.payload) < chunkBytes {
		return nil
	}
	return e.sendChunk(false)
}

// Finish sends the last chunk.
func (e *Encoder) Finish() error { return e.sendChunk(true) }

func (e *Encoder) sendChunk(isLast bool) error {
	chunk := &pb.SnapshotChunk{SessionId: e.SessionID, Sequence: e.sequence, IsLast: isLast, PayloadCrc32C: computeChunkChecksum(e.payload)}
	err := e.Send(chunk, e.payload)
	e.sequence++
	e.payload = e.payload[:0]
	return err
}

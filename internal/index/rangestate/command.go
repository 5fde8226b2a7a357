package rangestate

import (
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tristore/tristore/internal/index/indexpb"
)

// A command is the format version, the writer ID, the watermark and the mutation count, followed by
// length-prefixed mutations. It is not one message, so that a replica decodes it without allocating.
// In checksummedFormatVersion, it ends with the sum of the checksums that the writer gave its mutations.
const (
	commandHeaderSize        = 1 + 8 + 8 + 4
	checksummedFormatVersion = 2
	commandChecksumSize      = 8
)

var errDamagedCommand = errors.New("index command does not match its checksum")

// EncodeCommand returns the command that applies one writer's mutations in order.
func EncodeCommand(writerID, watermark uint64, mutations ...*indexpb.Mutation) []byte {
	return encodeMutations(indexpb.FormatVersion, writerID, watermark, mutations)
}

// EncodeChecksummedCommand is EncodeCommand for a command that the replicas skip unless checksum is the sum of
// indexpb.WriterBatch.ComputeMutationChecksum over the mutations.
func EncodeChecksummedCommand(writerID, watermark, checksum uint64, mutations ...*indexpb.Mutation) []byte {
	return binary.BigEndian.AppendUint64(encodeMutations(checksummedFormatVersion, writerID, watermark, mutations), checksum)
}

func encodeMutations(formatVersion byte, writerID, watermark uint64, mutations []*indexpb.Mutation) []byte {
	size := commandHeaderSize + commandChecksumSize
	for _, mutation := range mutations {
		size += protowire.SizeBytes(mutation.SizeVT())
	}
	encoded := append(make([]byte, 0, size), formatVersion)
	encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, writerID), watermark)
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(len(mutations)))
	for _, mutation := range mutations {
		size := mutation.SizeVT()
		encoded = protowire.AppendVarint(encoded, uint64(size))
		encoded = encoded[:len(encoded)+size]
		if _, err := mutation.MarshalToSizedBufferVT(encoded); err != nil {
			panic(fmt.Sprintf("encode index mutation %v: %v", mutation.Kind, err))
		}
	}
	return encoded
}

type command struct {
	writerID, watermark uint64
	mutationCount       int
	remainder           []byte
	hasChecksum         bool
}

// parseCommand fails with errDamagedCommand, or with another error for a format that this release lacks.
func parseCommand(encoded []byte) (command, error) {
	if len(encoded) < commandHeaderSize || encoded[0] != indexpb.FormatVersion && encoded[0] != checksummedFormatVersion {
		return command{}, fmt.Errorf("index command of %d bytes starts with %x, expected a header with format version %d or %d",
			len(encoded), encoded[:min(1, len(encoded))], indexpb.FormatVersion, checksummedFormatVersion)
	}
	parsed := command{
		writerID: binary.BigEndian.Uint64(encoded[1:]), watermark: binary.BigEndian.Uint64(encoded[9:]),
		mutationCount: int(binary.BigEndian.Uint32(encoded[17:])), remainder: encoded[commandHeaderSize:],
		hasChecksum: encoded[0] == checksummedFormatVersion,
	}
	if parsed.hasChecksum && !parsed.cutChecksum() {
		return command{}, errDamagedCommand
	}
	return parsed, nil
}

// peekWriterID returns 0 for a truncated command.
func peekWriterID(encoded []byte) uint64 {
	if len(encoded) < commandHeaderSize {
		return 0
	}
	return binary.BigEndian.Uint64(encoded[1:])
}

// cutChecksum removes the checksum from the remainder, and reports whether it matches.
func (c *command) cutChecksum() bool {
	var checksum uint64
	trailer := c.remainder
	for range c.mutationCount {
		mutation, size := protowire.ConsumeBytes(trailer)
		if size < 0 {
			return false
		}
		checksum += indexpb.ComputeEncodedMutationChecksum(c.writerID, c.watermark, mutation)
		trailer = trailer[size:]
	}
	c.remainder = c.remainder[:len(c.remainder)-len(trailer)]
	return len(trailer) == commandChecksumSize && binary.BigEndian.Uint64(trailer) == checksum
}

// decodeNext reuses the memory of mutation's key and row.
func (c *command) decodeNext(mutation *indexpb.Mutation) error {
	encoded, size := protowire.ConsumeBytes(c.remainder)
	if size < 0 {
		return fmt.Errorf("decode index command with %d bytes left: %w", len(c.remainder), protowire.ParseError(size))
	}
	c.remainder = c.remainder[size:]
	const maxRetainedRowSize = 4096
	row := mutation.Row[:0]
	if cap(row) > maxRetainedRowSize {
		row = nil
	}
	*mutation = indexpb.Mutation{Key: mutation.Key[:0], Row: row}
	if err := mutation.UnmarshalVT(encoded); err != nil {
		return err
	}
	return checkEncodedMutation(mutation, encoded)
}

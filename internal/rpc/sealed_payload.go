package rpc

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tristore/tristore/internal/buffer"
)

// crypto/tls copies each byte twice in each direction. A large payload therefore follows the TLS records of its frame
// as segments of AES-GCM, which the sender encrypts into the socket's buffer and the receiver decrypts in place.
// docs/formats/rpc.md has the format, and journal/sealed-payloads.md the measurements.
const (
	// A payload below minSealedPayloadSize stays in TLS, where it shares a record with its header.
	minSealedPayloadSize = 8 << 10
	// segmentSize holds any unit of a wide stripe, and fits the L2 cache between the cipher and the kernel's copy.
	segmentSize = 256 << 10
	tagSize     = 16
	// segmentsPerKey limits a key to 64 GiB, a sixth of the limit of RFC 8446, section 5.5.
	segmentsPerKey = 1 << 18
	keySize        = 16

	clientExporterLabel = "EXPORTER-tristore-client-payload"
	serverExporterLabel = "EXPORTER-tristore-server-payload"
)

var errPayloadNotAuthentic = errors.New("payload failed authentication")

// exportFunc is tls.ConnectionState.ExportKeyingMaterial.
type exportFunc func(label string, context []byte, length int) ([]byte, error)

// payloadCipher protects one direction of one connection. Both ends count the segments, so no nonce is sent, and a
// segment is accepted only at the position at which it was sealed. After an error the connection must be closed.
type payloadCipher struct {
	export       exportFunc
	label        string
	segmentCount uint64
	aead         cipher.AEAD // Nil before the first segment.
	nonce        [12]byte
}

// startSegment sets aead and nonce for the next segment.
func (c *payloadCipher) startSegment() error {
	if c.aead == nil || c.segmentCount%segmentsPerKey == 0 {
		key, err := c.export(c.label, binary.LittleEndian.AppendUint64(nil, c.segmentCount/segmentsPerKey), keySize)
		if err != nil {
			return fmt.Errorf("export the payload key: %w", err)
		}
		block, err := aes.NewCipher(key)
		if err != nil {
			return err
		}
		if c.aead, err = cipher.NewGCM(block); err != nil {
			return err
		}
	}
	binary.LittleEndian.PutUint64(c.nonce[:], c.segmentCount)
	c.segmentCount++
	return nil
}

// writePayload appends the segments of payload to the output of socket. header is that of its frame.
func (c *payloadCipher) writePayload(socket *bufferedSocket, header, payload []byte) error {
	for segment := range slices.Chunk(payload, segmentSize) {
		if err := c.startSegment(); err != nil {
			return err
		}
		if err := socket.writeInPlace(len(segment)+tagSize, func(output []byte) {
			c.aead.Seal(output[:0], c.nonce[:], segment, header)
		}); err != nil {
			return err
		}
	}
	return nil
}

// readPayload returns size authenticated bytes in an aligned buffer. header is that of their frame.
func (c *payloadCipher) readPayload(socket io.Reader, header []byte, size int) (Payload, error) {
	// Each tag is received where the next segment will start.
	output := buffer.Get((size + tagSize + buffer.Alignment - 1) / buffer.Alignment * buffer.Alignment)
	for offset := 0; offset < size; offset += segmentSize {
		if err := c.readSegment(socket, header, output.Bytes[offset:min(offset+segmentSize, size)+tagSize]); err != nil {
			output.Release()
			return Payload{}, err
		}
	}
	output.Bytes = output.Bytes[:size]
	return Payload{Buffer: output, Bytes: output.Bytes}, nil
}

func (c *payloadCipher) readSegment(socket io.Reader, header, segment []byte) error {
	if _, err := io.ReadFull(socket, segment); err != nil {
		return err
	}
	if err := c.startSegment(); err != nil {
		return err
	}
	if _, err := c.aead.Open(segment[:0], c.nonce[:], segment, header); err != nil {
		return fmt.Errorf("%w: segment %d of the connection", errPayloadNotAuthentic, c.segmentCount-1)
	}
	return nil
}

// recordHeaderSize is that of a TLS record. The header ends with the length of the body (RFC 8446, section 5.1).
const recordHeaderSize = 5

// recordSocket ends each read within a TLS record, because crypto/tls would otherwise buffer the segments after it.
type recordSocket struct {
	*bufferedSocket
	header        [recordHeaderSize]byte
	headerLength  int
	remainingBody int
}

func (s *recordSocket) Read(destination []byte) (int, error) {
	if s.remainingBody > 0 {
		count, err := s.bufferedSocket.Read(destination[:min(len(destination), s.remainingBody)])
		s.remainingBody -= count
		return count, err
	}
	count, err := s.bufferedSocket.Read(destination[:min(len(destination), recordHeaderSize-s.headerLength)])
	s.headerLength += copy(s.header[s.headerLength:], destination[:count])
	if s.headerLength == recordHeaderSize {
		s.headerLength = 0
		s.remainingBody = int(binary.BigEndian.Uint16(s.header[recordHeaderSize-2:]))
	}
	return count, err
}

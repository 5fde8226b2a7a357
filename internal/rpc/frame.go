package rpc

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/tristore/tristore/internal/buffer"
)

// Limits of one frame, checked by the sender and by the receiver.
const (
	MaxMessageSize = 64 << 20
	MaxPayloadSize = 64 << 20
)

const frameHeaderSize = 24

// flagSealedPayload means that the payload follows the frame's TLS records, in the format of payloadCipher.
const flagSealedPayload = 1

type frameKind uint8

const (
	frameKindRequest         frameKind = iota + 1 // callID is zero for a one-way message
	frameKindResponse                             // the handler succeeded
	frameKindError                                // the handler failed
	frameKindRejected                             // the handler did not run
	frameKindResponseDropped                      // the handler ran, and its response could not be sent
	frameKindPing
	frameKindPong
	frameKindUpdate   // a response to a subscription, which continues
	frameKindGreeting // see Transport.SetGreeting
)

// frame is the unit of transmission; docs/formats/rpc.md has its layout. It owns one reference to
// message and one to payload.
type frame struct {
	kind     frameKind
	method   uint16
	argument uint32 // a request's timeout in milliseconds, or an error code
	callID   uint64
	message  Payload
	payload  Payload
}

func newFrame(kind frameKind, message Message, payload Payload) (frame, error) {
	messageSize := message.SizeVT()
	if err := checkFrameSize(messageSize, len(payload.Bytes)); err != nil {
		return frame{}, err
	}
	encoded := allocatePayload(messageSize)
	if _, err := message.MarshalToSizedBufferVT(encoded.Bytes); err != nil {
		encoded.Release()
		return frame{}, fmt.Errorf("encode message: %w", err)
	}
	return frame{kind: kind, message: encoded, payload: payload.retain()}, nil
}

func checkFrameSize(messageSize, payloadSize int) error {
	if messageSize > MaxMessageSize || payloadSize > MaxPayloadSize {
		return fmt.Errorf("%w: message of %d bytes (limit %d), payload of %d bytes (limit %d)",
			ErrFrameTooLarge, messageSize, MaxMessageSize, payloadSize, MaxPayloadSize)
	}
	return nil
}

func allocatePayload(size int) Payload {
	if size == 0 {
		return Payload{}
	}
	allocated := buffer.Get(size)
	return Payload{Buffer: allocated, Bytes: allocated.Bytes[:size]}
}

func (f *frame) size() int { return frameHeaderSize + len(f.message.Bytes) + len(f.payload.Bytes) }

func (f *frame) release() {
	f.message.Release()
	f.payload.Release()
	f.message, f.payload = Payload{}, Payload{}
}

func (f *frame) encodeHeader(header *[frameHeaderSize]byte, flags byte) {
	header[0], header[1] = byte(f.kind), flags
	binary.LittleEndian.PutUint16(header[2:], f.method)
	binary.LittleEndian.PutUint32(header[4:], f.argument)
	binary.LittleEndian.PutUint64(header[8:], f.callID)
	binary.LittleEndian.PutUint32(header[16:], uint32(len(f.message.Bytes)))
	binary.LittleEndian.PutUint32(header[20:], uint32(len(f.payload.Bytes)))
}

// readFrame reads one frame into pooled buffers.
func (s *stream) readFrame() (frame, error) {
	header := &s.readHeader
	if _, err := io.ReadFull(s, header[:]); err != nil {
		return frame{}, err
	}
	received := frame{
		kind:     frameKind(header[0]),
		method:   binary.LittleEndian.Uint16(header[2:]),
		argument: binary.LittleEndian.Uint32(header[4:]),
		callID:   binary.LittleEndian.Uint64(header[8:]),
	}
	isSealed := header[1] == flagSealedPayload && s.readCipher != nil
	if received.kind < frameKindRequest || received.kind > frameKindGreeting || header[1] != 0 && !isSealed {
		return frame{}, fmt.Errorf("invalid frame kind %d with flags %d", header[0], header[1])
	}
	messageSize, payloadSize := int(binary.LittleEndian.Uint32(header[16:])), int(binary.LittleEndian.Uint32(header[20:]))
	if err := checkFrameSize(messageSize, payloadSize); err != nil {
		return frame{}, err
	}
	received.message = allocatePayload(messageSize)
	_, err := io.ReadFull(s, received.message.Bytes)
	if err == nil && isSealed {
		received.payload, err = s.readCipher.readPayload((*segmentReader)(s.socket), header[:], payloadSize)
	} else if err == nil {
		received.payload = allocatePayload(payloadSize)
		_, err = io.ReadFull(s, received.payload.Bytes)
	}
	if err != nil {
		received.release()
		return frame{}, fmt.Errorf("read frame body of %d bytes: %w", messageSize+payloadSize, err)
	}
	return received, nil
}

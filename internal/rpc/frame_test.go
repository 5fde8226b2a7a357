package rpc

import (
	"bytes"
	"strings"
	"testing"
)

func encodeFrame(t testing.TB, source frame) []byte {
	var encoded bytes.Buffer
	s := &stream{socket: &bufferedSocket{output: &writeBuffer{}}, records: writeBuffer{destination: &encoded, capacity: 32}}
	if err := s.writeFrames([]frame{source}); err != nil {
		t.Fatal(err)
	}
	return encoded.Bytes()
}

// FuzzReadFrame checks that every accepted frame encodes to the bytes that it was read from.
func FuzzReadFrame(f *testing.F) {
	f.Add(encodeFrame(f, frame{kind: frameKindPing}))
	f.Add(encodeFrame(f, frame{
		kind: frameKindRequest, method: 400, argument: 250, callID: 7,
		message: Payload{Bytes: []byte("message")}, payload: Payload{Bytes: make([]byte, 100)},
	}))
	f.Add(append([]byte{byte(frameKindResponse), 0}, bytes.Repeat([]byte{0xff}, frameHeaderSize)...))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := bytes.NewReader(input)
		received, err := readFrame(reader, new([frameHeaderSize]byte))
		if err != nil {
			return
		}
		if expected, actual := input[:len(input)-reader.Len()], encodeFrame(t, received); !bytes.Equal(expected, actual) {
			t.Fatalf("frame %x was encoded as %x", expected, actual)
		}
	})
}

func TestHelloOfAnotherProtocolVersionIsRefused(t *testing.T) {
	var encoded bytes.Buffer
	if err := writeHello(&encoded, hello{source: 1, destination: 2}); err != nil {
		t.Fatal(err)
	}
	encoded.Bytes()[4]++
	if _, err := readHello(&encoded, 2); err == nil || !strings.Contains(err.Error(), "protocol version 3") {
		t.Fatalf("error %v, expected it to name protocol version 3", err)
	}
}

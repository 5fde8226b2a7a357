package rpc

import (
	"bytes"
	"net"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/release"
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
		reader := bytes.NewBuffer(input)
		received, err := (&stream{socket: &bufferedSocket{}, plaintext: reader}).readFrame()
		if err != nil {
			return
		}
		if expected, actual := input[:len(input)-reader.Len()], encodeFrame(t, received); !bytes.Equal(expected, actual) {
			t.Fatalf("frame %x was encoded as %x", expected, actual)
		}
	})
}

func TestHandshakeAcceptsOnlyOverlappingVersions(t *testing.T) {
	local := release.Range{Oldest: 3, Newest: 4}
	for peer, isAccepted := range map[release.Range]bool{
		{Oldest: 2, Newest: 2}: false, {Oldest: 3, Newest: 3}: true, {Oldest: 4, Newest: 5}: true, {Oldest: 5, Newest: 6}: false,
	} {
		client, server := net.Pipe()
		accepted := make(chan error)
		go func() {
			_, request, err := acceptStream(server, nil, 2, local)
			if err == nil {
				err = writeHello(server, request.buildResponse(local))
			}
			accepted <- err
		}()
		_, clientErr := connectStream(client, nil, hello{versions: peer, source: 1, destination: 2})
		for _, err := range []error{clientErr, <-accepted} {
			if isAccepted != (err == nil) || err != nil && !strings.Contains(err.Error(), "protocol version") {
				t.Errorf("handshake of versions %v with %v returned %v, expected acceptance: %v", peer, local, err, isAccepted)
			}
		}
	}
}

func TestHelloOfRelease020HasVersion2(t *testing.T) {
	received, err := readHello(strings.NewReader("TRPC\x02\x00\x01\x00\x01\x00\x00\x00\x02\x00\x00\x00"), 2)
	if err != nil || received.versions != (release.Range{Oldest: 2, Newest: 2}) || received.versions.Overlaps(release.SupportedVersions()) {
		t.Fatalf("read versions %v with error %v, expected the unsupported version 2", received.versions, err)
	}
}

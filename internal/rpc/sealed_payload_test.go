package rpc

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/release"
)

// redirectedConn lets a test take the bytes that a stream writes, and choose those that it reads.
type redirectedConn struct {
	net.Conn
	input  io.Reader
	output io.Writer
}

func (c *redirectedConn) Read(destination []byte) (int, error) { return c.input.Read(destination) }
func (c *redirectedConn) Write(data []byte) (int, error)       { return c.output.Write(data) }

// streamPair connects two streams through the test.
type streamPair struct {
	t              *testing.T
	client, server *stream
}

func connectStreamPair(t *testing.T, clientVersions, serverVersions release.Range) streamPair {
	directory := t.TempDir()
	authority, err := pki.OpenAuthority(directory)
	requireNoError(t, err)
	var credentials [2]*pki.Credentials
	for index, name := range []string{"client", "server"} {
		_, err = authority.IssueCertificate(name, uint32(index+1), nil)
		requireNoError(t, err)
		credentials[index], err = pki.LoadCredentials(directory, name, uint32(index+1))
		requireNoError(t, err)
	}
	clientConn, serverConn := net.Pipe()
	pair, accepted := streamPair{t: t}, make(chan error)
	go func() {
		server, request, err := acceptStream(&redirectedConn{serverConn, serverConn, serverConn}, credentials[1], 2, serverVersions)
		if err == nil {
			pair.server, err = server, writeHello(server.plaintext, request.buildResponse(serverVersions))
		}
		accepted <- err
	}()
	request := hello{versions: clientVersions, lane: LaneData, source: 1, destination: 2}
	pair.client, err = connectStream(&redirectedConn{clientConn, clientConn, clientConn}, credentials[0], request)
	requireNoError(t, errors.Join(err, <-accepted))
	for _, s := range []*stream{pair.client, pair.server} {
		s.socket.enableWriteBuffer()
		s.records = writeBuffer{destination: s.plaintext, capacity: tlsRecordSize}
	}
	return pair
}

func connectCurrentPair(t *testing.T) streamPair {
	return connectStreamPair(t, release.SupportedVersions(), release.SupportedVersions())
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// encodePayload returns the bytes that sender writes for a request with payload.
func (p streamPair) encodePayload(sender *stream, payload []byte) []byte {
	var written bytes.Buffer
	sender.socket.Conn.(*redirectedConn).output = &written
	requireNoError(p.t, sender.writeFrames([]frame{{kind: frameKindRequest, message: Payload{Bytes: []byte("message")}, payload: Payload{Bytes: payload}}}))
	return written.Bytes()
}

// decodePayloads returns the payloads that receiver accepts from input, and the error that ends them.
func decodePayloads(receiver *stream, input io.Reader) (payloads [][]byte, err error) {
	receiver.socket.Conn.(*redirectedConn).input = input
	for {
		received, err := receiver.readFrame()
		if err != nil {
			return payloads, err
		}
		payloads = append(payloads, received.payload.Bytes)
	}
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return data
}

// splitRecord returns the first TLS record of encoded, and the bytes after it.
func splitRecord(encoded []byte) (record, remainder []byte) {
	size := recordHeaderSize + int(binary.BigEndian.Uint16(encoded[3:]))
	return encoded[:size:size], encoded[size:]
}

func TestSealedPayloadsRoundTripInAnyFragmentsAndAreEncrypted(t *testing.T) {
	for name, fragment := range map[string]func(io.Reader) io.Reader{"whole": iotest.DataErrReader, "bytes": iotest.OneByteReader} {
		t.Run(name, func(t *testing.T) {
			pair := connectCurrentPair(t)
			for _, ends := range [][2]*stream{{pair.client, pair.server}, {pair.server, pair.client}} {
				var expected [][]byte
				var encoded []byte
				for _, size := range []int{minSealedPayloadSize, minSealedPayloadSize - 1, segmentSize - 1, segmentSize, 100, 2*segmentSize + 1} {
					payload := generateBytes(size)
					expected, encoded = append(expected, payload), append(encoded, pair.encodePayload(ends[0], payload)...)
					if bytes.Contains(encoded, payload[:16]) || bytes.Contains(encoded, payload[size-16:]) {
						t.Errorf("a payload of %d bytes was sent as plaintext", size)
					}
				}
				actual, err := decodePayloads(ends[1], fragment(bytes.NewReader(encoded)))
				if !errors.Is(err, io.EOF) || !slices.EqualFunc(actual, expected, bytes.Equal) || ends[1].readCipher.segmentCount != 6 {
					t.Errorf("received %d of %d payloads in %d segments, expected 6, with error %v", len(actual), len(expected), ends[1].readCipher.segmentCount, err)
				}
			}
		})
	}
}

func TestModifiedSealedPayloadIsRejected(t *testing.T) {
	const sealedSegmentSize = segmentSize + tagSize
	payload := generateBytes(2 * segmentSize)
	flipBit := func(offset int) func(streamPair, []byte, []byte) []byte {
		return func(_ streamPair, _, second []byte) []byte {
			second[offset] ^= 1
			return second
		}
	}
	encodeSecondSegments := func(pair streamPair, sender *stream) []byte {
		pair.encodePayload(sender, payload)
		_, segments := splitRecord(pair.encodePayload(sender, payload))
		return segments
	}
	// Each function gets the segments of two frames with equal headers and payloads, and replaces those of the second.
	for name, modify := range map[string]func(pair streamPair, first, second []byte) []byte{
		"flipped first byte": flipBit(0),
		"flipped first tag":  flipBit(segmentSize),
		"flipped last byte":  flipBit(sealedSegmentSize + segmentSize - 1),
		"flipped last tag":   flipBit(2*sealedSegmentSize - 1),
		"replayed":           func(_ streamPair, first, _ []byte) []byte { return first },
		"reordered segments": func(_ streamPair, _, second []byte) []byte {
			return slices.Concat(second[sealedSegmentSize:], second[:sealedSegmentSize])
		},
		"reordered frames": func(pair streamPair, _, _ []byte) []byte {
			_, third := splitRecord(pair.encodePayload(pair.client, payload))
			return third
		},
		"truncated before the next frame": func(pair streamPair, _, second []byte) []byte {
			return slices.Concat(second[:sealedSegmentSize], pair.encodePayload(pair.client, payload))
		},
		"from the other direction": func(pair streamPair, _, _ []byte) []byte { return encodeSecondSegments(pair, pair.server) },
		"from another connection": func(pair streamPair, _, _ []byte) []byte {
			other := connectCurrentPair(pair.t)
			return encodeSecondSegments(other, other.client)
		},
	} {
		t.Run(name, func(t *testing.T) {
			pair := connectCurrentPair(t)
			firstRecord, first := splitRecord(pair.encodePayload(pair.client, payload))
			secondRecord, second := splitRecord(pair.encodePayload(pair.client, payload))
			payloads, err := decodePayloads(pair.server, bytes.NewReader(slices.Concat(firstRecord, first, secondRecord, modify(pair, first, second))))
			if len(payloads) != 1 || !errors.Is(err, errPayloadNotAuthentic) {
				t.Errorf("accepted %d payloads with error %v, expected 1 and an authentication failure", len(payloads), err)
			}
		})
	}
}

func TestTruncatedSealedPayloadIsRejected(t *testing.T) {
	for _, missingCount := range []int{1, tagSize, segmentSize + tagSize, 2 * (segmentSize + tagSize)} {
		pair := connectCurrentPair(t)
		encoded := pair.encodePayload(pair.client, generateBytes(2*segmentSize))
		if payloads, _ := decodePayloads(pair.server, bytes.NewReader(encoded[:len(encoded)-missingCount])); len(payloads) > 0 {
			t.Errorf("accepted a payload without its last %d bytes", missingCount)
		}
	}
}

func TestSealedPayloadIsBoundToItsHeader(t *testing.T) {
	pair := connectCurrentPair(t)
	_, segments := splitRecord(pair.encodePayload(pair.client, generateBytes(segmentSize)))
	header := pair.client.writeHeader
	header[8]++ // The call ID.
	if _, err := pair.server.readCipher.readPayload(bytes.NewReader(segments), header[:], segmentSize); !errors.Is(err, errPayloadNotAuthentic) {
		t.Fatalf("a payload with another header gave error %v, expected an authentication failure", err)
	}
}

func TestPayloadKeyChangesAfterItsSegmentLimit(t *testing.T) {
	pair := connectCurrentPair(t)
	sender := pair.client.writeCipher
	sender.segmentCount, pair.server.readCipher.segmentCount = segmentsPerKey-2, segmentsPerKey-2
	keys, export := map[string]bool{}, sender.export
	sender.export = func(label string, context []byte, length int) ([]byte, error) {
		key, err := export(label, context, length)
		keys[string(key)] = true
		return key, err
	}
	payload := generateBytes(4 * segmentSize)
	payloads, err := decodePayloads(pair.server, bytes.NewReader(pair.encodePayload(pair.client, payload)))
	if len(payloads) != 1 || !bytes.Equal(payloads[0], payload) || len(keys) != 2 {
		t.Fatalf("received %d payloads under %d keys with error %v, expected 1 under 2", len(payloads), len(keys), err)
	}
}

// A node of release 0.4.0 reads everything through crypto/tls, and rejects any flag.
func TestPayloadsStayInTLSIfEitherEndIsOlder(t *testing.T) {
	older, current := release.Range{Oldest: release.Release030, Newest: release.Release040}, release.SupportedVersions()
	for _, versions := range [][2]release.Range{{older, current}, {current, older}} {
		t.Run(fmt.Sprint(versions), func(t *testing.T) {
			pair, payload := connectStreamPair(t, versions[0], versions[1]), generateBytes(segmentSize)
			for _, ends := range [][2]*stream{{pair.client, pair.server}, {pair.server, pair.client}} {
				ends[1].socket.Conn.(*redirectedConn).input = bytes.NewReader(pair.encodePayload(ends[0], payload))
				plaintext, err := io.ReadAll(ends[1].plaintext.(*tls.Conn))
				if err != nil || !bytes.HasSuffix(plaintext, payload) || plaintext[1] != 0 {
					t.Errorf("TLS carried %d bytes with error %v, expected a frame without flags and its payload", len(plaintext), err)
				}
			}
		})
	}
}

package rpc

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"

	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/release"
)

const (
	protocolMagic = 0x43505254 // "TRPC"
	helloSize     = 16
	// tlsRecordSize is the largest plaintext of a TLS record. Small frames share records.
	tlsRecordSize = 16 << 10
)

// hello is the first message in each direction.
type hello struct {
	versions    release.Range
	lane        Lane
	source      uint32
	destination uint32
}

func (h hello) buildResponse(versions release.Range) hello {
	return hello{versions: versions, lane: h.lane, source: h.destination, destination: h.source}
}

func checkVersions(peer Identity, local release.Range) error {
	if !local.Overlaps(peer.Versions) {
		return fmt.Errorf("node %d speaks protocol version %v, and this node (release %s) speaks %v; only adjacent releases since 0.3.0 run together",
			peer.NodeID, peer.Versions, release.Name, local)
	}
	return nil
}

func writeHello(writer io.Writer, message hello) error {
	encoded := binary.LittleEndian.AppendUint32(make([]byte, 0, helloSize), protocolMagic)
	encoded = append(encoded, byte(message.versions.Newest), byte(message.versions.Newest-message.versions.Oldest))
	encoded = binary.LittleEndian.AppendUint16(encoded, uint16(message.lane))
	encoded = binary.LittleEndian.AppendUint32(encoded, message.source)
	encoded = binary.LittleEndian.AppendUint32(encoded, message.destination)
	_, err := writer.Write(encoded)
	return err
}

func readHello(reader io.Reader, localNode uint32) (hello, error) {
	var encoded [helloSize]byte
	if _, err := io.ReadFull(reader, encoded[:]); err != nil {
		return hello{}, fmt.Errorf("read hello: %w", err)
	}
	if magic := binary.LittleEndian.Uint32(encoded[0:]); magic != protocolMagic {
		return hello{}, fmt.Errorf("hello has magic %08x, expected %08x", magic, protocolMagic)
	}
	newest := release.Version(encoded[4])
	message := hello{
		versions:    release.Range{Oldest: newest - min(newest, release.Version(encoded[5])), Newest: newest},
		lane:        Lane(binary.LittleEndian.Uint16(encoded[6:])),
		source:      binary.LittleEndian.Uint32(encoded[8:]),
		destination: binary.LittleEndian.Uint32(encoded[12:]),
	}
	if message.lane >= laneCount || message.destination != localNode {
		return hello{}, fmt.Errorf("hello is for node %d on lane %d, expected node %d and a lane below %d",
			message.destination, message.lane, localNode, laneCount)
	}
	return message, nil
}

// stream carries frames over one socket, for one reading and one writing goroutine.
type stream struct {
	socket      *bufferedSocket
	plaintext   io.ReadWriter // the TLS connection, or socket if there are no credentials
	peer        Identity
	checkPeer   func() error // if not nil, precedes each write, and ends the stream with its error
	records     writeBuffer
	writeError  error // of a direct write; the next writeFrames returns it
	readHeader  [frameHeaderSize]byte
	writeHeader [frameHeaderSize]byte
	// The ciphers are nil unless the connection has TLS and both ends support release.SealedPayloads.
	readCipher, writeCipher *payloadCipher
}

// connectStream performs the client's side of the handshake.
func connectStream(conn net.Conn, credentials *pki.Credentials, request hello) (*stream, error) {
	if err := markLane(conn, request.lane); err != nil {
		return nil, err
	}
	s := &stream{socket: newBufferedSocket(conn)}
	s.plaintext = s.socket
	if credentials != nil {
		s.plaintext = tls.Client(&recordSocket{bufferedSocket: s.socket}, credentials.ClientConfig(request.destination))
	}
	if err := writeHello(s.plaintext, request); err != nil {
		return nil, err
	}
	response, err := readHello(s.plaintext, request.source)
	if err != nil {
		return nil, err
	}
	if err := s.identifyPeer(response); err != nil {
		return nil, err
	}
	s.enableSealedPayloads(request.versions, request.lane, serverExporterLabel, clientExporterLabel)
	return s, checkVersions(s.peer, request.versions)
}

func (s *stream) enableSealedPayloads(local release.Range, lane Lane, readLabel, writeLabel string) {
	tlsConn, hasTLS := s.plaintext.(*tls.Conn)
	if !hasTLS || min(local.Newest, s.peer.Versions.Newest) < release.SealedPayloads {
		return
	}
	state := tlsConn.ConnectionState()
	s.readCipher = &payloadCipher{export: state.ExportKeyingMaterial, label: readLabel}
	s.writeCipher = &payloadCipher{export: state.ExportKeyingMaterial, label: writeLabel}
	if lane != LaneRaft && lane != LaneMetadata {
		s.socket.readAheadSize = payloadReadAheadSize
	}
}

// identifyPeer checks the peer's hello against its certificate, and records both.
func (s *stream) identifyPeer(received hello) (err error) {
	s.peer = Identity{NodeID: received.source, Versions: received.versions}
	if tlsConn, ok := s.plaintext.(*tls.Conn); ok {
		s.peer.Certificate, err = pki.VerifyPeer(tlsConn.ConnectionState(), received.source)
	}
	return err
}

// acceptStream authenticates a client. The caller completes the handshake with writeHello.
func acceptStream(conn net.Conn, credentials *pki.Credentials, localNode uint32, versions release.Range) (*stream, hello, error) {
	s := &stream{socket: newBufferedSocket(conn)}
	s.plaintext = s.socket
	if credentials != nil {
		s.plaintext = tls.Server(&recordSocket{bufferedSocket: s.socket}, credentials.ServerConfig())
	}
	request, err := readHello(s.plaintext, localNode)
	if err != nil {
		return nil, hello{}, err
	}
	if err := s.identifyPeer(request); err != nil {
		return nil, hello{}, err
	}
	if err := checkVersions(s.peer, versions); err != nil {
		_ = writeHello(s.plaintext, request.buildResponse(versions)) // only so that the client can name the cause
		return nil, hello{}, err
	}
	s.enableSealedPayloads(versions, request.lane, clientExporterLabel, serverExporterLabel)
	return s, request, markLane(conn, request.lane)
}

// run passes the frames of queue to write and received frames to handle, until either fails or ctx
// ends. It reports the failure to abort, which must close the socket and end ctx.
func (s *stream) run(ctx context.Context, queue *sendQueue, write func([]frame) error, handle func(frame) error, abort func(error)) {
	s.socket.enableWriteBuffer()
	s.records = writeBuffer{destination: s.plaintext, capacity: tlsRecordSize}
	var writer sync.WaitGroup
	writer.Go(func() { abort(queue.drain(ctx, write)) })
	defer writer.Wait()
	for {
		received, err := s.readFrame()
		if err == nil {
			err = handle(received)
		}
		if err != nil {
			abort(err)
			return
		}
	}
}

// Read returns plaintext. destination must end within the current frame, because the socket waits for it.
func (s *stream) Read(destination []byte) (int, error) {
	// crypto/tls may already have taken most of a record from the socket.
	s.socket.awaitedBytes = len(destination) - tlsRecordSize
	return s.plaintext.Read(destination)
}

// enableDirectWrites applies to the data lane. On the others, one event often produces several frames
// for a peer, which should share a packet.
func (s *stream) enableDirectWrites(queue *sendQueue, lane Lane, maxBytes int) {
	if lane == LaneData && s.socket.rawConn != nil {
		queue.setDirectWriter(directWriter{maxBytes: maxBytes, write: s.writeWithoutBlocking})
	}
}

func (s *stream) writeWithoutBlocking(single frame) (isComplete bool) {
	writer := s.socket.writer
	writer.isNonBlocking = true
	s.writeError = s.writeFrames([]frame{single})
	writer.isNonBlocking = false
	return s.writeError == nil && len(writer.backlog) == 0
}

func (s *stream) writeFrames(batch []frame) error {
	err := s.writeError
	if err == nil {
		err = s.socket.writer.flushBacklog()
	}
	if err == nil && s.checkPeer != nil {
		err = s.checkPeer()
	}
	for i := range batch {
		if err == nil {
			err = s.writeFrame(&batch[i])
		}
		batch[i].release()
	}
	if err == nil {
		err = s.records.flush()
	}
	if err == nil {
		err = s.socket.flush()
	}
	return err
}

func (s *stream) writeFrame(source *frame) error {
	parts, flags := [...][]byte{s.writeHeader[:], source.message.Bytes, source.payload.Bytes}, byte(0)
	if s.writeCipher != nil && len(source.payload.Bytes) >= minSealedPayloadSize {
		parts[2], flags = nil, flagSealedPayload
	}
	source.encodeHeader(&s.writeHeader, flags)
	for _, part := range parts {
		if _, err := s.records.Write(part); err != nil {
			return err
		}
	}
	if flags != flagSealedPayload {
		return nil
	}
	if err := s.records.flush(); err != nil {
		return err
	}
	return s.writeCipher.writePayload(s.socket, s.writeHeader[:], source.payload.Bytes)
}

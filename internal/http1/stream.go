package http1

import (
	"errors"
	"net"
	"os"
	"time"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/tcp"
)

const (
	// maxWriteBytes bounds one write, and so the time for which a stalled client can block it.
	maxWriteBytes = 256 << 10
	// deadlineTolerance lets consecutive operations share one update of the runtime's timer.
	deadlineTolerance = 250 * time.Millisecond
	// maxRecordBytes is the plaintext limit of a TLS record.
	maxRecordBytes = 16 << 10
	// recordOverheadBytes exceeds the TLS overhead of a write of maxWriteBytes.
	recordOverheadBytes = 4 << 10
)

// stream applies the time limits to a connection's reads and writes.
type stream struct {
	conn    net.Conn
	options *Options
	// records is the connection below TLS, or nil.
	records *recordBatcher

	// The allowances are the remaining times for which reads and writes may block.
	readAllowance, writeAllowance time.Duration
	// isReadRateLimited means that received bytes add to readAllowance.
	isReadRateLimited           bool
	readDeadline, writeDeadline time.Time

	vectors       net.Buffers
	vectorStorage [2][]byte
}

// limitReadTime gives all following reads timeout in total.
func (s *stream) limitReadTime(timeout time.Duration) {
	s.readAllowance, s.isReadRateLimited = timeout, false
}

// limitTransferRate starts the rate limits of one request.
func (s *stream) limitTransferRate() {
	s.readAllowance, s.writeAllowance, s.isReadRateLimited = s.options.StallTimeout, s.options.StallTimeout, true
}

func (s *stream) computeTransferTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(s.options.MinBytesPerSecond)
}

// moveDeadline sets *current to deadline and returns true, unless they are close.
func moveDeadline(current *time.Time, deadline time.Time) bool {
	if deadline.Sub(*current).Abs() < deadlineTolerance {
		return false
	}
	*current = deadline
	return true
}

// setAwaitedBytes announces the plaintext that the following reads need.
func (s *stream) setAwaitedBytes(byteCount int) {
	socket := s.conn
	if s.records != nil {
		socket = s.records.Conn
		// crypto/tls may already have taken most of a record from the socket.
		byteCount -= maxRecordBytes + recordOverheadBytes
	}
	if direct, isDirect := socket.(*tcp.DirectConn); isDirect {
		direct.SetAwaitedBytes(byteCount)
	}
}

// Read implements io.Reader. A long read of a body may be a pause of this process, during which the client's bytes
// have arrived. It therefore leaves no debt, and those bytes are read before a timeout is reported.
func (s *stream) Read(output []byte) (int, error) {
	return s.receiveWithinLimits(func() (int, error) { return s.conn.Read(output) })
}

// discard is Read of up to maxBytes without a destination. Without TLS it copies nothing, which keeps refusals cheap in an overload.
func (s *stream) discard(maxBytes int) (int, error) {
	if direct, isDirect := s.conn.(*tcp.DirectConn); isDirect {
		return s.receiveWithinLimits(func() (int, error) { return direct.Discard(maxBytes) })
	}
	storage := buffer.Get(min(maxBytes, discardBufferBytes))
	defer storage.Release()
	return s.Read(storage.Bytes)
}

func (s *stream) receiveWithinLimits(receive func() (int, error)) (int, error) {
	startTime := time.Now()
	byteCount, err := s.receiveUntil(receive, startTime.Add(s.readAllowance))
	duration := time.Since(startTime)
	s.readAllowance -= duration
	if !s.isReadRateLimited {
		return byteCount, err
	}
	if duration > s.options.StallTimeout/2 {
		s.readAllowance = max(s.readAllowance, 0)
		if byteCount == 0 && errors.Is(err, os.ErrDeadlineExceeded) {
			byteCount, err = s.receiveUntil(receive, time.Now().Add(deadlineTolerance))
		}
	}
	s.readAllowance = min(s.readAllowance+s.computeTransferTime(byteCount), s.options.StallTimeout)
	return byteCount, err
}

func (s *stream) receiveUntil(receive func() (int, error), deadline time.Time) (int, error) {
	if moveDeadline(&s.readDeadline, deadline) {
		if err := s.conn.SetReadDeadline(s.readDeadline); err != nil {
			return 0, err
		}
	}
	return receive()
}

// write sends buffered and then data, with one system call for each maxWriteBytes of data.
func (s *stream) write(buffered, data []byte) error {
	for len(buffered)+len(data) > 0 {
		portion := data[:min(len(data), maxWriteBytes)]
		startTime := time.Now()
		s.writeAllowance += s.computeTransferTime(len(buffered) + len(portion))
		if moveDeadline(&s.writeDeadline, startTime.Add(s.writeAllowance)) {
			if err := s.conn.SetWriteDeadline(s.writeDeadline); err != nil {
				return err
			}
		}
		if err := s.writePair(buffered, portion); err != nil {
			return err
		}
		s.writeAllowance = min(s.writeAllowance-time.Since(startTime), s.options.StallTimeout)
		buffered, data = nil, data[len(portion):]
	}
	return nil
}

func (s *stream) writePair(first, second []byte) error {
	if direct, isDirect := s.conn.(*tcp.DirectConn); isDirect {
		_, err := direct.WritePair(first, second)
		return err
	}
	if len(second) == 0 && (s.records == nil || len(first) <= maxRecordBytes) {
		_, err := s.conn.Write(first)
		return err
	}
	s.vectors = append(s.vectorStorage[:0], first, second)
	if len(first) == 0 {
		s.vectors = s.vectors[1:]
	}
	if s.records == nil {
		_, err := s.vectors.WriteTo(s.conn)
		return err
	}
	return s.records.writeBatch(len(first)+len(second)+recordOverheadBytes, func() error {
		_, err := s.vectors.WriteTo(s.conn)
		return err
	})
}

// recordBatcher joins the records of one TLS write, which crypto/tls sends with one system call each.
type recordBatcher struct {
	net.Conn
	// batch is nil outside writeBatch.
	batch []byte
}

func (b *recordBatcher) writeBatch(estimatedBytes int, writeRecords func() error) error {
	storage := buffer.Get(estimatedBytes)
	defer storage.Release()
	b.batch = storage.Bytes[:0]
	err := writeRecords()
	batch := b.batch
	if b.batch = nil; err == nil {
		_, err = b.Conn.Write(batch)
	}
	return err
}

// Write implements net.Conn.
func (b *recordBatcher) Write(record []byte) (int, error) {
	if b.batch == nil {
		return b.Conn.Write(record)
	}
	b.batch = append(b.batch, record...)
	return len(record), nil
}

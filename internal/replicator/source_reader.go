package replicator

import (
	"bufio"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/jobs"
	"github.com/tristore/tristore/internal/object"
)

const (
	// A version that is older than backlogAge belongs to a backlog or a scan, and is read as background work. Younger
	// ones arrive no faster than clients write them.
	backlogAge = 10 * time.Second
	// maxBackgroundStall is how long a background read may go without a byte.
	maxBackgroundStall = 5 * time.Minute
	// maxReadsInFlight bounds the memory of a task's reads, however many of its keys are slow.
	maxReadsInFlight = maxKeysInFlight * maxPartsInFlight
)

// sendSource reads a part twice, because the index has no MD5 of it, and a target with Object Lock requires one in the request's header.
func (w *worker) sendSource(ctx context.Context, version *object.Object, partNumber int, send sendFunc) error {
	digest, _ := parseETag(version.ETag)
	offset, size := int64(0), version.Size
	if partNumber > 0 {
		for _, part := range version.Parts[:partNumber-1] {
			offset += part.Size
		}
		size = version.Parts[partNumber-1].Size
		hash := md5.New()
		if err := w.writeSource(ctx, hash, version, offset, size); err != nil {
			return translateReadError(err)
		}
		digest = hash.Sum(nil)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader, writer := io.Pipe()
	readResult := make(chan error, 1)
	go func() {
		err := w.writeSource(ctx, writer, version, offset, size)
		readResult <- err
		writer.CloseWithError(err)
	}()
	// The request starts with its first byte, so the target does not wait for the queue of background reads.
	body := bufio.NewReaderSize(reader, 1)
	_, err := body.Peek(1)
	if err == nil || errors.Is(err, io.EOF) {
		err = send(transferReader{body, w.lastTransferTime}, size, digest)
	}
	var readErr error
	select {
	case readErr = <-readResult:
	default: // The read has not failed the request.
		reader.Close()
		cancel()
		<-readResult
	}
	if err != nil && readErr != nil {
		return translateReadError(readErr)
	}
	return err
}

// transferReader stores the time of each read.
type transferReader struct {
	io.Reader
	lastTime *atomic.Pointer[time.Time]
}

func (r transferReader) Read(output []byte) (int, error) {
	r.lastTime.Store(new(time.Now()))
	return r.Reader.Read(output)
}

func translateReadError(err error) error {
	if errors.Is(err, object.ErrConflict) {
		return errVanished
	}
	return fmt.Errorf("%w: %w", errUnreadable, err)
}

// writeSource continues a background read that has had to wait for too long, because that is no fault of the version.
func (w *worker) writeSource(ctx context.Context, output io.Writer, version *object.Object, offset, size int64) error {
	select {
	case w.readSlots <- struct{}{}:
		defer func() { <-w.readSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if w.Now().Sub(version.Modified).Abs() < backlogAge {
		return w.Store.WriteRange(ctx, output, version, offset, size)
	}
	counter := &countingWriter{Writer: output, lastWriteTime: time.Now()}
	for backoff := (jobs.Backoff{}); ; {
		err := w.BackgroundStore.WriteRange(ctx, counter, version, offset+counter.byteCount, size-counter.byteCount)
		hasWaited := errors.Is(err, flow.ErrMemoryExhausted) || errors.Is(err, flow.ErrReadsOverloaded) || errors.Is(err, context.DeadlineExceeded)
		if !hasWaited || time.Since(counter.lastWriteTime) > maxBackgroundStall || !backoff.Wait(ctx) {
			return err
		}
	}
}

type countingWriter struct {
	io.Writer
	byteCount     int64
	lastWriteTime time.Time
}

func (w *countingWriter) Write(data []byte) (int, error) {
	byteCount, err := w.Writer.Write(data)
	w.byteCount, w.lastWriteTime = w.byteCount+int64(byteCount), time.Now()
	return byteCount, err
}

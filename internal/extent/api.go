// Package extent stores records in erasure-coded stripes, reads them, and seals extents.
package extent

import (
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/fault"
)

const (
	// MaxRecordSize is the largest number of object bytes in one record.
	MaxRecordSize = 4 << 20
	// ChunkSize is the number of object bytes that one checksum covers.
	ChunkSize = 64 << 10
)

var (
	// ErrUnavailable reports that the durability rule cannot be met, or that too few drives answer a
	// read. The request may be retried later: it maps to SlowDown.
	ErrUnavailable = errors.New("too few drives are available")
	// ErrNoSpace reports that the drives are full. It maps to SlowDown.
	ErrNoSpace = errors.New("drives are full")
	// ErrExtentGone reports that the extent was deleted. The caller resolves the key again.
	ErrExtentGone = errors.New("extent was deleted")
	// ErrCorrupt reports stored bytes that fail their checksums and cannot be decoded from other slots.
	ErrCorrupt = errors.New("stripe is corrupt")
	// ErrSealUndecided reports that a recovery seal must wait for unreachable drives.
	ErrSealUndecided = errors.New("extent cannot be sealed until more drives answer")
	// ErrClosed reports a call on a closed Writer.
	ErrClosed = errors.New("extent writer is closed")
)

// Dependencies are shared by Writer, Reader and Sealer. A field Drives (the drive client) will follow.
type Dependencies struct {
	Source     cluster.Source
	Table      cluster.ExtentTable
	Site       int // Of this node.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	Hook       fault.Hook
}

// Owner identifies the object version that a record belongs to.
type Owner struct {
	BucketID  uint64
	Key       string
	VersionID uint64
}

// Checksums are the chunk checksums of a record.
type Checksums struct {
	Seed   uint32
	Chunks []uint32
}

// ComputeChecksums returns the chunk checksums of data under a new random seed.
func ComputeChecksums(data []byte) Checksums { panic("unimplemented") }

// Record is a contiguous piece of one object: 1 to MaxRecordSize bytes.
type Record struct {
	Owner
	Data      *buffer.Buffer
	Checksums Checksums
}

// WriterConfig configures a Writer.
type WriterConfig struct {
	Dependencies
	WriterID uint64
	// Background selects the repair I/O class and allocates extents only on demand, for rewrites.
	Background bool
	// RequireAllSites refuses two-site geometries.
	RequireAllSites bool
}

// Writer packs the records of concurrent uploads into stripes.
type Writer struct{}

// NewWriter starts a Writer. It does not wait for control.
func NewWriter(config WriterConfig) *Writer { panic("unimplemented") }

// MinimumEpoch returns the lowest epoch that an upload of this Writer may still commit.
func (w *Writer) MinimumEpoch() uint64 { panic("unimplemented") }

// Close fails unacknowledged records and seals the open extents, giving up when ctx ends.
func (w *Writer) Close(ctx context.Context) error { panic("unimplemented") }

// NewUpload returns the handle for the records of one index commit.
func (w *Writer) NewUpload() *Upload { panic("unimplemented") }

// Upload holds the epoch lease of the records of one index commit.
type Upload struct{}

// Append queues record and returns at once. It takes its own reference to record.Data, which the
// caller may read, but not modify, until it releases its reference. The caller bounds its memory.
func (u *Upload) Append(record Record) *PendingRecord { panic("unimplemented") }

// PrepareCommit evaluates the durability rule against the current map for every acknowledged record,
// and returns the minimum epoch of their extents, or the current epoch if there is no record.
func (u *Upload) PrepareCommit(ctx context.Context) (epoch uint64, err error) { panic("unimplemented") }

// Release ends the lease, once the commit has an outcome or is abandoned. It is idempotent.
func (u *Upload) Release() { panic("unimplemented") }

// PendingRecord is a record that was appended to an Upload.
type PendingRecord struct{}

// Wait returns the record's locator once its stripe satisfies the durability rule.
func (p *PendingRecord) Wait(ctx context.Context) (*clusterpb.Locator, error) { panic("unimplemented") }

// ReaderConfig configures a Reader.
type ReaderConfig struct {
	Dependencies
	// CacheBytes bounds the record cache; zero disables it.
	CacheBytes int64
	// Background selects the repair I/O class and disables early hedging.
	Background bool
}

// Reader reads and verifies records.
type Reader struct{}

// NewReader returns a Reader.
func NewReader(config ReaderConfig) *Reader { panic("unimplemented") }

// Close stops the Reader's background work.
func (r *Reader) Close() { panic("unimplemented") }

// Data is a verified byte range of a record. Bytes is read-only, and valid until Release.
type Data struct {
	Bytes []byte
}

// Release frees the bytes. The zero Data is ignored.
func (d Data) Release() { panic("unimplemented") }

// Read returns length object bytes of the record at locator, starting at offset.
func (r *Reader) Read(ctx context.Context, locator *clusterpb.Locator, offset, length int) (Data, error) {
	panic("unimplemented")
}

// DirectoryEntry describes one stored record.
type DirectoryEntry struct {
	Owner
	Locator *clusterpb.Locator
}

// ReadRecord returns a whole record with its stored checksums, ready for Upload.Append. The caller
// releases Record.Data.
func (r *Reader) ReadRecord(ctx context.Context, entry DirectoryEntry) (Record, error) {
	panic("unimplemented")
}

// ScanExtent calls visit for every record of a sealed extent, in order. It returns nil only if the
// scan was complete.
func (r *Reader) ScanExtent(ctx context.Context, row *clusterpb.Extent, visit func(DirectoryEntry) error) error {
	panic("unimplemented")
}

// Sealer seals extents whose writer cannot.
type Sealer struct{}

// NewSealer returns a Sealer, which has no background work.
func NewSealer(dependencies Dependencies) *Sealer { panic("unimplemented") }

// Seal fences the extent, finds its recoverable prefix, records the seal and returns the sealed row.
// It is idempotent and safe to run on several nodes at once. After ErrSealUndecided, retry later.
func (s *Sealer) Seal(ctx context.Context, extentID uint64) (*clusterpb.Extent, error) {
	panic("unimplemented")
}

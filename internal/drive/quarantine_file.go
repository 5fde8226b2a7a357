package drive

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/drive/drivefs"
)

// docs/formats/shard-file.md describes a quarantine file.
const (
	quarantineFilePrefix  = "quarantine."
	quarantineMagic       = "TRISQUA1"
	quarantineBodyOffset  = len(quarantineMagic) + 4
	quarantineFileTimeout = 10 * time.Second
)

type quarantineHeader struct {
	Sequence   uint64
	EntryCount uint32
}

type quarantineEntry struct {
	DriveID, ExtentID uint64
	NodeID, Slot      uint32
	StartMs           int64
}

// QuarantineFile keeps the start times of the quarantines of shard files across restarts, with a copy on
// each open drive of the node. A copy that is lost only lengthens the quarantines, so I/O errors are left to
// the checks of the Service. A nil QuarantineFile keeps nothing. It is not safe for concurrent use.
type QuarantineFile struct {
	service *Service
	name    string
	// stored is the newest copy. Its startTimes are nil until a drive was read.
	stored quarantineCopy
}

type quarantineCopy struct {
	sequence   uint64
	startTimes map[Shard]time.Time
}

// NewQuarantineFile returns the file of the sweep that has name.
func (s *Service) NewQuarantineFile(name string) *QuarantineFile {
	return &QuarantineFile{service: s, name: quarantineFilePrefix + name}
}

// LoadOnce returns the stored times at the first call that finds an open drive, and nil at every other.
func (f *QuarantineFile) LoadOnce(ctx context.Context) map[Shard]time.Time {
	if f == nil || f.stored.startTimes != nil {
		return nil
	}
	for _, found := range callOpenDrives(ctx, f.service, f.readCopy) {
		if found.sequence >= f.stored.sequence {
			f.stored = found
		}
	}
	return maps.Clone(f.stored.startTimes)
}

// Save stores startTimes if they have changed. It does nothing until LoadOnce has read a drive.
func (f *QuarantineFile) Save(ctx context.Context, startTimes map[Shard]time.Time) {
	if f == nil || f.stored.startTimes == nil || maps.EqualFunc(startTimes, f.stored.startTimes, time.Time.Equal) {
		return
	}
	f.stored = quarantineCopy{sequence: f.stored.sequence + 1, startTimes: maps.Clone(startTimes)}
	encoded := f.stored.encode()
	callOpenDrives(ctx, f.service, func(filesystem drivefs.FS) error { return overwriteFile(filesystem, f.name, encoded) })
}

// callOpenDrives returns the results of the drives that answer within quarantineFileTimeout.
func callOpenDrives[Result any](ctx context.Context, service *Service, call func(drivefs.FS) Result) (results []Result) {
	ctx, cancel := context.WithTimeout(ctx, quarantineFileTimeout)
	defer cancel()
	reports := service.Reports()
	completions := make(chan Result, len(reports))
	callCount := 0
	for _, report := range reports {
		if opened, err := service.findDrive(report.Id); err == nil && report.Failure == "" && ctx.Err() == nil {
			callCount++
			go func() { completions <- call(opened.filesystem) }()
		}
	}
	for len(results) < callCount && ctx.Err() == nil {
		select {
		case result := <-completions:
			results = append(results, result)
		case <-ctx.Done():
		}
	}
	return results
}

func (c quarantineCopy) encode() []byte {
	var entries []quarantineEntry
	for shard, start := range c.startTimes {
		entries = append(entries, quarantineEntry{shard.DriveID, shard.ExtentID, shard.NodeID, uint32(shard.Slot), start.UnixMilli()})
	}
	// Append fails only for a type without a fixed size.
	body, _ := binary.Append(nil, binary.LittleEndian, quarantineHeader{c.sequence, uint32(len(entries))})
	body, _ = binary.Append(body, binary.LittleEndian, entries)
	return slices.Concat(binary.LittleEndian.AppendUint32([]byte(quarantineMagic), crc32.Checksum(body, castagnoliTable)), body)
}

// readCopy returns an empty copy for a file that is absent or damaged.
func (f *QuarantineFile) readCopy(filesystem drivefs.FS) quarantineCopy {
	decoded := quarantineCopy{startTimes: map[Shard]time.Time{}}
	encoded, err := readWholeFile(filesystem, f.name)
	if err != nil || len(encoded) < quarantineBodyOffset || !bytes.HasPrefix(encoded, []byte(quarantineMagic)) {
		return decoded
	}
	var header quarantineHeader
	body := encoded[quarantineBodyOffset:]
	headerSize, err := binary.Decode(body, binary.LittleEndian, &header)
	bodySize := headerSize + int(header.EntryCount)*binary.Size(quarantineEntry{})
	if err != nil || bodySize > len(body) || crc32.Checksum(body[:bodySize], castagnoliTable) != binary.LittleEndian.Uint32(encoded[len(quarantineMagic):]) {
		return decoded
	}
	entries := make([]quarantineEntry, header.EntryCount)
	_, _ = binary.Decode(body[headerSize:], binary.LittleEndian, entries) // The size was checked.
	decoded.sequence = header.Sequence
	for _, entry := range entries {
		shard := Shard{Address: Address{NodeID: entry.NodeID, DriveID: entry.DriveID}, ExtentID: entry.ExtentID, Slot: int(entry.Slot)}
		decoded.startTimes[shard] = time.UnixMilli(entry.StartMs)
	}
	return decoded
}

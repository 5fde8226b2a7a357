package drive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/drive/drivefs"
)

// A witness file is one block: the magic with the format version, a CRC32C of the rest of the block, the
// length of the record in one byte, and the record. The block ends with the birth time of the file, or 0.
const (
	witnessFilePrefix      = "witness."
	witnessMagic           = "TRISWIT1"
	witnessChecksumOffset  = len(witnessMagic)
	witnessLengthOffset    = witnessChecksumOffset + 4
	witnessRecordOffset    = witnessLengthOffset + 1
	witnessBirthTimeOffset = BlockSize - 8
)

var errCorruptWitnessFile = errors.New("witness file is corrupt")

// StoreWitness keeps the sync counters of index and control stores on the node's data drives. It
// implements replication.DriveWitness. A record that is lost only weakens the evidence, so I/O errors
// are not returned. A write error fails the drive, like that of a shard.
type StoreWitness struct {
	// Directories are read directly, because drives open only after control has a leader.
	Directories []drivefs.FS
	service     atomic.Pointer[Service]
}

// SetService enables writes, which go only to the drives that service has opened.
func (w *StoreWitness) SetService(service *Service) { w.service.Store(service) }

func formatWitnessFileName(storeID uint64) string {
	return fmt.Sprintf("%s%016x", witnessFilePrefix, storeID)
}

// CountDrives returns the number of directories.
func (w *StoreWitness) CountDrives() int { return len(w.Directories) }

// ReadRecords calls visit for each directory that holds a readable drive, with its intact record of storeID or nil, and
// whether that file was copied since it was written. A drive that hangs delays no other.
func (w *StoreWitness) ReadRecords(storeID uint64, visit func(record []byte, isCopy bool)) {
	var reads sync.WaitGroup
	for _, filesystem := range w.Directories {
		reads.Go(func() {
			name := formatWitnessFileName(storeID)
			record, writtenBirthTime, err := readWitnessRecord(filesystem, name)
			if err == nil {
				birthTime := filesystem.ReadBirthTime(name)
				visit(record, birthTime != writtenBirthTime && birthTime != 0 && writtenBirthTime != 0)
			} else if isRecordLost(filesystem, name) {
				visit(nil, false)
			}
		})
	}
	reads.Wait()
}

// isRecordLost reports whether filesystem is a drive on which name is absent or corrupt. It reads name after the
// superblock, because the drive can be mounted at any time.
func isRecordLost(filesystem drivefs.FS, name string) bool {
	if _, _, err := loadSuperblock(filesystem); err != nil {
		return false
	}
	_, _, err := readWitnessRecord(filesystem, name)
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, errCorruptWitnessFile)
}

func readWitnessRecord(filesystem drivefs.FS, name string) (record []byte, birthTime int64, err error) {
	file, err := filesystem.Open(name, drivefs.ModeRead)
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	block := buffer.Get(BlockSize)
	defer block.Release()
	byteCount, err := file.ReadAt(block.Bytes, 0)
	if err != nil || byteCount != BlockSize || !bytes.HasPrefix(block.Bytes, []byte(witnessMagic)) ||
		binary.LittleEndian.Uint32(block.Bytes[witnessChecksumOffset:]) != crc32.Checksum(block.Bytes[witnessLengthOffset:], castagnoliTable) {
		return nil, 0, cmp.Or(err, fmt.Errorf("%w: %s", errCorruptWitnessFile, name))
	}
	record = bytes.Clone(block.Bytes[witnessRecordOffset:][:block.Bytes[witnessLengthOffset]])
	return record, int64(binary.LittleEndian.Uint64(block.Bytes[witnessBirthTimeOffset:])), nil
}

// WriteRecord writes record, of at most 255 bytes, to one random drive, so that the drives share the syncs.
func (w *StoreWitness) WriteRecord(storeID uint64, record []byte) {
	service := w.service.Load()
	if service == nil {
		return
	}
	reports := service.Reports()
	for _, index := range rand.Perm(len(reports)) {
		opened, err := service.findDrive(reports[index].Id)
		if err == nil && reports[index].Failure == "" && opened.classifyWriteError(writeWitnessRecord(opened.filesystem, formatWitnessFileName(storeID), record)) == nil {
			return
		}
	}
}

func writeWitnessRecord(filesystem drivefs.FS, name string, record []byte) error {
	birthTime := filesystem.ReadBirthTime(name)
	if err := writeWitnessBlock(filesystem, name, record, birthTime); err != nil || birthTime != 0 {
		return err
	}
	if birthTime = filesystem.ReadBirthTime(name); birthTime == 0 {
		return nil
	}
	return writeWitnessBlock(filesystem, name, record, birthTime) // The first write has created the file.
}

func writeWitnessBlock(filesystem drivefs.FS, name string, record []byte, birthTime int64) error {
	block := buffer.Get(BlockSize)
	defer block.Release()
	clear(block.Bytes)
	copy(block.Bytes, witnessMagic)
	block.Bytes[witnessLengthOffset] = byte(len(record))
	copy(block.Bytes[witnessRecordOffset:], record)
	binary.LittleEndian.PutUint64(block.Bytes[witnessBirthTimeOffset:], uint64(birthTime))
	binary.LittleEndian.PutUint32(block.Bytes[witnessChecksumOffset:], crc32.Checksum(block.Bytes[witnessLengthOffset:], castagnoliTable))
	return overwriteFile(filesystem, name, block.Bytes)
}

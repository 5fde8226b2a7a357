package drive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"strings"
	"syscall"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/drive/drivepb"
)

// The superblock holds a drive's identity and fences. It exists twice, and the copies are overwritten
// in turn, so a torn write or a corrupt sector loses nothing and a fence needs no new disk space.
const (
	superblockMagic     = "TRISDRIV"
	superblockPrefix    = "superblock."
	superblockCopyCount = 2
	formatVersion       = 1
	identitySize        = 32
	// superblockHeaderSize covers the identity, the length of the fences and the checksum.
	superblockHeaderSize = identitySize + 8
	maxSuperblockSize    = 64 << 20
)

var errNoSuperblock = errors.New("no valid superblock")

type identity struct {
	nodeID    uint32
	driveID   uint64
	clusterID uint64
}

func (i identity) encode() []byte {
	encoded := binary.LittleEndian.AppendUint32([]byte(superblockMagic), formatVersion)
	encoded = binary.LittleEndian.AppendUint32(encoded, i.nodeID)
	encoded = binary.LittleEndian.AppendUint64(encoded, i.driveID)
	return binary.LittleEndian.AppendUint64(encoded, i.clusterID)
}

type superblock struct {
	identity
	fences *drivepb.Fences
}

func formatSuperblockName(copyIndex int) string { return fmt.Sprint(superblockPrefix, copyIndex) }

// IsSuperblockName reports whether an entry with that name marks its directory as a data drive.
func IsSuperblockName(name string) bool { return strings.HasPrefix(name, superblockPrefix) }

func computeSuperblockChecksum(header, fences []byte) uint32 {
	return crc32.Update(crc32.Checksum(header[:identitySize+4], castagnoliTable), castagnoliTable, fences)
}

// encode returns the contents of a superblock file, padded to whole blocks.
func (s superblock) encode() ([]byte, error) {
	fences, err := s.fences.MarshalVT()
	if err != nil {
		return nil, fmt.Errorf("encode fences: %w", err)
	}
	encoded := binary.LittleEndian.AppendUint32(s.identity.encode(), uint32(len(fences)))
	encoded = binary.LittleEndian.AppendUint32(encoded, computeSuperblockChecksum(encoded, fences))
	encoded = append(encoded, fences...)
	return append(encoded, make([]byte, (BlockSize-len(encoded)%BlockSize)%BlockSize)...), nil
}

func decodeSuperblock(encoded []byte) (superblock, error) {
	if len(encoded) < superblockHeaderSize || !bytes.HasPrefix(encoded, []byte(superblockMagic)) {
		return superblock{}, errNoSuperblock
	}
	fences := encoded[superblockHeaderSize:]
	fences = fences[:min(len(fences), int(binary.LittleEndian.Uint32(encoded[identitySize:])))]
	if binary.LittleEndian.Uint32(encoded[identitySize+4:]) != computeSuperblockChecksum(encoded, fences) {
		return superblock{}, errNoSuperblock
	}
	if version := binary.LittleEndian.Uint32(encoded[8:]); version != formatVersion {
		return superblock{}, fmt.Errorf("drive has format version %d, and this release reads version %d", version, formatVersion)
	}
	decoded := superblock{fences: &drivepb.Fences{}, identity: identity{
		nodeID:    binary.LittleEndian.Uint32(encoded[12:]),
		driveID:   binary.LittleEndian.Uint64(encoded[16:]),
		clusterID: binary.LittleEndian.Uint64(encoded[24:]),
	}}
	return decoded, decoded.fences.UnmarshalVT(fences)
}

// readSuperblockCopy returns at most maxSize bytes of a copy. The caller releases the buffer.
func readSuperblockCopy(filesystem drivefs.FS, copyIndex int, mode drivefs.Mode, maxSize int64) (*buffer.Buffer, error) {
	file, err := filesystem.Open(formatSuperblockName(copyIndex), mode)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	encoded := buffer.Get(int(min(size, maxSize) / BlockSize * BlockSize))
	count, err := file.ReadAt(encoded.Bytes, 0)
	if err != nil {
		encoded.Release()
		return nil, err
	}
	encoded.Bytes = encoded.Bytes[:count]
	return encoded, nil
}

// loadSuperblock returns the newest valid copy, and the index of a copy that is invalid or older, or -1.
// If no copy is valid, the error is errNoSuperblock only if each is absent or fails its checksum.
func loadSuperblock(filesystem drivefs.FS) (loaded superblock, staleCopy int, err error) {
	var copies [superblockCopyCount]superblock
	err = errNoSuperblock
	for copyIndex := range copies {
		encoded, copyErr := readSuperblockCopy(filesystem, copyIndex, drivefs.ModeRead, maxSuperblockSize)
		if copyErr == nil {
			copies[copyIndex], copyErr = decodeSuperblock(encoded.Bytes)
			encoded.Release()
		}
		if isResourceShortage(copyErr) { // The other copy may lack the latest fences.
			return superblock{}, -1, copyErr
		}
		if copyErr != nil {
			copies[copyIndex] = superblock{}
			if !errors.Is(copyErr, errNoSuperblock) && !errors.Is(copyErr, fs.ErrNotExist) {
				err = copyErr
			}
		}
	}
	first, second := copies[0].fences.GetSequence(), copies[1].fences.GetSequence()
	switch {
	case first > second:
		return copies[0], 1, nil
	case second > first:
		return copies[1], 0, nil
	case first == 0:
		return superblock{}, -1, err
	default:
		return copies[0], -1, nil
	}
}

// Origin is what a drive knows about its cluster without a map.
type Origin struct {
	ClusterID uint64
	// FencedGeneration is the highest generation at which a group was fenced on the drive.
	FencedGeneration uint64
}

// ReadOrigin returns the zero value if the directory has no readable superblock.
func ReadOrigin(filesystem drivefs.FS) Origin {
	loaded, _, _ := loadSuperblock(filesystem) // The Service reports the error.
	origin := Origin{ClusterID: loaded.clusterID}
	for _, generation := range loaded.fences.GetGroupGenerations() {
		origin.FencedGeneration = max(origin.FencedGeneration, generation)
	}
	return origin
}

func writeSuperblockCopy(filesystem drivefs.FS, copyIndex int, encoded []byte) error {
	return overwriteFile(filesystem, formatSuperblockName(copyIndex), encoded)
}

// checkSuperblockPrefix returns an error unless a copy starts with expected, which is at most one block.
func checkSuperblockPrefix(filesystem drivefs.FS, copyIndex int, expected []byte) error {
	encoded, err := readSuperblockCopy(filesystem, copyIndex, drivefs.ModeReadCached, BlockSize)
	defer encoded.Release()
	if err == nil && !bytes.HasPrefix(encoded.Bytes, expected) {
		return errors.New("superblock has another identity")
	}
	return err
}

// checkIdentity returns an error unless the directory still holds the drive with that identity.
func checkIdentity(filesystem drivefs.FS, expected identity) (err error) {
	for copyIndex := range superblockCopyCount {
		if err = checkSuperblockPrefix(filesystem, copyIndex, expected.encode()); err == nil {
			return nil
		}
	}
	return fmt.Errorf("directory %s no longer holds drive %016x: %w", filesystem.Path(), expected.driveID, err)
}

// checkWritable returns an error only if the filesystem is read-only. It modifies nothing.
func checkWritable(filesystem drivefs.FS) error {
	file, err := filesystem.Open(formatSuperblockName(0), drivefs.ModeWrite)
	if errors.Is(err, syscall.EROFS) {
		return err
	}
	if err == nil {
		_ = file.Close() // Nothing was written.
	}
	return nil
}

// checkEmpty returns an error if the directory holds anything but the remains of an interrupted format.
func checkEmpty(filesystem drivefs.FS) error {
	entries, err := filesystem.List(".")
	for _, entry := range entries {
		if entry.Name == shardsDirectory {
			if groups, err := filesystem.List(shardsDirectory); err == nil && len(groups) == 0 {
				continue
			}
		}
		if entry.Name != "lost+found" && !strings.HasPrefix(entry.Name, superblockPrefix) && !strings.HasPrefix(entry.Name, witnessFilePrefix) {
			return fmt.Errorf("directory %s has no valid superblock and contains %q; keep its contents, and mount the right drive or a new one there", filesystem.Path(), entry.Name)
		}
	}
	return err
}

// formatDrive gives an empty directory a new identity. It writes one superblock copy; openDrive adds the other.
func formatDrive(filesystem drivefs.FS, nodeID uint32, clusterID uint64) error {
	encoded, err := superblock{
		identity: identity{nodeID: nodeID, driveID: max(rand.Uint64(), 1), clusterID: clusterID},
		fences:   &drivepb.Fences{Sequence: 1},
	}.encode()
	if err != nil {
		return err
	}
	if err := filesystem.MakeDirectory(shardsDirectory); err != nil {
		return err
	}
	if err := filesystem.SyncDirectory("."); err != nil {
		return err
	}
	return writeSuperblockCopy(filesystem, 0, encoded)
}

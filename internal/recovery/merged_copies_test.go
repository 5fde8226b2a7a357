package recovery

import (
	"bytes"
	"crypto/md5"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/object"
)

const mebibyte = 1 << 20

// repackedVersion is a version with records of 1 MiB in the deleted extent 1, and their copies as release 0.3.0 has merged them.
type repackedVersion struct {
	version  *indexpb.Object
	content  []byte
	records  []format.RecordEntry
	contents map[*clusterpb.Locator][]byte
	openKey  object.KeyOpener
}

// newRepackedVersion takes sizes in MiB. A single size gives an object without parts.
func newRepackedVersion(partSizes ...int) *repackedVersion {
	v := &repackedVersion{version: &indexpb.Object{VersionId: 100}, contents: map[*clusterpb.Locator][]byte{}}
	random := rand.NewChaCha8([32]byte{})
	var versionIDs []uint64
	for partIndex, size := range partSizes {
		part := make([]byte, size*mebibyte)
		_, _ = random.Read(part) // It cannot fail.
		digest := md5.Sum(part)
		v.content, v.version.Etag = append(v.content, part...), append(v.version.Etag, digest[:]...)
		v.version.Parts = append(v.version.Parts, &indexpb.ObjectPart{Size: uint64(len(part))})
		versionIDs = append(versionIDs, slices.Repeat([]uint64{100 + uint64(partIndex)}, size)...)
	}
	v.version.Size = uint64(len(v.content))
	if digest := md5.Sum(v.version.Etag); len(partSizes) > 1 {
		v.version.VersionId, v.version.PartCount, v.version.Etag = 1, uint32(len(partSizes)), digest[:]
	} else {
		v.version.Parts = nil
	}
	for position := range versionIDs {
		v.version.Locators = append(v.version.Locators, &clusterpb.Locator{ExtentId: 1, StripeBlock: uint32(position), ChecksumSeed: uint32(random.Uint64()), Length: mebibyte})
	}
	for start := 0; start < len(versionIDs); start += 4 {
		data := v.content[start*mebibyte : min(start+4, len(versionIDs))*mebibyte]
		locator := &clusterpb.Locator{ExtentId: 3, ChecksumSeed: uint32(random.Uint64()), Length: uint32(len(data))}
		if len(data) == mebibyte {
			locator.ChecksumSeed = v.version.Locators[start].ChecksumSeed
		}
		v.records = append(v.records, format.RecordEntry{Owner: format.Owner{VersionID: versionIDs[start]}, Locator: locator})
		v.contents[locator] = data
	}
	return v
}

// applyRelocations returns the bytes of the version after its relocations, and the number of locators that stay dangling.
func (v *repackedVersion) applyRelocations() (content []byte, danglingCount int) {
	readRecord := func(locator *clusterpb.Locator, visit func([]byte)) bool {
		if data := v.contents[locator]; data != nil {
			visit(data)
		}
		return v.contents[locator] != nil
	}
	locators := slices.Clone(v.version.Locators)
	for _, relocation := range planRelocations([]*indexpb.Object{v.version}, v.version.Locators, v.records, map[uint64]bool{1: true}, contentReader{readRecord, v.openKey}) {
		if start := slices.Index(locators, relocation.OldLocators[0]); start >= 0 {
			locators = slices.Replace(locators, start, start+len(relocation.OldLocators), relocation.NewLocator)
		}
	}
	for _, locator := range locators {
		content = append(content, v.contents[locator]...)
		if locator.ExtentId == 1 {
			danglingCount++
		}
	}
	return content, danglingCount
}

func (v *repackedVersion) requireRepaired(t *testing.T) {
	t.Helper()
	if content, danglingCount := v.applyRelocations(); !bytes.Equal(content, v.content) {
		t.Errorf("the relocations leave %d of %d locators dangling, and do not restore the bytes", danglingCount, len(v.version.Locators))
	}
}

func TestCopiesMatchARecordThatRelease030Merged(t *testing.T) {
	for _, partSizes := range [][]int{{4}, {5}, {11}, {16}, {5, 5, 1}, {8, 8, 8}} {
		newRepackedVersion(partSizes...).requireRepaired(t)
		reversed := newRepackedVersion(partSizes...)
		slices.Reverse(reversed.records)
		if len(reversed.records) <= 4 {
			reversed.requireRepaired(t)
		}
	}
}

func TestMergedRecordWithOtherBytesMovesNoLocator(t *testing.T) {
	v := newRepackedVersion(8)
	v.contents[v.records[1].Locator] = make([]byte, 4*mebibyte)
	if _, danglingCount := v.applyRelocations(); danglingCount != len(v.version.Locators) {
		t.Errorf("the relocations leave %d of %d locators dangling, expected all", danglingCount, len(v.version.Locators))
	}
}

func (v *repackedVersion) addPartChecksums() {
	v.version.ChecksumAlgorithm = uint32(checksum.CRC32)
	content := v.content
	for _, part := range v.version.Parts {
		part.Checksum, content = binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(content[:part.Size])), content[part.Size:]
	}
}

func TestPartChecksumsOrderConcurrentPartsThatRelease030Merged(t *testing.T) {
	for _, partSizes := range [][]int{slices.Repeat([]int{5}, 8), slices.Repeat([]int{8}, 12), {16, 16, 16, 3}} {
		v := newRepackedVersion(partSizes...)
		v.addPartChecksums()
		slices.Reverse(v.records)
		v.requireRepaired(t)
	}
}

func TestMatchingPartChecksumsMoveNoLocatorWithoutTheETag(t *testing.T) {
	v := newRepackedVersion(8, 8)
	v.addPartChecksums()
	v.version.Etag[0]++
	if _, danglingCount := v.applyRelocations(); danglingCount != len(v.version.Locators) {
		t.Errorf("the relocations leave %d of %d locators dangling, expected all", danglingCount, len(v.version.Locators))
	}
}

// Without checksums, only the ETag of the whole object tells the order of the parts, and eight parts have 40,320 orders.
// checkAgeOfCopies refuses the rows that would need this repair.
func TestConcurrentPartsThatRelease030MergedMoveNoLocator(t *testing.T) {
	v := newRepackedVersion(slices.Repeat([]int{5}, 8)...)
	slices.Reverse(v.records)
	if _, danglingCount := v.applyRelocations(); danglingCount != len(v.version.Locators) {
		t.Errorf("the relocations leave %d of %d locators dangling, expected all", danglingCount, len(v.version.Locators))
	}
}

// Eight parts have too many orders for a search, so the order of the extents must stand for that of the parts.
func TestCopiesMatchPartsWhoseExtentsAreListedInReverse(t *testing.T) {
	v := newRepackedVersion(slices.Repeat([]int{8}, 8)...)
	for index, record := range v.records {
		record.Locator.ExtentId += uint64(index)
	}
	slices.Reverse(v.records)
	v.requireRepaired(t)
}

func TestRelocationAvoidsAnUnreadableOutput(t *testing.T) {
	for _, abandonedExtentID := range []uint64{2, 4} {
		v := newRepackedVersion(1)
		abandoned := format.RecordEntry{Owner: v.records[0].Owner, Locator: v.records[0].Locator.CloneVT()}
		abandoned.Locator.ExtentId = abandonedExtentID
		v.records = slices.Insert(v.records, 0, abandoned)
		v.requireRepaired(t)
	}
}

// The collector moves the records of an undecodable extent without their version IDs.
func TestCopiesMatchRecordsWithoutAVersionID(t *testing.T) {
	for _, partSizes := range [][]int{{1}, {5}, {9}, {5, 5}} {
		for _, firstIndex := range []int{0, 1} {
			v := newRepackedVersion(partSizes...)
			for index := firstIndex; index < len(v.records); index++ {
				v.records[index].VersionID = 0
			}
			v.requireRepaired(t)
		}
	}
}

// newEncryptedVersion is newRepackedVersion with encrypted parts, each of whose records holds 4 MiB of ciphertext or its end.
func newEncryptedVersion(partSizes ...int) *repackedVersion {
	v := newRepackedVersion(partSizes...)
	plaintext, streams := v.content, v.version.ListStreams()
	v.content, v.records, v.version.Locators = nil, nil, nil
	var keys []*encryption.DataKey
	v.openKey = func(envelope []byte) (*encryption.DataKey, error) { return keys[envelope[0]], nil }
	for index, stream := range streams {
		keys, stream.Envelope = append(keys, encryption.GenerateDataKey()), []byte{byte(index)}
		v.version.Envelope = stream.Envelope
		ciphertext := keys[index].NewEncryptor().Encrypt(nil, plaintext[:stream.Size])
		v.content, plaintext = append(v.content, ciphertext...), plaintext[stream.Size:]
		for data := range slices.Chunk(ciphertext, 4*mebibyte) {
			original := &clusterpb.Locator{ExtentId: 1, StripeBlock: uint32(len(v.records)), ChecksumSeed: uint32(len(v.records)), Length: uint32(len(data))}
			copied := &clusterpb.Locator{ExtentId: 3, ChecksumSeed: original.ChecksumSeed, Length: original.Length}
			v.version.Locators, v.records = append(v.version.Locators, original), append(v.records, format.RecordEntry{Locator: copied})
			v.contents[copied] = data
		}
	}
	return v
}

// Without version IDs, only the decrypted bytes identify the copies.
func TestEncryptedCopiesMatchByTheirPlaintext(t *testing.T) {
	for _, partSizes := range [][]int{{1}, {9}, {5, 5, 1}, slices.Repeat([]int{5}, 8)} {
		v := newEncryptedVersion(partSizes...)
		slices.Reverse(v.records)
		v.requireRepaired(t)
	}
}

// Another attempt of a copy has the same plaintext and version ID, under another key.
func TestCopyUnderAnotherDataKeyMovesNoLocator(t *testing.T) {
	v := newEncryptedVersion(5)
	v.openKey = newEncryptedVersion(5).openKey
	if _, danglingCount := v.applyRelocations(); danglingCount != len(v.version.Locators) {
		t.Errorf("the relocations leave %d of %d locators dangling, expected all", danglingCount, len(v.version.Locators))
	}
}

package recovery

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/object"
)

// The limits of the search for one version. It always reads the first order that it finds.
const (
	maxVerifiedOrders = 24 // Those of the four merged records of an object of 16 MiB.
	maxVerifiedBytes  = 512 << 20
	maxSearchSteps    = 1 << 20
)

// unknownVersionID is that of the records that the collector has moved out of an undecodable extent.
const unknownVersionID = 0

// recordReader passes the bytes of a record to visit, and reports false if it is unreadable. The bytes are valid during the call.
type recordReader func(locator *clusterpb.Locator, visit func([]byte)) bool

// orderSearch finds the copies of a version that have unknownVersionID, or the random seed that release 0.3.0 gives a merged
// record. It tries the orders of the records that have the right lengths, until one matches the ETag.
type orderSearch struct {
	version    *indexpb.Object
	isDangling map[uint64]bool
	content    contentReader
	// partIndexes has the part in which each locator of version starts.
	partIndexes []int
	// partVersionIDs has, by part index, the version ID of its records, or unknownVersionID.
	partVersionIDs map[int]uint64
	// seedMatches has the copies that their seeds identify, by their first old locator.
	seedMatches map[*clusterpb.Locator]*indexpb.Relocation
	// candidates has the other records, by length.
	candidates map[uint32][]format.RecordEntry
	isUsed     map[*clusterpb.Locator]bool
	// order replaces a prefix of the locators. A locator that stays replaces itself.
	order                           []*indexpb.Relocation
	remainingOrders, remainingSteps int
	parts                           *partChecker
}

// matchByETag returns relocations of all dangling locators of version to records, or none. records are in the order of their
// extents, which is that of the object unless its records were uploaded concurrently.
func matchByETag(version *indexpb.Object, records []format.RecordEntry, isDangling map[uint64]bool, content contentReader) []*indexpb.Relocation {
	s := &orderSearch{
		version: version, isDangling: isDangling, content: content, partIndexes: listPartIndexes(version), partVersionIDs: map[int]uint64{},
		seedMatches: map[*clusterpb.Locator]*indexpb.Relocation{}, candidates: map[uint32][]format.RecordEntry{}, isUsed: map[*clusterpb.Locator]bool{},
		remainingOrders: int(min(max(maxVerifiedBytes/max(version.Size, 1), 1), maxVerifiedOrders)), remainingSteps: maxSearchSteps,
		parts: newPartChecker(version, content),
	}
	isListed := map[recordSignature]bool{}
	for _, match := range slices.Backward(matchCopies(version.Locators, records)) { // The longest one remains.
		s.seedMatches[match.OldLocators[0]] = match
		isListed[getSignature(match.NewLocator)] = true
	}
	versionIDs := map[*clusterpb.Locator]uint64{}
	for _, record := range records {
		versionIDs[record.Locator] = record.VersionID
		if signature := getSignature(record.Locator); !isListed[signature] {
			isListed[signature] = true
			s.candidates[record.Locator.Length] = append(s.candidates[record.Locator.Length], record)
		}
	}
	for position, locator := range version.Locators {
		if match := s.seedMatches[locator]; match != nil && versionIDs[match.NewLocator] != unknownVersionID {
			s.partVersionIDs[s.partIndexes[position]] = versionIDs[match.NewLocator]
		}
	}
	if !s.extendOrder(0) {
		return nil
	}
	return slices.DeleteFunc(s.order, func(relocation *indexpb.Relocation) bool { return relocation.NewLocator == relocation.OldLocators[0] })
}

func listPartIndexes(version *indexpb.Object) (partIndexes []int) {
	streams := version.ListStreams()
	partIndex, offset := 0, int64(0)
	for _, locator := range version.Locators {
		for ; partIndex+1 < len(streams) && offset >= object.ComputeStoredSize(streams[partIndex]); partIndex++ {
			offset -= object.ComputeStoredSize(streams[partIndex])
		}
		partIndexes = append(partIndexes, partIndex)
		offset += int64(locator.Length)
	}
	return partIndexes
}

// extendOrder reports whether it has completed s.order, which replaces the locators before start, so that it matches the ETag.
func (s *orderSearch) extendOrder(start int) bool {
	locators := s.version.Locators[start:]
	if len(locators) == 0 {
		s.remainingOrders--
		return s.matchesETag()
	}
	if match := s.seedMatches[locators[0]]; match != nil && s.tryRelocation(start, match) {
		return true
	}
	var length uint32
	for count := 1; count <= len(locators) && length+locators[count-1].Length <= format.MaxRecordSize; count++ {
		length += locators[count-1].Length
		for _, record := range s.candidates[length] {
			if s.isExhausted() {
				return false
			}
			if s.tryRecord(start, count, record) {
				return true
			}
		}
	}
	return !s.isDangling[locators[0].ExtentId] && s.tryRelocation(start, &indexpb.Relocation{OldLocators: locators[:1], NewLocator: locators[0]})
}

// isExhausted counts one step.
func (s *orderSearch) isExhausted() bool {
	s.remainingSteps--
	return s.remainingOrders <= 0 || s.remainingSteps <= 0
}

// tryRecord is tryRelocation of count locators to record. A merged record has the version ID of its first source.
func (s *orderSearch) tryRecord(start, count int, record format.RecordEntry) bool {
	partIndex := s.partIndexes[start]
	versionID := s.partVersionIDs[partIndex]
	isOfOtherPart := versionID != unknownVersionID && record.VersionID != unknownVersionID && versionID != record.VersionID
	// The copy of a single record keeps its seed, but another attempt of a CopyObject can have the same bytes.
	isOtherRecord := count == 1 && record.Locator.ChecksumSeed != s.version.Locators[start].ChecksumSeed && record.VersionID != s.version.VersionId
	if s.isUsed[record.Locator] || isOfOtherPart || isOtherRecord {
		return false
	}
	s.isUsed[record.Locator], s.partVersionIDs[partIndex] = true, cmp.Or(versionID, record.VersionID)
	isMatch := s.tryRelocation(start, &indexpb.Relocation{OldLocators: s.version.Locators[start : start+count], NewLocator: record.Locator})
	s.isUsed[record.Locator], s.partVersionIDs[partIndex] = false, versionID
	return isMatch
}

func (s *orderSearch) tryRelocation(start int, relocation *indexpb.Relocation) bool {
	s.order = append(s.order, relocation)
	if !s.isExhausted() && !s.parts.isContradicted(s.order) && s.extendOrder(start+len(relocation.OldLocators)) {
		return true
	}
	s.order = s.order[:len(s.order)-1]
	return false
}

// matchesETag reports whether the records of s.order have the bytes of the version. A version ID does not prove that, because all
// attempts of a copy share one.
func (s *orderSearch) matchesETag() bool {
	var digests []byte
	var streamEnd int64
	for _, stream := range s.version.ListStreams() {
		streamStart, hash := streamEnd, md5.New()
		streamEnd += object.ComputeStoredSize(stream)
		if s.content.copyStream(hash, stream, sliceOrder(s.order, streamStart, streamEnd)) != nil {
			return false
		}
		digests = hash.Sum(digests)
	}
	if s.version.PartCount > 0 {
		digest := md5.Sum(digests)
		digests = digest[:]
	}
	return bytes.Equal(digests, s.version.Etag)
}

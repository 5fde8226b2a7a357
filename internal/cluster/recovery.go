package cluster

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// MaxRecoveryPointAge is the most that a metadata recovery may lose (I16).
const MaxRecoveryPointAge = 10 * time.Second

// RecoveryAdvance is what a recovery of control adds to each counter. It exceeds what the lost commands can have used.
const RecoveryAdvance = 1 << 24

// RecoveryFenceAdvance is what a recovery of control adds to a group's generation to fence it. It exceeds the generations
// that no known map has, and is below those of the recovered map.
const RecoveryFenceAdvance = RecoveryAdvance / 4

// IsRecoveryFence reports whether fence was set by a recovery that has not replaced the map with the group's generation.
func IsRecoveryFence(generation, fence uint64) bool {
	return fence > generation+RecoveryFenceAdvance/2 && !IsSeparatedByRecovery(generation, fence)
}

// ErrSupersededControl reports state of a control group that a metadata recovery has replaced.
var ErrSupersededControl = errors.New("control runs on index directories from before a metadata recovery")

// IsSeparatedByRecovery reports whether a recovery of control has advanced a counter between two of its values.
func IsSeparatedByRecovery(earlier, later uint64) bool { return later > earlier+RecoveryAdvance/2 }

// CheckGeneration returns ErrSupersededControl if a recovery separates the generation that control reports for a
// group from a later one that is known.
func CheckGeneration(reported, known uint64) error {
	if IsSeparatedByRecovery(reported, known) {
		return fmt.Errorf("%w: it reports the group generation %d, expected at least %d", ErrSupersededControl, reported, known)
	}
	return nil
}

// FindHighestGeneration returns that of the placement groups.
func (m *Map) FindHighestGeneration() (generation uint64) {
	for _, group := range m.Groups {
		generation = max(generation, group.Generation)
	}
	return generation
}

// ChooseFirstGeneration returns the generation of a new placement group. A recovery of control may have fenced a
// group with the same ID, whose creation it lost.
func (m *Map) ChooseFirstGeneration() uint64 {
	generation := m.FindHighestGeneration()
	return generation - generation%RecoveryAdvance + 1
}

// GetFencedIncarnation returns that of the last recovered span, or zero. It rises with each recovery of the index.
func (m *Map) GetFencedIncarnation() uint64 { return getFencedIncarnation(m.Header) }

func getFencedIncarnation(header *clusterpb.Header) uint64 {
	if spans := header.GetRecoveredSpans(); len(spans) > 0 {
		return spans[len(spans)-1].Incarnation
	}
	return 0
}

// RootOwner owns the root key, and the buckets whose owner a metadata recovery has lost.
const RootOwner = "root"

// ChooseRestoredBucketName returns the name under which a metadata recovery restores a bucket that control lacks.
// Clients may have taken any name.
func (m *Map) ChooseRestoredBucketName(bucketID uint64) string {
	name := formatRestoredBucketName(bucketID)
	for suffix := 2; m.FindBucket(name) != nil; suffix++ {
		name = fmt.Sprint(formatRestoredBucketName(bucketID), "-", suffix)
	}
	return name
}

// HasRestoredName reports whether bucket has a name from ChooseRestoredBucketName.
func HasRestoredName(bucket *clusterpb.Bucket) bool {
	return strings.HasPrefix(bucket.Name+"-", formatRestoredBucketName(bucket.Id)+"-")
}

func formatRestoredBucketName(bucketID uint64) string { return fmt.Sprint("recovered-", bucketID) }

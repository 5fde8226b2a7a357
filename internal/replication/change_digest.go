package replication

import (
	"encoding/binary"
	"slices"
	"sort"
	"sync"

	"github.com/cespare/xxhash/v2"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

const (
	// initialChangeDigest starts the chain.
	initialChangeDigest = 1
	// maxRetainedChangeDigests bounds the memory of a replica whose digests nobody reads.
	maxRetainedChangeDigests = 1024
)

// changeDigestHistory holds the recent change digests of a replica. It is safe for concurrent use.
type changeDigestHistory struct {
	mutex sync.Mutex
	// digests ascends, and is never empty. Each value holds until the next one, and the last until appliedIndex.
	digests      []ChangeDigest
	appliedIndex uint64
}

func (h *changeDigestHistory) reset(applied *pb.LogPosition) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.digests = []ChangeDigest{{Index: applied.Index, Value: applied.ChangeDigest}}
	h.appliedIndex = applied.Index
}

// advance records that the entries up to appliedIndex are applied, and have produced digests.
func (h *changeDigestHistory) advance(appliedIndex uint64, digests ...ChangeDigest) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.digests = append(h.digests, digests...)
	h.digests = h.digests[max(len(h.digests)-maxRetainedChangeDigests, 0):]
	h.appliedIndex = appliedIndex
}

func (h *changeDigestHistory) getLatest() ChangeDigest {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return ChangeDigest{Index: h.appliedIndex, Value: h.digests[len(h.digests)-1].Value}
}

// find returns the digest at index, and discards the earlier ones.
func (h *changeDigestHistory) find(index uint64) (value uint64, found bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if index > h.appliedIndex || index < h.digests[0].Index {
		return 0, false
	}
	next := sort.Search(len(h.digests), func(i int) bool { return h.digests[i].Index > index })
	h.digests = slices.Clone(h.digests[next-1:])
	return h.digests[0].Value, true
}

// extendChangeDigest returns the value that follows previous after the entry that batch has just applied. It is
// previous if that entry has changed nothing. The order of an entry's changes has no effect.
func extendChangeDigest(previous uint64, batch *Batch, observer ChangeObserver) uint64 {
	if previous == 0 {
		return 0
	}
	var sum uint64
	for change := range batch.IterateEntryChanges {
		if !observer.IsOmitted(change.Key) {
			sum += hashWords(uint64(change.Kind), xxhash.Sum64(change.Key), xxhash.Sum64(change.Value))
		}
	}
	if sum == 0 {
		return previous
	}
	return max(hashWords(previous, batch.Index(), sum), 1)
}

func hashWords(first, second, third uint64) uint64 {
	var words [24]byte
	binary.BigEndian.PutUint64(words[0:], first)
	binary.BigEndian.PutUint64(words[8:], second)
	binary.BigEndian.PutUint64(words[16:], third)
	return xxhash.Sum64(words[:])
}

// LatestChangeDigest returns the change digest of a verified local replica, at or after the AppliedIndex of
// every earlier status.
func (h *Host) LatestChangeDigest(groupID uint64) (digest ChangeDigest, found bool) {
	r := h.replicaTable.find(groupID)
	if status, _ := r.getStatus(); !status.IsVerified {
		return ChangeDigest{}, false
	}
	return r.changeDigests.getLatest(), true
}

// FindChangeDigest returns the change digest of a verified local replica at index, if it has applied that entry
// recently. Afterwards it may not find those of earlier entries.
func (h *Host) FindChangeDigest(groupID, index uint64) (value uint64, found bool) {
	r := h.replicaTable.find(groupID)
	if status, _ := r.getStatus(); !status.IsVerified {
		return 0, false
	}
	return r.changeDigests.find(index)
}

// HasChangeDigest reports whether the local replica of groupID, which need not be verified, has started its chain.
func (h *Host) HasChangeDigest(groupID uint64) bool {
	r := h.replicaTable.find(groupID)
	return r != nil && r.changeDigests.getLatest().Value != 0
}

package nodewitness

import (
	"context"
	"slices"
	"time"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// primaryTimeout is how long a sync waits for one of its primary registers before the store demotes them.
const primaryTimeout = 500 * time.Millisecond

// demotion lets a store continue when all primary registers of a set are silent. They may only be cut off, and would then
// prove a copy from before the syncs that they miss. The store therefore first records that they prove nothing, and waits
// until its voters have witnessed that record, and so contradict such a copy. A later run repeats the wait.
type demotion struct {
	// isDemoted is set once the store's next state has WitnessSet.IsDemoted, which is durable at demotionSyncCount.
	isDemoted            bool
	demotionSyncCount    uint64
	arePrimariesReleased bool
}

// describeState returns the set as the store's next state has it.
func (s *registerSet) describeState() *pb.WitnessSet {
	if !s.isDemoted {
		return s.description
	}
	return &pb.WitnessSet{Registers: s.description.Registers, WriteQuorum: s.description.WriteQuorum, IsDemoted: true}
}

func (s *registerSet) isRecordedWithoutPrimaries(syncCount uint64) bool {
	matchCount, _, _ := countMatches(s.description, func(index int) bool { return s.registers[index].isRecorded(syncCount) })
	return matchCount >= int(s.description.WriteQuorum)
}

// HasStartedWithPrimaries reports whether HasLostNoSync can rest on primary registers.
func (c *Client) HasStartedWithPrimaries() bool {
	return slices.ContainsFunc(c.initialSets, func(set *registerSet) bool {
		return slices.ContainsFunc(set.description.Registers, (*pb.WitnessRegister).GetIsPrimary)
	})
}

// demoteSilentPrimaries takes the next step for each set that lacks syncCount only in a primary register. It runs
// within RecordSync, which alone uses demotionSyncCount.
func (c *Client) demoteSilentPrimaries(ctx context.Context, syncCount uint64) {
	store := c.config.Store
	c.mutex.Lock()
	sets := slices.DeleteFunc(slices.Clone(c.sets), func(set *registerSet) bool {
		return set.isRecorded(syncCount) || !set.isRecordedWithoutPrimaries(syncCount)
	})
	for _, set := range sets {
		set.isDemoted = true
	}
	c.mutex.Unlock()
	for _, set := range sets {
		if set.demotionSyncCount == 0 {
			if store.SyncStateFromSyncer(ctx) != nil {
				return
			}
			set.demotionSyncCount = store.GetCounter().SyncCount
		}
		isWitnessed := store.IsWitnessedByVoters(set.demotionSyncCount)
		c.mutex.Lock()
		set.arePrimariesReleased = isWitnessed
		c.mutex.Unlock()
	}
	c.reportProgress()
}

package indexserver

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/splitpolicy"
)

func refuseNone(int) bool { return false }

func TestAmbiguousMutationsBorrowFromTheWriteLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeLimit = 10
		active := &activeRange{targetRequestRate: 2500}
		fresh := &indexpb.Mutation{Kind: indexpb.Mutation_PUT, Key: []byte("key")}
		ambiguous := &indexpb.Mutation{Kind: indexpb.Mutation_PUT, Key: []byte("key"), Retry: true, Ambiguous: true}
		requireAdmitted := func(mutations []*indexpb.Mutation, expected ...int) {
			t.Helper()
			if actual, _ := active.admit(mutations, []int{0, 1, 2, 3}[:len(mutations)], writeLimit, refuseNone); !slices.Equal(actual, expected) {
				t.Fatalf("admitted %v, expected %v", actual, expected)
			}
		}
		requireAdmitted([]*indexpb.Mutation{fresh, fresh, ambiguous, ambiguous}, 0, 2, 3)
		time.Sleep(250 * time.Millisecond)
		requireAdmitted([]*indexpb.Mutation{fresh})
		time.Sleep(100 * time.Millisecond)
		requireAdmitted([]*indexpb.Mutation{fresh}, 0)
	})
}

func TestLowSpaceRefusesOnlyPutsWhoseOutcomeIsKnown(t *testing.T) {
	active := &activeRange{targetRequestRate: defaultTargetRequestRate}
	mutations := []*indexpb.Mutation{
		{Kind: indexpb.Mutation_PUT, Key: []byte("new")},
		{Kind: indexpb.Mutation_PUT, Key: []byte("refused before"), Retry: true},
		{Kind: indexpb.Mutation_PUT, Key: []byte("sent to a failed leader"), Retry: true, Ambiguous: true},
	}
	admitted, _ := active.admit(mutations, []int{0, 1, 2}, 0, func(int) bool { return true })
	if expected := []int{2}; !slices.Equal(admitted, expected) {
		t.Fatalf("admitted %v, expected %v", admitted, expected)
	}
}

func TestErrorOfASplitThatIsNotRetriedExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, active := &Server{ctx: t.Context(), config: Config{Logger: slog.New(slog.DiscardHandler)}}, &activeRange{}
		requireSplitBlockedReasonAfter := func(delay time.Duration, expected string) {
			t.Helper()
			time.Sleep(delay)
			if _, actual := active.describe(); actual != expected {
				t.Fatalf("splitBlockedReason is %q after %v, expected %q", actual, delay, expected)
			}
		}
		for range 3 {
			server.noteSplitError(active, errors.New("descriptor changed"))
			requireSplitBlockedReasonAfter(2*sizeCheckTicks*tickInterval, "descriptor changed")
		}
		requireSplitBlockedReasonAfter(splitErrorRetention, "")
		active.setSplitBlockedReason(blockedByIndivisibleSize)
		requireSplitBlockedReasonAfter(2*splitErrorRetention, blockedByIndivisibleSize)
	})
}

// Twelve gateways send large batches, so neither kind of operation needs more than a few ranges.
func TestChangeBetweenWritesAndReadsCausesNoWideSplit(t *testing.T) {
	const requestRate, batchSize, maxRangeCount = 2400, 15, 8
	indexes := func() (all []int) {
		for i := range batchSize {
			all = append(all, i)
		}
		return all
	}
	makeKey := func() []byte { return binary.BigEndian.AppendUint64(nil, rand.Uint64()) }
	write := func(active *activeRange) *splitpolicy.Plan {
		var mutations []*indexpb.Mutation
		for range batchSize {
			mutations = append(mutations, &indexpb.Mutation{Kind: indexpb.Mutation_PUT, Key: makeKey()})
		}
		admitted, plan := active.admit(mutations, indexes(), 0, refuseNone)
		active.pendingCount.Add(-int64(len(admitted)))
		return plan
	}
	read := func(active *activeRange) *splitpolicy.Plan {
		var reads []*indexpb.Read
		for range batchSize {
			reads = append(reads, &indexpb.Read{Kind: indexpb.Read_GET, Key: makeKey()})
		}
		return active.recordReads(reads, indexes())
	}
	for name, phases := range map[string][]func(*activeRange) *splitpolicy.Plan{"reads after writes": {write, read}, "writes after reads": {read, write}} {
		synctest.Test(t, func(t *testing.T) {
			active := &activeRange{targetRequestRate: defaultTargetRequestRate}
			for _, send := range phases {
				for range requestRate {
					active.addRequests(1)
					if plan := send(active); plan != nil && len(plan.Keys) >= maxRangeCount {
						t.Fatalf("%s: a split into %d ranges, expected at most %d", name, len(plan.Keys)+1, maxRangeCount)
					}
					time.Sleep(tickInterval / requestRate)
				}
				active.measureRates(tickInterval)
			}
		})
	}
}

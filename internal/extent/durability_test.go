package extent_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/durability"
	"github.com/tristore/tristore/internal/extent/extenttest"
)

// runWithOpenExtent has 40 stripes in an open extent whose slot 0 has failed. findWeakCount evaluates them as a completion does.
func runWithOpenExtent(t *testing.T, test func(t *testing.T, f *fixture, stripes []durability.Stripe, findWeakCount func() (int, error))) {
	for name, isControlSilent := range map[string]bool{"with control": false, "without control": true} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
				writer := f.startWriter(writerConfig{})
				var stripes []durability.Stripe
				for range 40 {
					stripes = append(stripes, durability.LocateStripe(f.writeRecords(writer, 1000)[0].Locator))
				}
				time.Sleep(time.Second)
				crashWriter(writer)
				f.updateDrive(f.Nodes[0].Address().DriveID, func(entity *clusterpb.Drive) { entity.State = clusterpb.Drive_FAILED })
				if isControlSilent {
					defer f.table.Pause()()
				}
				test(t, f, stripes, func() (int, error) {
					evidence := durability.ReadEvidence(t.Context(), f.Source, f.table, []uint64{stripes[0].ExtentID})
					var candidates []durability.Candidate
					for _, stripe := range stripes {
						candidates = append(candidates, durability.Candidate{Stripe: stripe, Evidence: evidence})
					}
					weak, err := durability.FindWeakStripes(t.Context(), f.Source.Map(), f.Client, candidates)
					return len(weak), err
				})
			})
		})
	}
}

func TestNoStripeIsWeakBecauseADriveIsSlow(t *testing.T) {
	runWithOpenExtent(t, func(t *testing.T, f *fixture, _ []durability.Stripe, findWeakCount func() (int, error)) {
		f.setLatency(map[uint32]time.Duration{f.Nodes[1].ID: 400 * time.Millisecond})
		count, err := findWeakCount()
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "weak stripes", count, 0)

		f.setDriveSpeed(drivefs.Speed{SeekTime: 6 * time.Second})
		_, err = findWeakCount()
		extenttest.RequireError(t, err, extent.ErrUnavailable)
	})
}

func TestEveryStripeIsVerifiedWithoutControl(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		writer := f.startWriter(writerConfig{})
		evidence := &durability.Evidence{Map: f.Source.Map(), Err: context.DeadlineExceeded}
		var candidates []durability.Candidate
		for range 80 {
			candidates = append(candidates, durability.Candidate{Stripe: durability.LocateStripe(f.writeRecords(writer, 1000)[0].Locator), Evidence: evidence})
		}
		time.Sleep(time.Second)
		for slot := range 2 {
			f.flipBit(candidates[79].ExtentID, slot, candidates[79].Blocks.Start)
		}
		delays := map[uint32]time.Duration{}
		for _, node := range f.Nodes {
			delays[node.ID] = 400 * time.Millisecond
		}
		f.setLatency(delays)
		weak, err := durability.FindWeakStripes(t.Context(), f.Source.Map(), f.Client, candidates)
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "weak stripes", len(weak), 1)

		// One stall outlasts the timeout of the first stripes.
		stalls := map[uint32]time.Duration{}
		for _, node := range f.Nodes {
			stalls[node.ID] = 2100 * time.Millisecond
		}
		f.setLatency(stalls)
		time.AfterFunc(100*time.Millisecond, func() { f.setLatency(delays) })
		weak, err = durability.FindWeakStripes(t.Context(), f.Source.Map(), f.Client, candidates)
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "weak stripes after a stall", len(weak), 1)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = durability.FindWeakStripes(ctx, f.Source.Map(), f.Client, candidates)
		extenttest.RequireError(t, err, context.DeadlineExceeded)
	})
}

func TestOnlyTheStripesThatASlotLacksAreWeakBesideALoss(t *testing.T) {
	runWithOpenExtent(t, func(t *testing.T, f *fixture, stripes []durability.Stripe, findWeakCount func() (int, error)) {
		extenttest.RequireNoError(t, f.Client.Trim(t.Context(), f.locateShard(stripes[0].ExtentID, 1), stripes[27].Blocks.Start))
		count, err := findWeakCount()
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "weak stripes", count, 13)
	})
}

// Neither the map nor the rows show the failures, because the gateway is cut off from control.
func TestDrivesThatAnswerAsFailedDoNotCountWithoutControl(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		stripe := durability.LocateStripe(f.writeRecords(f.startWriter(writerConfig{}), 1000)[0].Locator)
		time.Sleep(time.Second)
		evidence := &durability.Evidence{Map: f.Source.Map(), Err: context.DeadlineExceeded}
		holders := stripe.Geometry.Slots()
		for failedCount := 1; failedCount <= 2; failedCount++ {
			f.Nodes[failedCount-1].Service.Close()
			for name, holders := range map[string]*erasure.SlotSet{"a completion": nil, "a slow PUT": &holders} {
				candidates := []durability.Candidate{{Stripe: stripe, Evidence: evidence, Holders: holders}}
				weak, err := durability.FindWeakStripes(t.Context(), f.Source.Map(), f.Client, candidates)
				extenttest.RequireNoError(t, err)
				extenttest.RequireEqual(t, fmt.Sprintf("weak stripes of %s with %d failed drives", name, failedCount), len(weak), failedCount-1)
			}
		}
	})
}

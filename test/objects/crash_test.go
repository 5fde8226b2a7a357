package objects

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/maintenance/gc"
	"github.com/tristore/tristore/internal/maintenance/repack"
	"github.com/tristore/tristore/internal/object"
)

var crashCount = flag.Int("crashes", 20, "number of crashes in TestCrashesAtRandomPointsLeaveNoObjectBytes")

// Node 0 never crashes, so that the test can read and delete through it.
func TestCrashesAtRandomPointsLeaveNoObjectBytes(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		random := rand.New(rand.NewPCG(1, 2))
		points := slices.Concat(object.FaultPoints, extent.FaultPoints, gc.FaultPoints, repack.FaultPoints)
		crashesByPoint := map[fault.Point]int{}
		acknowledged := map[string][]byte{}
		var keys []string
		for crashed := 0; crashed < *crashCount; {
			// A point that has had twice its share of the crashes is not armed.
			armed := map[fault.Point]bool{}
			for _, point := range points {
				armed[point] = crashesByPoint[point] <= 2*crashed/len(points) && random.IntN(2) == 0
			}
			crashedNode := make(chan int, 1)
			var isUsed atomic.Bool
			f.setHook(func(_ context.Context, nodeIndex int, point fault.Point) {
				if armed[point] && nodeIndex != 0 && !isUsed.Swap(true) {
					f.Crash(nodeIndex)
					crashesByPoint[point]++
					crashedNode <- nodeIndex
				}
			})
			// Two objects share an extent, and deleting the larger one gives the collector work.
			store := f.Node(1 + random.IntN(len(f.ListNodes())-1)).Store
			contents := [2][]byte{generateBytes(random.Uint64(), 1+random.IntN(5000)), generateBytes(random.Uint64(), 20_000)}
			var results [2]error
			var puts sync.WaitGroup
			for i := range contents {
				key := fmt.Sprint(len(keys))
				keys = append(keys, key)
				puts.Go(func() { results[i] = f.putThrough(store, key, contents[i]) })
			}
			puts.Wait()
			if results[0] == nil {
				acknowledged[keys[len(keys)-2]] = contents[0]
			}
			f.WaitUntil(func() error {
				return f.store().Delete(t.Context(), f.toAddress(keys[len(keys)-1]), object.Conditions{})
			})
			time.Sleep(200 * time.Millisecond)
			if !isUsed.Swap(true) {
				continue
			}
			f.Start(<-crashedNode)
			f.WaitUntilReady()
			crashed++
		}
		f.hook.Store(nil)
		t.Logf("crashes by point: %v", crashesByPoint)
		f.waitUntilCollected()
		f.requireNoDanglingEntry()
		for key, expected := range acknowledged {
			f.requireContent(0, key, expected)
		}
		if len(acknowledged) == 0 || f.countShardBytes() == 0 {
			t.Fatal("nothing was stored")
		}
		for _, key := range keys {
			f.deleteObject(key)
		}
		f.waitUntilDrivesAreEmpty()
	}, "audit_period=40s")
}

package simulation

import (
	"flag"
	"fmt"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/timing"
)

var stallTimeout = flag.Duration("stall-timeout", 0, "real time in which a schedule must advance by a virtual second, or end with its goroutines' stacks; 0 is unlimited")

// runWithWatchdog runs test in virtual time. Every wait of a schedule has a virtual timeout, so only a
// deadlock on a mutex or a busy loop can hang it, and both stop the virtual clock.
func runWithWatchdog(t *testing.T, test func(*testing.T)) {
	var virtualSeconds atomic.Int64
	if *stallTimeout > 0 {
		go func() {
			for previous := int64(0); timing.Sleep(t.Context(), *stallTimeout); previous = virtualSeconds.Load() {
				if virtualSeconds.Load() == previous {
					debug.SetTraceback("all")
					panic(fmt.Sprintf("virtual time has not advanced by a second in %v", *stallTimeout))
				}
			}
		}()
	}
	synctest.Test(t, func(t *testing.T) {
		go func() {
			for timing.Sleep(t.Context(), time.Second) {
				virtualSeconds.Add(1)
			}
		}()
		test(t)
	})
}

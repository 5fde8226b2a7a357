package rpc

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLinksShareTheBandwidthOfTheirUplink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uplink := &Uplink{BytesPerSecond: 1e6}
		local, remote := &Link{Uplink: uplink}, &Link{Uplink: uplink, Delay: 10 * time.Millisecond}
		requireDelay := func(link *Link, size int, expected time.Duration) {
			t.Helper()
			if actual := time.Until(link.scheduleFrame(size)); actual != expected {
				t.Fatalf("frame of %d bytes is due after %v, expected %v", size, actual, expected)
			}
		}
		requireDelay(local, 5000, 5*time.Millisecond)
		requireDelay(remote, 1000, 16*time.Millisecond)
		time.Sleep(time.Second)
		requireDelay(local, 1000, time.Millisecond)
	})
}

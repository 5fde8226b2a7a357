package drive_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivetest"
	"github.com/tristore/tristore/internal/rpc"
)

func TestOnlyRepackingKeepsItsMinimumRateOnASaturatedLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transferBytes, minBytesPerSecond, period = 256 << 10, 2 << 20, time.Minute
		drives := drivetest.NewCluster(t, 1, 3, 1)
		client, shard := drives.Client.WithMargin(0), drive.Shard{Address: drives.Nodes[1].Address(), Slot: 1}
		probeDelay := time.Millisecond
		client.Scheduler().SetProbe(func(_ uint32, done func(error)) bool {
			time.AfterFunc(probeDelay, func() { done(nil) })
			probeDelay = time.Second
			return true
		})
		measureRate := func(class drive.Class) (bytesPerSecond float64) {
			for endTime := time.Now().Add(period); time.Now().Before(endTime); bytesPerSecond += transferBytes / period.Seconds() {
				grant, err := client.AcquireLink(t.Context(), time.Now(), class, rpc.Receive, shard, transferBytes)
				if err != nil {
					t.Fatal(err)
				}
				grant.Discard()
			}
			return bytesPerSecond
		}
		measureRate(drive.ClassRepack)
		drives.Client.SetMinRepackRate(minBytesPerSecond)
		if repackRate, moveRate := measureRate(drive.ClassRepack), measureRate(drive.ClassMove); repackRate < 0.8*minBytesPerSecond || moveRate > minBytesPerSecond/8 {
			t.Errorf("repacking has %.0f bytes per second and moves have %.0f, expected %d and the lowest rate", repackRate, moveRate, minBytesPerSecond)
		}
	})
}

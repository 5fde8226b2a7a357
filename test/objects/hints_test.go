package objects

import "testing"

func TestShutdownSendsPendingGarbageHints(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		f.putObject("key", generateBytes(1, 100_000))
		extentID := f.getFirstLocator("key").ExtentId
		f.waitUntilCollected()
		f.deleteObject("key")
		f.Shutdown(0)
		row, err := f.Node(1).Control.GetExtent(t.Context(), extentID)
		if err != nil || row.GarbageBytes == 0 {
			t.Errorf("the row is {%v} with error %v, expected garbage", row, err)
		}
	}, "audit_period=1h")
}

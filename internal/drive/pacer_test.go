package drive

import (
	"slices"
	"testing"
	"time"
)

func TestReadIntervalFollowsTransferTime(t *testing.T) {
	const transferTime = 2 * time.Millisecond
	for name, test := range map[string]struct {
		transferCount           int
		arrivalPeriod, duration time.Duration
		expected                time.Duration
	}{
		"no sample":             {expected: MaxTransferInterval},
		"separate transfers":    {200, time.Second, transferTime, pacingFactor * transferTime},
		"overlapping transfers": {200, transferTime, 20 * transferTime, pacingFactor * transferTime},
		"saturated link":        {200, time.Second, time.Second, MaxTransferInterval},
	} {
		pacer, now := &LinkPacer{}, time.Unix(1e9, 0)
		for range test.transferCount {
			now = now.Add(test.arrivalPeriod)
			pacer.recordTransfer(now, initialTransferBytes, test.duration)
		}
		first := pacer.ReserveTransfer(now, ClassRepair, initialTransferBytes)
		second := pacer.ReserveTransfer(now, ClassRepair, initialTransferBytes).Round(time.Millisecond)
		if first != 0 || second != test.expected {
			t.Errorf("%s: delays are %v and %v, expected 0 and %v", name, first, second, test.expected)
		}
		now = now.Add(2 * maxEstimateAge)
		pacer.ReserveTransfer(now, ClassRepair, initialTransferBytes)
		if actual := pacer.ReserveTransfer(now, ClassRepair, initialTransferBytes); actual != MaxTransferInterval {
			t.Errorf("%s: delay after an idle period is %v, expected %v", name, actual, MaxTransferInterval)
		}
	}
}

func TestRepackRateFollowsLinkAboveItsMinimum(t *testing.T) {
	const transferBytes, totalBytes = 100_000, 1_000_000_000 // The writes outlast maxEstimateAge.
	for linkRate, expectedRate := range map[time.Duration]time.Duration{1e6: minRepackBytesPerSecond, 800e6: 100e6} {
		pacer, now := &LinkPacer{}, time.Unix(1e9, 0)
		pacer.recordTransfer(now, transferBytes, transferBytes*time.Second/linkRate)
		startTime := now
		for range totalBytes/transferBytes + 1 {
			now = now.Add(pacer.ReserveTransfer(now, ClassRepack, transferBytes))
		}
		if actual, expected := now.Sub(startTime), totalBytes*time.Second/expectedRate; (actual - expected).Abs() > time.Millisecond {
			t.Errorf("%d bytes take %v on a link of %d bytes/s, expected %v", totalBytes, actual, linkRate, expected)
		}
	}
}

func TestOnlyLargePacedTransfersAreSplit(t *testing.T) {
	for _, test := range []struct {
		isPaced    bool
		blockCount uint32
		expected   []uint32
	}{
		{false, 343, []uint32{343}},
		{true, 1, []uint32{1}},
		{true, 160, []uint32{160}},
		{true, 161, []uint32{80, 81}},
		{true, 343, []uint32{114, 114, 115}},
	} {
		client := new(Client).WithPacer(&LinkPacer{IsEnabled: func() bool { return test.isPaced }})
		if actual := client.SplitTransfer(test.blockCount); !slices.Equal(actual, test.expected) {
			t.Errorf("SplitTransfer(%d) with isPaced %v = %v, expected %v", test.blockCount, test.isPaced, actual, test.expected)
		}
	}
}

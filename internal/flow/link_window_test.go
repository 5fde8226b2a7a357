package flow

import (
	"testing"
	"time"
)

const testRoundTrip = 20 * time.Millisecond

// deliverWindows passes roundCount windows of at most 16 MiB through a link with that rate and constant latency.
func deliverWindows(window *LinkWindow, roundCount, bytesPerSecond int, constantLatency time.Duration) {
	for range roundCount {
		byteCount := min(window.MaxBytes(), 16<<20)
		window.RecordDelivery(byteCount, constantLatency+time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond), constantLatency)
	}
}

func newMeasuredWindow() *LinkWindow {
	window := (*Policy)(nil).OrDefault().NewLinkWindow()
	window.RecordDelivery(1000, testRoundTrip, testRoundTrip)
	return window
}

func TestLinkWindowFollowsTheBandwidth(t *testing.T) {
	window := newMeasuredWindow()
	for _, bytesPerSecond := range []int{2e6, 50e6, 5e6} {
		deliverWindows(window, 5, bytesPerSecond, testRoundTrip)
		expected := int(float64(bytesPerSecond) * window.maxDelay.Seconds())
		if actual := window.MaxBytes(); actual < expected*9/10 || actual > expected*11/10 {
			t.Errorf("the window at %d bytes per second has %d bytes, expected about %d", bytesPerSecond, actual, expected)
		}
	}
}

func TestLinkWindowReopensUnderAConstantLatency(t *testing.T) {
	window := newMeasuredWindow()
	deliverWindows(window, 80, 1e9, time.Second)
	if actual := window.MaxBytes(); actual < 16<<20 {
		t.Errorf("the window has %d bytes, expected at least 16 MiB", actual)
	}
}

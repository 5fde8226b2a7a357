package flow

import (
	"testing"
	"time"
)

func TestHedgesThatLoseAreLimited(t *testing.T) {
	const readCount, expectedCount = 10_000, 16 + 10_000/50
	hedger := newTestPolicy().NewHedger()
	hedgeCount := 0
	for range readCount {
		hedger.StartRead(0, 1, false)
		if hedger.TakeToken(0) {
			hedgeCount++
		}
	}
	if hedgeCount != expectedCount {
		t.Fatalf("%d hedges, expected %d", hedgeCount, expectedCount)
	}
}

func TestWideHedgesAddAtMostOneRequestPerTenReadsEvenIfTheyWin(t *testing.T) {
	const readCount, requestsPerHedge = 100_000, 64
	hedger := newTestPolicy().NewHedger()
	requestCount := 0
	for range readCount {
		hedger.StartRead(0, 1, false)
		if hedger.TakeToken(0) {
			hedger.ChargeWideHedge(requestsPerHedge)
			hedger.ReturnToken()
			requestCount += requestsPerHedge
		}
	}
	if requestCount < readCount/11 || requestCount > readCount/10+2*requestsPerHedge {
		t.Fatalf("%d reads caused %d requests of hedges", readCount, requestCount)
	}
}

func TestEarlyHedgesHaveAHardBudgetThatFallsWithTheHeadroom(t *testing.T) {
	const readCount = 10_000
	for headroom, expectedCount := range map[float64]int{1: readCount / 5, 0.5: readCount / 10, 0: 0} {
		hedger := newTestPolicy().NewHedger()
		requestCount := 0
		for range readCount {
			if hedger.EarnEarlyHedges(1, time.Millisecond, headroom) && hedger.TakeEarlyHedge(2) {
				requestCount += 2
			}
		}
		if requestCount < expectedCount || requestCount > expectedCount+maxEarlyRequestBurst {
			t.Errorf("headroom %v: early hedges added %d requests, expected %d and a burst", headroom, requestCount, expectedCount)
		}
	}
}

func TestEarlyDelayDoublesAsTheBudgetIsUsed(t *testing.T) {
	const latencyLimit = 40 * time.Millisecond
	hedger := newTestPolicy().NewHedger()
	for _, expected := range []time.Duration{latencyLimit, latencyLimit * 3 / 2, 2 * latencyLimit} {
		if actual := hedger.ComputeEarlyDelay(latencyLimit, 0); actual != expected {
			t.Errorf("early delay is %v, expected %v", actual, expected)
		}
		hedger.TakeEarlyHedge(maxEarlyRequestBurst / 2)
	}
}

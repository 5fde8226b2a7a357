package flow

import (
	"testing"

	"github.com/tristore/tristore/internal/erasure"
)

func TestHedgesThatLoseAreLimited(t *testing.T) {
	const readCount, expectedCount = 10_000, 16 + 10_000/50
	hedger := newTestPolicy().NewHedger()
	hedgeCount := 0
	for range readCount {
		hedger.StartRead(erasure.SlotSetOf(0), 1, false)
		if hedger.TakeToken(erasure.SlotSetOf(0)) {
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
		hedger.StartRead(erasure.SlotSetOf(0), 1, false)
		if hedger.TakeToken(erasure.SlotSetOf(0)) {
			hedger.ChargeWideHedge(requestsPerHedge)
			hedger.ReturnToken()
			requestCount += requestsPerHedge
		}
	}
	if requestCount < readCount/11 || requestCount > readCount/10+2*requestsPerHedge {
		t.Fatalf("%d reads caused %d requests of hedges", readCount, requestCount)
	}
}

package index

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestHedgeDelayExceedsOrdinaryLatencies(t *testing.T) {
	const averageLatency, maxLatency = 30 * time.Millisecond, 52 * time.Millisecond
	var policy hedgePolicy
	policy.recordRead(classGet, averageLatency)
	if delay := policy.computeDelay(classGet); delay <= maxLatency {
		t.Errorf("hedge delay is %v, expected more than the %v of a read that waits for a batch and two rounds", delay, maxLatency)
	}
	for range 1000 {
		policy.recordRead(classGet, time.Second)
	}
	if delay := policy.computeDelay(classGet); delay <= time.Second {
		t.Errorf("hedge delay is %v, expected more than the lasting latency of 1 s", delay)
	}
}

func TestAllGatewaysShareTheHedgeRateOfTheStores(t *testing.T) {
	const storeCount, duration = 9, 10 * time.Second
	for _, gatewayCount := range []int{1, 12, 432} {
		synctest.Test(t, func(t *testing.T) {
			var policy hedgePolicy
			hedgeCount := 0
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Millisecond) {
				for policy.admitWithinShare(gatewayCount, storeCount) {
					hedgeCount += gatewayCount
				}
			}
			expected := int((duration + hedgeBurstWindow).Seconds() * maxStoreHedgeRate * storeCount)
			if hedgeCount < expected-gatewayCount || hedgeCount > expected+gatewayCount {
				t.Errorf("%d gateways sent %d hedges, expected %d", gatewayCount, hedgeCount, expected)
			}
		})
	}
}

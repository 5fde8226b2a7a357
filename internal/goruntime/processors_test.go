package goruntime

import "testing"

func TestSaturatedProcessGainsProcessorsUpToTheLimit(t *testing.T) {
	policy := processorPolicy{limit: 32}
	count := policy.chooseCount(0)
	if count != minProcessorCount {
		t.Fatalf("idle process has %d processors, expected %d", count, minProcessorCount)
	}
	for range 10 {
		count = policy.chooseCount(0.9 * float64(count))
	}
	if count <= minProcessorCount {
		t.Fatalf("saturated process has %d processors after 10 periods, expected more", count)
	}
	for range 10 {
		count = policy.chooseCount(40)
	}
	if count != policy.limit {
		t.Fatalf("count is %d, expected the limit %d", count, policy.limit)
	}
}

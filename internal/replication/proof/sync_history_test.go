package proof

import (
	"slices"
	"testing"
)

// searchForks tries every snapshot of a run, every count that an asynchronous witness can have of the original, and every
// number of syncs after the resumption. It counts the lost syncs that are missed, and the kept ones that are reported.
func searchForks(resumedNonce uint16) (caseCount, missedCount, falseCount int) {
	for snapshotNumber := range maxModelSyncCount + 1 {
		var original, resumed SyncHistory
		witnessedCounts := []uint64{0}
		for number := 1; number <= maxModelSyncCount; number++ {
			witnessedCounts = append(witnessedCounts, original.IssueCount(0))
			if number == snapshotNumber {
				resumed = SyncHistory{original.lastNumber, slices.Clone(original.nonces)}
			}
		}
		for range 2 * maxModelSyncCount {
			for number, witnessedCount := range witnessedCounts {
				caseCount++
				switch isLost, isReported := number > snapshotNumber, resumed.IsContradictedBy(witnessedCount); {
				case isLost && !isReported:
					missedCount++
				case !isLost && isReported || original.IsContradictedBy(witnessedCount):
					falseCount++
				}
			}
			resumed.IssueCount(resumedNonce)
		}
	}
	return caseCount, missedCount, falseCount
}

func TestAsynchronousWitnessContradictsExactlyTheResumedProcesses(t *testing.T) {
	for resumedNonce, expectsMisses := range []bool{true, false} {
		caseCount, missedCount, falseCount := searchForks(uint16(resumedNonce))
		t.Logf("with the nonces 0 and %d, %d of %d cases miss a lost sync", resumedNonce, missedCount, caseCount)
		if missedCount > 0 != expectsMisses || falseCount > 0 {
			t.Errorf("with the nonces 0 and %d, %d cases miss a lost sync and %d report a false one", resumedNonce, missedCount, falseCount)
		}
	}
}

func TestSyncHistoryAcceptsItsCountsAfterItsRingHasWrapped(t *testing.T) {
	var history SyncHistory
	counts := make([]uint64, 2*maxNonceCount+3)
	for index := range counts {
		counts[index] = history.IssueCount(uint16(index % 65521))
	}
	for index, count := range counts {
		isRetained := len(counts)-index <= maxNonceCount
		if history.IsContradictedBy(count) || history.IsContradictedBy(count^1) != isRetained {
			t.Fatalf("count %d of %d is compared wrongly; its nonce is retained: %t", index, len(counts), isRetained)
		}
	}
}

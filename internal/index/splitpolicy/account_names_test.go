package splitpolicy

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

const accountKeyPrefix = "bucket-12027/01/10/"

// makeAccountSample returns 3,000 keys of accountCount equally busy accounts, whose names have 16 bytes.
func makeAccountSample(random *rand.Rand, accountCount int) sample {
	accounts := make([]uint64, accountCount)
	for index := range accounts {
		accounts[index] = random.Uint64()
	}
	keys := make(sample, 3000)
	for index := range keys {
		keys[index] = fmt.Appendf(nil, "%s%016x/%016x.jpg", accountKeyPrefix, accounts[random.IntN(accountCount)], random.Uint64())
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

func TestBoundariesLieBetweenAccounts(t *testing.T) {
	const rangeCount, maxNameBytes = 20, 5
	for _, test := range []struct {
		accountCount int
		maxShare     float64 // As a multiple of the mean.
	}{{200, 1.25}, {2000, 1.07}, {1_000_000, 1.07}} {
		keys := makeAccountSample(rand.New(rand.NewPCG(1, 2)), test.accountCount)
		boundaries := keys.chooseQuantiles(rangeCount)
		for _, boundary := range boundaries {
			if len(boundary) > len(accountKeyPrefix)+maxNameBytes {
				t.Errorf("with %d accounts, the boundary %q has more than %d bytes of a name", test.accountCount, boundary, maxNameBytes)
			}
		}
		share := keys.measureLargestShare(boundaries) * rangeCount
		if len(boundaries) != rangeCount-1 || share > test.maxShare {
			t.Errorf("with %d accounts, the largest of %d ranges has %.2f times the mean, expected at most %.2f", test.accountCount, len(boundaries)+1, share, test.maxShare)
		}
	}
}

func TestOneHotAccountIsDividedEvenly(t *testing.T) {
	const rangeCount = 20
	keys := makeAccountSample(rand.New(rand.NewPCG(1, 2)), 1)
	if share := keys.measureLargestShare(keys.chooseQuantiles(rangeCount)) * rangeCount; share > 1.07 {
		t.Errorf("the largest range has %.2f times the mean, expected at most 1.07", share)
	}
}

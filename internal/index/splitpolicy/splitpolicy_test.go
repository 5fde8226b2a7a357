package splitpolicy

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/index/indexkey"
)

const capacity = 4000

// keySource returns the key of the write at elapsed.
type keySource func(elapsed time.Duration) []byte

// offerLoad returns the first plan within duration, and its time.
func offerLoad(detector *Detector, nextKey keySource, rate int, duration time.Duration) (*Plan, time.Duration) {
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Second / time.Duration(rate) {
		if plan := detector.Evaluate(time.Unix(1, 0).Add(elapsed), capacity); plan != nil {
			return plan, elapsed
		}
		detector.RecordKey(nextKey(elapsed))
	}
	return nil, duration
}

func makeZipfKeys(random *rand.Rand, getDate func(time.Duration) string) keySource {
	users := rand.NewZipf(random, 1.2, 1, 1<<20)
	return func(elapsed time.Duration) []byte {
		return fmt.Appendf(nil, "%s/%08x/%016x", getDate(elapsed), uint32(users.Uint64()*2654435761), random.Uint64())
	}
}

func TestSplitDividesFutureLoadBelowCapacity(t *testing.T) {
	const rate = 40_000
	for name, getDate := range map[string]func(time.Duration) string{
		"one date":    func(time.Duration) string { return "08" },
		"date change": func(elapsed time.Duration) string { return fmt.Sprint(min(elapsed/(100*time.Millisecond), 1)) },
	} {
		nextKey := makeZipfKeys(rand.New(rand.NewPCG(1, 2)), getDate)
		plan, elapsed := offerLoad(new(Detector), nextKey, rate, time.Second)
		if plan == nil || elapsed > 310*time.Millisecond || len(plan.Keys) > 21 {
			t.Fatalf("%s: plan after %v is %v, expected about 20 ranges within three windows", name, elapsed, plan)
		}
		childRates := make([]int, len(plan.Keys)+1)
		for range rate {
			i, _ := slices.BinarySearchFunc(plan.Keys, nextKey(time.Second), bytes.Compare)
			childRates[i]++
		}
		if slices.Max(childRates) > capacity {
			t.Errorf("%s: children have rates %v, expected at most %d", name, childRates, capacity)
		}
	}
}

// A child above 80% of its capacity needs more than a second to drain its backlog.
func TestSplitFromFewKeysLeavesEveryChildHeadroom(t *testing.T) {
	const rate, lowCapacity, trialCount = 1000, 100, 300
	random, overloadedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range trialCount {
		var detector Detector
		var plan *Plan
		for now := time.Unix(1, 0); plan == nil; now = now.Add(time.Second / rate) {
			plan = detector.Evaluate(now, lowCapacity)
			detector.RecordKey(binary.BigEndian.AppendUint16(nil, uint16(random.Uint32())))
		}
		start := 0
		for _, key := range append(plan.Keys, []byte{0xff, 0xff}) {
			end := int(binary.BigEndian.Uint16(key))
			if (end-start)*rate>>16 > 0.8*lowCapacity {
				overloadedCount++
			}
			start = end
		}
	}
	if overloadedCount > 1 {
		t.Errorf("%d children of %d splits exceed 80%% of their capacity, expected at most 1", overloadedCount, trialCount)
	}
}

func TestIndivisibleLoadDoesNotSplit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, test := range map[string]struct {
		nextKey  keySource
		expected string
	}{
		"increasing": {func(elapsed time.Duration) []byte { return fmt.Appendf(nil, "%020d", elapsed) }, BlockedByMonotonicKeys},
		"decreasing": {func(elapsed time.Duration) []byte { return fmt.Appendf(nil, "%020d", time.Hour-elapsed) }, BlockedByMonotonicKeys},
		"increasing, reordered by up to 200 ms": {func(elapsed time.Duration) []byte {
			return fmt.Appendf(nil, "%020d", elapsed+time.Duration(random.Int64N(int64(200*time.Millisecond))))
		}, BlockedByMonotonicKeys},
		"increasing, beside 2% of higher keys": {func(elapsed time.Duration) []byte {
			if random.IntN(50) == 0 {
				return fmt.Appendf(nil, "photo/%016x", random.Uint64())
			}
			return fmt.Appendf(nil, "%020d", elapsed)
		}, BlockedByMonotonicKeys},
		"increasing, with 3% from a clock that is a minute ahead": {func(elapsed time.Duration) []byte {
			if random.IntN(33) == 0 {
				elapsed += time.Minute
			}
			return fmt.Appendf(nil, "%020d", elapsed)
		}, BlockedByMonotonicKeys},
		"increasing, reordered by up to 600 ms": {func(elapsed time.Duration) []byte {
			return fmt.Appendf(nil, "%020d", elapsed+time.Duration(random.Int64N(int64(600*time.Millisecond))))
		}, BlockedByMonotonicKeys},
		"one key": {func(time.Duration) []byte { return []byte("key") }, BlockedBySingleKey},
	} {
		var detector Detector
		if plan, elapsed := offerLoad(&detector, test.nextKey, 10_000, 5*time.Second); plan != nil || detector.SplitBlockedReason() != test.expected {
			t.Errorf("%s: plan after %v exists: %v, with splitBlockedReason %q, expected %q", name, elapsed, plan != nil, detector.SplitBlockedReason(), test.expected)
		}
	}
}

func TestPartlyIncreasingLoadSplits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	plan, _ := offerLoad(new(Detector), func(elapsed time.Duration) []byte {
		if random.IntN(2) == 0 {
			return fmt.Appendf(nil, "log/%020d", elapsed)
		}
		return fmt.Appendf(nil, "photo/%016x", random.Uint64())
	}, 10_000, 2*time.Second)
	if plan == nil {
		t.Fatal("no split, although half of the load is divisible")
	}
}

func TestOnlySustainedLoadSplits(t *testing.T) {
	nextKey := makeZipfKeys(rand.New(rand.NewPCG(1, 2)), func(time.Duration) string { return "08" })
	for _, test := range []struct {
		rate        int
		duration    time.Duration
		expectSplit bool
	}{{3000, 5 * time.Second, false}, {5000, 400 * time.Millisecond, false}, {40_000, 250 * time.Millisecond, false}, {3500, time.Second, true}} {
		if plan, _ := offerLoad(new(Detector), nextKey, test.rate, test.duration); (plan != nil) != test.expectSplit {
			t.Errorf("%d writes per second for %v gave plan %v", test.rate, test.duration, plan)
		}
	}
}

func TestHotKeyGetsItsOwnRange(t *testing.T) {
	keys := sample(bytes.Fields([]byte("a b k k k k k k y z")))
	if actual := fmt.Sprintf("%q", keys.chooseQuantiles(5)); actual != `["k" "y"]` {
		t.Fatalf("boundaries are %s", actual)
	}
}

func TestPresplitKeys(t *testing.T) {
	presplitter := NewPresplitter()
	for _, test := range []struct {
		start, end, written string
		expected            []string
	}{
		{"2027/01/08/m", "2027/01/08/p", "2027/01/08/n", []string{"2027/01/09/m"}},
		{"", "2027/01/08/c", "2027/01/08/a", []string{"2027/01/09"}},
		{"photos/2028-02-28/m", "z", "photos/2028-02-28/n", []string{"photos/2028-02-29/m"}},
		{"20271231-m", "z", "20271231-n", []string{"20280101-m"}},
		{"2027/1/9/m", "z", "2027/1/9/n", []string{"2027/1/10/m"}},
		{"2027/12/31/m", "z", "2027/12/31/n", []string{"2028/01/01/m", "2028/1/1/m"}},
		{"2027_01_31/m", "z", "2027_01_31/n", []string{"2027_02_01/m"}},
		{"t/year=2027/month=01/day=08/m", "z", "t/year=2027/month=01/day=08/n", []string{"t/year=2027/month=01/day=09/m"}},
		{"31.01.2027/m", "z", "31.01.2027/n", []string{"01.02.2027/m"}},
		{"01-08-2027/m", "z", "01-08-2027/n", []string{"02-08-2027/m", "01-09-2027/m"}},
		{"2027/01/08/m", "z", "2027/01/08/n/20200101.jpg", []string{"2027/01/09/m"}},
		{"", "z", "2027/01/08/a", nil},             // The date has one range.
		{"2027/01/07/m", "z", "2027/01/08/a", nil}, // The same, after the ranges of the day before.
		{"2027/13/08/m", "z", "2027/13/08/n", nil},
		{"user/m", "z", "user/n", nil},
	} {
		var actual []string
		span := indexkey.Span{Start: indexkey.Encode(1, test.start), End: indexkey.Encode(1, test.end)}
		for _, key := range presplitter.ChooseKeys(span, indexkey.Encode(1, test.written)) {
			actual = append(actual, string(indexkey.Name(key)))
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("range at %q with key %q gives %q, expected %q", test.start, test.written, actual, test.expected)
		}
	}
}

func TestBoundariesAreShortestPrefixesOfSampledKeys(t *testing.T) {
	for names, expected := range map[string]string{
		"anna.jpg bert.jpg berta.jpg carl.jpg dora.jpg emil.jpg": `["bucket-1berta" "bucket-1d"]`,
		"anna.jpg anna.jpg anna.jpg anna.jpg anna.jpg emil.jpg":  `["bucket-1e"]`,
		"anna.jpg emil.jpg emil.jpg emil.jpg emil.jpg emil.jpg":  `["bucket-1e"]`,
	} {
		var keys sample
		for name := range bytes.FieldsSeq([]byte(names)) {
			keys = append(keys, append([]byte("bucket-1"), name...))
		}
		if actual := fmt.Sprintf("%q", keys.chooseQuantiles(3)); actual != expected {
			t.Errorf("the boundaries of %s are %s, expected %s", names, actual, expected)
		}
	}
}

func TestIncreasingKeysAreReportedBeforeTheDriftResult(t *testing.T) {
	var detector Detector
	offerLoad(&detector, func(elapsed time.Duration) []byte { return fmt.Appendf(nil, "%020d", elapsed) }, 6000, sustainedDuration+windowDuration)
	if reason := detector.SplitBlockedReason(); reason != BlockedByMonotonicKeys {
		t.Errorf("splitBlockedReason is %q, expected %q", reason, BlockedByMonotonicKeys)
	}
}

func TestDateChangeIsNeverReportedAsIncreasingKeys(t *testing.T) {
	for changeTime := time.Duration(0); changeTime < sustainedDuration; changeTime += windowDuration / 2 {
		var detector Detector
		nextKey := makeZipfKeys(rand.New(rand.NewPCG(1, 2)), func(elapsed time.Duration) string {
			if detector.isLikelyMonotonic {
				t.Fatalf("a date change at %v is reported as increasing keys at %v", changeTime, elapsed)
			}
			return fmt.Sprint(elapsed >= changeTime)
		})
		offerLoad(&detector, nextKey, 6000, 2*time.Second)
	}
}

package workload

import (
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/history"
)

func newTestGenerator(t *testing.T, preset string, clientIndex int, modify func(*Specification)) *Generator {
	specification, err := LookupPreset(preset)
	if err != nil {
		t.Fatal(err)
	}
	specification.Date = time.Date(2026, 12, 31, 0, 0, 0, 0, time.UTC)
	modify(&specification)
	generator, err := NewGenerator(specification, 1, clientIndex, history.NewClock())
	if err != nil {
		t.Fatal(err)
	}
	return generator
}

func expectNear(t *testing.T, name string, actual, expected, relativeTolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > relativeTolerance*expected {
		t.Errorf("%s is %g, expected %g within %g%%", name, actual, expected, 100*relativeTolerance)
	}
}

func TestMainJobDistribution(t *testing.T) {
	const requestCount = 400_000
	generator := newTestGenerator(t, "main", 0, func(*Specification) {})
	random := rand.New(rand.NewPCG(1, 2))
	var kindCounts [history.KindCount]float64
	var byteCount float64
	written, userCounts, readCounts := map[string]bool{}, map[string]float64{}, map[string]float64{}
	var busiestUser, busiestKey float64
	for range requestCount {
		request, found := generator.Next(random)
		if !found {
			continue
		}
		kindCounts[request.Kind]++
		if request.Kind == history.Put {
			if written[request.Key] {
				t.Fatalf("key %q was written twice", request.Key)
			}
			user := strings.Split(request.Key, "/")[3]
			userCounts[user]++
			written[request.Key], byteCount, busiestUser = true, byteCount+float64(request.Size), max(busiestUser, userCounts[user])
			if err := generator.Complete(request, history.OK, history.Version{}); err != nil {
				t.Fatal(err)
			}
		} else if request.Kind != history.List {
			if !written[request.Key] {
				t.Fatalf("%s of %q, which was not written", request.Kind, request.Key)
			}
			readCounts[request.Key]++
			busiestKey = max(busiestKey, readCounts[request.Key])
		}
	}
	for kind, percent := range []float64{65, 27, 5, 2, 1} {
		expectNear(t, history.Kind(kind).String()+" percentage", 100*kindCounts[kind]/requestCount, percent, 0.05)
	}
	expectNear(t, "mean size", byteCount/kindCounts[history.Put], 160_000, 0.04)
	expectNear(t, "share of the busiest user", busiestUser/kindCounts[history.Put], 0.039, 0.1)
	expectNear(t, "share of the most read key", busiestKey/(kindCounts[history.Get]+kindCounts[history.Head]), 0.015, 0.2)
}

func TestKeyShapesAndDateChange(t *testing.T) {
	const uuid = `[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{8}0003`
	for _, test := range []struct{ shape, dateFormat, expected string }{
		{"photo", "2006/01/02", `^2027/01/01/[0-9a-f]{8}/` + uuid + `\.jpg$`},
		{"FLAT", "02-Jan-06", `^01-Jan-27/` + uuid + `\.jpg$`},
		{"increasing", "20060102", `^20270101/\d+-` + uuid + `\.jpg$`},
		{"x {user}/dt={date}/{uuid}", "2006-01-02", `^x [0-9a-f]{8}/dt=2027-01-01/` + uuid + `$`},
	} {
		synctest.Test(t, func(t *testing.T) {
			generator := newTestGenerator(t, "put", 3, func(s *Specification) {
				s.KeyShape, s.DateFormat, s.DateChangeInterval = test.shape, test.dateFormat, time.Minute
			})
			generator.SetStart(time.Now())
			before := generator.NextPut()
			time.Sleep(90 * time.Second)
			key := generator.NextPut().Key
			if suffix, _ := generator.KeySuffixes(); !regexp.MustCompile(test.expected).MatchString(key) || !strings.HasSuffix(key, suffix) {
				t.Errorf("shape %q: key %q, expected a match of %s with suffix %q", test.shape, key, test.expected, suffix)
			}
			if actual := generator.newPrivateRequest(history.Get, before.object).Key; actual != before.Key {
				t.Errorf("shape %q: key %q became %q after the date change", test.shape, before.Key, actual)
			}
		})
	}
}

func TestIncreasingKeysIncrease(t *testing.T) {
	generator := newTestGenerator(t, "put", 0, func(s *Specification) { s.KeyShape = "increasing" })
	var keys []string
	for range 1000 {
		keys = append(keys, generator.NextPut().Key)
	}
	if !slices.IsSorted(keys) {
		t.Error("the keys are not sorted")
	}
}

func TestClientsShareOnlyContendedKeys(t *testing.T) {
	first, second := newTestGenerator(t, "contended", 0, func(*Specification) {}), newTestGenerator(t, "contended", 1, func(*Specification) {})
	if a, b := first.newContendedRequest(history.Put, 5), second.newContendedRequest(history.Put, 5); a.Key != b.Key || a.Seed == b.Seed {
		t.Errorf("contended PUTs %+v and %+v, expected one key and two seeds", a, b)
	}
	if key := first.NextPut().Key; key == second.NextPut().Key {
		t.Errorf("both clients wrote %q", key)
	}
}

func TestCatalogDropsOldestObjects(t *testing.T) {
	objects := catalog{capacity: 4}
	for id := range uint64(5) {
		objects.add(&object{id: id})
	}
	var ids []uint64
	random := rand.New(rand.NewPCG(1, 2))
	for taken := objects.takeForDelete(random); taken != nil; taken = objects.takeForDelete(random) {
		ids = append(ids, taken.id)
	}
	if slices.Sort(ids); !slices.Equal(ids, []uint64{2, 3, 4}) {
		t.Errorf("deleted objects %v, expected [2 3 4]", ids)
	}
}

func TestParsing(t *testing.T) {
	for text, expected := range map[string]SizeRange{"160KB": {1, 160_000, 160_000}, "4kib": {1, 4096, 4096}, "1KiB - 1.5MB": {1, 1024, 1_500_000}} {
		if actual, err := ParseSizes(text); err != nil || actual[0] != expected {
			t.Errorf("ParseSizes(%q) = %v, %v, expected %v", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "7", "2KB-1KB", "4 apples"} {
		if _, err := ParseSizes(text); err == nil {
			t.Errorf("ParseSizes(%q) succeeded", text)
		}
	}
	if actual, err := ParseMix("PUT=3, list = 1"); err != nil || actual.OperationRate(300) != 400 {
		t.Errorf("ParseMix returned %v, %v, expected 3 PUTs in 4 operations", actual, err)
	}
	for _, text := range []string{"put", "copy=1", "get=-1", "get=NaN"} {
		if _, err := ParseMix(text); err == nil {
			t.Errorf("ParseMix(%q) succeeded", text)
		}
	}
	for _, shape := range []string{"fotos", "{uuid}/{date}", "{day}/{uuid}", "}{uuid", "{uuid"} {
		if _, err := parseKeyTemplate(shape); err == nil {
			t.Errorf("parseKeyTemplate(%q) succeeded", shape)
		}
	}
}

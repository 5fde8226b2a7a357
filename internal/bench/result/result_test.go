package result

import (
	"encoding/xml"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/history"
)

func TestQuantileError(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var histogram Histogram
	var durations []time.Duration
	for range 10_000 {
		durations = append(durations, 100*time.Microsecond+time.Duration(random.Int64N(1<<(18+random.IntN(20)))))
		histogram.Add(durations[len(durations)-1])
	}
	slices.Sort(durations)
	for _, rank := range []int{1, 2500, 5000, 9900, 10_000} {
		expected, actual := durations[rank-1], histogram.Quantile(float64(rank)/10_000)
		if (actual - expected).Abs() > expected*16/1000 {
			t.Errorf("rank %d: %s, expected %s within 1.6%%", rank, actual, expected)
		}
	}
}

func TestObjective(t *testing.T) {
	for _, test := range []struct {
		name        string
		sample      Sample
		sampleCount int
		expected    bool
	}{
		{"1% of PUTs late", Sample{Class: SmallPut, Latency: 251 * time.Millisecond}, 10, true},
		{"over 1% of PUTs late", Sample{Class: SmallPut, Latency: 251 * time.Millisecond}, 11, false},
		{"PUTs at the limit", Sample{Class: SmallPut, Latency: 250 * time.Millisecond}, 100, true},
		{"fast refusals", Sample{Class: SmallPut, Outcome: history.Refused}, 11, false},
		{"slow large PUTs", Sample{Class: LargePut, Latency: time.Second}, 100, true},
		{"late GET", Sample{Class: SmallGet, Latency: 151 * time.Millisecond}, 1, false},
		{"one wrong answer", Sample{Class: LargeGet, Outcome: history.Corrupt}, 1, false},
	} {
		var interval Interval
		for range 990 {
			interval.Add(Sample{Class: SmallPut, Latency: time.Millisecond})
		}
		for range test.sampleCount {
			interval.Add(test.sample)
		}
		if actual := interval.MeetsObjective(); actual != test.expected {
			t.Errorf("%s: MeetsObjective is %t, expected %t", test.name, actual, test.expected)
		}
	}
}

func newTestResult(clientIndexes ...int) *Result {
	return &Result{FormatVersion: FormatVersion, Seed: 1, ClientIndexes: clientIndexes, ClientCount: 2, Timeline: make([]Interval, 4), ErrorCounts: map[string]int64{},
		Steps: []Step{{SecondCount: 2, Rate: 100, ElapsedSeconds: 2}, {FirstSecond: 2, SecondCount: 2, Rate: 200, ElapsedSeconds: 2}}}
}

func TestMergedFilesEqualOneClient(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	whole, parts := newTestResult(0, 1), []*Result{newTestResult(0), newTestResult(1)}
	for range 2000 {
		second := random.IntN(4)
		sample := Sample{Class: Class(random.IntN(int(classCount))), ByteCount: 10, Latency: time.Duration(random.IntN(70*(second+1))) * time.Millisecond}
		whole.Timeline[second].Add(sample)
		parts[random.IntN(2)].Timeline[second].Add(sample)
	}
	for index, part := range parts {
		path := filepath.Join(t.TempDir(), "result")
		err := part.WriteFile(path)
		if err == nil {
			parts[index], err = ReadFile(path)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	merged, err := Merge(parts...)
	if err != nil {
		t.Fatal(err)
	}
	if actual, expected := merged.Summarize(), whole.Summarize(); !reflect.DeepEqual(actual, expected) || actual.HighestRateWithinObjective != 100 {
		t.Errorf("merged summary %+v, expected %+v with highest rate 100", actual, expected)
	}
	if partial := parts[0].Summarize(); partial.HighestRateWithinObjective != 0 || !slices.Equal(partial.MissingClients, []int{1}) {
		t.Errorf("one of two clients claims rate %g with missing clients %v", partial.HighestRateWithinObjective, partial.MissingClients)
	}
}

func TestMergeRejectsUnrelatedResults(t *testing.T) {
	otherRun, otherRate := newTestResult(1), newTestResult(1)
	otherRun.Seed, otherRate.Steps[1].Rate = 2, 300
	for name, other := range map[string]*Result{"same client": newTestResult(0), "other run": otherRun, "other rate": otherRate} {
		if _, err := Merge(newTestResult(0), other); err == nil {
			t.Errorf("%s: Merge succeeded", name)
		}
	}
}

func TestPlotKeepsLabelsAsText(t *testing.T) {
	plotted := newTestResult(0)
	plotted.Timeline[1].Add(Sample{Class: SmallPut, Latency: time.Millisecond})
	var svg strings.Builder
	if err := plotted.WriteSVG(&svg, "<a & b>", []Marker{{Second: 1, Label: "</text>"}}); err != nil {
		t.Fatal(err)
	}
	var document struct {
		Texts []string `xml:"text"`
	}
	if err := xml.Unmarshal([]byte(svg.String()), &document); err != nil {
		t.Fatal(err)
	}
	if !slices.Contains(document.Texts, "<a & b>") || !slices.Contains(document.Texts, "</text>") || strings.Contains(svg.String(), "NaN") {
		t.Errorf("the plot lacks a label or contains NaN:\n%s", svg.String())
	}
}

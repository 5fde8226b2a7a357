// Package workload decides which requests a load generator sends: operation mix, keys, sizes and popularity.
//
// Invariants:
//  1. A private key is written at most once, by one client. Only contended keys are overwritten.
//  2. Every key ends with a suffix that names the run and, for a private key, the client. So runs can share
//     a bucket, and the history of a run describes its keys completely.
package workload

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/history"
)

// Mix holds the relative weight of each operation kind.
type Mix [history.KindCount]float64

// ParseMix reads a list such as "put=65,get=35".
func ParseMix(text string) (Mix, error) {
	var mix Mix
	for item := range strings.SplitSeq(text, ",") {
		name, weightText, _ := strings.Cut(item, "=")
		weight, err := strconv.ParseFloat(strings.TrimSpace(weightText), 64)
		kind := history.Kind(0)
		for kind < history.KindCount && !strings.EqualFold(kind.String(), strings.TrimSpace(name)) {
			kind++
		}
		if err != nil || !(weight >= 0 && weight < 1e9) || kind == history.KindCount {
			return mix, fmt.Errorf("mix item %q: expected put, get, head, delete or list, then = and a weight that is not negative", item)
		}
		mix[kind] = weight
	}
	return mix, nil
}

func (m Mix) total() (total float64) {
	for _, weight := range m {
		total += weight
	}
	return total
}

// OperationRate returns the rate of all operations for a rate that counts PUTs or, in a mix without PUTs, all operations.
func (m Mix) OperationRate(rate float64) float64 {
	if m[history.Put] == 0 {
		return rate
	}
	return rate * m.total() / m[history.Put]
}

// Specification describes a workload.
type Specification struct {
	Name  string
	Mix   Mix
	Sizes Sizes
	// SizeScale multiplies every object size.
	SizeScale float64
	// KeyShape is a name in KeyShapes, or a template like theirs.
	KeyShape string
	// DateFormat is the Go time layout of {date}.
	DateFormat string
	// Date is the first date. The zero value means the UTC date at the start.
	Date time.Time
	// DateChangeInterval is the time after which the date advances by a day, repeatedly. 0 means never.
	DateChangeInterval time.Duration
	// UniformReads reads all objects equally often, in place of the Zipf distribution.
	UniformReads bool
	// ContendedShare is the fraction of PUT, GET, HEAD and DELETE requests that go to ContendedKeyCount
	// keys, which all clients share.
	ContendedShare    float64
	ContendedKeyCount int
	// ScanListing makes each LIST the next page of a paginated listing of the date prefix. Otherwise it
	// is the first page of one user's prefix.
	ScanListing bool
	PageSize    int
	// PreloadCount is the number of objects that the clients write, in total, before the measurement.
	PreloadCount int
}

func listPresets() map[string]Specification {
	base := Specification{Sizes: PhotoSizes(), SizeScale: 1, KeyShape: "photo", DateFormat: "2006/01/02", ContendedKeyCount: 200, PageSize: 1000}
	presets := map[string]Specification{}
	add := func(name string, mix Mix, modify func(*Specification)) {
		preset := base
		preset.Name, preset.Mix = name, mix
		modify(&preset)
		presets[name] = preset
	}
	preloadPhotos := func(s *Specification) { s.PreloadCount, s.UniformReads = 10000, true }
	add("main", Mix{history.Put: 65, history.Get: 27, history.Head: 5, history.Delete: 2, history.List: 1}, func(s *Specification) { s.PageSize = 100 })
	add("put", Mix{history.Put: 1}, func(*Specification) {})
	add("get", Mix{history.Get: 1}, preloadPhotos)
	add("head", Mix{history.Head: 1}, preloadPhotos)
	add("delete", Mix{history.Delete: 1}, preloadPhotos)
	add("list", Mix{history.List: 1}, func(s *Specification) {
		s.PreloadCount, s.Sizes, s.KeyShape, s.ScanListing = 100000, NewFixedSize(1024), "flat", true
	})
	add("contended", Mix{history.Put: 80, history.Get: 12, history.Head: 3, history.Delete: 4.8, history.List: 0.2}, func(s *Specification) {
		s.Sizes, s.ContendedShare, s.ScanListing = NewFixedSize(1024), 0.1, true
	})
	return presets
}

// ListPresetNames returns the names that LookupPreset accepts.
func ListPresetNames() []string { return slices.Sorted(maps.Keys(listPresets())) }

// LookupPreset returns a named workload.
func LookupPreset(name string) (Specification, error) {
	preset, found := listPresets()[strings.ToLower(name)]
	if !found {
		return preset, fmt.Errorf("workload %q: expected one of %s", name, strings.Join(ListPresetNames(), ", "))
	}
	return preset, nil
}

func (s *Specification) validate() error {
	switch {
	case s.Mix.total() <= 0:
		return fmt.Errorf("mix %v has no positive weight", s.Mix)
	case len(s.Sizes) == 0 || !(s.SizeScale > 0):
		return fmt.Errorf("%d size ranges and size scale %g: both must be positive", len(s.Sizes), s.SizeScale)
	case !(s.ContendedShare >= 0 && s.ContendedShare <= 1) || (s.ContendedShare > 0 && s.ContendedKeyCount <= 0):
		return fmt.Errorf("contended share %g must be in [0, 1], with a positive key count, not %d", s.ContendedShare, s.ContendedKeyCount)
	case s.PageSize < 1 || s.PageSize > 1000:
		return fmt.Errorf("page size %d must be in [1, 1000]", s.PageSize)
	case s.Mix[history.Put] == 0 && s.PreloadCount <= 0:
		return fmt.Errorf("a mix without PUTs needs a positive preload count, not %d", s.PreloadCount)
	}
	return nil
}

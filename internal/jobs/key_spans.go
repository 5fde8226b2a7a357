package jobs

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
)

// KeyDivision divides the keys of a bucket among tasks. It does not depend on the ranges from which it was chosen.
type KeyDivision struct {
	// LastKeys has the end of each span but the last, in ascending order.
	LastKeys []string
}

// KeySpan is the keys above After, up to and including Last. An empty Last is unbounded.
type KeySpan struct {
	After, Last string
	IsEmpty     bool
}

// EndsBefore reports whether key is above the span.
func (s *KeySpan) EndsBefore(key string) bool { return s.IsEmpty || s.Last != "" && key > s.Last }

// GetSpan returns the keys of a task. A small bucket has none for the later tasks.
func (d *KeyDivision) GetSpan(taskIndex int) KeySpan {
	bounds := slices.Concat([]string{""}, d.LastKeys, []string{""})
	if taskIndex > len(d.LastKeys) {
		return KeySpan{IsEmpty: true}
	}
	return KeySpan{After: bounds[taskIndex], Last: bounds[taskIndex+1]}
}

// DivideKeys gives each of at most taskCount spans the same number of index ranges.
func DivideKeys(ctx context.Context, client *index.Client, bucketID uint64, taskCount int) (*KeyDivision, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	routes, err := client.ListRoutes(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the index ranges: %w", err)
	}
	var boundaries []string
	for _, route := range routes {
		if !indexkey.BucketSpan(bucketID).Contains(route.StartKey) {
			continue
		}
		// A boundary must be usable in JSON, and as the marker of an S3 listing.
		boundary, _, _ := strings.Cut(strings.ToValidUTF8(string(indexkey.Name(route.StartKey)), "\x00"), "\x00")
		if boundary != "" {
			boundaries = append(boundaries, boundary)
		}
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	rangeCount := len(boundaries) + 1
	spanCount := min(taskCount, rangeCount)
	division := &KeyDivision{}
	for spanIndex := 1; spanIndex < spanCount; spanIndex++ {
		division.LastKeys = append(division.LastKeys, boundaries[spanIndex*rangeCount/spanCount-1])
	}
	return division, nil
}

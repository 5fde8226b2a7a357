package health

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/replication/replicationpb"
)

// Span is an interval of keys. The zero value is the whole key space.
type Span = replicationpb.GroupSpan

// findGaps returns the sorted, disjoint spans of the keys that none of spans contains.
func findGaps(spans []*Span) []*Span {
	sorted := slices.SortedFunc(slices.Values(spans), func(a, b *Span) int { return bytes.Compare(a.StartKey, b.StartKey) })
	var gaps []*Span
	var coveredEnd []byte
	for _, span := range sorted {
		if bytes.Compare(span.StartKey, coveredEnd) > 0 {
			gaps = append(gaps, &Span{StartKey: coveredEnd, EndKey: span.StartKey})
		}
		if len(span.EndKey) == 0 {
			return gaps
		}
		if span.EndsAfter(coveredEnd) {
			coveredEnd = span.EndKey
		}
	}
	return append(gaps, &Span{StartKey: coveredEnd})
}

// DescribeBoundary decodes an index key.
func DescribeBoundary(m *cluster.Map, key []byte) adminapi.Boundary {
	if len(key) < indexkey.BucketIDSize {
		return adminapi.Boundary{}
	}
	bucketID := indexkey.BucketID(key)
	return adminapi.Boundary{BucketID: bucketID, Bucket: m.GetBucketName(bucketID), Key: string(indexkey.Name(key))}
}

func formatSpan(m *cluster.Map, span *Span) string {
	formatBoundary := func(key []byte, unbounded string) string {
		if len(key) == 0 {
			return unbounded
		}
		boundary := DescribeBoundary(m, key)
		if boundary.Bucket == "" {
			boundary.Bucket = fmt.Sprint("#", boundary.BucketID)
		}
		return fmt.Sprintf("%q", boundary.Bucket+"/"+boundary.Key)
	}
	return fmt.Sprintf("keys from %s to %s", formatBoundary(span.StartKey, "the start"), formatBoundary(span.EndKey, "the end"))
}

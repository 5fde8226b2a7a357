package admin

import (
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

func TestUsageCountsNoKeyTwiceAndMarksGaps(t *testing.T) {
	type usages = map[uint64]*indexpb.BucketUsage
	entities := map[uint64]*clusterpb.Bucket{1: {Id: 1, Name: "a"}, 2: {Id: 2, Name: "b"}, 3: {Id: 3, State: clusterpb.Bucket_DELETED}}
	parent := &indexpb.RangeUsage{AgeMs: 9000, Buckets: usages{1: {ObjectCount: 1}, 2: {ObjectCount: 2}}}
	left := &indexpb.RangeUsage{EndKey: indexkey.Encode(2, "m"), Buckets: usages{1: {ObjectCount: 10}, 2: {ObjectCount: 20}}}
	right := &indexpb.RangeUsage{StartKey: left.EndKey, AgeMs: 1000, Buckets: usages{2: {ObjectCount: 200}}}
	newBucket := func(name string, objectCount uint64, isComplete bool, ageSeconds float64) adminapi.Bucket {
		return adminapi.Bucket{Name: name, ObjectCount: objectCount, Complete: isComplete, AgeSeconds: ageSeconds}
	}
	for name, test := range map[string]struct {
		ranges   []*indexpb.RangeUsage
		expected []adminapi.Bucket
	}{
		"nothing":           {nil, []adminapi.Bucket{newBucket("a", 0, false, 0), newBucket("b", 0, false, 0)}},
		"all":               {[]*indexpb.RangeUsage{parent, right, left}, []adminapi.Bucket{newBucket("a", 10, true, 0), newBucket("b", 220, true, 1)}},
		"without the left":  {[]*indexpb.RangeUsage{parent, right}, []adminapi.Bucket{newBucket("a", 1, true, 9), newBucket("b", 2, true, 9)}},
		"without the right": {[]*indexpb.RangeUsage{parent, left}, []adminapi.Bucket{newBucket("a", 10, true, 0), newBucket("b", 20, false, 0)}},
		"only the right":    {[]*indexpb.RangeUsage{right}, []adminapi.Bucket{newBucket("a", 0, false, 0), newBucket("b", 200, false, 1)}},
	} {
		if actual := sumBucketUsage(entities, test.ranges); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the usage is %+v, expected %+v", name, actual, test.expected)
		}
	}
}

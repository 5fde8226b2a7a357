package restore

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// generateEntry returns a name and a row as large, and as hard to compress, as those of a photo. The names ascend with number.
func generateEntry(number int) (name string, row *indexpb.Object) {
	const dateMs, dayMs = 1_799_366_400_000, 86_400_000
	random := rand.New(rand.NewPCG(uint64(number), uint64(number)))
	name = fmt.Sprintf("%s%016x%016x.jpg", formatUserPrefix(number), random.Uint64(), random.Uint64())
	locator := &clusterpb.Locator{
		ExtentId: cluster.ExtentID(1, 1<<30+random.Uint64N(1<<20)), Geometry: uint32(erasure.DefaultGeometry(12)), StripeBlock: random.Uint32N(1 << 14),
		UnitBlockCount: 50, Offset: random.Uint32N(1 << 20), Length: 1 + random.Uint32N(1<<18), ChecksumSeed: random.Uint32(),
	}
	return name, &indexpb.Object{
		Size: uint64(locator.Length), ModifiedMs: dateMs + random.Int64N(dayMs), VersionId: random.Uint64(), ContentType: "image/jpeg",
		Etag:     binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, random.Uint64()), random.Uint64()),
		Locators: []*clusterpb.Locator{locator},
	}
}

func formatUserPrefix(number int) string { return fmt.Sprintf("2027/01/08/u%09d/", number) }

// entryRange is the index range with the entries from first to before end.
type entryRange struct{ index, first, end int }

// listOwnRanges returns the ranges that this process loads and checks.
func listOwnRanges() (ranges []entryRange) {
	for index := *clientIndex; index < *rangeCount; index += *clientCount {
		ranges = append(ranges, entryRange{index, index * *entryCount / *rangeCount, (index + 1) * *entryCount / *rangeCount})
	}
	return ranges
}

func findBucketID(clusterMap *cluster.Map) (uint64, error) {
	bucket := clusterMap.FindBucket(devcluster.Bucket)
	if bucket == nil {
		return 0, fmt.Errorf("the cluster has no bucket %q", devcluster.Bucket)
	}
	return bucket.Id, nil
}

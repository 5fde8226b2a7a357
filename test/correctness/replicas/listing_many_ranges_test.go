package replicas

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// Each common prefix contains a range boundary, and therefore costs one round trip between sites.
func TestListingOfPrefixesThatSpanRangesCompletes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const prefixCount = 110
		f := &fixture.Fixture{T: t, Cluster: testcluster.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, SiteRTT: 100 * time.Millisecond})}
		var prefixes, boundaries []string
		for day := range prefixCount {
			prefix := fmt.Sprintf("%03d/", day)
			prefixes, boundaries = append(prefixes, prefix), append(boundaries, prefix+"m")
			f.PutObjects(0, prefix+"a", 1)
		}
		f.SplitAt(boundaries...)
		store, bucketID := f.Node(0).Store, f.ToAddress("").BucketID
		listings := map[string]func(context.Context, object.ListQuery) (object.ListPage, error){"objects": store.List, "versions": store.ListVersions}
		for name, list := range listings {
			var listed []string
			query := object.ListQuery{BucketID: bucketID, Delimiter: "/", Limit: 1000}
			for isTruncated := true; isTruncated; {
				startTime := time.Now()
				page, err := list(t.Context(), query)
				if duration := time.Since(startTime); err != nil || len(page.Entries) == 0 || duration > 10*time.Second {
					t.Fatalf("a page of %s has %d entries and error %v after %v", name, len(page.Entries), err, duration)
				}
				for _, entry := range page.Entries {
					listed = append(listed, entry.Key)
				}
				isTruncated, query.StartAfter = page.IsTruncated, listed[len(listed)-1]
			}
			if !slices.Equal(listed, prefixes) {
				t.Errorf("the listing of %s is %v, expected %v", name, listed, prefixes)
			}
		}

		f.Crash(slices.Concat(f.ListSite(1), f.ListSite(2))...)
		startTime := time.Now()
		if _, err := store.List(t.Context(), object.ListQuery{BucketID: bucketID, Limit: 1000}); err == nil || time.Since(startTime) > 10*time.Second {
			t.Errorf("a listing without a quorum ended after %v with error %v, expected an error within 10 s", time.Since(startTime), err)
		}
	})
}

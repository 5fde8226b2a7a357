package feed

import (
	"context"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/jobs"
)

// MaxLag is the age of a watermark that raises a finding. It exceeds the interval between the sweeps of 30,000 ranges.
const MaxLag = 15 * time.Minute

// ListJobs is a jobs.Provider with the archiver of each feed.
func (s *Service) ListJobs(clusterMap *cluster.Map) (listed []jobs.Job) {
	for bucketID := range clusterMap.Buckets {
		// No segment may exist before control has recorded that erasures must wait for feeds.
		if bucket := findBucket(clusterMap, bucketID); bucket.GetFeed() != nil && clusterMap.Header.HasFeeds {
			listed = append(listed, jobs.Job{
				ID: fmt.Sprint("feed-", bucketID), Kind: "feed", Bucket: bucket.Name, TaskCount: 1, MaxLag: MaxLag,
				Run: func(ctx context.Context, task *jobs.Task) error { return s.Archive(ctx, bucketID, task) },
			})
		}
	}
	return listed
}

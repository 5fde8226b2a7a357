package node

import (
	"context"
	"errors"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/feed"
	"github.com/tristore/tristore/internal/jobs/jobspb"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/notification"
	"github.com/tristore/tristore/internal/worker"
)

// startFeeds requires the gateway's object store and system bucket.
func (n *Node) startFeeds() {
	n.Feeds = feed.NewService(feed.Config{Source: n.Control, Index: n.Index, Buckets: n.Store, SystemBucket: n.SystemBucket, WaitForTime: n.Control.WaitForTime})
	n.addCloser(n.Feeds.Close)
}

// startFeedCleaner requires the feeds and the jobs.
func (n *Node) startFeedCleaner() {
	workers := worker.NewGroup()
	maintenance.RepeatEachInterval(workers, n.Control, func(ctx context.Context) {
		if clusterMap := n.Control.Map(); !clusterMap.Header.HasFeeds || clusterMap.FindFeedCleaner().GetId() != n.self.ID() {
			return
		}
		report, err := n.Feeds.DeleteExpiredSegments(ctx)
		if err == nil { // An erasure that waits for the report then covers the failed keys of former replications.
			err = n.jobRunner.DeleteObsoleteRecords(ctx)
		}
		if err == nil {
			n.erasureReports.Publish(report)
		} else if ctx.Err() == nil && !errors.Is(err, cluster.ErrDeletionsSuspended) {
			n.logger.Warn("the deletion of expired feed segments failed, and will be repeated", "error", err)
		}
	})
	n.addCloser(workers.Close)
}

func (n *Node) newDeliverer() *notification.Deliverer {
	return &notification.Deliverer{
		Source: n.Control, Feeds: n.Feeds, Destinations: n.Destinations, Dial: n.environment.DialExternal, Region: n.cluster.Region, Now: n.Control.Now,
	}
}

// ReportJobs returns the tasks of this gateway.
func (n *Node) ReportJobs() *jobspb.Report { return n.jobRunner.Report() }

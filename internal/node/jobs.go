package node

import (
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/destination"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/inventory"
	"github.com/tristore/tristore/internal/jobs"
	"github.com/tristore/tristore/internal/replicator"
)

// startJobs requires the gateway's system bucket.
func (n *Node) startJobs(providers ...jobs.Provider) {
	n.jobRunner = jobs.Start(jobs.Config{
		NodeID: n.self.ID(), Source: n.Control, Bucket: n.SystemBucket, Providers: providers, Now: n.Control.Now, Logger: n.logger,
	})
	n.addCloser(n.jobRunner.Close)
}

func (n *Node) newReplicator(buckets cluster.BucketTable) *replicator.Service {
	httpClient := destination.NewHTTPClient(n.environment.DialExternal)
	n.addCloser(httpClient.CloseIdleConnections)
	dependencies := n.buildExtentDependencies("replication")
	return &replicator.Service{Config: replicator.Config{
		BackgroundStore: n.Store.NewBackgroundView(n.startReader(reader.Config{Dependencies: dependencies, Background: true})),
		Source:          n.Control, Buckets: buckets, Store: n.Store, Index: n.Index, Feeds: n.Feeds, Destinations: n.Destinations, HTTP: httpClient, Now: n.Control.Now,
	}}
}

func (n *Node) newInventories(buckets cluster.BucketTable) *inventory.Service {
	return &inventory.Service{Config: inventory.Config{
		Source: n.Control, Buckets: buckets, Store: n.Store, Index: n.Index, Feeds: n.Feeds, WaitForTime: n.Control.WaitForTime,
	}}
}

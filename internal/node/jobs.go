package node

import "github.com/tristore/tristore/internal/jobs"

// startJobs requires the gateway's system bucket.
func (n *Node) startJobs(providers ...jobs.Provider) {
	n.jobRunner = jobs.Start(jobs.Config{
		NodeID: n.self.ID(), Source: n.Control, Bucket: n.SystemBucket, Providers: providers, Now: n.Control.Now, Logger: n.logger,
	})
	n.addCloser(n.jobRunner.Close)
}

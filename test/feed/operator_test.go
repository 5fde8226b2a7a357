package feed_test

import (
	"slices"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/jobs/jobspb"
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/test/filesearch/clustersearch"
)

// useScopedKey signs the later requests with a key that reads and writes only prefix.
func (f *fixture) useScopedKey(prefix string) (accessKey string) {
	scope := adminapi.Scope{Bucket: bucketName, Prefix: prefix, Read: true, Write: true}
	key, err := adminapi.CreateKey.Call(f.t.Context(), f.NewAdminClient(0), adminapi.AccessKey{Owner: cluster.RootOwner, Scopes: []adminapi.Scope{scope}})
	requireNoError(f.t, err)
	f.signer = sigv4.NewSigner(key.ID, key.Secret, f.Config.Region)
	return key.ID
}

func (f *fixture) revokeKey(accessKey string) {
	_, err := adminapi.RevokeKey.Call(f.t.Context(), f.NewAdminClient(0), adminapi.KeyRequest{ID: accessKey})
	requireNoError(f.t, err)
}

// recoverMetadata destroys the index disks of the nodes, and restores them from the drives.
func (f *fixture) recoverMetadata(nodeIndexes ...int) {
	f.WipeIndexDisks(nodeIndexes...)
	f.Start(nodeIndexes...)
	client := f.NewRecoveryClient()
	defer client.Close()
	_, err := client.Recover(f.t.Context())
	requireNoError(f.t, err)
	f.WaitUntilReady()
}

// listJobNodes returns the nodes that run a task, or all if there is none.
func (f *fixture) listJobNodes() (indexes []int) {
	for _, index := range f.ListNodes() {
		if slices.ContainsFunc(f.Node(index).ReportJobs().Jobs, func(job *jobspb.JobReport) bool { return len(job.Tasks) > 0 }) {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return f.ListNodes()
	}
	return indexes
}

// listSegmentKeys returns the wrapped data keys of all segments, without which their events cannot be read.
func (f *fixture) listSegmentKeys() []string {
	wrappedKeys, err := clustersearch.ListWrappedKeys(f.t.Context(), f.Node(0).Index, cluster.SystemBucketID, "feed/")
	requireNoError(f.t, err)
	if len(f.findText(wrappedKeys[0])) == 0 {
		f.t.Fatal("no file has the wrapped key of a retained segment")
	}
	return wrappedKeys
}

func (f *fixture) findText(text string) []string {
	paths, err := clustersearch.FindText(f.Cluster, text)
	requireNoError(f.t, err)
	return paths
}

func (f *fixture) requireErased(texts []string) {
	for _, text := range texts {
		if paths := f.findText(text); len(paths) > 0 {
			f.t.Errorf("the text %q remains in %v", text, paths)
		}
	}
}

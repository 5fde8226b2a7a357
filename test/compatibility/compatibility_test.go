package compatibility

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/testcluster"
)

var archivePath = flag.String("write-archive", "", "file in which TestCurrentVersion stores its data directory")

func TestCurrentVersion(t *testing.T) {
	t.Parallel()
	var entries []entry
	synctest.Test(t, func(t *testing.T) { entries = writeDataDirectory(t) })
	archive := encodeArchive(t, entries)
	checkArchive(t, archive, archiveContents{hasVersion4Features: true}, "")
	if *archivePath != "" && !t.Failed() {
		requireNoError(t, os.WriteFile(*archivePath, archive, 0o644))
	}
}

func TestReleasedVersions(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.tar.zst")
	if err != nil || len(paths) == 0 {
		t.Fatalf("testdata has no archive, error %v", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			archive, err := os.ReadFile(path)
			requireNoError(t, err)
			var major, minor int
			_, err = fmt.Sscanf(path, "testdata/v%d.%d.", &major, &minor)
			requireNoError(t, err)
			var securityDirectory string
			if strings.HasSuffix(path, "-processes.tar.zst") {
				securityDirectory = t.TempDir()
			}
			contents := archiveContents{hasVersion4Features: major > 0 || minor >= 3, hasLockedBucket: (major > 0 || minor >= 5) && securityDirectory != ""}
			checkArchive(t, archive, contents, securityDirectory)
		})
	}
}

// archiveContents describes what an archive has beside the unversioned bucket.
type archiveContents struct {
	// hasVersion4Features stands for the versioned bucket and for recovery extents.
	hasVersion4Features bool
	hasLockedBucket     bool
}

// checkArchive starts a cluster on the archive's files, and reads everything in it.
// With hasVersion4Features, it also recovers the metadata from the archive's drives.
// The map of real processes admits only nodes with certificates, so with a securityDirectory each node gets a new one.
func checkArchive(t *testing.T, archive []byte, contents archiveContents, securityDirectory string) {
	entries, options := decodeArchive(t, archive), newClusterOptions()
	if securityDirectory != "" {
		addCertificates(t, &options, securityDirectory)
	}
	options.RestoreDisks = func(member *config.Node, disks testcluster.Disks) error { return importDisks(entries, member, disks) }
	synctest.Test(t, func(t *testing.T) {
		// Every bubble starts at the same time, and the files must be in the past.
		time.Sleep(max(time.Until(entries[0].modifiedAt), 0) + time.Hour)
		var startedCluster atomic.Pointer[testcluster.Cluster]
		options.DialExternal = func(ctx context.Context, network, _ string) (net.Conn, error) { // The archive's destination is the cluster itself.
			if cluster := startedCluster.Load(); cluster != nil {
				return cluster.Dial(ctx, network, cluster.Config.Nodes[0].S3Address)
			}
			return nil, net.ErrClosed
		}
		cluster := testcluster.New(t, options)
		startedCluster.Store(cluster)
		refreshMaps(t, cluster)
		objects := append(slices.Clone(sealedObjects), twoSiteObject)
		checkUnversionedBucket(t, cluster, objects)
		if contents.hasVersion4Features {
			checkVersionedBucket(t, cluster)
		}
		if contents.hasLockedBucket {
			checkLockedBucket(t, cluster)
			checkFeed(t, cluster)
			checkJobs(t, cluster)
		}

		// Without the data shards of a site, another gateway decodes the stored parity.
		cluster.Kill(cluster.ListSite(0)...)
		for _, stored := range objects {
			checkObject(t, cluster, 1, stored, len(stored.partSizes) > 1)
		}

		if contents.hasVersion4Features {
			recoverFromDrives(t, cluster, entries, securityDirectory)
			checkUnversionedBucket(t, cluster, objects)
			checkVersionedBucket(t, cluster)
		}
		if contents.hasLockedBucket {
			checkLockedBucket(t, cluster)
		}
	})
}

func addCertificates(t *testing.T, options *testcluster.Options, securityDirectory string) {
	var clusterFile *config.Cluster
	options.ModifyConfig = func(file *config.Cluster) {
		clusterFile = file
		file.SecurityDirectory = securityDirectory
	}
	options.ModifyEnvironment = func(nodeIndex int, environment *node.Environment) {
		_, err := clusterFile.InitializeSecurity() // The file has its default roles only now.
		requireNoError(t, err)
		member := &clusterFile.Nodes[nodeIndex]
		environment.Credentials, err = pki.LoadCredentials(securityDirectory, member.Name, member.ID())
		requireNoError(t, err)
	}
}

// recoverFromDrives restarts the cluster on the drives in entries and empty index directories, and recovers its metadata.
func recoverFromDrives(t *testing.T, cluster *testcluster.Cluster, entries []entry, securityDirectory string) {
	for nodeIndex := range cluster.Config.Nodes {
		disks := cluster.NewEmptyDisks(nodeIndex)
		requireNoError(t, importDisks(entries, &cluster.Config.Nodes[nodeIndex], disks))
		disks.Index = cluster.NewEmptyDisks(nodeIndex).Index
		cluster.ReplaceDisks(nodeIndex, disks)
	}
	cluster.Start(cluster.ListNodes()...)
	transport := rpc.Config{Dial: func(ctx context.Context, address string) (net.Conn, error) { return cluster.Dial(ctx, "", address) }}
	if securityDirectory != "" {
		var err error
		transport.Credentials, err = pki.LoadCredentials(securityDirectory, pki.AdminName, pki.AdminNodeID)
		requireNoError(t, err)
	}
	client, err := recovery.NewClient(cluster.Config.BuildMapNodes(), transport, io.Discard)
	requireNoError(t, err)
	defer client.Close()
	_, err = client.Recover(t.Context())
	requireNoError(t, err)
	cluster.WaitUntilReady()
	refreshMaps(t, cluster)
}

// refreshMaps gives every node the current addresses. The archive's map can have others, and a node
// learns of the new ones only with its next heartbeat.
func refreshMaps(t *testing.T, cluster *testcluster.Cluster) {
	for _, nodeIndex := range cluster.ListNodes() {
		_, err := cluster.Node(nodeIndex).Control.RefreshMap(t.Context())
		requireNoError(t, err)
	}
}

func checkUnversionedBucket(t *testing.T, cluster *testcluster.Cluster, objects []storedObject) {
	checkListing(t, cluster, objects)
	checkSplit(t, cluster)
	checkTwoSiteGeometry(t, cluster)
	for _, stored := range objects {
		checkObject(t, cluster, 0, stored, len(stored.partSizes) > 1)
	}
	completeUpload(t, cluster)
	checkObject(t, cluster, 0, incompleteUpload, true)
}

func checkListing(t *testing.T, cluster *testcluster.Cluster, objects []storedObject) {
	page, err := cluster.Node(0).Store.List(t.Context(), object.ListQuery{BucketID: cluster.BucketID, Limit: 100})
	requireNoError(t, err)
	var actual, expected []string
	for _, listed := range page.Entries {
		actual = append(actual, listed.Key)
	}
	for _, stored := range objects {
		expected = append(expected, stored.key)
	}
	if slices.Sort(expected); !slices.Equal(actual, expected) {
		t.Errorf("the bucket has keys %q, expected %q", actual, expected)
	}
}

func checkSplit(t *testing.T, cluster *testcluster.Cluster) {
	ranges, err := cluster.Node(0).Index.ListRanges(t.Context())
	requireNoError(t, err)
	if len(ranges) != 2 {
		t.Errorf("the index has %d ranges, expected 2", len(ranges))
	}
}

func checkTwoSiteGeometry(t *testing.T, cluster *testcluster.Cluster) {
	row, err := cluster.Node(0).Index.Get(t.Context(), index.Key{BucketID: cluster.BucketID, Name: twoSiteObject.key})
	requireNoError(t, err)
	geometry := erasure.Geometry(row.Locators[0].Geometry)
	if _, isTwoSite := geometry.ExcludedSite(); !isTwoSite {
		t.Errorf("key %q has geometry %v, expected one that excludes a site", twoSiteObject.key, geometry)
	}
}

// checkContent returns the object at address, after comparing its bytes with expectedContent.
func checkContent(t *testing.T, store *object.Store, address object.Address, expectedContent []byte) *object.Object {
	actual, err := store.Get(t.Context(), address)
	requireNoError(t, err)
	var actualContent bytes.Buffer
	requireNoError(t, store.WriteRange(t.Context(), &actualContent, actual, 0, actual.Size))
	if !bytes.Equal(actualContent.Bytes(), expectedContent) {
		t.Errorf("key %q has other content of %d bytes, expected %d bytes", address.Key, actualContent.Len(), len(expectedContent))
	}
	return actual
}

func checkObject(t *testing.T, cluster *testcluster.Cluster, gatewayIndex int, stored storedObject, isMultipart bool) {
	expectedContent := stored.generateContent()
	actual := checkContent(t, cluster.Node(gatewayIndex).Store, toAddress(cluster, stored.key), expectedContent)
	if expected := computeETag(stored.generateParts(), isMultipart); actual.ETag != expected {
		t.Errorf("key %q has ETag %s, expected %s", stored.key, actual.ETag, expected)
	}
	if expected := computeChecksum(expectedContent); !bytes.Equal(actual.Checksum.Digest, expected.Digest) {
		t.Errorf("key %q has checksum %v, expected %v", stored.key, actual.Checksum, expected)
	}
	if !reflect.DeepEqual(actual.Metadata, metadata) {
		t.Errorf("key %q has metadata %v, expected %v", stored.key, actual.Metadata, metadata)
	}
}

func completeUpload(t *testing.T, cluster *testcluster.Cluster) {
	store, address := cluster.Node(0).Store, toAddress(cluster, incompleteUpload.key)
	page, err := store.ListUploads(t.Context(), object.ListQuery{BucketID: cluster.BucketID, Limit: 100})
	requireNoError(t, err)
	if len(page.Entries) != 1 || page.Entries[0].Key != address.Key {
		t.Fatalf("the bucket has uploads %v, expected one of key %q", page.Entries, address.Key)
	}
	uploadID := page.Entries[0].UploadID
	_, parts, _, err := store.GetUpload(t.Context(), address, uploadID, 0, object.MaxPartCount)
	requireNoError(t, err)
	_, err = store.CompleteUpload(t.Context(), address, uploadID, object.Completion{Parts: parts, Size: -1})
	requireNoError(t, err)
}

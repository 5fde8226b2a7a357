package capacity_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

// An index drive has driveBytes, of which a store keeps reserveBytes free.
const driveBytes, reserveBytes = 1 << 30, 256 << 20

// measuredFS reports the size of its files as used space, together with fillerBytes, which stands for other buckets.
type measuredFS struct {
	vfs.FS
	fillerBytes *atomic.Int64
}

func (f measuredFS) measureDirectory(path string) (byteCount int64) {
	names, _ := f.List(path) // A store can delete a file or a directory at any time.
	for _, name := range names {
		child := f.PathJoin(path, name)
		if info, err := f.Stat(child); err == nil && info.IsDir() {
			byteCount += f.measureDirectory(child)
		} else if err == nil {
			byteCount += info.Size()
		}
	}
	return byteCount
}

func (f measuredFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usedBytes := uint64(f.fillerBytes.Load() + f.measureDirectory("/"))
	return vfs.DiskUsage{TotalBytes: driveBytes, UsedBytes: usedBytes, AvailBytes: driveBytes - usedBytes}, nil
}

// fill leaves availableBytes beyond the reserve. They may be negative.
func (f measuredFS) fill(availableBytes int64) {
	f.fillerBytes.Store(driveBytes - reserveBytes - availableBytes - f.measureDirectory("/"))
}

// indexDrives are those of the nine nodes.
type indexDrives struct {
	fillerBytes [9]atomic.Int64
	filesystems [9]measuredFS
}

func (d *indexDrives) install(nodeIndex int, environment *node.Environment) {
	d.filesystems[nodeIndex] = measuredFS{environment.IndexFS, &d.fillerBytes[nodeIndex]}
	environment.IndexFS = d.filesystems[nodeIndex]
}

// fillUntilRefusal fills all drives until a PUT is refused. A compaction that is under way can free space once more.
func (d *indexDrives) fillUntilRefusal(c client, availableBytes int64) {
	c.WaitUntil(func() error {
		for _, filesystem := range d.filesystems {
			filesystem.fill(availableBytes)
		}
		time.Sleep(3 * time.Second)
		if received := c.send("PUT", bucketName+"/probe", ""); !isIndexFull(received) {
			return fmt.Errorf("PUT into a full index: %+v, expected SlowDown for index_full", received)
		}
		return nil
	})
}

func isIndexFull(received response) bool {
	return received.status == http.StatusServiceUnavailable && strings.Contains(received.body, "index_full")
}

func (c client) getAppliedIndex(nodeIndex int) uint64 {
	return c.Node(nodeIndex).IndexServer().Host().ListReplicas()[0].AppliedIndex
}

// The deletions exceed the log that the leader retains, so the voters of the third site need a snapshot, which is empty.
func TestFullVotersCatchUpWithDeletions(t *testing.T) {
	t.Parallel()
	var drives indexDrives
	runWithCluster(t, testcluster.Options{MaxLogBytes: 32 << 10, ModifyEnvironment: drives.install}, func(t *testing.T, c client) {
		targets := generateLongTargets(1, 300)
		c.requireSuccesses("PUT", targets)
		drives.fillUntilRefusal(c, -16<<20)
		c.Network.Isolate(c.ListNodeIDs(c.ListSite(2)...)...)
		time.Sleep(10 * time.Second)
		c.requireSuccesses("DELETE", targets)
		time.Sleep(10 * time.Second)
		expectedIndex := c.getAppliedIndex(0)
		c.Network.Heal()
		time.Sleep(30 * time.Second)
		for _, nodeIndex := range c.ListSite(2) {
			if appliedIndex := c.getAppliedIndex(nodeIndex); appliedIndex < expectedIndex {
				t.Errorf("the full voter on node %d has applied %d entries after 30 s, expected at least %d", nodeIndex, appliedIndex, expectedIndex)
			}
		}
	})
}

func TestIndexThatIsEmptiedDuringASiteOutageAcceptsPuts(t *testing.T) {
	t.Parallel()
	for name, returnsSite := range map[string]bool{"the site returns": true, "the site stays down": false} {
		t.Run(name, func(t *testing.T) { checkEmptiedIndex(t, returnsSite) })
	}
}

func checkEmptiedIndex(t *testing.T, returnsSite bool) {
	t.Parallel()
	var drives indexDrives
	runWithCluster(t, testcluster.Options{ModifyEnvironment: drives.install}, func(t *testing.T, c client) {
		targets := generateLongTargets(1, 1000)
		c.requireSuccesses("PUT", targets)
		time.Sleep(3 * time.Second)
		drives.fillUntilRefusal(c, -100<<10)
		c.Crash(c.ListSite(2)...)
		time.Sleep(10 * time.Second)
		c.requireSuccesses("DELETE", targets)
		if returnsSite {
			c.Start(c.ListSite(2)...)
		}
		time.Sleep(time.Minute)
		if isIndexFull(c.send("PUT", bucketName+"/key", "")) {
			t.Fatal("an index without objects is still full after 60 s")
		}
		c.requireSuccess("PUT", bucketName+"/key", "")
	})
}

// The cluster has no spare. A store that keeps growing in its reserve fails once the drive has no space left.
func TestOnlyFullIndexDriveStopsGrowing(t *testing.T) {
	t.Parallel()
	const fullNodeIndex, maxGrowthBytes = 8, 1 << 20
	var drives indexDrives
	runWithCluster(t, testcluster.Options{ModifyEnvironment: drives.install}, func(t *testing.T, c client) {
		drive := drives.filesystems[fullNodeIndex]
		drive.fill(-reserveBytes + 16*maxGrowthBytes)
		time.Sleep(5 * time.Second)
		firstBytes := drive.measureDirectory("/")
		for index, received := range c.sendConcurrently("PUT", generateLongTargets(1, 1000)) {
			if received.status != http.StatusOK && !isIndexFull(received) {
				t.Fatalf("PUT %d: %+v, expected a success, or SlowDown for index_full", index, received)
			}
		}
		if growthBytes := drive.measureDirectory("/") - firstBytes; growthBytes > maxGrowthBytes {
			t.Errorf("the full drive has grown by %d bytes, expected at most %d", growthBytes, maxGrowthBytes)
		}
	})
}

func TestSuspendedVoterReturnsWhenItsGroupNeedsIt(t *testing.T) {
	t.Parallel()
	const fullNodeIndex = 0
	var drives indexDrives
	runWithCluster(t, testcluster.Options{MaxLogBytes: 32 << 10, ModifyEnvironment: drives.install}, func(t *testing.T, c client) {
		drives.filesystems[fullNodeIndex].fill(-reserveBytes + 16<<20)
		time.Sleep(10 * time.Second)
		suspendedIndex := c.getAppliedIndex(fullNodeIndex)
		c.requireSuccesses("PUT", generateLongTargets(1, 200)) // The voter needs a snapshot that is larger than its rows.
		c.requireSuccess("PUT", bucketName+"/key", "content")
		time.Sleep(time.Second)
		if appliedIndex := c.getAppliedIndex(fullNodeIndex); appliedIndex != suspendedIndex {
			t.Fatalf("the suspended voter has applied entry %d, expected %d", appliedIndex, suspendedIndex)
		}
		c.Crash(append(c.ListSite(2), c.ListSite(1)[0])...)
		time.Sleep(5 * time.Second)
		c.requireSuccess("HEAD", bucketName+"/key", "")
	})
}

func TestDeletionStartsNoCompactionThatCouldExhaustTheDrive(t *testing.T) {
	t.Parallel()
	var drives indexDrives
	runWithCluster(t, testcluster.Options{ModifyEnvironment: drives.install}, func(t *testing.T, c client) {
		targets := generateLongTargets(1, 300)
		c.requireSuccesses("PUT", targets)
		time.Sleep(3 * time.Second)
		drive := drives.filesystems[0]
		listTables := func() []string {
			names, _ := drive.List(drive.PathJoin(c.Config.Nodes[0].IndexDirectory, node.IndexStoreDirectory, "database"))
			return slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool { return !strings.HasSuffix(name, ".sst") })
		}
		for _, filesystem := range drives.filesystems {
			filesystem.fill(-reserveBytes + 200<<10)
		}
		expected := listTables()
		time.Sleep(3 * time.Second)
		c.requireSuccesses("DELETE", targets[:1])
		time.Sleep(10 * time.Second)
		if actual := listTables(); len(expected) == 0 || !slices.Equal(actual, expected) {
			t.Errorf("the store has the tables %v after a deletion with 200 KiB free, expected %v", actual, expected)
		}
	})
}

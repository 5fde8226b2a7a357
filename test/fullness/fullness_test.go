//go:build mounts

// Package fullness tests a multi-process cluster in which every data drive and index drive is a tmpfs of its own.
// The test binary runs in new user and mount namespaces, so it needs no privileges and leaves no mount behind.
package fullness

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/bench/s3client"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/test/harness"
)

const (
	namespaceVariable = "TRISTORE_TEST_IN_NAMESPACE"
	lowestPort        = 25100
	waitTimeout       = 90 * time.Second
	objectSize        = 200_000
	fillerName        = "filler"

	// A filled filesystem keeps less than its reserve, which is 5% of a data drive and 25% of these index drives.
	volumeBytes          = 128 << 20
	dataDriveSpareBytes  = 4 << 20
	indexDriveSpareBytes = 24 << 20
)

func TestMain(m *testing.M) {
	if os.Getenv(namespaceVariable) != "" {
		m.Run()
		return
	}
	command := exec.Command(os.Args[0], os.Args[1:]...)
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.Stdout = os.Stdout
	command.Stderr = os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	if err := command.Run(); err != nil {
		log.Fatalf("run the tests in new user and mount namespaces: %v", err)
	}
}

type testCluster struct {
	devcluster.Description
	t     *testing.T
	s3    *s3client.Client
	admin *adminapi.Client
	// isAcknowledged has the outcome of each PUT. The index determines the key and the content.
	isAcknowledged []bool
}

func (c *testCluster) requireSuccess(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) mountFilesystems(directory string, layout devcluster.Layout) {
	file, err := layout.BuildConfig()
	c.requireSuccess(err)
	for _, node := range file.Nodes {
		for _, relativePath := range append([]string{node.IndexDirectory}, node.Drives...) {
			path := filepath.Join(directory, relativePath)
			c.requireSuccess(os.MkdirAll(path, 0o700))
			c.requireSuccess(syscall.Mount("tmpfs", path, "tmpfs", 0, fmt.Sprint("mode=700,size=", volumeBytes)))
			c.t.Cleanup(func() { c.requireSuccess(syscall.Unmount(path, syscall.MNT_DETACH)) })
		}
	}
}

func startCluster(t *testing.T) *testCluster {
	c := &testCluster{t: t}
	executable, err := harness.BuildExecutable(t.TempDir())
	c.requireSuccess(err)
	basePort, releasePorts, err := harness.ReservePorts(lowestPort)
	c.requireSuccess(err)
	defer releasePorts()
	options := devcluster.Options{DataDirectory: t.TempDir(), Executable: executable, Layout: devcluster.Layout{BasePort: basePort, NodesPerSite: 3, DrivesPerNode: 2}}
	c.mountFilesystems(options.DataDirectory, options.Layout)
	processes, err := devcluster.Start(t.Context(), options)
	c.requireSuccess(err)
	t.Cleanup(processes.Stop)
	c.Description = processes.Describe()
	c.admin = &adminapi.Client{HTTP: http.DefaultClient, URLs: []string{c.Nodes[0].AdminEndpoint}, AccessKey: c.AccessKey, SecretKey: c.SecretKey}
	c.s3, err = s3client.New(s3client.Config{
		Endpoints: c.Endpoints[:1], Region: c.Region, Bucket: c.Bucket, AccessKey: c.AccessKey, SecretKey: c.SecretKey, Timeout: waitTimeout, PartSize: 8 << 20,
	})
	c.requireSuccess(err)
	t.Cleanup(c.s3.Close)
	return c
}

// fillFilesystem allocates a file that leaves spareBytes available, and returns the function that deletes it.
func (c *testCluster) fillFilesystem(directory string, spareBytes int64) (freeSpace func()) {
	var volume syscall.Statfs_t
	c.requireSuccess(syscall.Statfs(directory, &volume))
	filler, err := os.Create(filepath.Join(directory, fillerName))
	c.requireSuccess(err)
	c.requireSuccess(errors.Join(syscall.Fallocate(int(filler.Fd()), 0, 0, int64(volume.Bavail)*volume.Frsize-spareBytes), filler.Close()))
	return func() { c.requireSuccess(os.Remove(filler.Name())) }
}

func (c *testCluster) waitUntil(check func() error) {
	c.t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout after %v: %v", waitTimeout, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// waitForFinding waits until the finding affects exactly the expected components.
func (c *testCluster) waitForFinding(id string, expected ...string) {
	c.t.Helper()
	c.waitUntil(func() error {
		status, err := adminapi.GetStatus.Call(c.t.Context(), c.admin, adminapi.Empty{})
		var actual []string
		for _, finding := range status.Findings {
			if finding.ID == id {
				actual = slices.Sorted(slices.Values(finding.Affected))
			}
		}
		if err == nil && !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
			return fmt.Errorf("the findings are %+v, expected %s for %q", status.Findings, id, expected)
		}
		return err
	})
}

// putObject writes a new key. It fails the test for any other refusal than SlowDown.
func (c *testCluster) putObject() error {
	c.t.Helper()
	index := len(c.isAcknowledged)
	response := c.s3.Put(fmt.Sprint(index), uint64(index)+1, objectSize)
	if response.Status != http.StatusOK && response.Status != http.StatusServiceUnavailable {
		c.t.Fatalf("PUT %d: %+v, expected status 200 or 503", index, response)
	}
	c.isAcknowledged = append(c.isAcknowledged, response.Status == http.StatusOK)
	return response.Err
}

func (c *testCluster) waitForRefusal(reason string) {
	c.t.Helper()
	c.waitUntil(func() error {
		if result := fmt.Sprint(c.putObject()); !strings.Contains(result, reason) {
			return fmt.Errorf("the error of a PUT is %s, expected %s", result, reason)
		}
		return nil
	})
}

// checkReadsAndDelete deletes the first object, and requires that exactly the other acknowledged ones exist.
func (c *testCluster) checkReadsAndDelete() {
	c.t.Helper()
	c.requireSuccess(c.s3.Delete("0").Err)
	c.isAcknowledged[0] = false
	for index, isAcknowledged := range c.isAcknowledged {
		response := c.s3.Get(fmt.Sprint(index))
		isIntact := response.Status == http.StatusOK && response.Outcome == history.OK && response.Version.Seed == uint64(index)+1
		if isAcknowledged && !isIntact || !isAcknowledged && response.Status != http.StatusNotFound {
			c.t.Fatalf("GET %d: %+v, and its PUT was acknowledged: %v", index, response, isAcknowledged)
		}
	}
}

// checkExpiry requires that a new lifecycle rule deletes the acknowledged objects whose keys start with "1", and no other.
func (c *testCluster) checkExpiry() {
	c.t.Helper()
	_, err := adminapi.ChangeSettings.Call(c.t.Context(), c.admin, adminapi.Settings{Values: map[string]string{"collection_interval": "1s"}})
	c.requireSuccess(err)
	const rules = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter><Prefix>1</Prefix></Filter>" +
		"<Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>"
	url := c.Endpoints[0] + "/" + c.Bucket + "?lifecycle"
	sendRequest := func(method, body string) {
		request, err := http.NewRequestWithContext(c.t.Context(), method, url, strings.NewReader(body))
		c.requireSuccess(err)
		c.requireSuccess(sigv4.NewSigner(c.AccessKey, c.SecretKey, c.Region).Sign(request, fmt.Sprintf("%x", sha256.Sum256([]byte(body))), time.Now()))
		response, err := http.DefaultClient.Do(request)
		c.requireSuccess(err)
		c.requireSuccess(response.Body.Close())
		if response.StatusCode/100 != 2 {
			c.t.Fatalf("%s %s: status %d, expected a success", method, url, response.StatusCode)
		}
	}
	sendRequest(http.MethodPut, rules)
	for index := range c.isAcknowledged {
		if key := fmt.Sprint(index); strings.HasPrefix(key, "1") {
			c.isAcknowledged[index] = false
			c.waitUntil(func() error {
				if response := c.s3.Head(key); response.Status != http.StatusNotFound {
					return fmt.Errorf("HEAD %s: %+v, expected that it has expired", key, response)
				}
				return nil
			})
		}
	}
	sendRequest(http.MethodDelete, "")
}

func TestFullDataDrives(t *testing.T) {
	c := startCluster(t)
	c.requireSuccess(c.putObject())
	var fullDrives []string
	var freeSpaceFunctions []func()
	fillNodes := func(nodes []devcluster.NodeDescription) {
		for _, node := range nodes {
			for _, path := range node.Drives {
				freeSpaceFunctions = append(freeSpaceFunctions, c.fillFilesystem(path, dataDriveSpareBytes))
				fullDrives = append(fullDrives, node.Name+":"+path)
			}
		}
		c.waitForFinding("DRIVE_FULL", fullDrives...)
	}
	fillNodes(c.Nodes[:1])
	for range 20 {
		c.requireSuccess(c.putObject())
	}
	fillNodes(c.Nodes[1:])
	c.waitForRefusal("drives_full")
	c.waitForFinding("INDEX_FULL")
	c.checkExpiry()
	c.checkReadsAndDelete()

	for _, freeSpace := range freeSpaceFunctions {
		freeSpace()
	}
	c.waitForFinding("DRIVE_FULL")
	c.waitUntil(c.putObject)
	c.checkReadsAndDelete()
}

func (c *testCluster) findLeaderName() string {
	list, err := adminapi.ListRanges.Call(c.t.Context(), c.admin, adminapi.Empty{})
	c.requireSuccess(err)
	return list.Ranges[0].Leader
}

func TestFullIndexDrives(t *testing.T) {
	c := startCluster(t)
	c.requireSuccess(c.putObject())
	leaderName := c.findLeaderName()
	var fullStores []string
	var freeSpaceFunctions []func()
	fillNodes := func(isLeader bool) {
		for _, node := range c.Nodes {
			if (node.Name == leaderName) == isLeader {
				freeSpaceFunctions = append(freeSpaceFunctions, c.fillFilesystem(node.IndexDirectory, indexDriveSpareBytes))
				fullStores = append(fullStores, node.Name+": control store", node.Name+": index store")
			}
		}
		c.waitForFinding("INDEX_FULL", fullStores...)
	}
	fillNodes(true)
	c.requireSuccess(c.putObject())
	fillNodes(false)
	c.waitForRefusal("index_full")
	c.waitForFinding("DRIVE_FULL")
	c.checkExpiry()
	c.checkReadsAndDelete()

	for _, freeSpace := range freeSpaceFunctions {
		freeSpace()
	}
	c.waitForFinding("INDEX_FULL")
	c.waitUntil(c.putObject)
	c.checkReadsAndDelete()
}

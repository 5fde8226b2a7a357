package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/bench"
	"github.com/tristore/tristore/internal/bench/s3client"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/test/apimodel"
	"github.com/tristore/tristore/test/fixture"
	"github.com/tristore/tristore/test/harness"
)

const (
	siteCount = 3
	siteRTT   = 20 * time.Millisecond
	firstPort = 17100
	// recoveryTimeout bounds the time from the end of a fault until the cluster serves again.
	recoveryTimeout = 90 * time.Second
)

// member is one node of a testCluster.
type member struct {
	devcluster.NodeDescription
	site int
	// faults is what the node's current process was last told to inject.
	faults  node.Faults
	running bool
	// isSilent is set while the node is stopped or paused. The health oracle reads these two flags.
	isSilent, hasForeignStores atomic.Bool
}

// testCluster is a development cluster and the record of everything that clients did to it.
type testCluster struct {
	*devcluster.Cluster
	t         *testing.T
	directory string
	members   []*member
	target    bench.Target
	// expectedExits holds the members that the test is stopping or has given a crash point, by name.
	expectedExits sync.Map

	histories     []history.History
	outages       []history.Outage
	modelWorkload *apimodel.Workload
}

// startCluster starts 3 sites of 4 nodes with 3 drives each, or more for a wide code. The exit of a node that the test did not stop fails the test.
func startCluster(t *testing.T, settings map[string]string) *testCluster {
	return startClusterWithExecutable(t, settings, executable, true)
}

func startClusterWithExecutable(t *testing.T, settings map[string]string, nodeExecutable string, hasMasterKey bool) *testCluster {
	if !fixture.UsesProcesses {
		t.Skip("needs -tags processes")
	}
	c := &testCluster{t: t}
	var err error
	c.directory, err = os.MkdirTemp(*workDirectory, strings.ReplaceAll(t.Name(), "/", "-")+"-")
	c.requireSuccess(err)
	t.Cleanup(c.removeDirectory)
	if !hasMasterKey { // A directory that has a root key gets no master key.
		file := &config.Cluster{SecurityDirectory: filepath.Join(c.directory, "security"), Development: new(config.Development)}
		_, err = file.InitializeSecurity()
		c.requireSuccess(errors.Join(err, os.Remove(file.MasterKeyPath())))
	}
	basePort, release, err := harness.ReservePorts(firstPort)
	c.requireSuccess(err)
	t.Cleanup(release)
	layout := devcluster.Layout{BasePort: basePort, SiteRTT: new(siteRTT), IndexCells: *cellCount, Settings: settings}
	if settings["group_width"] = fmt.Sprint(*groupWidth); *groupWidth > 12 {
		layout.DrivesPerNode = 4
	}
	if *repackWidth > 0 {
		settings["repack_group_width"] = fmt.Sprint(*repackWidth)
		layout.DrivesPerNode = *repackWidth/12 + 2
	}
	c.Cluster, err = devcluster.Start(t.Context(), devcluster.Options{
		Layout:        layout,
		DataDirectory: c.directory,
		Executable:    nodeExecutable,
		OnNodeExit: func(name string, state *os.ProcessState) {
			m, isExpected := c.expectedExits.LoadAndDelete(name)
			if isExpected {
				m.(*member).isSilent.Store(true)
			} else {
				t.Errorf("%s: node %s exited by itself with %v", c.formatTime(), name, state)
			}
		},
	})
	c.requireSuccess(err)
	t.Cleanup(c.Stop)
	description := c.Describe()
	c.target = bench.Target{Endpoints: description.Endpoints, Region: description.Region, Bucket: description.Bucket,
		AccessKey: description.AccessKey, SecretKey: description.SecretKey}
	for index, described := range description.Nodes {
		c.members = append(c.members, &member{NodeDescription: described, site: index % siteCount, running: true})
	}
	c.modelWorkload = apimodel.New(apimodel.Config{Endpoints: c.target.Endpoints, Region: c.target.Region,
		AccessKey: c.target.AccessKey, SecretKey: c.target.SecretKey, Timeout: requestTimeout, MeanInterval: modelRequestInterval})
	c.waitUntil(recoveryTimeout, c.modelWorkload.CreateBucket)
	return c
}

// newS3Client returns a client of all gateways, which is closed when the test ends.
func (c *testCluster) newS3Client() *s3client.Client {
	client, err := s3client.New(s3client.Config{Endpoints: c.target.Endpoints, Region: c.target.Region, Bucket: c.target.Bucket,
		AccessKey: c.target.AccessKey, SecretKey: c.target.SecretKey, Timeout: requestTimeout})
	c.requireSuccess(err)
	c.t.Cleanup(client.Close)
	return client
}

func (c *testCluster) removeDirectory() {
	if c.t.Failed() && *workDirectory != "" {
		c.t.Logf("logs, histories and data are kept in %s", c.directory)
	} else if err := os.RemoveAll(c.directory); err != nil {
		c.t.Error(err)
	}
}

func (c *testCluster) requireSuccess(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("%s: %v", c.formatTime(), err)
	}
}

// formatTime returns the current time as the node logs and the history show it.
func (c *testCluster) formatTime() string {
	now := time.Now()
	return fmt.Sprintf("%s (%.3f)", now.Format("15:04:05.000"), float64(now.UnixMilli())/1e3)
}

func (c *testCluster) logEvent(format string, arguments ...any) {
	c.t.Helper()
	c.t.Logf("%s %s", c.formatTime(), fmt.Sprintf(format, arguments...))
}

// waitUntil polls check until it returns nil, and fails the test with its last error after timeout.
func (c *testCluster) waitUntil(timeout time.Duration, check func() error) {
	c.t.Helper()
	deadline := time.Now().Add(timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			c.requireSuccess(fmt.Errorf("timeout after %s: %w", timeout, err))
		}
		time.Sleep(200 * time.Millisecond)
	}
}

func (c *testCluster) selectMembers(include func(*member) bool) []*member {
	return slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return !include(m) })
}

func (c *testCluster) selectSite(site int) []*member {
	return c.selectMembers(func(m *member) bool { return m.site == site })
}

func (c *testCluster) selectOthers(excluded []*member) []*member {
	return c.selectMembers(func(m *member) bool { return !slices.Contains(excluded, m) })
}

func listNames(members []*member) (names []string) {
	for _, m := range members {
		names = append(names, m.Name)
	}
	return names
}

func listEndpoints(members []*member) (endpoints []string) {
	for _, m := range members {
		if m.Endpoint != "" {
			endpoints = append(endpoints, m.Endpoint)
		}
	}
	return endpoints
}

// stopNodes signals all the nodes at once and waits for their exit.
func (c *testCluster) stopNodes(signal syscall.Signal, members ...*member) {
	var group sync.WaitGroup
	for _, m := range members {
		m.running, m.faults = false, node.Faults{}
		c.expectedExits.Store(m.Name, m)
		group.Go(func() {
			if err := c.StopNode(m.Name, signal); err != nil {
				c.t.Error(err)
			}
		})
	}
	group.Wait()
}

func (c *testCluster) startNodes(members ...*member) {
	for _, m := range members {
		m.isSilent.Store(false)
		c.requireSuccess(c.StartNode(m.Name))
		m.running = true
	}
}

func (c *testCluster) signalNodes(signal syscall.Signal, members ...*member) {
	for _, m := range members {
		m.isSilent.Store(signal == syscall.SIGSTOP)
		c.requireSuccess(c.SignalNode(m.Name, signal))
	}
}

func (c *testCluster) waitUntilReady(members ...*member) {
	c.t.Helper()
	for _, m := range members {
		c.waitUntil(recoveryTimeout, func() error { return c.CheckReady(context.Background(), m.Name) })
	}
}

// updateFaults changes the injected faults of running nodes.
func (c *testCluster) updateFaults(members []*member, update func(*member, *node.Faults)) {
	c.t.Helper()
	for _, m := range members {
		previous := m.faults
		// A restarted node has no faults, and cannot authenticate the request while it is cut off from control.
		if update(m, &m.faults); reflect.DeepEqual(previous, m.faults) {
			continue
		}
		c.waitUntil(recoveryTimeout, func() error { return c.SetFaults(context.Background(), m.Name, m.faults) })
	}
}

// blockTraffic drops everything that the senders send to the receivers.
func (c *testCluster) blockTraffic(senders, receivers []*member) {
	c.updateFaults(senders, func(_ *member, faults *node.Faults) {
		faults.BlockedPeers = append(faults.BlockedPeers, listNames(receivers)...)
	})
}

func (c *testCluster) resolvePath(name string) string { return filepath.Join(c.directory, name) }

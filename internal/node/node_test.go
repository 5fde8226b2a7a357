package node_test

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

func sendAdminRequest(t *testing.T, c *testcluster.Cluster, key config.RootKey, method, path, body string) (int, string) {
	request, err := http.NewRequest(method, "http://"+c.Config.Nodes[0].AdminAddress+path, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	if key != (config.RootKey{}) {
		request.SetBasicAuth(key.AccessKey, key.SecretKey)
	}
	response, err := (&http.Transport{DialContext: c.Dial, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response.StatusCode, string(text)
}

func TestAdminListenerGuardsProfilesAndFaults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := testcluster.New(t, testcluster.Options{})
		anonymous, wrongSecret := config.RootKey{}, config.RootKey{AccessKey: c.RootKey.AccessKey, SecretKey: "wrong"}
		type exchange struct {
			key                config.RootKey
			method, path, body string
			expectedStatus     int
			expectedText       string
		}
		check := func(exchanges ...exchange) {
			for _, e := range exchanges {
				if status, text := sendAdminRequest(t, c, e.key, e.method, e.path, e.body); status != e.expectedStatus || !strings.Contains(text, e.expectedText) {
					t.Errorf("%s %s %s: status %d with %.200q, expected %d with %q", e.method, e.path, e.body, status, text, e.expectedStatus, e.expectedText)
				}
			}
		}
		check(
			exchange{anonymous, "GET", node.LivenessPath, "", 200, "ok"},
			exchange{anonymous, "GET", node.ReadinessPath, "", 200, "ok"},
			exchange{anonymous, "GET", node.MetricsPath, "", 200, `store="index"`},
			exchange{anonymous, "GET", "/debug/pprof/", "", 401, ""},
			exchange{wrongSecret, "GET", "/debug/pprof/", "", 401, ""},
			exchange{c.RootKey, "GET", "/debug/pprof/", "", 200, "goroutine"},
			exchange{anonymous, "PUT", node.FaultsPath, "{}", 401, ""},
			exchange{c.RootKey, "PUT", node.FaultsPath, `{"blocked_peer": []}`, 400, "blocked_peer"},
			exchange{c.RootKey, "PUT", node.FaultsPath, `{"blocked_peers": ["absent"]}`, 400, `no node named "absent"`},
			exchange{c.RootKey, "PUT", node.FaultsPath, `{"drives": {"/absent": {}}}`, 400, `no drive "/absent"`},
			exchange{c.RootKey, "PUT", node.FaultsPath, `{"crash_point": "absent"}`, 400, "repack.after_seal"},
			exchange{c.RootKey, "PUT", node.FaultsPath, `{"crash_point": "repack.after_seal"}`, 400, "its own process"},
			exchange{c.RootKey, "PUT", node.FaultsPath, `{"clock_offset_ms": 3600000}`, 200, ""},
		)
		if response := c.NewS3Client(0).Head("key"); response.Status != http.StatusNotFound {
			t.Errorf("HEAD through a gateway whose clock is an hour ahead: %+v, expected status 404", response)
		}
		_, metrics := sendAdminRequest(t, c, anonymous, "GET", node.MetricsPath, "")
		if !regexp.MustCompile(`tristore_clock_offset_seconds (3599|3600)\b`).MatchString(metrics) {
			t.Error("the metrics do not report a clock offset of 3600 s")
		}

		c.Shutdown(0)
		c.Config.Development = nil
		c.Start(0)
		c.WaitUntilReady()
		if status, _ := sendAdminRequest(t, c, c.RootKey, "PUT", node.FaultsPath, "{}"); status != http.StatusNotFound && status != http.StatusMethodNotAllowed {
			t.Errorf("fault injection outside a development cluster returned status %d", status)
		}
	})
}

func TestFailedIndexDiskLeavesNodeServingAndIsReopened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := testcluster.New(t, testcluster.Options{NodesPerSite: 3}) // no spare takes the node's replica
		client := c.NewS3Client(0)
		c.InjectIndexErrors(0, func(errorfs.Op) error { return syscall.EIO })
		for seed := range uint64(3) {
			if response := client.Put("key", seed+1, 1000); response.Outcome != history.OK {
				t.Fatal(response.Err)
			}
			time.Sleep(2 * time.Second)
		}
		if c.Node(0).IndexServer() != nil {
			t.Fatal("the index store is open on a failed disk")
		}
		c.InjectIndexErrors(0, nil)
		c.WaitUntil(func() error {
			if server := c.Node(0).IndexServer(); server == nil || len(server.Host().ListReplicas()) == 0 || !server.Host().ListReplicas()[0].IsConfirmed {
				return errors.New("the index store has no confirmed replica")
			}
			return nil
		})
		if status, text := sendAdminRequest(t, c, config.RootKey{}, "GET", node.MetricsPath, ""); status != http.StatusOK || !strings.Contains(text, `store="index"`) {
			t.Fatalf("metrics after the reopening: status %d with %.200q", status, text)
		}
	})
}

func TestReopenedControlStoreExportsMetrics(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := testcluster.New(t, testcluster.Options{DrivesPerNode: 1, LogLevel: slog.LevelError + 1})
		var hasFailed atomic.Bool
		c.InjectIndexErrors(0, func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpStat && strings.Contains(operation.Path, "/control/") && !hasFailed.Swap(true) {
				return syscall.EIO
			}
			return nil
		})
		time.Sleep(10 * time.Second)
		_, text := sendAdminRequest(t, c, config.RootKey{}, http.MethodGet, node.MetricsPath, "")
		if metric := `tristore_replication_replicas{store="control"}`; !hasFailed.Load() || !strings.Contains(text, metric) {
			t.Errorf("the store has failed: %t; expected that, and the metric %s", hasFailed.Load(), metric)
		}
	})
}

func TestControlVoterWhoseStoreOpensAndFailsAgainIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := testcluster.New(t, testcluster.Options{DrivesPerNode: 1, SiteRTT: 20 * time.Millisecond, LogLevel: slog.LevelError + 1})
		listVoters := func() []uint32 { return c.Node(1).Control.Map().Header.ControlNodes }
		failedID := listVoters()[0]
		c.InjectIndexErrors(slices.Index(c.ListNodeIDs(c.ListNodes()...), failedID), func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "/control/") && strings.HasSuffix(operation.Path, ".log") {
				return syscall.EIO
			}
			return nil
		})
		c.WaitUntil(func() error {
			if slices.Contains(listVoters(), failedID) {
				return errors.New("the node with the failed store is still a control voter")
			}
			return nil
		})
	})
}

func TestRollingRestartFailsNoRequestOnOtherGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := testcluster.New(t, testcluster.Options{SiteRTT: 20 * time.Millisecond})
		for _, index := range c.ListNodes() {
			client, restarted := c.NewS3Client((index+1)%len(c.Config.Nodes)), make(chan struct{})
			go func() {
				defer close(restarted)
				c.Shutdown(index)
				c.Start(index)
			}()
			for seed := range uint64(10) {
				start := time.Now()
				// An election after a silent leader would take more than a second.
				if response := client.Put("key", seed+1, 1000); response.Outcome != history.OK || time.Since(start) > time.Second {
					t.Errorf("PUT during the restart of node %d took %v: %+v", index, time.Since(start), response)
				}
			}
			<-restarted
			c.WaitUntilReady()
		}
	})
}

func TestHungDrivesDoNotBlockShutdown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := testcluster.New(t, testcluster.Options{})
		stopping, hungDrives := c.Node(0), map[string]node.DriveFault{}
		for _, path := range c.Config.Nodes[0].Drives {
			hungDrives[path] = node.DriveFault{SeekTimeMs: time.Minute.Milliseconds()}
		}
		if err := stopping.SetFaults(node.Faults{Drives: hungDrives}); err != nil {
			t.Fatal(err)
		}
		keys := []string{"a", "b", "c"}
		for index, key := range keys {
			if response := c.NewS3Client(index).Put(key, 1, 1000); response.Outcome != history.OK {
				t.Fatal(response.Err)
			}
		}
		start := time.Now()
		if err := stopping.Shutdown(time.Second); err == nil || time.Since(start) > 11*time.Second {
			t.Errorf("Shutdown returned %v after %v, expected a timeout error within 11s", err, time.Since(start))
		}
		for _, key := range keys {
			if response := c.NewS3Client(1).Get(key); response.Outcome != history.OK {
				t.Errorf("GET %s after the shutdown: %+v", key, response)
			}
		}
		if err := stopping.SetFaults(node.Faults{}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Second) // The Close in the background ends once the drives respond.
	})
}

//go:build namespaces

package network

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/bench/s3client"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/test/harness"
	"github.com/tristore/tristore/test/harness/poll"
)

const (
	nodesPerSite, drivesPerNode = 3, 3
	nodePort, s3Port, adminPort = 7000, 9000, 9100
	startTimeout                = 2 * time.Minute
)

// testCluster has nodes with every role, each on a host of its own.
type testCluster struct {
	*network
	executable, configPath, targetPath string
	endpoints                          [cluster.SiteCount][]string
}

func startCluster(n *network) *testCluster {
	directory := n.t.TempDir()
	executable, err := harness.BuildExecutable(directory)
	n.requireSuccess(err)
	c := &testCluster{network: n, executable: executable, configPath: filepath.Join(directory, "cluster.toml"), targetPath: filepath.Join(directory, "target.json")}
	var text strings.Builder
	text.WriteString("format_version = 1\n[development]\n") // That table lets drives share a device.
	hosts := map[string]host{}
	for site := 1; site <= cluster.SiteCount; site++ {
		for number := 1; number <= nodesPerSite; number++ {
			name, h := fmt.Sprintf("site%d-node%d", site, number), n.addHost(site, number)
			hosts[name] = h
			c.endpoints[site-1] = append(c.endpoints[site-1], fmt.Sprintf("http://%s:%d", h.clientAddress, s3Port))
			fmt.Fprintf(&text, "[[nodes]]\nname = '%[1]s'\nsite = 'site%[2]d'\naddress = '%[3]s:%[4]d'\ns3_address = '%[5]s:%[6]d'\nadmin_address = '%[5]s:%[7]d'\nindex_directory = '%[1]s/index'\ndrives = [",
				name, site, h.nodeAddress, nodePort, h.clientAddress, s3Port, adminPort)
			n.requireSuccess(os.MkdirAll(filepath.Join(directory, name, "index"), 0o700))
			for index := range drivesPerNode {
				drive := fmt.Sprintf("%s/drive%d", name, index)
				n.requireSuccess(os.MkdirAll(filepath.Join(directory, drive), 0o700))
				fmt.Fprintf(&text, "'%s', ", drive)
			}
			text.WriteString("]\n")
		}
	}
	n.requireSuccess(os.WriteFile(c.configPath, []byte(text.String()), 0o600))
	n.requireSuccess(harness.RunCommand(executable, "init", "--config", c.configPath))
	for name, h := range hosts {
		node := buildCommand(h.pid, executable, "server", "--config", c.configPath, "--node", name)
		node.Env = append(os.Environ(), "GOMAXPROCS=4")
		n.requireSuccess(node.Start())
		n.t.Cleanup(func() {
			_ = node.Process.Kill() // It fails only if the node has ended.
			_ = node.Wait()
		})
	}
	poll.WaitUntil(n.t, startTimeout, 200*time.Millisecond, "health is ok", func() bool {
		return buildCommand(0, executable, "admin", "--config", c.configPath, "health").Run() == nil
	})
	c.createBucket()
	return c
}

// createBucket also writes the target file of the benchmark.
func (c *testCluster) createBucket() {
	file, err := config.Load(c.configPath)
	c.requireSuccess(err)
	rootKey, err := file.LoadRootKey()
	c.requireSuccess(err)
	target := devcluster.Description{Endpoints: c.endpoints[0], Region: "us-east-1", Bucket: "photos", AccessKey: rootKey.AccessKey, SecretKey: rootKey.SecretKey}
	if key := rootKey.S3Key; key != nil {
		target.AccessKey, target.SecretKey = key.AccessKey, key.SecretKey
	}
	client, err := s3client.New(s3client.Config{
		Endpoints: target.Endpoints, Region: target.Region, Bucket: target.Bucket, AccessKey: target.AccessKey, SecretKey: target.SecretKey, Timeout: 10 * time.Second,
	})
	c.requireSuccess(err)
	defer client.Close()
	c.requireSuccess(poll.Retry(startTimeout, 200*time.Millisecond, client.EnsureBucket))
	encoded, err := json.Marshal(target)
	c.requireSuccess(err)
	c.requireSuccess(os.WriteFile(c.targetPath, encoded, 0o600))
}

// classResult has the requests of one kind in one step of a benchmark.
type classResult struct {
	Class        string  `json:"class"`
	OfferedCount int     `json:"offered_count"`
	SuccessCount int     `json:"success_count"`
	P50Ms        float64 `json:"p50_ms"`
	P99Ms        float64 `json:"p99_ms"`
}

// The object sizes of a benchmark. smallSizes have a mean of 160 KB, and photoSizes include videos.
const smallSizes, photoSizes = "20KB-300KB", "photo"

// runBenchmark sends PUTs and GETs, and verifies the answers. It returns the results by step and class.
func (c *testCluster) runBenchmark(endpoints []string, sizes, rates string) (steps []map[string]classResult) {
	command := buildCommand(0, c.executable, "bench", "--target", c.targetPath, "--endpoint", strings.Join(endpoints, ","), "--rate", rates,
		"--mix", "put=65,get=30", "--size", sizes, "--preload", "20", "--timeout", "30s", "--json", "--quiet")
	command.Stderr = os.Stderr
	output, err := command.Output()
	c.requireSuccess(err)
	var report struct {
		Steps []struct{ Classes []classResult }
	}
	c.requireSuccess(json.Unmarshal(output, &report))
	for index, step := range report.Steps {
		c.t.Logf("step %d: %+v", index, step.Classes)
		steps = append(steps, map[string]classResult{})
		for _, result := range step.Classes {
			steps[index][result.Class] = result
		}
	}
	return steps
}

// readHealth returns the output of the health command, whose exit status only repeats it.
func (c *testCluster) readHealth() string {
	output, _ := buildCommand(0, c.executable, "admin", "--config", c.configPath, "health").CombinedOutput()
	return string(output)
}

//go:build processes

package s3_test

import (
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/tristore/tristore/internal/devcluster"
)

// 500 buckets each request a CORS document of 62 KB. What the cluster accepts must fit the smallest memory_limit.
func TestBucketConfigurationsFitTheMemoryLimit(t *testing.T) {
	const memoryLimit, bucketCount, concurrency = 128 << 20, 500, 4
	rule := "<CORSRule><AllowedMethod>GET</AllowedMethod><AllowedOrigin>https://" + strings.Repeat("a", 520) + ".example</AllowedOrigin></CORSRule>"
	document := []byte("<CORSConfiguration>" + strings.Repeat(rule, 100) + "</CORSConfiguration>")
	cluster := startProcesses(t, devcluster.Layout{NodesPerSite: 3, MemoryLimit: memoryLimit})

	statusCounts := map[int]int{}
	for range bucketCount / concurrency {
		var clients [concurrency]client
		for index := range clients {
			clients[index] = newBucket(t, cluster)
		}
		for _, response := range runConcurrently(concurrency, func(index int) response { return clients[index].send("PUT", "", "cors", document) }) {
			statusCounts[response.status]++
		}
	}
	t.Logf("response counts by status: %v", statusCounts)
	if statusCounts[200] == 0 || statusCounts[200]+statusCounts[400] != bucketCount {
		t.Errorf("the response counts by status are %v, expected 200 until the limit of the configurations, and then 400", statusCounts)
	}
	for _, node := range cluster.Nodes {
		process, err := procfs.NewProc(node.PID)
		if err != nil {
			t.Fatal(err)
		}
		status, err := process.NewStatus()
		if err != nil {
			t.Fatal(err)
		}
		t.Logf("peak resident memory of %s: %d MiB", node.Name, status.VmHWM>>20)
		if status.VmHWM > memoryLimit {
			t.Errorf("the peak resident memory of %s is %d MiB, expected at most %d MiB", node.Name, status.VmHWM>>20, memoryLimit>>20)
		}
	}
}

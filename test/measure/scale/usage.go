package scale

import (
	"context"
	"fmt"
	"log"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/test/harness"
)

// measureUsage logs what nodes use while action runs, by kind of node.
func (s *scenario) measureUsage(ctx context.Context, period string, nodes []devcluster.NodeDescription, action func() error) error {
	firstBytes, err := sampleAll(nodes, func(member devcluster.NodeDescription) (float64, error) { return readReceivedBytes(ctx, member) })
	if err != nil {
		return err
	}
	bytesTime := time.Now()
	firstSeconds, err := sampleAll(nodes, harness.ReadProcessorSeconds)
	if err != nil {
		return err
	}
	startTime, firstVersion := time.Now(), s.Control.Map().Version
	actionErr := action()
	lastSeconds, err := sampleAll(nodes, harness.ReadProcessorSeconds)
	if err != nil {
		return err
	}
	duration := time.Since(startTime).Seconds()
	lastBytes, err := sampleAll(nodes, func(member devcluster.NodeDescription) (float64, error) { return readReceivedBytes(ctx, member) })
	if err != nil {
		return err
	}
	bytesDuration := time.Since(bytesTime).Seconds()
	sockets, err := sampleAll(nodes, countSockets)
	if err != nil {
		return err
	}
	memory, err := sampleAll(nodes, readAnonymousMegabytes)
	if err != nil {
		return err
	}
	status, err := s.Control.GetStatus(ctx)
	if err != nil {
		return err
	}
	log.Printf("%s: %.1f s, %d map versions; mean and maximum per process:", period, duration, s.Control.Map().Version-firstVersion)
	for _, kind := range []string{"data", "index", "leader"} {
		if !slices.ContainsFunc(nodes, func(member devcluster.NodeDescription) bool { return classifyNode(member, status.LeaderNodeId) == kind }) {
			continue
		}
		describe := func(getValue func(index int) float64) string {
			var total float64
			var values []float64
			for index, member := range nodes {
				if classifyNode(member, status.LeaderNodeId) == kind {
					total, values = total+getValue(index), append(values, getValue(index))
				}
			}
			return fmt.Sprintf("%7.1f %7.1f", total/float64(len(values)), slices.Max(values))
		}
		log.Printf("  %-6s %% of a core %s | kB/s received %s | sockets %s | MB %s", kind,
			describe(func(index int) float64 { return 100 * (lastSeconds[index] - firstSeconds[index]) / duration }),
			describe(func(index int) float64 { return (lastBytes[index] - firstBytes[index]) / 1e3 / bytesDuration }),
			describe(func(index int) float64 { return sockets[index] }), describe(func(index int) float64 { return memory[index] }))
	}
	return actionErr
}

func classifyNode(member devcluster.NodeDescription, leaderID uint32) string {
	switch {
	case cluster.NodeID(member.Name) == leaderID:
		return "leader"
	case member.IndexDirectory != "":
		return "index"
	default:
		return "data"
	}
}

func sampleAll(nodes []devcluster.NodeDescription, read func(devcluster.NodeDescription) (float64, error)) ([]float64, error) {
	const concurrency = 8
	values := make([]float64, len(nodes))
	var readers errgroup.Group
	readers.SetLimit(concurrency)
	for index, member := range nodes {
		readers.Go(func() (err error) {
			values[index], err = read(member)
			return err
		})
	}
	return values, readers.Wait()
}

func readReceivedBytes(ctx context.Context, member devcluster.NodeDescription) (total float64, err error) {
	metrics, err := harness.SumMetrics(ctx, []devcluster.NodeDescription{member})
	for name, value := range metrics {
		if strings.HasPrefix(name, "tristore_rpc_received_bytes_total") {
			total += value
		}
	}
	return total, err
}

func readAnonymousMegabytes(member devcluster.NodeDescription) (float64, error) {
	process, err := procfs.NewProc(member.PID)
	if err != nil {
		return 0, err
	}
	status, err := process.NewStatus()
	return float64(status.RssAnon) / 1e6, err
}

// countSockets includes the three listeners and the connections of S3 clients.
func countSockets(member devcluster.NodeDescription) (float64, error) {
	process, err := procfs.NewProc(member.PID)
	if err != nil {
		return 0, err
	}
	targets, err := process.FileDescriptorTargets()
	return float64(len(slices.DeleteFunc(targets, func(target string) bool { return !strings.HasPrefix(target, "socket:") }))), err
}

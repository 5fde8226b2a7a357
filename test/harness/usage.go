package harness

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tristore/tristore/internal/bench/result"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/devcluster"
)

// commandCountMetric counts the index commands that a node has proposed as a leader.
const commandCountMetric = `tristore_replication_proposed_commands_total{store="index"}`

// Usage is what the processes of each role have used during a measurement.
type Usage struct {
	processorSeconds, contextSwitchCounts map[config.Role]float64
	metricGrowth                          map[string]float64
}

// MeasureUsage returns what nodes use while action runs.
func (c *Cluster) MeasureUsage(ctx context.Context, nodes []devcluster.NodeDescription, action func() error) (usage Usage, err error) {
	usage = Usage{processorSeconds: map[config.Role]float64{}, contextSwitchCounts: map[config.Role]float64{}}
	usage.metricGrowth, _, err = MeasureMetrics(ctx, nodes, func() error {
		return errors.Join(c.addUsage(usage, nodes, -1), action(), c.addUsage(usage, nodes, 1))
	})
	return usage, err
}

// addUsage adds what nodes have used since their start, multiplied by sign.
func (c *Cluster) addUsage(usage Usage, nodes []devcluster.NodeDescription, sign float64) error {
	for _, member := range nodes {
		configured, findErr := c.Config.FindNode(member.Name)
		seconds, clockErr := ReadProcessorSeconds(member)
		threads, err := procfs.AllThreads(member.PID)
		if err := errors.Join(findErr, clockErr, err); err != nil {
			return fmt.Errorf("read the usage of %s: %w", member.Name, err)
		}
		role := configured.Roles[0]
		usage.processorSeconds[role] += sign * seconds
		for _, thread := range threads {
			if status, err := thread.NewStatus(); err == nil { // The thread may have exited.
				usage.contextSwitchCounts[role] += sign * float64(status.TotalCtxtSwitches())
			}
		}
	}
	return nil
}

// ReadProcessorSeconds returns the CPU time that the process of member has used.
func ReadProcessorSeconds(member devcluster.NodeDescription) (float64, error) {
	// This is clock_getcpuclockid(3). The times in /proc/PID/stat have a resolution of only 10 ms.
	const schedulerClock = 2
	var processorTime unix.Timespec
	err := unix.ClockGettime(int32(^member.PID<<3|schedulerClock), &processorTime)
	return time.Duration(processorTime.Nano()).Seconds(), err
}

// SumProcessorSeconds returns the CPU time that the processes of nodes have used.
func SumProcessorSeconds(nodes []devcluster.NodeDescription) (total float64, err error) {
	for _, member := range nodes {
		seconds, err := ReadProcessorSeconds(member)
		if err != nil {
			return 0, err
		}
		total += seconds
	}
	return total, nil
}

// LogLoad logs the usage per PUT of measured, and its latencies.
func (u Usage) LogLoad(measured *result.Result) {
	u.Log("PUT", CountPuts(measured))
	log.Print(FormatLatencyReport(measured.SumSeconds(0, len(measured.Timeline)), u.metricGrowth))
}

// Log logs the usage divided by unitCount.
func (u Usage) Log(unit string, unitCount float64) {
	var totalMicroseconds float64
	for _, role := range []config.Role{config.RoleGateway, config.RoleIndex, config.RoleStorage} {
		microseconds := 1e6 * u.processorSeconds[role] / unitCount
		totalMicroseconds += microseconds
		log.Printf("%s: %.0f µs of CPU and %.1f context switches per %s", role, microseconds, u.contextSwitchCounts[role]/unitCount, unit)
	}
	countPerUnit := func(name string) float64 { return u.metricGrowth[name] / unitCount }
	log.Printf("replication: %.2f envelopes and %.2f log syncs per %s",
		countPerUnit(`tristore_replication_sent_envelopes_total{store="index"}`), countPerUnit(`tristore_replication_log_sync_seconds_count{store="index"}`), unit)
	log.Printf("index: %.2f commands per %s", countPerUnit(commandCountMetric), unit)
	log.Printf("gateways: %.3f stripes and %.2f shard reads per %s",
		countPerUnit(`tristore_extent_stripe_records_count{class="client",origin="client"}`), countPerUnit(`tristore_extent_shard_reads_total{class="client",origin="client"}`), unit)
	log.Printf("total: %.0f µs of CPU and %.2f shard syncs per %s",
		totalMicroseconds, countPerUnit("tristore_drive_write_seconds_count"), unit)
}

// FindBusiestLeader returns the one of nodes that has proposed the most index commands.
func FindBusiestLeader(ctx context.Context, nodes []devcluster.NodeDescription) (leader devcluster.NodeDescription, err error) {
	maxCommandCount := 0.0
	for _, member := range nodes {
		metrics, err := SumMetrics(ctx, []devcluster.NodeDescription{member})
		if err != nil {
			return leader, err
		}
		if commandCount := metrics[commandCountMetric]; commandCount > maxCommandCount {
			leader = member
			maxCommandCount = commandCount
		}
	}
	return leader, nil
}

package main

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/test/harness"
)

const (
	syncCountMetric    = "tristore_drive_write_seconds_count"
	commandCountMetric = `tristore_replication_proposed_commands_total{store="index"}`
)

// usage is what a set of processes has used since their start.
type usage struct {
	processorTime      time.Duration
	contextSwitchCount int64
}

// measureUsage logs what each role uses while action runs, divided by the count of units that action returns.
func measureUsage(ctx context.Context, c *harness.Cluster, unit string, action func() (unitCount float64, err error)) error {
	firstMetrics, err := harness.SumMetrics(ctx, c.Describe().Nodes)
	if err != nil {
		return err
	}
	first, err := readUsageByRole(c)
	if err != nil {
		return err
	}
	unitCount, err := action()
	if err != nil {
		return err
	}
	last, err := readUsageByRole(c)
	if err != nil {
		return err
	}
	lastMetrics, err := harness.SumMetrics(ctx, c.Describe().Nodes)
	if err != nil {
		return err
	}
	var totalMicroseconds float64
	for _, role := range []config.Role{config.RoleGateway, config.RoleIndex, config.RoleStorage} {
		microseconds := float64((last[role].processorTime - first[role].processorTime).Microseconds()) / unitCount
		totalMicroseconds += microseconds
		log.Printf("%s: %.0f µs of CPU and %.1f context switches per %s",
			role, microseconds, float64(last[role].contextSwitchCount-first[role].contextSwitchCount)/unitCount, unit)
	}
	countPerUnit := func(name string) float64 { return (lastMetrics[name] - firstMetrics[name]) / unitCount }
	log.Printf("replication: %.2f envelopes and %.2f log syncs per %s",
		countPerUnit(`tristore_replication_sent_envelopes_total{store="index"}`), countPerUnit(`tristore_replication_log_sync_seconds_count{store="index"}`), unit)
	computeMeanMilliseconds := func(stage string) float64 {
		labels := fmt.Sprintf("{stage=%q}", stage)
		return 1000 * countPerUnit("tristore_upload_stage_seconds_sum"+labels) / max(countPerUnit("tristore_upload_stage_seconds_count"+labels), 1/unitCount)
	}
	log.Printf("index: %.2f commands per %s", countPerUnit(commandCountMetric), unit)
	log.Printf("mean stages of an upload: batch %.1f ms, send %.1f, sync %.1f, commit %.1f",
		computeMeanMilliseconds("batch"), computeMeanMilliseconds("send"), computeMeanMilliseconds("sync"), computeMeanMilliseconds("commit"))
	log.Printf("gateways: %.3f stripes and %.2f shard reads per %s",
		countPerUnit(`tristore_extent_stripe_records_count{class="client",origin="client"}`), countPerUnit(`tristore_extent_shard_reads_total{class="client",origin="client"}`), unit)
	log.Printf("total: %.0f µs of CPU and %.2f shard syncs per %s",
		totalMicroseconds, countPerUnit(syncCountMetric), unit)
	return nil
}

func readUsageByRole(c *harness.Cluster) (map[config.Role]usage, error) {
	totals := map[config.Role]usage{}
	for index, member := range c.Describe().Nodes {
		role := c.Config.Nodes[index].Roles[0]
		total := totals[role]
		if err := total.addProcess(member.PID); err != nil {
			return nil, fmt.Errorf("read the usage of %s: %w", member.Name, err)
		}
		totals[role] = total
	}
	return totals, nil
}

func (u *usage) addProcess(pid int) error {
	// This is clock_getcpuclockid(3). The times in /proc/PID/stat have a resolution of only 10 ms.
	const schedulerClock = 2
	var processorTime unix.Timespec
	if err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &processorTime); err != nil {
		return err
	}
	u.processorTime += time.Duration(processorTime.Nano())
	threads, err := procfs.AllThreads(pid)
	for _, thread := range threads {
		if status, err := thread.NewStatus(); err == nil { // The thread may have exited.
			u.contextSwitchCount += int64(status.TotalCtxtSwitches())
		}
	}
	return err
}

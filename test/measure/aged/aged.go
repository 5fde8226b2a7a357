// Package aged measures a cluster that has the state of five years. It builds each dimension of that state at its full
// count with few bytes, times the operations whose cost depends on it, and checks their responses.
package aged

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/test/harness"
)

const messageCountMetric = `tristore_replication_sent_messages_total{store="index"}`

// step is one timed operation.
type step struct {
	name   string
	target time.Duration
	run    func(context.Context) error
}

// Main parses the flags and runs the measurement.
func Main() {
	var options devcluster.Options
	harness.AddFlags(&options, devcluster.DefaultNodesPerSite, 1)
	flag.IntVar(&options.IndexCells, "index-cells", 1, "index cells, of nine stores each")
	flag.TextVar(&options.MemoryLimit, "memory-limit", config.Size(2<<30), "memory of each process")
	subject := flag.String("subject", "ranges", "ranges (calls that visit all), rows (passes and undelete), control (its snapshot), or store (its purge)")
	rangeCount := flag.Int("ranges", 56_000, "index ranges in the bucket")
	rowCount := flag.Int("rows", 10_000_000, "index rows, for the subjects rows and store")
	deletionCount := flag.Int("deletions", 100_000, "objects that are deleted and undeleted, for the subject rows")
	extentCount := flag.Int("extents", 1<<20, "rows of the extent table, for the subject control")
	tableCount := flag.Int("tables", 28_000, "files of the store, for the subject store")
	pause := flag.Duration("pause", 5*time.Second, "idle time before each operation, in which the ranges become quiescent")
	settleTimeout := flag.Duration("settle-timeout", 5*time.Minute, "longest wait for the checkpoints and snapshots that follow the splits")
	scenarios := map[string]func(context.Context, *harness.Cluster) error{
		"ranges": func(ctx context.Context, c *harness.Cluster) error {
			steps, err := prepareRanges(ctx, c, *rangeCount)
			if err != nil {
				return err
			}
			if err := waitUntilIdle(ctx, c, *settleTimeout); err != nil {
				return err
			}
			return measureSteps(ctx, c, steps, *pause)
		},
		"rows": func(ctx context.Context, c *harness.Cluster) error {
			if err := measurePasses(ctx, c, *rowCount, *rangeCount); err != nil {
				return err
			}
			return measureUndelete(ctx, c, options.Executable, *deletionCount, *rangeCount)
		},
		"control": func(ctx context.Context, c *harness.Cluster) error { return measureControl(ctx, c, *extentCount) },
	}
	harness.RunMain(&options, func(ctx context.Context) error {
		switch {
		case min(*rangeCount, *rowCount, *deletionCount, *extentCount, *tableCount) < 1:
			return errors.New("expected -ranges, -rows, -deletions, -extents and -tables of at least 1")
		case *subject == "store":
			return measureStore(ctx, options.DataDirectory, *tableCount, *rowCount)
		case scenarios[*subject] == nil:
			return fmt.Errorf("-subject is %q, expected ranges, rows, control or store", *subject)
		}
		return harness.RunCluster(ctx, options, func(c *harness.Cluster) error { return scenarios[*subject](ctx, c) })
	})
}

// waitUntilIdle returns once the index stores have nearly stopped writing checkpoints and sending messages, or after timeout.
func waitUntilIdle(ctx context.Context, c *harness.Cluster, timeout time.Duration) error {
	const sampleDuration, maxIdleCheckpointCount, maxIdleMessageCount = 3 * time.Second, 10, 3000
	for startTime := time.Now(); ; {
		used, err := measureUsage(ctx, c, func(context.Context) error { time.Sleep(sampleDuration); return nil })
		if err != nil {
			return err
		}
		count := used.growth[`tristore_backup_checkpoints_total{store="index"}`]
		if count <= maxIdleCheckpointCount && used.growth[messageCountMetric] <= maxIdleMessageCount || time.Since(startTime) > timeout {
			log.Printf("after %.0f s, the background has %.0f checkpoints/s and %.1f busy processors",
				time.Since(startTime).Seconds(), count/used.duration.Seconds(), used.totalSeconds/used.duration.Seconds())
			return nil
		}
	}
}

// usage is what the cluster has used during an action.
type usage struct {
	duration time.Duration
	// These are the CPU times of all processes, and of the busiest, which bounds the duration on separate machines.
	totalSeconds, busiestSeconds float64
	growth                       map[string]float64
}

// measureUsage returns the usage also if action fails.
func measureUsage(ctx context.Context, c *harness.Cluster, action func(context.Context) error) (used usage, err error) {
	seconds := make([]float64, len(c.Nodes))
	addSeconds := func(sign float64) error {
		for i, member := range c.Nodes {
			current, err := harness.ReadProcessorSeconds(member)
			if err != nil {
				return fmt.Errorf("read the CPU time of %s: %w", member.Name, err)
			}
			seconds[i] += sign * current
		}
		return nil
	}
	var actionErr error
	used.growth, used.duration, err = harness.MeasureMetrics(ctx, c.Nodes, func() error {
		actionErr = errors.Join(addSeconds(-1), action(ctx), addSeconds(1))
		return nil
	})
	for _, nodeSeconds := range seconds {
		used.totalSeconds += nodeSeconds
		used.busiestSeconds = max(used.busiestSeconds, nodeSeconds)
	}
	return used, errors.Join(actionErr, err)
}

// measureSteps continues after a step that fails. A missed target is reported, and is no failure.
func measureSteps(ctx context.Context, c *harness.Cluster, steps []step, pause time.Duration) error {
	var failures []error
	for _, measured := range steps {
		time.Sleep(pause)
		used, err := measureUsage(ctx, c, measured.run)
		outcome := "met"
		if err != nil {
			outcome = "FAILED"
			failures = append(failures, fmt.Errorf("%s: %w", measured.name, err))
		} else if used.duration > measured.target {
			outcome = "missed"
		}
		log.Printf("%-32s %6.2f s; CPU %5.1f s, busiest process %4.1f s; %8.0f Raft messages, %5.0f elections; target %v %s",
			measured.name, used.duration.Seconds(), used.totalSeconds, used.busiestSeconds,
			used.growth[messageCountMetric], used.growth[`tristore_replication_leaderships_total{store="index"}`], measured.target, outcome)
	}
	return errors.Join(failures...)
}

// Package restore measures a metadata recovery on real processes. It writes the checkpoints and the change log of a
// synthetic index to the data drives, destroys every index directory, times `tristore admin recover --confirm`, and
// checks every entry. The entries have no object bytes.
//
// With -config, it runs only the step -load or -check on that cluster, which must be empty and disposable.
package restore

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/test/harness"
)

// The values of the flags.
var (
	entryCount, rangeCount, logDivisor, clientIndex, clientCount *int
	configPath                                                   *string
	loads, checks                                                *bool
)

// Main parses the flags and runs the measurement.
func Main() {
	options := devcluster.Options{}
	harness.AddFlags(&options, 3, 2)
	entryCount = flag.Int("entries", 1_000_000, "index entries")
	rangeCount = flag.Int("ranges", 9, "index ranges")
	logDivisor = flag.Int("log-divisor", 20, "one in this many entries is in the change log, and the others are in checkpoints")
	configPath = flag.String("config", "", "cluster file of a running cluster with the bucket "+devcluster.Bucket)
	loads = flag.Bool("load", false, "with -config, write the entries")
	checks = flag.Bool("check", false, "with -config, check the recovered entries")
	clientIndex = flag.Int("client-index", 0, "with -config, the index of this process among -client-count")
	clientCount = flag.Int("client-count", 1, "with -config, the processes that share the ranges")
	flag.Parse()
	if *entryCount < *rangeCount || *logDivisor < 1 || *clientIndex < 0 || *clientIndex >= min(*clientCount, *rangeCount) {
		log.Fatal("expected -entries >= -ranges, -log-divisor >= 1, and a -client-index below -client-count and -ranges")
	}
	if *configPath != "" {
		if err := runStep(context.Background()); err != nil {
			log.Fatal(err)
		}
		return
	}
	harness.RunMain(&options, func(ctx context.Context) error {
		return harness.RunCluster(ctx, options, func(c *harness.Cluster) error { return measureRecovery(ctx, c, options.Executable) })
	})
}

func runStep(ctx context.Context) error {
	if *loads == *checks {
		return errors.New("-config needs either -load or -check")
	}
	file, err := config.Load(*configPath)
	if err != nil {
		return err
	}
	step := loadEntries
	if *checks {
		step = checkEntries
	}
	return harness.RunWithConnection(ctx, file, func(connection harness.Connection) error { return step(ctx, connection) })
}

func measureRecovery(ctx context.Context, c *harness.Cluster, executable string) error {
	if err := loadEntries(ctx, c.Connection); err != nil {
		return err
	}
	if err := destroyIndexDirectories(c); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, executable, "admin", "--config", c.Describe().ConfigPath, "recover", "--confirm")
	command.Stdout = progressLogger{}
	command.Stderr = progressLogger{}
	startTime := time.Now()
	if err := command.Run(); err != nil {
		return fmt.Errorf("admin recover: %w", err)
	}
	elapsedSeconds := time.Since(startTime).Seconds()
	log.Printf("recovered %d entries in %.1f s, which is %.0f entries/s", *entryCount, elapsedSeconds, float64(*entryCount)/elapsedSeconds)
	return checkEntries(ctx, c.Connection)
}

type progressLogger struct{}

func (progressLogger) Write(line []byte) (int, error) { return len(line), log.Output(1, string(line)) }

// destroyIndexDirectories kills all nodes, and starts them with empty index directories.
func destroyIndexDirectories(c *harness.Cluster) (err error) {
	for _, member := range c.Config.Nodes {
		err = errors.Join(err, c.StopNode(member.Name, syscall.SIGKILL))
	}
	for _, member := range c.Config.Nodes {
		err = errors.Join(err, os.RemoveAll(member.IndexDirectory), c.StartNode(member.Name))
	}
	return err
}

package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/maxprocs"
	"github.com/tristore/tristore/internal/node"
)

type serverFlags struct {
	configPath, nodeName string
	logLevel, logFormat  string
	drainDelay           time.Duration
	drainTimeout         time.Duration
}

func newServerCommand() *cobra.Command {
	var values serverFlags
	command := &cobra.Command{
		Use:   "server --node NAME",
		Short: "Run one node of a cluster",
		Long: `Run one node of a cluster, until SIGINT or SIGTERM.

On a signal the node fails /readyz, finishes its requests, seals its extents and transfers its
leaderships. After SIGTERM a gateway first serves for --drain-delay, which SIGINT skips. Repeating
the signal ends the node at once, which loses nothing that was acknowledged.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runServer(command.Context(), command.ErrOrStderr(), values)
		},
	}
	flags := command.Flags()
	flags.StringVar(&values.configPath, "config", defaultConfigPath, "cluster file")
	flags.StringVar(&values.nodeName, "node", "", "name of this node in the cluster file")
	flags.StringVar(&values.logLevel, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&values.logFormat, "log-format", "text", "text or json")
	flags.DurationVar(&values.drainDelay, "drain-delay", 5*time.Second, "how long a gateway serves after SIGTERM, so that load balancers see /readyz fail")
	flags.DurationVar(&values.drainTimeout, "drain-timeout", 30*time.Second, "how long a shutdown waits for S3 requests in progress")
	cobra.CheckErr(command.MarkFlagRequired("node"))
	return command
}

func newLogger(output io.Writer, levelName, format string) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return nil, fmt.Errorf("--log-level is %q, expected debug, info, warn or error", levelName)
	}
	switch options := (&slog.HandlerOptions{Level: level}); format {
	case "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	}
	return nil, fmt.Errorf("--log-format is %q, expected text or json", format)
}

// waitForStart returns the result of start, or an error if start outlasts ctx by 10 s. Disk I/O cannot be canceled.
func waitForStart(ctx context.Context, start func() (*node.Node, error)) (*node.Node, error) {
	const stopTimeout = 10 * time.Second
	var running *node.Node
	result := make(chan error, 1)
	go func() {
		var err error
		running, err = start()
		result <- err
	}()
	var timeout <-chan time.Time
	for signaled := ctx.Done(); ; {
		select {
		case err := <-result:
			return running, err
		case <-signaled:
			signaled, timeout = nil, time.After(stopTimeout)
		case <-timeout:
			return nil, fmt.Errorf("the node was still starting %v after the signal; its index drive may be slow or hung", stopTimeout)
		}
	}
}

func runServer(ctx context.Context, logOutput io.Writer, values serverFlags) error {
	logger, stopLogger, err := startLogger(logOutput, values.logLevel, values.logFormat)
	if err != nil {
		return err
	}
	defer stopLogger()
	cluster, err := config.Load(values.configPath)
	if err != nil {
		return err
	}
	self, err := cluster.FindNode(values.nodeName)
	if err != nil {
		return err
	}
	self.MemoryLimit = applyCgroupLimit(self.MemoryLimit, logger)
	syscall.Umask(node.NonOwnerPermissions)
	environment, err := node.LoadEnvironment(cluster, self, logger)
	if err != nil {
		return err
	}
	killProcess := environment.KillProcess
	environment.KillProcess = func() {
		stopLogger() // The last line names the crash point.
		killProcess()
	}
	if err := erasure.SelfTest(); err != nil {
		return err
	}
	configureHeap(self.MemoryLimit)
	interrupted, stopInterrupts := signal.NotifyContext(context.WithoutCancel(ctx), syscall.SIGINT)
	defer stopInterrupts()
	if err := node.CheckRunningRelease(ctx, cluster, self, environment); err != nil {
		return err
	}
	running, err := waitForStart(ctx, func() (*node.Node, error) { return node.Start(cluster, self, environment) })
	if err != nil {
		return err
	}
	go maxprocs.Adjust(ctx)
	logger.Info("node started", "node", self.Name, "node_id", self.ID(), "roles", self.Roles, "version", describeVersion())
	if err := running.WaitForVersionError(ctx); err != nil {
		running.Close()
		return err
	}
	logger.Info("node is shutting down")
	running.AnnounceShutdown(interrupted, values.drainDelay)
	stopInterrupts()
	if err := running.Shutdown(values.drainTimeout); err != nil {
		return err
	}
	logger.Info("node stopped")
	return nil
}

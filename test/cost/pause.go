package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"syscall"
	"time"

	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/harness"
)

// pauseBusiestLeader stops processes from one quarter to three quarters of window: the index node that
// has proposed the most commands or, if isWholeSite, all processes of its site except the gateways.
func pauseBusiestLeader(ctx context.Context, c *harness.Cluster, isWholeSite bool, window time.Duration) error {
	pauseTime := time.Now().Add(window / 4)
	leader, err := findBusiestLeader(ctx, c)
	if err != nil {
		return fmt.Errorf("find the busiest index leader: %w", err)
	}
	sendSignal := func(signal syscall.Signal) (err error) {
		for _, member := range c.Describe().Nodes {
			if member.Name == leader.Name || isWholeSite && member.Site == leader.Site && member.Endpoint == "" {
				err = errors.Join(err, c.SignalNode(member.Name, signal))
			}
		}
		log.Printf("%s: %v", leader.Name, signal)
		return err
	}
	timing.Sleep(ctx, time.Until(pauseTime))
	err = sendSignal(syscall.SIGSTOP)
	timing.Sleep(ctx, window/2)
	return errors.Join(err, sendSignal(syscall.SIGCONT))
}

func findBusiestLeader(ctx context.Context, c *harness.Cluster) (leader devcluster.NodeDescription, err error) {
	maxCommandCount := 0.0
	for _, member := range c.Describe().Nodes {
		metrics, err := harness.SumMetrics(ctx, []devcluster.NodeDescription{member})
		if err != nil {
			return leader, err
		}
		if commandCount := metrics[`tristore_replication_proposed_commands_total{store="index"}`]; commandCount > maxCommandCount {
			leader = member
			maxCommandCount = commandCount
		}
	}
	return leader, nil
}

// measurePause runs load during a pause, and logs the latencies of each second.
func measurePause(ctx context.Context, c *harness.Cluster, load harness.Load, isWholeSite bool) error {
	pauseResult := make(chan error, 1)
	go func() { pauseResult <- pauseBusiestLeader(ctx, c, isWholeSite, load.Step.Duration) }()
	measured, err := c.RunLoad(ctx, load)
	if err := errors.Join(err, <-pauseResult); err != nil {
		return err
	}
	for start := time.Duration(0); start < load.Step.Duration; start += time.Second {
		harness.LogLatencies("pause", measured, start, start+time.Second)
	}
	return nil
}

package cost

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/harness"
)

// pauseBusiestLeader stops processes from one quarter to three quarters of window: the index node that
// has proposed the most commands or, if isWholeSite, all processes of its site except the gateways.
func pauseBusiestLeader(ctx context.Context, c *harness.Cluster, isWholeSite bool, window time.Duration) error {
	pauseTime := time.Now().Add(window / 4)
	leader, err := harness.FindBusiestLeader(ctx, c.Describe().Nodes)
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

// restartBusiestLeader kills that index node at one quarter of window, and starts it at three quarters.
func restartBusiestLeader(ctx context.Context, c *harness.Cluster, window time.Duration) error {
	killTime := time.Now().Add(window / 4)
	leader, err := harness.FindBusiestLeader(ctx, c.Describe().Nodes)
	if err != nil {
		return fmt.Errorf("find the busiest index leader: %w", err)
	}
	timing.Sleep(ctx, time.Until(killTime))
	if err := c.StopNode(leader.Name, syscall.SIGKILL); err != nil {
		return err
	}
	timing.Sleep(ctx, window/2)
	return c.StartNode(leader.Name)
}

// starveBusiestLeader stops that index node for half of window, in pauses of 50 to 250 ms.
func starveBusiestLeader(ctx context.Context, c *harness.Cluster, window time.Duration) error {
	leader, err := harness.FindBusiestLeader(ctx, c.Describe().Nodes)
	if err != nil {
		return fmt.Errorf("find the busiest index leader: %w", err)
	}
	for endTime := time.Now().Add(window); time.Now().Before(endTime) && ctx.Err() == nil && err == nil; {
		for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
			err = errors.Join(err, c.SignalNode(leader.Name, signal))
			timing.Sleep(ctx, 50*time.Millisecond+rand.N(200*time.Millisecond))
		}
	}
	return err
}

// measurePause runs load during a pause, and logs the latencies of each second.
func measurePause(ctx context.Context, c *harness.Cluster, load harness.Load, injectPause func() error) error {
	pauseResult := make(chan error, 1)
	go func() { pauseResult <- injectPause() }()
	measured, err := c.RunLoad(ctx, load)
	if err := errors.Join(err, <-pauseResult); err != nil {
		return err
	}
	for start := time.Duration(0); start < load.Step.Duration; start += time.Second {
		harness.LogLatencies("pause", measured, start, start+time.Second)
	}
	return nil
}

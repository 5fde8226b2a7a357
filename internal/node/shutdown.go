package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/timing"
)

// handOffTimeout bounds the sealing of extents, and then the transfer of leaderships, in a
// shutdown. Neither can succeed when the whole cluster stops, and recovery makes up for both.
const handOffTimeout = 2 * time.Second

// stopTimeout bounds all of a shutdown after the S3 requests have drained. Disk I/O cannot be
// canceled, so Close takes as long as the slowest disk.
const stopTimeout = 2*handOffTimeout + 6*time.Second

// AnnounceShutdown fails the readiness check. A gateway then serves for delay, or until ctx ends, so that
// load balancers stop using it before Shutdown closes its listener.
func (n *Node) AnnounceShutdown(ctx context.Context, delay time.Duration) {
	n.isStopping.Store(true)
	if n.s3Server != nil {
		timing.Sleep(ctx, delay)
	}
}

// Shutdown waits up to drainTimeout for the S3 requests in progress, seals the open extents,
// transfers the leaderships, and then calls Close. It returns an error if the steps after the drain
// exceed stopTimeout. They then continue in the background, and the caller should end the process,
// which is as safe as a crash.
func (n *Node) Shutdown(drainTimeout time.Duration) error {
	n.isStopping.Store(true)
	if n.s3Server != nil {
		n.runShutdownSteps("drain S3 requests", drainTimeout, n.s3Server.Shutdown)
	}
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		n.handOffWork()
		n.Close()
	}()
	select {
	case <-closed:
		return nil
	case <-time.After(stopTimeout):
		return fmt.Errorf("node %s did not close within %v; a drive or the index disk may be slow or hung", n.self.Name, stopTimeout)
	}
}

// handOffWork seals the open extents, sends the pending hints, and then transfers the leaderships.
func (n *Node) handOffWork() {
	var handOffs []func(context.Context) error
	reports := []func(context.Context) error{n.Control.FlushHints}
	if n.writer != nil {
		reports = append(reports, n.writer.Close)
	}
	n.runShutdownSteps("seal extents and send hints", handOffTimeout, reports...)
	if server := n.IndexServer(); server != nil {
		handOffs = append(handOffs, server.Host().HandOffLeadership)
	}
	if server := n.ControlServer(); server != nil {
		handOffs = append(handOffs, server.HandOffLeadership)
	}
	n.runShutdownSteps("transfer leaderships", handOffTimeout, handOffs...)
}

func (n *Node) runShutdownSteps(name string, timeout time.Duration, steps ...func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var running sync.WaitGroup
	for _, step := range steps {
		running.Go(func() {
			if err := step(ctx); err != nil {
				n.logger.Warn("shutdown step did not finish", "step", name, "error", err)
			}
		})
	}
	running.Wait()
}

// Close stops the node without waiting for any other. It waits for the disk I/O in progress, so
// that the directories can be opened again afterwards. It may be called more than once.
func (n *Node) Close() {
	n.closeOnce.Do(func() {
		n.isStopping.Store(true)
		for _, closer := range slices.Backward(n.closers) {
			closer()
		}
		n.goroutines.Wait()
	})
}

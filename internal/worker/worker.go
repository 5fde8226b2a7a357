// Package worker runs the background jobs of a component.
package worker

import (
	"context"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/timing"
)

// Group is a set of goroutines that end together.
type Group struct {
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// NewGroup returns a group without goroutines.
func NewGroup() *Group {
	ctx, cancel := context.WithCancel(context.Background())
	return &Group{ctx: ctx, cancel: cancel}
}

// Go runs job with a context that Close cancels.
func (g *Group) Go(job func(context.Context)) {
	g.goroutines.Go(func() { job(g.ctx) })
}

// Repeat runs job after each call of wait, until that returns false. wait must do so once its context has ended.
func (g *Group) Repeat(wait func(context.Context) bool, job func(context.Context)) {
	g.Go(func(ctx context.Context) {
		for wait(ctx) {
			job(ctx)
		}
	})
}

// Close cancels the jobs and waits for them.
func (g *Group) Close() {
	g.cancel()
	g.goroutines.Wait()
}

// WaitForInterval waits for an interval that can change: it calls getInterval again whenever the channel
// of getChanged is closed. It returns false once ctx has ended.
func WaitForInterval(ctx context.Context, getChanged func() <-chan struct{}, getInterval func() time.Duration) bool {
	start := time.Now()
	for ctx.Err() == nil {
		changed := getChanged()
		remaining := getInterval() - time.Since(start)
		if remaining <= 0 {
			return true
		}
		timing.WaitForWakeup(ctx, remaining, changed)
	}
	return false
}

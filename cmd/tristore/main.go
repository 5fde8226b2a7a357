// Command tristore runs and administers an S3-compatible object store on three sites.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

// exitCoder is an error that selects the exit status. Any other error exits with 1.
type exitCoder interface {
	error
	ExitCode() int
}

// init runs on the main thread. An exec from another thread would lose the parent-death signal.
func init() {
	if len(os.Args) < 2 || os.Args[1] != "server" {
		return
	}
	if err := restartWithTimerSlack(); err != nil {
		fmt.Fprintln(os.Stderr, "tristore:", err) // The slack affects only speed.
	}
}

func main() {
	// The first signal cancels the command's context, and a second one ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "tristore:", err)
		if coder, ok := errors.AsType[exitCoder](err); ok {
			os.Exit(max(coder.ExitCode(), 1))
		}
		os.Exit(1)
	}
}

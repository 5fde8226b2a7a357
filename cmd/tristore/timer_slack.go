package main

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// serverTimerSlack is how much later than requested the kernel may end a sleep of a node's threads.
//
// The Go runtime's monitor thread polls every 20 µs after each wake-up of the process, and has no setting.
// With the kernel's default slack of 50 µs it causes half of a node's context switches (journal/wake-ups.md).
const serverTimerSlack = 200 * time.Microsecond

// restartWithTimerSlack executes the program again with serverTimerSlack, unless it has at least that
// already. The slack belongs to a thread, and the monitor starts before main, so it can only inherit it.
func restartWithTimerSlack() error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if hasServerTimerSlack() {
		return nil
	}
	// A thread with a real-time policy keeps a slack of zero, and the call reports no error.
	if unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(serverTimerSlack), 0, 0, 0) != nil || !hasServerTimerSlack() {
		return nil
	}
	executable, err := os.Executable()
	if err == nil {
		err = syscall.Exec(executable, os.Args, os.Environ())
	}
	return fmt.Errorf("restart with a timer slack of %v: %w", serverTimerSlack, err)
}

func hasServerTimerSlack() bool {
	slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return err == nil && time.Duration(slack) >= serverTimerSlack
}

package pebblestore

import "sync/atomic"

// maxLevel0SublevelCount is the backlog of compactions at which writes stall.
const maxLevel0SublevelCount = 200

// writeStall blocks writes while compactions lag. Unlike Pebble's own stall, it ends when the store fails.
type writeStall struct {
	// ended is nil unless writes are stalled.
	ended atomic.Pointer[chan struct{}]
}

func (w *writeStall) set(isStalled bool) {
	if isStalled {
		ended := make(chan struct{})
		w.ended.CompareAndSwap(nil, &ended)
	} else if ended := w.ended.Swap(nil); ended != nil {
		close(*ended)
	}
}

func (w *writeStall) wait(failure *failureLatch) {
	if ended := w.ended.Load(); ended != nil {
		select {
		case <-*ended:
		case <-failure.failed:
		}
	}
}

package rpc

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestLinksShareTheBandwidthOfTheirUplink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uplink := &Uplink{BytesPerSecond: 1e6}
		local, remote := &Link{Uplink: uplink}, &Link{Uplink: uplink, Delay: 10 * time.Millisecond}
		requireDelay := func(link *Link, size int, expected time.Duration) {
			t.Helper()
			dueTime, isScheduled := link.scheduleFrame(size, time.Time{})
			if actual := time.Until(dueTime); actual != expected || !isScheduled {
				t.Fatalf("frame of %d bytes is due after %v, expected %v", size, actual, expected)
			}
		}
		requireDelay(local, 5000, 5*time.Millisecond)
		requireDelay(remote, 1000, 16*time.Millisecond)
		time.Sleep(time.Second)
		requireDelay(local, 1000, time.Millisecond)
	})
}

func TestBacklogOfOneConnectionDoesNotFillTheUplink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameBytes, frameCount, frameTime = 100_000, 40, 100 * time.Millisecond
		link := &Link{Uplink: &Uplink{BytesPerSecond: 1e6}, Delay: 10 * time.Millisecond}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		sendTimes := make(chan time.Time, frameCount+1)
		startQueue := func() *sendQueue {
			queue := newSendQueue(link)
			go func() {
				_ = queue.drain(ctx, func(batch []frame) error {
					if len(batch) > 0 && len(batch[0].payload.Bytes) != frameBytes {
						sendTimes <- time.Now()
					}
					return nil
				})
			}()
			return queue
		}
		pushFrame := func(queue *sendQueue, size int) *queuedFrame {
			queued := &queuedFrame{frame: frame{payload: Payload{Bytes: make([]byte, size)}}}
			if err := queue.push(queued); err != nil {
				t.Fatal(err)
			}
			return queued
		}
		requireSendDelay := func(queue *sendQueue, expected time.Duration) {
			t.Helper()
			startTime := time.Now()
			pushFrame(queue, 100)
			if actual := (<-sendTimes).Sub(startTime); actual > expected {
				t.Errorf("a short frame is sent after %v, expected at most %v", actual, expected)
			}
		}
		busy := startQueue()
		var backlog []*queuedFrame
		for range frameCount {
			backlog = append(backlog, pushFrame(busy, frameBytes))
		}
		time.Sleep(10 * frameTime)
		const maxDelay = maxUplinkDelay + frameTime + 20*time.Millisecond
		requireSendDelay(startQueue(), maxDelay)
		sentCount := 0
		for _, queued := range backlog {
			if busy.cancel(queued) {
				sentCount++
			}
		}
		if sentCount < 10 {
			t.Errorf("%d frames were sent, expected at least 10, which fill the link", sentCount)
		}
		requireSendDelay(busy, maxDelay)
	})
}

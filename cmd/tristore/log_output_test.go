package main

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedLogOutputBlocksNoCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, lineCount = 1 << 10, 3 * maxQueuedLogBytes >> 10
		reader, writer := io.Pipe()
		logger, stop, err := startLogger(writer, "info", "text")
		if err != nil {
			t.Fatal(err)
		}
		for range lineCount {
			logger.Info("event", "padding", strings.Repeat("x", lineBytes))
		}
		stop()
		go func() {
			synctest.Wait()
			writer.Close()
		}()
		output, err := io.ReadAll(reader)
		writtenCount, droppedCount := strings.Count(string(output), "msg=event"), 0
		for _, match := range regexp.MustCompile(`line_count=(\d+)`).FindAllSubmatch(output, -1) {
			count, _ := strconv.Atoi(string(match[1])) // The pattern matches only digits.
			droppedCount += count
		}
		if err != nil || droppedCount == 0 || writtenCount+droppedCount != lineCount {
			t.Errorf("%d lines were written and %d reported as dropped (error %v), expected %d in all", writtenCount, droppedCount, err, lineCount)
		}
	})
}

func TestClosedLogOutputDoesNotEndTheProcess(t *testing.T) {
	const childVariable, marker = "TRISTORE_TEST_LOG_CHILD", "the process is running"
	if os.Getenv(childVariable) != "" {
		logger, stop, err := startLogger(os.Stderr, "info", "text")
		if err != nil {
			t.Fatal(err)
		}
		logger.Info("event")
		stop()
		fmt.Fprintln(os.Stdout, marker)
		return
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	reader.Close()
	defer writer.Close()
	child := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^"+t.Name()+"$")
	child.Env, child.Stderr = append(os.Environ(), childVariable+"=1"), writer
	if output, err := child.Output(); err != nil || !strings.Contains(string(output), marker) {
		t.Errorf("the process printed %q and ended with %v, expected %q and success", output, err, marker)
	}
}

// slowOutput counts its lines, each of which takes delay.
type slowOutput struct {
	delay     time.Duration
	lineCount atomic.Int64
}

func (o *slowOutput) Write(line []byte) (int, error) {
	time.Sleep(o.delay)
	o.lineCount.Add(1)
	return len(line), nil
}

func TestLineIsWrittenBeforeItsCallReturnsUnlessTheOutputIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := &slowOutput{delay: time.Millisecond}
		logger, stop, err := startLogger(output, "info", "text")
		if err != nil {
			t.Fatal(err)
		}
		defer stop()
		for range 2 {
			output.lineCount.Store(0)
			startTime := time.Now()
			if logger.Info("event"); output.lineCount.Load() != 1 {
				t.Fatal("the call returned before its line was written")
			}
			for range 1000 {
				logger.Info("event")
			}
			if elapsed := time.Since(startTime); elapsed > 100*time.Millisecond {
				t.Fatalf("the output delayed its callers by %v", elapsed)
			}
			time.Sleep(time.Minute)
		}
	})
}

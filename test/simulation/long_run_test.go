package simulation

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	isLong          = flag.Bool("long", false, "run TestLongRun, and the slow variants of the tests with ranges of 4 KiB")
	longRunTest     = flag.String("long-test", "TestSchedules", "the seeded test that TestLongRun runs")
	workerCount     = flag.Int("workers", runtime.NumCPU(), "schedules that TestLongRun runs at a time")
	outputDirectory = flag.String("output-directory", os.TempDir(), "directory in which TestLongRun writes the logs of schedules that failed or reported an undecodable stripe")
)

// TestLongRun runs each schedule in its own process, so that a panic or a deadlock names its seed
// and ends no other schedule.
func TestLongRun(t *testing.T) {
	if !*isLong {
		t.Skip("needs -long")
	}
	failurePattern := regexp.MustCompile(`(FAILURE|panic|fatal error|DATA RACE).*`)
	pointPattern := regexp.MustCompile(`SIMULATION (?:point|metadata fault) ([^\s:]+)`)
	errorPattern := regexp.MustCompile(`level=ERROR msg="([^"]*)"`)
	var mutex sync.Mutex
	var cpuTime time.Duration
	failureCount, pointCounts, errorCounts := 0, make(map[string]int), make(map[string]int)
	var workers errgroup.Group
	workers.SetLimit(*workerCount)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		workers.Go(func() error {
			command := exec.Command(os.Args[0], "-test.run=^"+*longRunTest+"$", "-test.v", "-long", "-test.timeout=30m", "-stall-timeout=30s",
				fmt.Sprint("-first-seed=", seed), "-seed-count=1", fmt.Sprint("-debug-log=", *isDebug), fmt.Sprint("-lose-metadata=", *losesMetadata))
			// One thread is cheapest. Every fourth schedule has two, for other interleavings.
			command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", 1+seed%4/3), "GOGC=400")
			start := time.Now()
			output, err := command.CombinedOutput()
			if command.ProcessState == nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			cpuTime += command.ProcessState.UserTime() + command.ProcessState.SystemTime()
			for _, match := range pointPattern.FindAllSubmatch(output, -1) {
				pointCounts[string(match[1])]++
			}
			for _, match := range errorPattern.FindAllSubmatch(output, -1) {
				errorCounts[string(match[1])]++
			}
			logPath := filepath.Join(*outputDirectory, fmt.Sprintf("tristore-seed-%d.log", seed))
			if err == nil && undecodablePattern.Match(output) {
				// A stripe that was never acknowledged can be lost within P1. The schedule has proved it unreferenced.
				t.Logf("passed seed %d, but a stripe was reported as undecodable: see %s", seed, logPath)
				return os.WriteFile(logPath, output, 0o644)
			}
			if err == nil {
				t.Logf("passed seed %d in %v", seed, time.Since(start).Round(time.Millisecond))
				return nil
			}
			failureCount++
			t.Errorf("seed %d: %.300s", seed, failurePattern.Find(output))
			return os.WriteFile(logPath, output, 0o644)
		})
	}
	if err := workers.Wait(); err != nil {
		t.Fatal(err)
	}
	t.Logf("%d of %d schedules failed (logs in %s); %v of CPU per schedule",
		failureCount, *seedCount, *outputDirectory, (cpuTime / time.Duration(*seedCount)).Round(time.Millisecond))
	t.Logf("metadata faults, and faults at points: %v", pointCounts)
	t.Logf("errors that the nodes logged: %v", errorCounts)
}

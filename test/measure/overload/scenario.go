package overload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/bench"
	"github.com/tristore/tristore/internal/bench/result"
	"github.com/tristore/tristore/internal/bench/workload"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/test/harness"
)

const (
	memoryLimitBytes    = 1 << 30
	linkBytesPerSecond  = 60e6
	driveBytesPerSecond = 10e6

	peakDuration = 10 * time.Second

	minGoodputShare = 0.9
	minReadShare    = 0.99
	maxLatency      = 5 * time.Second

	// With -recovery, these replace the conditions above.
	minBurstGoodputShare = 0.8
	maxRecoveryTime      = 10 * time.Second
	recoveryLoadFactor   = 1.0 / 3
)

type scenario struct {
	options
	*harness.Cluster
	load bench.Config
	// peakConcurrency saturates the resource without overloading it.
	peakConcurrency int
}

func (s *scenario) run(ctx context.Context) error {
	if err := s.prepareLoad(ctx); err != nil {
		return err
	}
	if s.peakRate == 0 {
		peak, err := s.runSteps(ctx, bench.Step{Concurrency: s.peakConcurrency, Duration: peakDuration})
		if err != nil {
			return err
		}
		// The first seconds fill the queues.
		s.peakRate, s.peakGoodput = s.measureGoodput(peak, 2, int(peakDuration.Seconds())-2)
	}
	steps := []bench.Step{{Rate: s.loadFactor * s.peakRate, Duration: s.duration}}
	check := s.checkConditions
	if s.recovery > 0 {
		steps, check = append(steps, bench.Step{Rate: recoveryLoadFactor * s.peakRate, Duration: s.recovery}), s.checkRecovery
	}
	measured, err := s.runSteps(ctx, steps...)
	if err != nil {
		return err
	}
	if s.printTimeline {
		measured.WriteTimeline(os.Stdout)
	}
	harness.LogLatencies("after the onset", measured, min(5*time.Second, s.duration/2), s.duration)
	return errors.Join(s.logDecisions(ctx), check(measured))
}

// prepareLoad limits the resource and every node's memory, and sets s.load.
func (s *scenario) prepareLoad(ctx context.Context) error {
	description := s.Describe()
	specification, err := workload.LookupPreset("main")
	if err != nil {
		return err
	}
	// With Zipf reads, the size of a few popular objects would decide the load.
	specification.UniformReads = true
	gatewayCount := 1
	s.peakConcurrency = 128
	switch s.resource {
	case "link":
		s.peakConcurrency = 96
	case "cpu":
		s.peakConcurrency = 320
		err = harness.RunCommand("taskset", "--all-tasks", "--cpu-list", "--pid", fmt.Sprint(s.processor), fmt.Sprint(description.Nodes[len(description.Nodes)-1].PID))
	case "drives":
		gatewayCount = 3
		err = s.limitDrives(ctx)
	case "reads":
		gatewayCount = 3
		specification.Mix = workload.Mix{history.Get: 1}
		specification.PreloadCount = 4000
		err = s.limitDrives(ctx)
	case "range":
		gatewayCount = len(description.Endpoints)
		specification.KeyShape = "increasing"
		specification.Sizes = workload.NewFixedSize(1 << 10)
	}
	for _, pid := range description.PIDs {
		err = errors.Join(err, limitMemory(pid))
	}
	s.load = bench.Config{
		Target: bench.Target{
			Endpoints: description.Endpoints[len(description.Endpoints)-gatewayCount:], PIDs: description.PIDs,
			Region: description.Region, Bucket: description.Bucket, AccessKey: description.AccessKey, SecretKey: description.SecretKey,
		},
		Workload: specification, ClientCount: 1, MaximumConcurrency: 8192, PreloadConcurrency: 64, Timeout: 2 * maxLatency, PartSize: 8 << 20, PartConcurrency: 10,
	}
	return err
}

// limitMemory makes a process exit if its resident memory now, plus all writable memory that it maps
// later, exceeds memoryLimitBytes. Unlike a cgroup, that needs no privileges.
func limitMemory(pid int) error {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	if err != nil {
		return err
	}
	var residentPages, dataPages, unused int
	if _, err := fmt.Sscan(string(text), &unused, &residentPages, &unused, &unused, &unused, &dataPages); err != nil {
		return fmt.Errorf("parse the memory usage of process %d: %w", pid, err)
	}
	return harness.RunCommand("prlimit", "--pid", fmt.Sprint(pid), fmt.Sprint("--data=", (dataPages-residentPages)*os.Getpagesize()+memoryLimitBytes))
}

func (s *scenario) limitDrives(ctx context.Context) error {
	return s.SetDiskSpeed(ctx, s.Describe().Nodes[:fullNodeCount], drivefs.Speed{BytesPerSecond: driveBytesPerSecond})
}

// runSteps runs steps without a pause, prints their summary and checks their history.
func (s *scenario) runSteps(ctx context.Context, steps ...bench.Step) (*result.Result, error) {
	var recorded bytes.Buffer
	s.load.Steps = steps
	s.load.History = &recorded
	measured, err := bench.Run(ctx, s.load)
	if err != nil {
		return nil, err
	}
	measured.Summarize().WriteText(os.Stdout)
	histories, err := history.Read(&recorded)
	if err != nil {
		return nil, err
	}
	return measured, history.Check(history.Options{RefusalsHaveNoEffect: true}, histories...).Err()
}

// measureGoodput returns the rate of successful PUTs (of GETs, in a load without PUTs), and the goodput
// in what the resource limits: mutations per second for a range, uploaded bytes per second for the
// outgoing link, and otherwise object bytes per second in both directions.
func (s *scenario) measureGoodput(measured *result.Result, firstSecond, secondCount int) (rate, goodput float64) {
	classes := measured.SumSeconds(firstSecond, secondCount).Classes
	sumRates := func(selected ...result.Class) (perSecond, bytesPerSecond float64) {
		for _, class := range selected {
			perSecond += float64(classes[class].Outcomes[history.OK]) / float64(secondCount)
			bytesPerSecond += float64(classes[class].ByteCount) / float64(secondCount)
		}
		return perSecond, bytesPerSecond
	}
	putRate, putBytes := sumRates(result.SmallPut, result.LargePut)
	getRate, getBytes := sumRates(result.SmallGet, result.LargeGet)
	switch s.resource {
	case "range":
		goodput, _ = sumRates(result.SmallPut, result.Class(history.Delete))
		return putRate, goodput
	case "link":
		return putRate, putBytes
	case "reads":
		return getRate, getBytes
	}
	return putRate, putBytes + getBytes
}

func (s *scenario) logDecisions(ctx context.Context) error {
	totals, err := harness.SumMetrics(ctx, s.Describe().Nodes)
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		family, _, _ := strings.Cut(name, "{")
		if totals[name] > 0 && slices.Contains([]string{"tristore_flow_decisions_total", "tristore_s3_refusals_total", "tristore_index_splits_total"}, family) {
			log.Print(name, " ", totals[name])
		}
	}
	return err
}

func (s *scenario) checkGoodput(measured *result.Result, minShare float64) error {
	rate, goodput := s.measureGoodput(measured, 0, int(s.duration.Seconds()))
	log.Printf("rate %.0f/s, peak %.0f/s; goodput %.4g/s, %.0f%% of the peak of %.4g/s", rate, s.peakRate, goodput, 100*goodput/s.peakGoodput, s.peakGoodput)
	if goodput < minShare*min(s.loadFactor, 1)*s.peakGoodput {
		return fmt.Errorf("goodput is below %.0f%% of the peak", 100*minShare)
	}
	return nil
}

func (s *scenario) checkRecovery(measured *result.Result) error {
	harness.LogLatencies("after the overload", measured, s.duration, s.duration+maxRecoveryTime)
	harness.LogLatencies("after the recovery", measured, s.duration+maxRecoveryTime, s.duration+s.recovery)
	err := s.checkGoodput(measured, minBurstGoodputShare)
	if !measured.SumSeconds(int((s.duration + maxRecoveryTime).Seconds()), int((s.recovery - maxRecoveryTime).Seconds())).MeetsObjective() {
		err = errors.Join(err, fmt.Errorf("the objective is missed from %v after the overload", maxRecoveryTime))
	}
	return err
}

func (s *scenario) checkConditions(measured *result.Result) (err error) {
	require := func(condition bool, format string, arguments ...any) {
		if !condition {
			err = errors.Join(err, fmt.Errorf(format, arguments...))
		}
	}
	err = s.checkGoodput(measured, minGoodputShare)
	for _, class := range measured.Summarize().Steps[0].Classes {
		require(class.ErrorCount == 0, "%s: %d errors other than SlowDown", class.Class, class.ErrorCount)
		require(class.MaximumMilliseconds <= float64(maxLatency.Milliseconds()), "%s: latency of %.0f ms, expected at most %v", class.Class, class.MaximumMilliseconds, maxLatency)
		if class.Class == result.SmallGet.String() && s.resource != "reads" {
			require(float64(class.SuccessCount) >= minReadShare*float64(class.OfferedCount), "%d of %d GETs succeeded", class.SuccessCount, class.OfferedCount)
		}
	}
	return err
}

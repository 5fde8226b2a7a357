package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/tristore/tristore/internal/bench"
	"github.com/tristore/tristore/internal/bench/result"
	"github.com/tristore/tristore/internal/bench/workload"
	"github.com/tristore/tristore/internal/history"
)

const (
	clientTimeout   = 30 * time.Second
	partSize        = 8 << 20
	preloadWorkload = "put"
)

// buildTarget returns the gateways of the two live sites.
func (s *scenario) buildTarget() bench.Target {
	description := s.processes.Describe()
	target := bench.Target{Region: description.Region, Bucket: description.Bucket, AccessKey: description.AccessKey, SecretKey: description.SecretKey}
	for _, member := range s.listNodes(false) {
		target.Endpoints = append(target.Endpoints, member.Endpoint)
	}
	return target
}

// runClients runs one step of a workload, and appends its operations to the history.
func (s *scenario) runClients(ctx context.Context, name string, step bench.Step, maxBytes int64) (*result.Result, error) {
	specification, err := workload.LookupPreset(name)
	if err != nil {
		return nil, err
	}
	specification.SizeScale, specification.UniformReads = s.sizeScale, true
	target := s.buildTarget()
	if name == preloadWorkload {
		target.Endpoints = target.Endpoints[:min(len(target.Endpoints), s.preloadGatewayCount)]
	}
	return bench.Run(ctx, bench.Config{
		Target: target, Workload: specification, Steps: []bench.Step{step}, MaximumBytes: maxBytes, ClientCount: 1,
		MaximumConcurrency: 8192, PreloadConcurrency: 64, Timeout: clientTimeout, PartSize: partSize, History: &s.history,
	})
}

func logLatencies(period string, measured *result.Result, first, end time.Duration) {
	firstSecond, endSecond := int(first/time.Second), min(int((end+time.Second-1)/time.Second), len(measured.Timeline))
	for _, class := range measured.SummarizeStep(measured.NewWindow(firstSecond, endSecond-firstSecond)).Classes {
		if class.Class == result.SmallPut.String() || class.Class == result.SmallGet.String() {
			log.Printf("%s (seconds %d to %d): %s: %d of %d succeeded, p50 %.0f ms, p99 %.0f ms",
				period, firstSecond, endSecond, class.Class, class.SuccessCount, class.OfferedCount, class.P50Milliseconds, class.P99Milliseconds)
		}
	}
}

// checkReadBack reads every key that was written, and checks the whole history.
func (s *scenario) checkReadBack(ctx context.Context) error {
	histories, err := history.Read(bytes.NewReader(s.history.Bytes()))
	if err != nil {
		return err
	}
	var segment bytes.Buffer
	config := bench.ReadBackConfig{Target: s.buildTarget(), Concurrency: bench.DefaultReadBackConcurrency, Timeout: clientTimeout, RetryTimeout: 10 * time.Second}
	if err := bench.ReadBack(ctx, config, histories, &segment); err != nil {
		return err
	}
	readBack, err := history.Read(&segment)
	if err != nil {
		return err
	}
	report := history.Check(history.Options{RequireReadBack: true}, append(histories, readBack...)...)
	log.Printf("read back %d of %d keys; %d operations, %d violations", report.ReadBackKeyCount, report.KeyCount, report.OperationCount, report.CountViolations())
	if err := report.Err(); err != nil {
		report.WriteText(os.Stdout)
		return fmt.Errorf("check history: %w", err)
	}
	return nil
}

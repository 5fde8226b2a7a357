package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/bench"
	"github.com/tristore/tristore/internal/bench/result"
	"github.com/tristore/tristore/internal/bench/s3client"
	"github.com/tristore/tristore/internal/bench/workload"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/timing"
)

// requestTimeout exceeds the gateways' own deadlines, so that a hung request differs from a refused one.
const requestTimeout = 45 * time.Second

// writeResumptionTimeout bounds the time from the start of a masked fault until a new PUT is acknowledged.
const writeResumptionTimeout = 5 * time.Second

// The pace of the requests that run beside each load, whatever its rate.
const (
	modelRequestInterval  = 100 * time.Millisecond
	delimiterPageInterval = 200 * time.Millisecond
)

// newWorkload returns small PUTs of new keys under one date, with reads, deletes, overwrites of contended keys and paginated LISTs.
func newWorkload() workload.Specification {
	specification, _ := workload.LookupPreset("contended")
	return specification
}

// load is an open loop that runs until it is stopped.
type load struct {
	cluster *testCluster
	cancel  context.CancelFunc
	done    sync.WaitGroup
	// stopModelWorkload ends only the requests of package apimodel, and waits for them.
	stopModelWorkload func()
	// lossWindow, if set, is the interval whose writes a recovery may lose.
	lossWindow *lossWindow

	measurements *result.Result
	histories    []history.History
	listings     history.History
	err          error
}

// recordHistory passes a new history file to record, and returns what it wrote.
func (c *testCluster) recordHistory(record func(file io.Writer) error) ([]history.History, error) {
	file, err := os.Create(c.resolvePath(time.Now().Format("150405.000000") + ".history"))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(record(file), file.Close()); err != nil {
		return nil, err
	}
	return history.ReadFiles(file.Name())
}

func (c *testCluster) startLoad(specification workload.Specification, putRate float64) *load {
	ctx, cancel := context.WithCancel(c.t.Context())
	started := &load{cluster: c, cancel: cancel}
	config := bench.Config{Target: c.target, Workload: specification, Timeout: requestTimeout, Steps: []bench.Step{{Rate: putRate, Duration: 24 * time.Hour}}}
	started.done.Go(func() {
		started.histories, started.err = c.recordHistory(func(file io.Writer) (err error) {
			config.History = file
			started.measurements, err = bench.Run(ctx, config)
			return err
		})
	})
	client := c.newS3Client()
	started.done.Go(func() { started.listings = listWithDelimiter(ctx, client, c.target.Endpoints) })
	modelCtx, cancelModel := context.WithCancel(ctx)
	modelDone := make(chan struct{})
	started.done.Go(func() {
		defer close(modelDone)
		c.modelWorkload.Run(modelCtx)
	})
	started.stopModelWorkload = func() {
		cancelModel()
		<-modelDone
	}
	c.t.Cleanup(started.done.Wait)
	return started
}

// listWithDelimiter paginates through the bucket until ctx ends. The delimiter is a digit of the keys'
// random suffixes, so a page mixes objects with common prefixes of every size, which span ranges.
func listWithDelimiter(ctx context.Context, client *s3client.Client, endpoints []string) history.History {
	const delimiter, pageSize = "a", 50
	recorder, cursor := history.NewRecorder(history.Header{Endpoints: endpoints}), s3client.Cursor{Delimiter: delimiter}
	for timing.Sleep(ctx, delimiterPageInterval) {
		start := recorder.Now()
		response, page := client.List(&cursor, pageSize)
		recorder.Record(history.Operation{Kind: history.List, Start: start, End: recorder.Now(),
			Outcome: response.Outcome, Status: response.Status, Endpoint: response.Endpoint, Page: page})
		if page != nil && !page.Truncated {
			cursor = s3client.Cursor{Delimiter: delimiter}
		}
	}
	return recorder.History()
}

// stop waits for the requests in flight, adds the history to the cluster's record, and returns the figures of the load.
func (l *load) stop() result.StepSummary {
	c := l.cluster
	c.t.Helper()
	l.cancel()
	l.done.Wait()
	c.requireSuccess(l.err)
	c.histories = append(append(c.histories, l.histories...), l.listings)
	c.requireSuccess(l.measurements.WriteFile(c.resolvePath(l.measurements.Start.Local().Format("150405.000000") + ".result")))
	summary := l.measurements.Summarize()
	var text strings.Builder
	summary.WriteText(&text)
	c.logEvent("load ended: %s", &text)
	if expected := l.countReadsOfLostWrites(); summary.WrongAnswerCount > expected {
		c.t.Errorf("the load received %d wrong answers, of which lost writes explain at most %d", summary.WrongAnswerCount, expected)
	}
	if len(summary.Steps) == 0 || summary.Steps[0].PutsPerSecond == 0 {
		c.t.Fatal("no PUT was acknowledged")
	}
	return summary.Steps[0]
}

// countReadsOfLostWrites counts the reads that missed a PUT of the loss window, or found what a DELETE of it had removed.
// It ignores keys with several PUTs, whose reads the load does not check.
func (l *load) countReadsOfLostWrites() (count int64) {
	if l.lossWindow == nil {
		return 0
	}
	putCounts := map[string]int{}
	isLosable := [history.KindCount]map[string]bool{history.Put: {}, history.Delete: {}}
	operations := l.histories[0].Operations // One load writes one section.
	for _, operation := range operations {
		if operation.Kind == history.Put {
			putCounts[operation.Key]++
		}
		if isAcknowledgedMutation(&operation) && operation.End >= l.lossWindow.start && operation.Start < l.lossWindow.end {
			isLosable[operation.Kind][operation.Key] = true
		}
	}
	for _, read := range operations {
		isMissed := read.Outcome == history.NotFound && isLosable[history.Put][read.Key]
		isUndeleted := read.Outcome == history.OK && isLosable[history.Delete][read.Key]
		if (read.Kind == history.Get || read.Kind == history.Head) && read.End >= l.lossWindow.end && putCounts[read.Key] == 1 && (isMissed || isUndeleted) {
			count++
		}
	}
	return count
}

// beginOutage starts an interval in which every gateway but those of failed must keep P4. The returned function ends it.
func (c *testCluster) beginOutage(failed []*member, mayRefuseWrites bool) (end func()) {
	start := time.Now()
	return func() {
		c.outages = append(c.outages, history.Outage{
			Start: start.UnixNano(), End: time.Now().UnixNano(), FailedEndpoints: listEndpoints(failed),
			RequiresWrites: !mayRefuseWrites && time.Since(start) >= writeResumptionTimeout,
		})
	}
}

// verifyHistory reads and lists every key through the running nodes, and checks the cluster's whole record.
func (c *testCluster) verifyHistory() {
	c.t.Helper()
	config := bench.ReadBackConfig{Target: c.target, Concurrency: chooseSize(256, 1024), Timeout: requestTimeout, RetryTimeout: recoveryTimeout}
	config.Target.Endpoints = listEndpoints(c.selectMembers(func(m *member) bool { return m.running }))
	histories, err := c.recordHistory(func(file io.Writer) error { return bench.ReadBack(c.t.Context(), config, c.histories, file) })
	c.requireSuccess(err)
	c.histories = append(c.histories, histories...)
	c.verifyLogs()
	report := history.Check(history.Options{RequireReadBack: true, RefusalsHaveNoEffect: true, Outages: c.outages}, c.histories...)
	if err := report.Err(); err != nil {
		c.requireSuccess(fmt.Errorf("the history violates the promises:\n%w", err))
	}
	c.waitUntil(recoveryTimeout, c.modelWorkload.ReadBack)
	c.requireSuccess(c.modelWorkload.Check())
	c.logEvent("model checked: %v", c.modelWorkload.ResponseCounts())
	c.logEvent("history checked: %d operations, %d keys read back, %d key observations by LIST, %d operations in outages, %d ambiguous reads",
		report.OperationCount, report.ReadBackKeyCount, report.ListObservationCount, report.OutageOperationCount, report.AmbiguousReadCount)
}

// verifyLogs fails the test if a node reported damage that tolerated faults must not cause, even if it was repaired.
func (c *testCluster) verifyLogs() {
	c.t.Helper()
	pattern := regexp.MustCompile(`.*level=ERROR.*(panicked|unrecoverable|undecodable|wrong parity|differ from the majority|dangling).*`)
	for _, m := range c.members {
		log, err := os.ReadFile(c.LogPath(m.Name))
		c.requireSuccess(err)
		if line := pattern.Find(log); line != nil {
			c.t.Errorf("node %s logged: %s", m.Name, line)
		}
	}
}

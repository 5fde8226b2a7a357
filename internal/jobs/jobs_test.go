package jobs_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/jobs"
	"github.com/tristore/tristore/internal/jobs/jobspb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/systembucket"
	"github.com/tristore/tristore/internal/systembucket/systembuckettest"
	"github.com/tristore/tristore/internal/timing"
)

const gatewayCount, taskCount, stepCount = 3, 5, 100

// fixture is a cluster.Source with a runner on each gateway. Each task of its job takes one step per second.
type fixture struct {
	t       *testing.T
	bucket  *systembuckettest.Memory
	runners []*jobs.Runner
	// isCutOff fails a gateway's requests, and losesResponses fails its writes after they have taken effect.
	isCutOff, losesResponses [gatewayCount]atomic.Bool
	isJobRemoved             atomic.Bool

	mutex      sync.Mutex
	clusterMap *cluster.Map
	mapChanged chan struct{}
	runCounts  [taskCount][stepCount]int
}

func (f *fixture) Map() *cluster.Map {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.clusterMap
}

func (f *fixture) RefreshMap(context.Context) (*cluster.Map, error) { return f.Map(), nil }

func (f *fixture) MapChanged() <-chan struct{} {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.mapChanged
}

// publishMap marks the gateway with the ID downNodeID as down.
func (f *fixture) publishMap(incarnation uint64, downNodeID uint32) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.clusterMap = &cluster.Map{Nodes: map[uint32]*clusterpb.Node{}, Header: &clusterpb.Header{ClusterVersion: uint32(release.SystemBucket), RecoveryIncarnation: incarnation}}
	for id := uint32(1); id <= gatewayCount; id++ {
		f.clusterMap.Nodes[id] = &clusterpb.Node{Id: id, Roles: &clusterpb.Roles{Gateway: true}, Down: id == downNodeID}
	}
	close(f.mapChanged)
	f.mapChanged = make(chan struct{})
}

var errInjected = errors.New("injected error")

type faultyBucket struct {
	systembucket.Bucket
	isCutOff, losesResponses *atomic.Bool
}

func (b faultyBucket) Put(ctx context.Context, key string, content []byte, conditions object.Conditions) (string, error) {
	if b.isCutOff.Load() {
		return "", errInjected
	}
	etag, err := b.Bucket.Put(ctx, key, content, conditions)
	if err == nil && b.losesResponses.Load() {
		return "", errInjected
	}
	return etag, err
}

func (f *fixture) runSteps(ctx context.Context, task *jobs.Task, gatewayIndex int) error {
	var step int
	if _, err := task.LoadState(&step); err != nil {
		return err
	}
	for step < stepCount && timing.Sleep(ctx, time.Second) {
		if f.isCutOff[gatewayIndex].Load() {
			return errInjected
		}
		f.mutex.Lock()
		f.runCounts[task.Index][step]++
		f.mutex.Unlock()
		step++
		task.AddCount("steps", 1)
		task.SetState(step)
	}
	return ctx.Err()
}

func runFixture(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, bucket: systembuckettest.NewMemory(), mapChanged: make(chan struct{})}
		f.publishMap(0, 0)
		for index := range gatewayCount {
			provide := func(*cluster.Map) []jobs.Job {
				if f.isJobRemoved.Load() {
					return nil
				}
				return []jobs.Job{{ID: "steps", TaskCount: taskCount, Run: func(ctx context.Context, task *jobs.Task) error { return f.runSteps(ctx, task, index) }}}
			}
			runner := jobs.Start(jobs.Config{
				NodeID: uint32(index + 1), Source: f, Bucket: faultyBucket{f.bucket, &f.isCutOff[index], &f.losesResponses[index]},
				Providers: []jobs.Provider{provide}, Now: time.Now, Logger: slog.New(slog.DiscardHandler),
			})
			defer runner.Close()
			f.runners = append(f.runners, runner)
		}
		time.Sleep(25500 * time.Millisecond)
		test(f)
	})
}

// requireCompletion expects each step to have run minRunCount times, and each task to have repeated at most maxRepeatedSteps.
func (f *fixture) requireCompletion(minRunCount, maxRepeatedSteps int) {
	f.t.Helper()
	time.Sleep(3 * time.Minute)
	var isFinished [taskCount]bool
	for _, runner := range f.runners {
		for _, job := range runner.Report().Jobs {
			for _, task := range job.Tasks {
				isFinished[task.Index] = isFinished[task.Index] || task.Progress.IsFinished && task.Progress.Counts["steps"] >= stepCount
			}
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, runCounts := range f.runCounts {
		repeatedSteps := 0
		for step, runCount := range runCounts {
			if runCount < minRunCount {
				f.t.Fatalf("step %d of task %d ran %d times, expected at least %d", step, index, runCount, minRunCount)
			}
			repeatedSteps += runCount - minRunCount
		}
		if repeatedSteps > maxRepeatedSteps || !isFinished[index] {
			f.t.Errorf("task %d repeated %d steps, expected at most %d; reported as finished: %v", index, repeatedSteps, maxRepeatedSteps, isFinished[index])
		}
	}
}

func TestTasksOfDownGatewayContinueFromStoredState(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.runners[0].Close()
		f.publishMap(0, 1)
		f.requireCompletion(1, 10)
	})
}

func TestStandbyReplacesPrimaryThatCannotWrite(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.isCutOff[0].Store(true)
		f.requireCompletion(1, 10)
	})
}

func TestPrimaryThatReturnsLeavesOneOwner(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.isCutOff[0].Store(true)
		time.Sleep(time.Minute)
		f.isCutOff[0].Store(false)
		f.requireCompletion(1, 50)
	})
}

func TestWriteWithUnknownOutcomeKeepsClaim(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.losesResponses[0].Store(true)
		time.Sleep(20 * time.Second)
		f.losesResponses[0].Store(false)
		f.requireCompletion(1, 0)
	})
}

func TestRecoveryRestartsJobAndFormerRecordsAreDeleted(t *testing.T) {
	runFixture(t, func(f *fixture) {
		requireRecordCount := func(expected int) {
			time.Sleep(time.Hour)
			if page, _ := f.bucket.List(f.t.Context(), "", "", 100); len(page.Entries) != expected {
				f.t.Errorf("the bucket has %d records, expected %d", len(page.Entries), expected)
			}
		}
		f.requireCompletion(1, 0)
		f.publishMap(1, 0)
		f.requireCompletion(2, 0)
		requireRecordCount(taskCount)
		f.isJobRemoved.Store(true)
		f.publishMap(1, 0)
		requireRecordCount(0)
	})
}

func TestRecordOfAnUnknownFormatIsNotClaimed(t *testing.T) {
	runFixture(t, func(f *fixture) {
		ctx := f.t.Context()
		page, err := f.bucket.List(ctx, "jobs/", "", 1)
		if err != nil {
			f.t.Fatal(err)
		}
		key, record := page.Entries[0].Key, &jobspb.Record{}
		content, _, err := f.bucket.Get(ctx, key)
		if err := errors.Join(err, record.UnmarshalVT(content)); err != nil || record.FormatVersion != 1 {
			f.t.Fatalf("the record is %v with error %v, expected format version 1", record, err)
		}
		record.FormatVersion, record.ClaimId = 2, 0
		content, marshalErr := record.MarshalVT()
		expectedETag, err := f.bucket.Put(ctx, key, content, object.Conditions{})
		if err := errors.Join(marshalErr, err); err != nil {
			f.t.Fatal(err)
		}
		f.publishMap(0, 1) // Another gateway is assigned to the first task.
		time.Sleep(3 * time.Minute)
		if _, etag, err := f.bucket.Get(ctx, key); etag != expectedETag {
			f.t.Errorf("the record has ETag %q and error %v, expected the unchanged ETag %q", etag, err, expectedETag)
		}
		var reports string
		for _, runner := range f.runners {
			reports += runner.Report().String()
		}
		if !strings.Contains(reports, "version 2") {
			f.t.Errorf("the reports are %s, expected an error that names version 2", reports)
		}
	})
}

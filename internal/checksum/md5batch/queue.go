// Package md5batch computes the MD5 digests of concurrent uploads together.
//
// MD5 is serial within one input, but a processor with AVX2 advances eight inputs in little more than the
// time of one. Inputs seldom arrive at the same moment, so they are hashed late: an upload
// needs its digest only after its last stripe is written, and so do the other uploads of that stripe.
// journal/md5.md has the measurements.
package md5batch

import (
	"container/list"
	"crypto/md5"
	"hash"
	"sync"

	"github.com/tristore/tristore/internal/buffer"
)

// maxPassesPerRound is the number of a worker's passes within which every started digest gets a lane.
const maxPassesPerRound = 4

// maxDeferredBytes bounds the memory that waits for a full pass. Beyond it, Add starts its digest.
const maxDeferredBytes = 16 << 20

// Queue schedules the jobs of many digests. It is safe for concurrent use.
//
// A digest with jobs is deferred until its owner starts it, and then stays started until it has no job. Worker
// goroutines exist only while a digest is started. For each pass, a worker removes digests from the front of the
// started list, fills its free lanes from the deferred list, hashes a part of the oldest job of each, and appends
// them to their lists again. So a large input delays a small one by at most a pass for each of its own, the
// parts of a video occupy one processor, and deferred inputs advance without cost.
type Queue struct {
	hashBlocks blockFunction // Nil if the processor has no suitable instructions.
	// Both counts are 1 without hashBlocks.
	digestsPerPass, digestsPerWorker int

	mutex             sync.Mutex
	started, deferred list.List // Of *Digest, without those in a pass.
	startedCount      int       // Including those in a pass.
	workerCount       int
	pendingBytes      int // Of all jobs.
}

// Digest is the MD5 digest of one input. It is safe for concurrent use.
type Digest struct {
	queue *Queue
	// While there are jobs, only the worker whose pass holds the digest uses these fields.
	state       hash.Hash
	hashedBytes uint64

	// Guarded by queue.mutex.
	jobs      []*Job // Oldest first.
	isStarted bool
	element   *list.Element // Nil unless it is in a list.
}

// Job is one piece of the input of a Digest.
type Job struct {
	digest    *Digest
	data      *buffer.Buffer
	remaining []byte
	done      chan struct{}
}

// NewQueue returns an empty Queue.
func NewQueue() *Queue { return newQueue(selectBlockFunction()) }

func newQueue(hashBlocks blockFunction) *Queue {
	if hashBlocks == nil {
		return &Queue{digestsPerPass: 1, digestsPerWorker: 1}
	}
	return &Queue{hashBlocks: hashBlocks, digestsPerPass: laneCount, digestsPerWorker: maxPassesPerRound * laneCount}
}

// CanBatch reports whether deferring a job can save processor time.
func (q *Queue) CanBatch() bool { return q.hashBlocks != nil }

// NewDigest returns the Digest of an empty input.
func (q *Queue) NewDigest() *Digest { return &Digest{queue: q, state: md5.New()} }

// Add appends data to the input. It takes its own reference to data, which must not be modified afterwards.
// The caller must call Wait.
func (d *Digest) Add(data *buffer.Buffer) *Job {
	job := &Job{digest: d, data: data.Retain(), remaining: data.Bytes, done: make(chan struct{})}
	d.queue.mutex.Lock()
	defer d.queue.mutex.Unlock()
	d.jobs = append(d.jobs, job)
	if len(d.jobs) == 1 {
		d.element = d.queue.deferred.PushBack(d)
	}
	if d.queue.pendingBytes += len(data.Bytes); d.queue.pendingBytes > maxDeferredBytes {
		d.startLocked()
	}
	return job
}

// Start begins to hash the jobs that were added, and returns at once.
func (d *Digest) Start() {
	d.queue.mutex.Lock()
	defer d.queue.mutex.Unlock()
	d.startLocked()
}

func (d *Digest) startLocked() {
	q := d.queue
	if d.isStarted || len(d.jobs) == 0 {
		return
	}
	d.isStarted = true
	q.startedCount++
	if d.element != nil {
		q.deferred.Remove(d.element)
		d.element = q.started.PushBack(d)
	}
	if q.startedCount > q.workerCount*q.digestsPerWorker {
		q.workerCount++
		go q.runWorker()
	}
}

// Sum returns the digest. Wait must have returned for the last job.
func (d *Digest) Sum() []byte { return d.state.Sum(nil) }

// Wait returns when the job and all earlier ones of its digest are hashed.
func (j *Job) Wait() {
	select {
	case <-j.done:
	default:
		j.digest.Start()
		<-j.done
	}
}

func (q *Queue) runWorker() {
	lanes := laneSet{hashBlocks: q.hashBlocks}
	jobs := make([]*Job, 0, laneCount)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// The condition implies that the passes of the other workers do not hold all started digests.
	for q.startedCount > (q.workerCount-1)*q.digestsPerWorker {
		jobs = q.takeJobsLocked(jobs[:0], &q.started)
		jobs = q.takeJobsLocked(jobs, &q.deferred)
		q.mutex.Unlock()
		lanes.hashPass(jobs)
		q.mutex.Lock()
		for _, job := range jobs {
			q.returnJobLocked(job)
		}
	}
	q.workerCount--
}

// takeJobsLocked removes digests from source, and appends the oldest job of each to jobs, until the pass is full.
func (q *Queue) takeJobsLocked(jobs []*Job, source *list.List) []*Job {
	for len(jobs) < q.digestsPerPass && source.Len() > 0 {
		d := source.Remove(source.Front()).(*Digest)
		d.element = nil
		jobs = append(jobs, d.jobs[0])
	}
	return jobs
}

func (q *Queue) returnJobLocked(job *Job) {
	d := job.digest
	if len(job.remaining) == 0 {
		q.pendingBytes -= len(job.data.Bytes)
		job.data.Release()
		job.data = nil
		job.remaining = nil
		close(job.done)
		d.jobs = d.jobs[1:]
	}
	switch {
	case len(d.jobs) > 0 && d.isStarted:
		d.element = q.started.PushBack(d)
	case len(d.jobs) > 0:
		d.element = q.deferred.PushBack(d)
	case d.isStarted:
		d.isStarted = false
		q.startedCount--
	}
}

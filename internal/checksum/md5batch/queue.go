// Package md5batch computes the MD5 digests of concurrent uploads together.
//
// MD5 is serial within one input, but a processor with AVX-512 advances 16 inputs in little more than the
// time of one. Inputs seldom arrive at the same moment, so they are hashed late: an upload
// needs its digest only after its stripe is written, and so do all other uploads of that stripe.
// journal/md5.md has the measurements.
package md5batch

import (
	"hash"
	"slices"
	"sync"
)

const (
	// maxJobBytes and maxBatchJobs bound the time for which a caller of Wait hashes for others.
	maxJobBytes  = 1 << 20
	maxBatchJobs = 4 * laneCount
)

// Queue collects jobs until the result of one is needed. It is safe for concurrent use.
//
// It has no goroutine and no timer. A caller of Wait whose job is still queued removes that job and the
// oldest others under the mutex, and then hashes them all. A caller whose job another one has removed
// waits until that one closes the job's channel.
type Queue struct {
	hashBlocks blockFunction // Nil if the processor has no suitable instructions.

	mutex sync.Mutex
	jobs  []*Job // Oldest first.
}

// Job is one deferred write to a digest.
type Job struct {
	queue    *Queue
	digest   hash.Hash
	data     []byte
	isQueued bool // Guarded by queue.mutex.
	done     chan struct{}
}

// NewQueue returns an empty Queue.
func NewQueue() *Queue { return &Queue{hashBlocks: selectBlockFunction()} }

// CanBatch reports whether a job of size bytes is cheaper than a direct write to its digest.
func (q *Queue) CanBatch(size int) bool { return q.hashBlocks != nil && size < maxJobBytes }

// Add queues a write of data to digest, which must come from md5.New. CanBatch must hold for the size of
// data. The caller must call Wait, and until then must neither use digest nor modify data.
func (q *Queue) Add(digest hash.Hash, data []byte) *Job {
	job := &Job{queue: q, digest: digest, data: data, isQueued: true, done: make(chan struct{})}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.jobs = append(q.jobs, job)
	return job
}

// Wait returns when the job's data has been written to its digest.
func (j *Job) Wait() {
	if batch := j.queue.takeBatch(j); len(batch) > 0 {
		// The longest jobs start first, so that the others fill the remaining lanes meanwhile.
		slices.SortFunc(batch, func(a, b *Job) int { return len(b.data) - len(a.data) })
		lanes := laneSet{hashBlocks: j.queue.hashBlocks}
		lanes.hashJobs(batch)
	}
	<-j.done
}

// takeBatch removes required and the oldest other jobs, or nothing if required is no longer queued.
func (q *Queue) takeBatch(required *Job) (batch []*Job) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !required.isQueued {
		return nil
	}
	q.jobs = slices.DeleteFunc(q.jobs, func(job *Job) bool {
		if job != required && len(batch) >= maxBatchJobs-1 {
			return false
		}
		job.isQueued = false
		batch = append(batch, job)
		return true
	})
	return batch
}

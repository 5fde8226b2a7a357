package md5batch

import (
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/tristore/tristore/internal/buffer"
)

var testData = sync.OnceValue(func() []byte {
	data := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
})

func addCopy(digest *Digest, data []byte) *Job {
	piece := buffer.Get(len(data))
	defer piece.Release()
	copy(piece.Bytes, data)
	return digest.Add(piece)
}

func checkSum(t *testing.T, digest *Digest, input []byte) {
	t.Helper()
	if actual, expected := [md5.Size]byte(digest.Sum()), md5.Sum(input); actual != expected {
		t.Errorf("input of %d bytes: digest %x, expected %x", len(input), actual, expected)
	}
}

// runWithEachQueue also checks that no worker and no digest remains.
func runWithEachQueue(t *testing.T, test func(*testing.T, *Queue)) {
	for name, queue := range map[string]*Queue{"default": NewQueue(), "scalar": newQueue(nil)} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, queue) })
			if count := queue.started.Len() + queue.deferred.Len() + queue.startedCount + queue.workerCount; count != 0 {
				t.Errorf("%d digests and workers remain, expected 0", count)
			}
		})
	}
}

func TestBatchesMatchCryptoMD5AtAnyLengthAndOffset(t *testing.T) {
	runWithEachQueue(t, func(t *testing.T, queue *Queue) {
		random := rand.New(rand.NewPCG(1, 1))
		for digestCount := 1; digestCount <= 128; digestCount++ {
			lastJobs := make([]*Job, digestCount)
			inputs := make([][]byte, digestCount)
			for index := range lastJobs {
				digest := queue.NewDigest()
				input := testData()[random.IntN(1<<20):][:0]
				for range 1 + random.IntN(3) {
					start := len(input)
					input = input[:start+random.IntN(1<<random.IntN(19))]
					lastJobs[index] = addCopy(digest, input[start:])
				}
				inputs[index] = input
			}
			for _, index := range random.Perm(digestCount) {
				lastJobs[index].Wait()
				checkSum(t, lastJobs[index].digest, inputs[index])
			}
		}
	})
}

func TestJobsAreAddedWhileWorkersRun(t *testing.T) {
	runWithEachQueue(t, func(t *testing.T, queue *Queue) {
		var callers sync.WaitGroup
		for caller := range 100 {
			callers.Go(func() {
				const jobCount = 50
				jobBytes := 100*caller + 1
				input := testData()[caller:][:jobCount*jobBytes]
				digest := queue.NewDigest()
				for index := range jobCount {
					job := addCopy(digest, input[index*jobBytes:][:jobBytes])
					if index%3 == 0 {
						digest.Start()
					}
					runtime.Gosched()
					if index%5 == 4 {
						job.Wait()
					}
				}
				checkSum(t, digest, input)
			})
		}
		callers.Wait()
	})
}

// newObservedQueue returns a Queue that calls beforePass before each pass in vector code.
func newObservedQueue(t *testing.T, beforePass func()) *Queue {
	hashBlocks := selectBlockFunction()
	if hashBlocks == nil {
		t.Skip("the processor has no AVX2")
	}
	return newQueue(func(state *laneStates, inputs *[laneCount]*byte, length int) {
		beforePass()
		hashBlocks(state, inputs, length)
	})
}

func TestDeferredInputAdvancesOnlyBesideStartedInput(t *testing.T) {
	queue := newObservedQueue(t, func() {})
	synctest.Test(t, func(t *testing.T) {
		const smallBytes = 3 * maxPassBytes
		large := addCopy(queue.NewDigest(), testData())
		addCopy(queue.NewDigest(), testData()[:smallBytes]).Wait()
		synctest.Wait()
		if actual := large.digest.hashedBytes; actual != smallBytes {
			t.Errorf("%d bytes of the deferred input are hashed, expected %d", actual, smallBytes)
		}
		large.Wait()
		checkSum(t, large.digest, testData())
	})
}

func TestLargeInputsShareOneWorkerWithSmallInput(t *testing.T) {
	var passes chan struct{}
	queue := newObservedQueue(t, func() { <-passes })
	synctest.Test(t, func(t *testing.T) {
		passes = make(chan struct{})
		defer close(passes)
		for range 2 * laneCount {
			addCopy(queue.NewDigest(), testData()[:1<<20]).digest.Start()
		}
		synctest.Wait()
		small := addCopy(queue.NewDigest(), testData()[:maxPassBytes])
		small.digest.Start()
		for range maxPassesPerRound {
			passes <- struct{}{}
		}
		synctest.Wait()
		if len(small.remaining) > 0 || queue.workerCount != 1 {
			t.Errorf("after %d passes: %d bytes of the small input and %d workers, expected 0 and 1", maxPassesPerRound, len(small.remaining), queue.workerCount)
		}
	})
}

func BenchmarkBatch(b *testing.B) {
	queue := NewQueue()
	const jobBytes = 160_000
	for _, jobCount := range []int{1, 2, 4, 8, 16} {
		b.Run(fmt.Sprintf("jobs=%d", jobCount), func(b *testing.B) {
			b.SetBytes(int64(jobCount * jobBytes))
			inputs := make([]*buffer.Buffer, jobCount)
			for index := range inputs {
				inputs[index] = buffer.Get(jobBytes)
			}
			jobs := make([]*Job, jobCount)
			for b.Loop() {
				for index, input := range inputs {
					jobs[index] = queue.NewDigest().Add(input)
				}
				for _, job := range jobs {
					job.Wait()
				}
			}
		})
	}
}

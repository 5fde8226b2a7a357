package md5batch

import (
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
)

func newTestQueue(t testing.TB) (*Queue, []byte) {
	queue := NewQueue()
	if !queue.CanBatch(1) {
		t.Skip("the processor has no AVX-512")
	}
	data := make([]byte, 16*maxJobBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return queue, data
}

func TestBatchesMatchCryptoMD5AtAnyLengthAndOffset(t *testing.T) {
	queue, data := newTestQueue(t)
	random := rand.New(rand.NewPCG(1, 1))
	for jobCount := 1; jobCount <= 2*maxBatchJobs; jobCount++ {
		jobs := make([]*Job, jobCount)
		inputs := make([][]byte, jobCount)
		for index := range jobs {
			prefixLength := random.IntN(2) * random.IntN(3*md5.BlockSize)
			length := prefixLength + random.IntN(1<<random.IntN(19))
			inputs[index] = data[random.IntN(maxJobBytes):][:length]
			digest := md5.New()
			digest.Write(inputs[index][:prefixLength])
			jobs[index] = queue.Add(digest, inputs[index][prefixLength:])
		}
		for _, index := range random.Perm(jobCount) {
			jobs[index].Wait()
			if actual, expected := [md5.Size]byte(jobs[index].digest.Sum(nil)), md5.Sum(inputs[index]); actual != expected {
				t.Fatalf("job %d of %d, with %d bytes: digest %x, expected %x", index, jobCount, len(inputs[index]), actual, expected)
			}
		}
		if len(queue.jobs) > 0 {
			t.Fatalf("%d of %d jobs remain queued", len(queue.jobs), jobCount)
		}
	}
}

func TestConcurrentCallersHashEachOthersJobs(t *testing.T) {
	queue, data := newTestQueue(t)
	var callers sync.WaitGroup
	for caller := range 40 {
		callers.Go(func() {
			const jobCount = 50
			jobBytes := 100*caller + 1
			input := data[caller:][:jobCount*jobBytes]
			digest := md5.New()
			for index := range jobCount {
				job := queue.Add(digest, input[index*jobBytes:][:jobBytes])
				runtime.Gosched()
				job.Wait()
			}
			if actual, expected := [md5.Size]byte(digest.Sum(nil)), md5.Sum(input); actual != expected {
				t.Errorf("caller %d: digest %x, expected %x", caller, actual, expected)
			}
		})
	}
	callers.Wait()
}

func BenchmarkBatch(b *testing.B) {
	queue, data := newTestQueue(b)
	const jobBytes = 160_000
	for _, jobCount := range []int{1, 2, 4, 16} {
		b.Run(fmt.Sprintf("jobs=%d", jobCount), func(b *testing.B) {
			b.SetBytes(int64(jobCount * jobBytes))
			for b.Loop() {
				var job *Job
				for index := range jobCount {
					job = queue.Add(md5.New(), data[index*jobBytes:][:jobBytes])
				}
				job.Wait()
			}
		})
	}
}

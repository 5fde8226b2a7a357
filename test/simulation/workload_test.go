package simulation

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/bench/s3client"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/history/payload"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/apimodel"
)

const (
	meanRequestInterval = 40 * time.Millisecond
	// Overwritten keys test linearizability. The other keys are written once, so that their objects
	// must survive every later fault.
	overwrittenKeyCount = 12
	prefixCount         = 4
	listPageSize        = 9
)

// workload sends S3 requests in an open loop and records them.
type workload struct {
	recorder *history.Recorder
	clients  []*s3client.Client // by node index; the gateways come first
	random   *rand.Rand
	keys     map[string]bool
	lastSeed uint64
}

func newWorkload(cluster *testcluster.Cluster, seed uint64) *workload {
	w := &workload{random: rand.New(rand.NewPCG(seed, 3)), keys: make(map[string]bool)}
	var header history.Header
	for index, member := range cluster.Config.Nodes {
		if member.S3Address != "" {
			w.clients = append(w.clients, cluster.NewS3Client(index))
			header.Endpoints = append(header.Endpoints, member.Name)
		}
	}
	w.recorder = history.NewRecorder(header)
	return w
}

func formatPrefix(number int) string { return fmt.Sprintf("2027/01/%02d/", 1+number%prefixCount) }

func formatKey(number int) string { return fmt.Sprintf("%s%03d.jpg", formatPrefix(number), number) }

func (w *workload) drawSize() int64 {
	switch draw := w.random.IntN(1000); {
	case draw < 2:
		return 5<<20 + w.random.Int64N(100_000) // two parts, the first of two records
	case draw < 60:
		return 60_000 + w.random.Int64N(200_000)
	default:
		return payload.MinimumSize + w.random.Int64N(20_000)
	}
}

// newModelWorkload returns the conditional writes, copies and range reads that run beside the workload.
func newModelWorkload(cluster *testcluster.Cluster, seed uint64) *apimodel.Workload {
	config := apimodel.Config{
		Region: cluster.Config.Region, AccessKey: cluster.RootKey.AccessKey, SecretKey: cluster.RootKey.SecretKey,
		Dial: cluster.Dial, Timeout: 30 * time.Second, MeanInterval: 250 * time.Millisecond, Seed: seed,
		Endpoints: listEndpoints(cluster),
	}
	return apimodel.New(config)
}

func listEndpoints(cluster *testcluster.Cluster) (urls []string) {
	for _, member := range cluster.Config.Nodes {
		if member.S3Address != "" {
			urls = append(urls, "http://"+member.S3Address)
		}
	}
	return urls
}

// sendRequests starts requests for the given time, and waits for their ends.
func (w *workload) sendRequests(duration time.Duration) {
	w.sendRequestsUntilCanceled(context.Background(), duration)
}

func (w *workload) sendRequestsUntilCanceled(ctx context.Context, duration time.Duration) {
	var requests sync.WaitGroup
	lastKeyNumber := overwrittenKeyCount
	for end := time.Now().Add(duration); time.Now().Before(end) && ctx.Err() == nil; {
		gateway, key := w.random.IntN(len(w.clients)), formatKey(w.random.IntN(overwrittenKeyCount))
		draw := w.random.IntN(100)
		if draw < 15 {
			lastKeyNumber++
			key = formatKey(lastKeyNumber)
		} else if draw >= 80 {
			key = formatKey(w.random.IntN(lastKeyNumber + 1))
		}
		switch {
		case draw < 45:
			put := w.preparePut(gateway, key, w.drawSize())
			requests.Go(func() { put() })
		case draw < 52:
			w.keys[key] = true
			requests.Go(func() { w.delete(gateway, key) })
		case draw < 57:
			prefix := choose(w.random, "", formatPrefix(draw))
			requests.Go(func() { w.list(gateway, prefix, "") })
			// "/" rolls up the dates, and "1" rolls up some keys and leaves others between them.
			requests.Go(func() { w.list(gateway, "2027/01/", []string{"/", "1"}[draw%2]) })
		case draw < 62:
			requests.Go(func() {
				w.record(history.Operation{Kind: history.Head, Key: key}, gateway, func(*history.Operation) s3client.Response {
					return w.clients[gateway].Head(key)
				})
			})
		default:
			requests.Go(func() { w.get(gateway, key, false) })
		}
		// A third of the requests start together with the previous one, and share its stripe.
		if w.random.IntN(3) > 0 {
			time.Sleep(time.Duration(1.5 * w.random.ExpFloat64() * float64(meanRequestInterval)))
		}
	}
	requests.Wait()
}

// record sends one request. It leaves out a read-back that failed, which the caller repeats.
func (w *workload) record(operation history.Operation, gateway int, send func(*history.Operation) s3client.Response) s3client.Response {
	operation.Start = w.recorder.Now()
	response := send(&operation)
	operation.End = w.recorder.Now()
	operation.Outcome, operation.Status, operation.Version = response.Outcome, response.Status, response.Version
	operation.Endpoint = uint16(gateway)
	if !operation.ReadBack || response.Outcome.IsSuccess() || response.Outcome == history.Corrupt {
		w.recorder.Record(operation)
	}
	return response
}

// preparePut returns a function that writes a new version of key, and may run on any goroutine.
func (w *workload) preparePut(gateway int, key string, size int64) func() s3client.Response {
	w.keys[key] = true
	w.lastSeed++
	seed, client := w.lastSeed, w.clients[gateway]
	return func() s3client.Response {
		return w.record(history.Operation{Kind: history.Put, Key: key}, gateway, func(*history.Operation) s3client.Response {
			response := client.Put(key, seed, size)
			if !client.IsMultipart(size) {
				expected := s3client.ComputeETag(seed, size)
				if response.Outcome == history.OK && response.Version.ETag != expected {
					response.Outcome = history.Corrupt
				}
				response.Version.ETag = expected
			}
			return response
		})
	}
}

func (w *workload) get(gateway int, key string, isReadBack bool) s3client.Response {
	return w.record(history.Operation{Kind: history.Get, Key: key, ReadBack: isReadBack}, gateway, func(*history.Operation) s3client.Response {
		return w.clients[gateway].Get(key)
	})
}

func (w *workload) delete(gateway int, key string) s3client.Response {
	return w.record(history.Operation{Kind: history.Delete, Key: key}, gateway, func(*history.Operation) s3client.Response {
		return w.clients[gateway].Delete(key)
	})
}

// list reads a few pages, each from another gateway.
func (w *workload) list(gateway int, prefix, delimiter string) {
	const maxPageCount = 4
	cursor := &s3client.Cursor{Prefix: prefix, Delimiter: delimiter}
	for range maxPageCount {
		gateway = (gateway + 1) % len(w.clients)
		var page *history.Page
		w.record(history.Operation{Kind: history.List, Key: prefix}, gateway, func(operation *history.Operation) (response s3client.Response) {
			response, page = w.clients[gateway].List(cursor, listPageSize)
			operation.Page = page
			return response
		})
		if page == nil || !page.Truncated {
			return
		}
	}
}

// visitKeys sends one request for each key, all at once, and returns the first failure.
func (w *workload) visitKeys(send func(gateway int, key string) s3client.Response) error {
	keys := slices.Sorted(maps.Keys(w.keys))
	failures := make([]error, len(keys))
	var requests sync.WaitGroup
	for i, key := range keys {
		gateway := w.random.IntN(len(w.clients))
		requests.Go(func() {
			if response := send(gateway, key); !response.Outcome.IsSuccess() {
				failures[i] = fmt.Errorf("key %s through node %d: %w", key, gateway, response.Err)
			}
		})
	}
	requests.Wait()
	return cmp.Or(failures...)
}

func (w *workload) readAllKeys() error {
	return w.visitKeys(func(gateway int, key string) s3client.Response { return w.get(gateway, key, true) })
}

// deleteAllKeys forgets the keys that it deleted, so that a repetition stays under the write limit.
func (w *workload) deleteAllKeys() error {
	var mutex sync.Mutex
	return w.visitKeys(func(gateway int, key string) s3client.Response {
		response := w.delete(gateway, key)
		if response.Outcome.IsSuccess() {
			mutex.Lock()
			defer mutex.Unlock()
			delete(w.keys, key)
		}
		return response
	})
}

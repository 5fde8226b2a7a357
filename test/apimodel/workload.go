package apimodel

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/s3/sigv4"
)

const (
	bucket = "apimodel"
	// activeKeyCount is small, so that conditional writes compete.
	activeKeyCount = 3
	// A key is replaced by a new one at either limit. The check takes time exponential in the first.
	maxUnresolvedCount = 6
	maxStepCount       = 100
)

// Config describes the cluster and the load.
type Config struct {
	// Endpoints holds base URLs.
	Endpoints                    []string
	Region, AccessKey, SecretKey string
	// Dial opens connections. Nil means TCP.
	Dial    func(ctx context.Context, network, address string) (net.Conn, error)
	Timeout time.Duration
	// MeanInterval separates the bursts of one to three requests.
	MeanInterval time.Duration
	Seed         uint64
}

// Workload sends requests to a bucket of its own, and records them. Its methods must not overlap.
type Workload struct {
	config        Config
	signer        *sigv4.Signer
	transport     *http.Transport
	clock         *history.Clock
	random        *rand.Rand
	requestCount  atomic.Uint64
	unvisitedKeys []*keyHistory

	mutex      sync.Mutex
	keys       []*keyHistory
	activeKeys [activeKeyCount]*keyHistory
	versions   map[string]version // by ETag
	// answerCounts counts the responses by kind of request and status.
	answerCounts map[string]int
	wrongAnswers []error
}

// keyHistory is guarded by Workload.mutex, except for name.
type keyHistory struct {
	name  string
	steps []step
	// unresolvedCount counts the requests in flight, and the writes with an unknown outcome.
	unresolvedCount int
	// lastETag is the last version that a response showed. Conditions name it.
	lastETag string
}

// New returns a Workload. It sends nothing.
func New(config Config) *Workload {
	return &Workload{
		config: config, signer: sigv4.NewSigner(config.AccessKey, config.SecretKey, config.Region),
		// The transport would repeat some requests that fail on a reused connection.
		transport: &http.Transport{DialContext: config.Dial, DisableKeepAlives: true},
		clock:     history.NewClock(), random: rand.New(rand.NewPCG(config.Seed, 4)),
		versions: map[string]version{}, answerCounts: map[string]int{},
	}
}

// CreateBucket must succeed before Run.
func (w *Workload) CreateBucket() error {
	if result := w.send(http.MethodPut, "", nil, nil); result.errorCode != "BucketAlreadyOwnedByYou" {
		return result.getError()
	}
	return nil
}

// Run starts requests in an open loop until ctx ends, and waits for them.
func (w *Workload) Run(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for {
		index := w.random.IntN(activeKeyCount)
		for range 1 + w.random.IntN(3) {
			requests.Go(w.prepareRequest(index))
		}
		select {
		case <-time.After(time.Duration(w.random.ExpFloat64() * float64(w.config.MeanInterval))):
		case <-ctx.Done():
			return
		}
	}
}

// acquireKey returns the active key at index for one request. The caller holds the mutex.
func (w *Workload) acquireKey(index int) *keyHistory {
	key := w.activeKeys[index]
	if key == nil || key.unresolvedCount >= maxUnresolvedCount || len(key.steps) >= maxStepCount {
		key = &keyHistory{name: fmt.Sprint("key", len(w.keys))}
		w.activeKeys[index], w.keys = key, append(w.keys, key)
	}
	key.unresolvedCount++
	return key
}

// visitKeys calls send for all keys at once. After a failure, the next call continues with the keys that failed.
func (w *Workload) visitKeys(send func(*keyHistory) error) error {
	keys := w.unvisitedKeys
	if len(keys) == 0 {
		keys = w.keys
	}
	failures := make([]error, len(keys))
	var requests sync.WaitGroup
	for index, key := range keys {
		requests.Go(func() { failures[index] = send(key) })
	}
	requests.Wait()
	w.unvisitedKeys = nil
	for index, key := range keys {
		if failures[index] != nil {
			w.unvisitedKeys = append(w.unvisitedKeys, key)
		}
	}
	return cmp.Or(failures...)
}

// ReadBack reads every key in full. Repeat it until it succeeds.
func (w *Workload) ReadBack() error {
	return w.visitKeys(func(key *keyHistory) error {
		if result := w.read(key, nil); result.errorCode != noSuchKey {
			return result.getError()
		}
		return nil
	})
}

// DeleteKeys empties the bucket, and records nothing. Repeat it until it succeeds.
func (w *Workload) DeleteKeys() error {
	return w.visitKeys(func(key *keyHistory) error { return w.send(http.MethodDelete, key.name, nil, nil).getError() })
}

// Check returns the wrong answers, and the keys that are not linearizable.
func (w *Workload) Check() error {
	violations := slices.Clone(w.wrongAnswers)
	for _, key := range w.keys {
		if err := checkSteps(key.steps); err != nil {
			violations = append(violations, fmt.Errorf("%s: %w", key.name, err))
		}
	}
	return errors.Join(violations...)
}

// AnswerCounts returns the number of responses by kind of request and status, such as "copy 200".
func (w *Workload) AnswerCounts() map[string]int { return w.answerCounts }

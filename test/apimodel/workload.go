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
	"github.com/tristore/tristore/internal/timing"
)

const (
	bucket = "apimodel"
	// activeKeyCount is small, so that conditional writes compete.
	activeKeyCount = 3
	// A key is replaced by a new one at either limit. The check takes time exponential in the first.
	maxUnresolvedCount = 6
	maxStepCount       = 100
	// partCopyIntervalFactor times Config.MeanInterval separates the part copies.
	partCopyIntervalFactor = 4
	// expiryIntervalFactor does the same for the scans of the lifecycle rules.
	expiryIntervalFactor = 16
	// lockIntervalFactor does the same for the bursts of requests for locked versions.
	lockIntervalFactor = 2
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

// Workload sends requests to buckets of its own, and records them. Its methods must not overlap.
type Workload struct {
	config    Config
	signer    *sigv4.Signer
	transport *http.Transport
	clock     *history.Clock
	random    *rand.Rand
	// Each kind of request has its own random source, so that one does not change the draws of another.
	partCopyRandom, bucketRandom *rand.Rand
	versionRandom, expiryRandom  *rand.Rand
	lockRandom                   *rand.Rand
	lastRuleTime                 time.Time
	requestCount                 atomic.Uint64
	hasObjectLock                atomic.Bool
	unvisitedKeys                []*keyHistory

	mutex      sync.Mutex
	keys       []*keyHistory
	activeKeys [activeKeyCount]*keyHistory
	// buckets are the histories of the buckets that are created and deleted.
	buckets      []*keyHistory
	activeBucket *keyHistory
	// versionedKeys are the histories of the keys in versionedBucket.
	versionedKeys      []*keyHistory
	activeVersionedKey *keyHistory
	// lockedKeys are the histories of one version each, which is also in versionedBucket.
	lockedKeys      []*keyHistory
	activeLockedKey *keyHistory
	// maxClockError bounds the difference between the cluster time and the workload's clock.
	maxClockError time.Duration
	versions      map[string]version // by ETag
	// responseCounts counts the responses by kind of request and status.
	responseCounts map[string]int
	violations     []error
}

// keyHistory is the history of a key or of a bucket. It is guarded by Workload.mutex, except for name.
type keyHistory struct {
	name  string
	steps []step
	// unresolvedCount counts the requests in flight, and the writes with an unknown outcome.
	unresolvedCount int
	// lastETag is the last version that a response showed. Conditions name it.
	lastETag string
	// versions and listings are empty unless the key is in versionedBucket.
	versions []acknowledgedVersion
	listings [][]listedVersion
}

// New returns a Workload. It sends nothing.
func New(config Config) *Workload {
	return &Workload{
		config: config, signer: sigv4.NewSigner(config.AccessKey, config.SecretKey, config.Region),
		// The transport would repeat some requests that fail on a reused connection.
		transport: &http.Transport{DialContext: config.Dial, DisableKeepAlives: true},
		clock:     history.NewClock(), random: rand.New(rand.NewPCG(config.Seed, 4)),
		partCopyRandom: rand.New(rand.NewPCG(config.Seed, 5)), bucketRandom: rand.New(rand.NewPCG(config.Seed, 6)),
		versionRandom: rand.New(rand.NewPCG(config.Seed, 7)), expiryRandom: rand.New(rand.NewPCG(config.Seed, 8)),
		lockRandom: rand.New(rand.NewPCG(config.Seed, 9)), maxClockError: defaultMaxClockError,
		versions: map[string]version{}, responseCounts: map[string]int{},
	}
}

// CreateBucket must succeed before Run.
func (w *Workload) CreateBucket() error {
	if result := w.send(http.MethodPut, "", nil, nil); !result.isSuccess() && result.errorCode != "BucketAlreadyOwnedByYou" {
		return result.getError()
	}
	return w.createVersionedBucket()
}

// Run starts requests in an open loop until ctx ends, and waits for them.
func (w *Workload) Run(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	repeat := func(random *rand.Rand, meanInterval time.Duration, startBurst func()) {
		requests.Go(func() {
			for isRunning := true; isRunning; isRunning = timing.Sleep(ctx, time.Duration(random.ExpFloat64()*float64(meanInterval))) {
				startBurst()
			}
		})
	}
	repeat(w.random, w.config.MeanInterval, func() {
		index := w.random.IntN(activeKeyCount)
		for range 1 + w.random.IntN(3) {
			requests.Go(w.prepareRequest(index))
		}
	})
	repeat(w.partCopyRandom, partCopyIntervalFactor*w.config.MeanInterval, func() { requests.Go(w.preparePartCopy(w.partCopyRandom)) })
	repeat(w.expiryRandom, expiryIntervalFactor*w.config.MeanInterval, func() { requests.Go(w.prepareExpiry(w.expiryRandom)) })
	repeat(w.versionRandom, w.config.MeanInterval, func() {
		for range 1 + w.versionRandom.IntN(3) {
			requests.Go(w.prepareVersionRequest(w.versionRandom))
		}
	})
	repeat(w.lockRandom, lockIntervalFactor*w.config.MeanInterval, func() {
		for range 1 + w.lockRandom.IntN(3) {
			requests.Go(w.prepareLockRequest(w.lockRandom))
		}
	})
	repeat(w.bucketRandom, w.config.MeanInterval, func() {
		for range 1 + w.bucketRandom.IntN(3) {
			requests.Go(w.prepareBucketRequest(w.bucketRandom))
		}
	})
}

// acquireKey returns the active key at index for one request. The caller holds the mutex.
func (w *Workload) acquireKey(index int) *keyHistory {
	return acquireHistory(&w.activeKeys[index], &w.keys, "key")
}

// acquireHistory returns *active for one request, after it has replaced one that is at a limit.
func acquireHistory(active **keyHistory, all *[]*keyHistory, namePrefix string) *keyHistory {
	key := *active
	if key == nil || key.unresolvedCount >= maxUnresolvedCount || len(key.steps) >= maxStepCount {
		key = &keyHistory{name: fmt.Sprint(namePrefix, len(*all))}
		*active, *all = key, append(*all, key)
	}
	key.unresolvedCount++
	return key
}

// visitKeys calls the matching function for all keys, buckets, versioned keys and locked keys at once. After a failure, the
// next call continues with those that failed.
func (w *Workload) visitKeys(visitKey, visitBucket, visitVersionedKey, visitLockedKey func(*keyHistory) error) error {
	keys := w.unvisitedKeys
	if len(keys) == 0 {
		keys = slices.Concat(w.keys, w.buckets, w.versionedKeys, w.lockedKeys)
	}
	failures := make([]error, len(keys))
	var requests sync.WaitGroup
	for index, key := range keys {
		visit := visitKey
		if slices.Contains(w.buckets, key) {
			visit = visitBucket
		} else if slices.Contains(w.versionedKeys, key) {
			visit = visitVersionedKey
		} else if slices.Contains(w.lockedKeys, key) {
			visit = visitLockedKey
		}
		requests.Go(func() { failures[index] = visit(key) })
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
	}, w.readBucket, w.readAllVersions, func(key *keyHistory) error {
		return w.repeatRead(func() error { return w.readLock(key) })
	})
}

// DeleteKeys checks that the lifecycle rule has acted, empties the buckets, and records nothing.
// Repeat it until it succeeds.
func (w *Workload) DeleteKeys() error {
	if err := w.checkExpiry(); err != nil {
		return err
	}
	if err := w.deleteVersions(""); err != nil {
		return err
	}
	deleteKey := func(key *keyHistory) error { return w.send(http.MethodDelete, key.name, nil, nil).getError() }
	skipKey := func(*keyHistory) error { return nil }
	return w.visitKeys(deleteKey, w.deleteBucketObject, skipKey, skipKey)
}

// Check returns the wrong answers, and the keys and buckets that are not linearizable.
func (w *Workload) Check() error {
	violations := slices.Clone(w.violations)
	for _, key := range slices.Concat(w.keys, w.buckets, w.versionedKeys, w.lockedKeys) {
		if err := checkSteps(key.steps); err != nil {
			violations = append(violations, fmt.Errorf("%s: %w", key.name, err))
		}
	}
	return errors.Join(violations...)
}

// ResponseCounts returns the number of responses by kind of request and status, such as "copy 200".
func (w *Workload) ResponseCounts() map[string]int { return w.responseCounts }

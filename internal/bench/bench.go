package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/bench/result"
	"github.com/tristore/tristore/internal/bench/s3client"
	"github.com/tristore/tristore/internal/bench/workload"
	"github.com/tristore/tristore/internal/history"
)

// Defaults for the zero values of Config.
const (
	DefaultTimeout            = 10 * time.Second
	DefaultPartSize           = 8 << 20
	DefaultPartConcurrency    = 10 // As in the AWS CLI.
	DefaultPreloadConcurrency = 64
	DefaultMaximumConcurrency = 8192
)

const (
	// preloadAttemptLimit is the number of consecutive failed PUTs of one worker that ends a preload.
	preloadAttemptLimit = 20
	// startLatenessLimit is how late a client may join a run. What it sends late counts as slow.
	startLatenessLimit = 5 * time.Second
)

// Step is a period of constant offered load.
type Step struct {
	// Rate is the PUTs per second of all clients together, with the other operations of the mix in
	// proportion; for a mix without PUTs, the operations per second. It makes the step an open loop.
	Rate float64
	// Concurrency is this client's number of requests in flight. It makes the step a closed loop.
	Concurrency int
	// Duration is a whole number of seconds.
	Duration time.Duration
	// WarmUp excludes the step from the summary.
	WarmUp bool
}

// Config describes one client's part of a run.
type Config struct {
	Target   Target
	Workload workload.Specification
	// Steps are all open loop or all closed loop.
	Steps []Step
	// Search repeats the last step at other rates, to find the highest rate within the objective.
	Search bool
	// MaximumConcurrency bounds this client's requests in flight in an open loop.
	MaximumConcurrency int
	// PreloadConcurrency is the number of PUTs in flight during the preload.
	PreloadConcurrency int
	// PreloadTimeLimit ends the preload early, with fewer objects. 0 means no limit.
	PreloadTimeLimit time.Duration
	// MaximumBytes ends a closed-loop step, or an open-loop run, when this client has sent that many
	// object bytes in it. 0 means no limit.
	MaximumBytes int64
	// Timeout, SignedPayload, PartSize and PartConcurrency are as in s3client.Config.
	Timeout         time.Duration
	SignedPayload   bool
	PartSize        int64
	PartConcurrency int
	// Phone, if not nil, applies to every request after the preload.
	Phone *s3client.PhoneConfig
	// Seed determines keys and content. 0 derives it from Start, or chooses one at random. A seed must not
	// be used twice on one bucket.
	Seed uint64
	// Start is when the first step starts. The zero value means after the preload.
	Start                    time.Time
	ClientIndex, ClientCount int
	// History, if not nil, receives the history.
	History io.Writer
	// Progress, if not nil, is called once a second with a description of that second.
	Progress func(line string)
}

func (c *Config) isOpenLoop() bool { return c.Steps[0].Rate > 0 }

// normalize validates the configuration and fills in defaults.
func (c *Config) normalize() error {
	c.ClientCount = cmp.Or(c.ClientCount, 1)
	switch {
	case len(c.Steps) == 0:
		return errors.New("no steps")
	case c.ClientIndex < 0 || c.ClientIndex >= c.ClientCount:
		return fmt.Errorf("client index %d must be in [0, client count %d)", c.ClientIndex, c.ClientCount)
	case c.ClientCount > 1 && c.Start.IsZero():
		return fmt.Errorf("client count %d needs a common start time", c.ClientCount)
	case c.Search && (c.ClientCount > 1 || !c.isOpenLoop()):
		return errors.New("a rate search needs an initial rate and one client; give many clients a list of steps")
	case c.MaximumConcurrency < 0 || c.PreloadConcurrency < 0 || c.PartConcurrency < 0:
		return fmt.Errorf("maximum concurrency %d, preload concurrency %d and part concurrency %d must not be negative",
			c.MaximumConcurrency, c.PreloadConcurrency, c.PartConcurrency)
	}
	for _, step := range c.Steps {
		if step.Duration < time.Second || step.Duration%time.Second != 0 {
			return fmt.Errorf("step duration %s must be a positive whole number of seconds", step.Duration)
		}
		isOpen, isClosed := step.Rate > 0 && step.Rate <= 1e8 && step.Concurrency == 0, step.Rate == 0 && step.Concurrency > 0
		if (c.isOpenLoop() && !isOpen) || (!c.isOpenLoop() && !isClosed) {
			return fmt.Errorf("step with rate %g and concurrency %d: either all steps have a positive rate, or all a positive concurrency", step.Rate, step.Concurrency)
		}
	}
	c.MaximumConcurrency = cmp.Or(c.MaximumConcurrency, DefaultMaximumConcurrency)
	c.PreloadConcurrency = cmp.Or(c.PreloadConcurrency, DefaultPreloadConcurrency)
	c.Timeout = cmp.Or(c.Timeout, DefaultTimeout)
	reference := c.Start
	if reference.IsZero() {
		reference = time.Now()
		c.Seed = cmp.Or(c.Seed, rand.Uint64N(1<<53)) // JSON tools keep 53 bits.
	}
	c.Seed = cmp.Or(c.Seed, uint64(reference.UnixMicro()))
	if c.Workload.Date.IsZero() {
		c.Workload.Date = reference.UTC()
	}
	return nil
}

// runner holds the state of one client during a run.
type runner struct {
	config Config
	client *s3client.Client
	// phoneClient, if not nil, replaces client after the preload.
	phoneClient *s3client.Client
	clock       *history.Clock
	generator   *workload.Generator
	// writer is nil if no history is recorded.
	writer    *history.Writer
	collector *collector
	usage     *usageMonitor
	scans     scanQueue
	// stop ends the open loop, or the current closed-loop step, early.
	stop           context.CancelFunc
	sentByteCount  atomic.Int64
	preloadedCount atomic.Int64
	// workerCount numbers the random streams.
	workerCount atomic.Uint64
}

// Run preloads, runs the steps and returns the measurements. Canceling ctx ends the steps early and is not an error.
func Run(ctx context.Context, config Config) (*result.Result, error) {
	if err := config.normalize(); err != nil {
		return nil, err
	}
	clientConfig, err := config.Target.NewClientConfig(config.Timeout)
	if err != nil {
		return nil, err
	}
	clientConfig.SignedPayload, clientConfig.PartSize = config.SignedPayload, cmp.Or(config.PartSize, DefaultPartSize)
	clientConfig.PartConcurrency = cmp.Or(config.PartConcurrency, DefaultPartConcurrency)
	r := &runner{config: config, clock: history.NewClock()}
	if r.generator, err = workload.NewGenerator(config.Workload, config.Seed, config.ClientIndex, r.clock); err != nil {
		return nil, err
	}
	if r.client, err = s3client.New(clientConfig); err != nil {
		return nil, err
	}
	defer r.client.Close()
	if config.Phone != nil {
		clientConfig.Phone = config.Phone
		r.phoneClient, err = s3client.New(clientConfig)
		if err != nil {
			return nil, err
		}
		defer r.phoneClient.Close()
	}
	if err := r.client.EnsureBucket(); err != nil {
		return nil, err
	}
	if config.History == nil {
		return r.run(ctx)
	}
	header := newHistoryHeader(config.Target)
	header.ClientIndex, header.ClientCount = config.ClientIndex, config.ClientCount
	header.PrivateKeySuffix, header.SharedKeySuffix = r.generator.KeySuffixes()
	if r.writer, err = history.NewWriter(config.History, header); err != nil {
		return nil, err
	}
	measurements, err := r.run(ctx)
	return measurements, errors.Join(err, r.writer.Close())
}

func newHistoryHeader(target Target) history.Header {
	hostname, err := os.Hostname()
	if err != nil {
		// A clock of its own is the safe assumption.
		hostname = fmt.Sprintf("unknown-%x", rand.Uint64())
	}
	return history.Header{Clock: hostname, Bucket: target.Bucket, Endpoints: target.Endpoints}
}

func (r *runner) run(ctx context.Context) (*result.Result, error) {
	if err := r.preload(ctx); err != nil {
		return nil, err
	}
	r.client = cmp.Or(r.phoneClient, r.client)
	now := time.Now()
	start := cmp.Or(r.config.Start, now)
	if lateness := now.Sub(start); lateness > startLatenessLimit {
		return nil, fmt.Errorf("start time %s passed %s before this client was ready", start.Format(time.RFC3339), lateness.Round(time.Millisecond))
	}
	r.collector = newCollector(result.Result{FormatVersion: result.FormatVersion, Workload: r.config.Workload.Name, Seed: r.config.Seed,
		Start: start.UTC(), ClientIndexes: []int{r.config.ClientIndex}, ClientCount: r.config.ClientCount, PreloadedCount: r.preloadedCount.Load()})
	start = now.Add(start.Sub(now)) // Adds the monotonic reading.
	r.generator.SetStart(start)
	ctx, r.stop = context.WithCancel(ctx)
	defer r.stop()
	sleepUntil(ctx, start)

	r.usage = newUsageMonitor(r.config.Target.PIDs)
	defer runPeriodically(usageSampleInterval, r.usage.sample)()
	if r.config.Progress != nil {
		defer runPeriodically(time.Second, func() { r.config.Progress(r.collector.formatProgress(time.Since(start))) })()
	}
	switch {
	case r.config.Search:
		r.searchRate(ctx, start)
	case r.config.isOpenLoop():
		r.runOpenLoop(ctx, start, 0, r.config.Steps)
	default:
		r.runClosedLoop(ctx, start)
	}
	return &r.collector.result, nil
}

// preload writes this client's share of the initial objects. A failed PUT is replaced by one of a new key.
func (r *runner) preload(ctx context.Context) error {
	total := int64((r.config.Workload.PreloadCount + r.config.ClientCount - 1) / r.config.ClientCount)
	var claimedCount atomic.Int64
	if r.config.Progress != nil {
		defer runPeriodically(time.Second, func() { r.config.Progress(fmt.Sprintf("preload: %d of %d objects", r.preloadedCount.Load(), total)) })()
	}
	if r.config.PreloadTimeLimit > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.config.PreloadTimeLimit)
		defer cancel()
	}
	group, ctx := errgroup.WithContext(ctx)
	for range r.config.PreloadConcurrency {
		group.Go(func() error {
			for ctx.Err() == nil && claimedCount.Add(1) <= total {
				for attempt := 1; ctx.Err() == nil; attempt++ {
					operation, err := r.execute(r.generator.NextPut())
					if isWrongAnswer(operation.Outcome, err) {
						return fmt.Errorf("preload: wrong answer to the PUT of %q: %w", operation.Key, err)
					}
					if err == nil {
						r.preloadedCount.Add(1)
						break
					} else if attempt == preloadAttemptLimit {
						return fmt.Errorf("preload: %d consecutive PUTs failed, the last with: %w", attempt, err)
					}
					sleepUntil(ctx, time.Now().Add(time.Duration(attempt)*20*time.Millisecond))
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// newRandom returns a random stream that no other worker or client of the run has.
func (r *runner) newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(r.config.Seed, uint64(r.config.ClientIndex)<<32|r.workerCount.Add(1)))
}

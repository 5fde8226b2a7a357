package flow

import "time"

// Config has the parameters of flow control. journal/flow-control.md has the measurements behind them.
type Config struct {
	Admission AdmissionConfig
	// Reads have the higher targets, so writes are refused first.
	WriteCPU, ReadCPU, SmallWrites, BulkWrites, Reads, IndexRange Resource

	Stripes      StripeConfig
	Pacing       PacingConfig
	Hedging      HedgingConfig
	IndexBatches BatchConfig
}

// AdmissionConfig has the parameters that all limiters share.
type AdmissionConfig struct {
	// Interval is the time over which queue delays are averaged, and the largest burst in an overload.
	Interval time.Duration
	// Period is how long a queue delay above the target is tolerated.
	Period time.Duration
	// SplitPeriod replaces Period for an index range that a split may still relieve.
	SplitPeriod time.Duration
	// RateWindow is the time constant of the measured throughput. An overload ends after two
	// windows without a refusal.
	RateWindow time.Duration
	// MaxExcessDelay is how much longer than the target admitted work waits at an overloaded resource.
	MaxExcessDelay time.Duration
}

// Resource has the parameters of one Limiter.
type Resource struct {
	Name    string
	Refusal *Refusal
	// TargetDelay is the queue delay that defines overload, and that admission then maintains.
	TargetDelay time.Duration
	// DrainTime is the time in which admission corrects a deviation from TargetDelay. Admission
	// oscillates unless it is at least twice the time from an admission to its measured delay.
	DrainTime time.Duration
	// MinRate is the cost per second that is admitted at any delay.
	MinRate float64
}

// StripeConfig has the parameters of a StripeBatcher (journal/stripe-batching.md).
type StripeConfig struct {
	// The interval between small stripes is BaseLatencyFactor times the latency on idle drives, at most
	// MaxBaseInterval plus MaxIntervalPerSlot for each slot. The queue delay is added, up to MaxInterval.
	BaseLatencyFactor                                int
	MaxBaseInterval, MaxIntervalPerSlot, MaxInterval time.Duration
	// The interval is extended while at most LateFraction of the small uploads take longer than
	// TargetLatency from their append to their commit. The extension grows by ExtensionPerSecond, up to
	// MaxExtension, and up to ExtensionFactor times the base latency beyond MinExtendedLatency
	// (journal/stripe-sharing.md).
	TargetLatency, ExtensionPerSecond, MaxExtension, MinExtendedLatency time.Duration
	LateFraction                                                        float64
	ExtensionFactor                                                     int
	// From MaxExtendedBytes on, a stripe closes without the extension, which would save few units per record.
	MaxExtendedBytes int
	// At ReferenceWidth, a small stripe closes early when it holds half of the uploads.
	ReferenceWidth int
	// ConcurrencyPeriod is the time over which the peak number of uploads is taken.
	ConcurrencyPeriod time.Duration
	// From MinBulkSharingUploads concurrent uploads on, bulk records wait up to MaxBulkDelay for others.
	MinBulkSharingUploads int
	MaxBulkDelay          time.Duration
	// Up to MaxJoinedBytes of bulk records join each small stripe, while those spend less than
	// MaxJoinQueueDelay in queues. A bulk record waits up to MaxJoinDelay for that (journal/stripe-sharing.md).
	MaxJoinedBytes                  int
	MaxJoinQueueDelay, MaxJoinDelay time.Duration
	// A lone upload asks for blocking writes if stripes take less than MaxBlockingLatency on idle drives.
	MaxBlockingLatency time.Duration
	// The windows bound the payload of a stream's unacknowledged stripes.
	SmallWindowBytes, BulkWindowBytes int
	// In an overload, and while a stripe spends OverloadWindow in queues, a window is the throughput of that
	// time, and at least MinWindowBytes.
	OverloadWindow time.Duration
	MinWindowBytes int
	// The bulk window is at most what that stream delivers in MaxLinkDelay, unless that is less than MinWindowBytes.
	MaxLinkDelay time.Duration
}

// PacingConfig has the parameters of a Pacer (journal/bulk-pacing.md).
type PacingConfig struct {
	// The pacing rate is RateFactor times the payload rate over RateWindow, and at least MinBytesPerSecond.
	// CongestedRateFactor applies while small stripes take MaxQueueDelay longer than on idle drives.
	RateFactor, CongestedRateFactor float64
	MaxQueueDelay                   time.Duration
	RateWindow                      time.Duration
	MinBytesPerSecond               float64
	// BacklogRateFactor applies to records younger than half of MaxDelay while small ones have a backlog.
	BacklogRateFactor float64
	// Period is how long bulk stripes are paced after the append of a small record.
	Period time.Duration
	// MaxDelay bounds the time by which pacing delays a record, and MaxQueuedBytes the memory of such
	// records. A node scales the latter to its memory limit.
	MaxDelay       time.Duration
	MaxQueuedBytes int
	// A small stripe that has waited for longer than MaxSmallDelay is sent at SmallRateFactor times the
	// payload rate, within at most that time again (journal/stripe-sharing.md).
	SmallRateFactor float64
	MaxSmallDelay   time.Duration
	// While CongestedRateFactor applies, large objects are also received from clients at
	// UploadRateFactor times their own rate over UploadRateWindow, and at least MinUploadBytesPerSecond.
	UploadRateFactor        float64
	UploadRateWindow        time.Duration
	MinUploadBytesPerSecond float64
}

// HedgingConfig has the parameters of a Hedger (journal/admission.md).
type HedgingConfig struct {
	// A read hedges after MinDelay, plus LatencyFactor times the average latency, plus DelayPerBlock
	// for each block, and at the latest after MaxDelay. From then on it needs no budget, unless reads are overloaded.
	MinDelay, MaxDelay, DelayPerBlock time.Duration
	LatencyFactor                     int
	// Hedges that lose are limited to one in ReadsPerWastedHedge reads, after a burst of MaxWastedHedges.
	ReadsPerWastedHedge, MaxWastedHedges int64
	// From an average latency of MaxSiteLatency on, no drive of a site is the exception that a hedge avoids.
	MaxSiteLatency time.Duration
}

// BatchConfig has the parameters of a BatchQueue (journal/index-congestion.md).
type BatchConfig struct {
	// The pipeline depths under load, in batches per round trip. An item waits for at most that
	// fraction of the observed latency, and at most MaxInterval.
	WriteDepth, ReadDepth int
	MaxInterval           time.Duration
	// All senders' queues of one kind together have about SharedWindow batches in flight to a
	// receiver, and send it SharedRate batches per second while its responses take SlowLatency.
	SharedWindow, SharedRate int
	SlowLatency              time.Duration
}

// DefaultConfig returns the parameters that every node uses.
func DefaultConfig() Config {
	const ms = time.Millisecond
	return Config{
		Admission: AdmissionConfig{Interval: 100 * ms, Period: 500 * ms, SplitPeriod: 3000 * ms, RateWindow: 1000 * ms, MaxExcessDelay: 1000 * ms},

		WriteCPU:    Resource{Name: "write_cpu", Refusal: ErrGatewayOverloaded, TargetDelay: 50 * ms, DrainTime: 500 * ms, MinRate: 50},
		ReadCPU:     Resource{Name: "read_cpu", Refusal: ErrGatewayOverloaded, TargetDelay: 250 * ms, DrainTime: 1000 * ms, MinRate: 50},
		SmallWrites: Resource{Name: "small_writes", Refusal: ErrStorageOverloaded, TargetDelay: 500 * ms, DrainTime: 2000 * ms, MinRate: 1e6},
		BulkWrites:  Resource{Name: "bulk_writes", Refusal: ErrStorageOverloaded, TargetDelay: 1000 * ms, DrainTime: 1500 * ms, MinRate: 1e6},
		Reads:       Resource{Name: "reads", Refusal: ErrReadsOverloaded, TargetDelay: 1000 * ms, DrainTime: 1500 * ms, MinRate: 1e6},
		IndexRange:  Resource{Name: "index_range", Refusal: ErrRangeOverloaded, TargetDelay: 40 * ms, DrainTime: 600 * ms, MinRate: 2},

		Stripes: StripeConfig{
			BaseLatencyFactor: 3, MaxBaseInterval: 45 * ms, MaxIntervalPerSlot: ms / 2, MaxInterval: 80 * ms,
			TargetLatency: 200 * ms, LateFraction: 0.01, ExtensionPerSecond: 15 * ms,
			MaxExtension: 60 * ms, ExtensionFactor: 6, MinExtendedLatency: 10 * ms,
			MaxExtendedBytes: 2 << 20,
			ReferenceWidth:   12, ConcurrencyPeriod: 250 * ms, MinBulkSharingUploads: 5, MaxBulkDelay: 50 * ms,
			MaxJoinedBytes: 2<<20 + 16<<10, MaxJoinQueueDelay: 70 * ms, MaxJoinDelay: 250 * ms, MaxBlockingLatency: 10 * ms,
			SmallWindowBytes: 16 << 20, BulkWindowBytes: 32 << 20, OverloadWindow: 200 * ms, MinWindowBytes: 4 << 20,
			MaxLinkDelay: 400 * ms,
		},
		Pacing: PacingConfig{
			RateFactor: 2, CongestedRateFactor: 1.2, BacklogRateFactor: 0.5, MaxQueueDelay: 5 * ms, RateWindow: 500 * ms,
			MinBytesPerSecond: 16e6, Period: 250 * ms, MaxDelay: 2000 * ms, MaxQueuedBytes: 64 << 20,
			SmallRateFactor: 3, MaxSmallDelay: 35 * ms,
			UploadRateFactor: 1.5, UploadRateWindow: 2000 * ms, MinUploadBytesPerSecond: 40e6,
		},
		Hedging: HedgingConfig{
			MinDelay: 20 * ms, MaxDelay: 1000 * ms, DelayPerBlock: ms / 20, LatencyFactor: 2,
			ReadsPerWastedHedge: 50, MaxWastedHedges: 16, MaxSiteLatency: 150 * ms,
		},
		IndexBatches: BatchConfig{WriteDepth: 4, ReadDepth: 1, MaxInterval: 8 * ms, SharedWindow: 1000, SharedRate: 2000, SlowLatency: 250 * ms},
	}
}

package flow

import "time"

// Config has the parameters of flow control. journal/flow-control.md has the measurements behind them.
type Config struct {
	Admission AdmissionConfig
	// Reads have the higher targets, so writes are refused first.
	WriteCPU, ReadCPU, SmallWrites, BulkWrites, Reads, IndexRange Resource

	Stripes      StripeConfig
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
	// YieldDelay is what work may wait for a higher priority. It postpones the onset of an overload.
	YieldDelay time.Duration
	// DrainTime is the time in which admission corrects a deviation from TargetDelay. Admission
	// oscillates unless it is at least twice the time from an admission to its measured delay.
	DrainTime time.Duration
	// MinRate is the cost per second that is admitted at any throughput.
	MinRate float64
	// IsShared is set if all gateways together can overload the resource at MinRate. That rate then falls in
	// proportion while completed work shows a delay above TargetDelay.
	IsShared bool
}

// StripeConfig has the parameters of a StripeBatcher (journal/stripe-batching.md).
type StripeConfig struct {
	// The interval between small stripes is BaseLatencyFactor times the latency on idle drives, at most MaxInterval.
	BaseLatencyFactor int
	MaxInterval       time.Duration
	// It is also at most the largest of MinInterval, QueueDelayFactor times the mean queue delay of stripes, and
	// DriveTimeFactor times their mean time at a drive.
	MinInterval                       time.Duration
	QueueDelayFactor, DriveTimeFactor int
	// At ReferenceWidth, a small stripe closes early when it holds half of the uploads.
	ReferenceWidth int
	// ConcurrencyPeriod is the time over which the peak number of uploads is taken.
	ConcurrencyPeriod time.Duration
	// From MinBulkSharingUploads concurrent uploads on, bulk records wait up to MaxInterval for others.
	MinBulkSharingUploads int
	// Bulk records fill a small stripe up to FillPercent of the mean payload of its small records,
	// unless the mean latency of small stripes exceeds that on idle drives by MaxFillQueueDelay.
	FillPercent       int
	MaxFillQueueDelay time.Duration
	// While that is enough for one, they close only full stripes of their own, BulkIntervals intervals apart, until
	// they have waited for MaxFillIntervals or hold MaxFillQueueBytes of memory.
	BulkIntervals, MaxFillIntervals, MaxFillQueueBytes int
	// A small stripe is sent in bursts of BurstBytes, at BurstsPerInterval in the time in which it was collected.
	// That time counts for at most LinkDelayFactor times the mean queue delay of the median unit.
	BurstBytes, BurstsPerInterval, LinkDelayFactor int
	// Stripes are fast if they take less than MaxFastLatency on idle drives.
	MaxFastLatency time.Duration
	// The windows bound the number of a stream's unacknowledged stripes.
	MaxSmallStripes, MaxBulkStripes int
	// Their payload is at most the throughput of WindowDuration, or MinWindowBytes, which an overload halves.
	WindowDuration time.Duration
	MinWindowBytes int
	// Small stripes cause at most MaxLinkDelay of queue delay in the network, unless they have less than MinLinkWindowBytes in flight.
	MaxLinkDelay       time.Duration
	MinLinkWindowBytes int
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
	// Early hedges add at most EarlyShare of the reads' requests. None is sent before MinEarlyDelay, which exceeds
	// the usual wait for a saturated processor.
	EarlyShare    float64
	MinEarlyDelay time.Duration
}

// BatchConfig has the parameters of a BatchQueue (journal/index-congestion.md).
type BatchConfig struct {
	Writes, Reads BatchPacing
	// All senders' queues of one kind together have about SharedWindow batches in flight to a
	// receiver, and send it SharedRate batches per second while its responses take SlowLatency.
	SharedWindow, SharedRate int
	SlowLatency              time.Duration
}

// BatchPacing spaces the batches of a BatchQueue under load. An item waits for at most 1/Depth of the observed latency,
// and at most MaxInterval.
type BatchPacing struct {
	Depth       int
	MaxInterval time.Duration
}

// DefaultConfig returns the parameters that every node uses.
func DefaultConfig() Config {
	const ms = time.Millisecond
	return Config{
		Admission: AdmissionConfig{Interval: 100 * ms, Period: 500 * ms, SplitPeriod: 3000 * ms, RateWindow: 1000 * ms, MaxExcessDelay: 1000 * ms},

		WriteCPU:    Resource{Name: "write_cpu", Refusal: ErrGatewayOverloaded, TargetDelay: 50 * ms, DrainTime: 500 * ms, MinRate: 50},
		ReadCPU:     Resource{Name: "read_cpu", Refusal: ErrGatewayOverloaded, TargetDelay: 250 * ms, DrainTime: 1000 * ms, MinRate: 50},
		SmallWrites: Resource{Name: "small_writes", Refusal: ErrStorageOverloaded, TargetDelay: 500 * ms, DrainTime: 2000 * ms, MinRate: 1e6, IsShared: true},
		BulkWrites:  Resource{Name: "bulk_writes", Refusal: ErrStorageOverloaded, TargetDelay: 1000 * ms, YieldDelay: 1000 * ms, DrainTime: 1500 * ms, MinRate: 1e6, IsShared: true},
		Reads:       Resource{Name: "reads", Refusal: ErrReadsOverloaded, TargetDelay: 1000 * ms, DrainTime: 1500 * ms, MinRate: 1e6, IsShared: true},
		IndexRange:  Resource{Name: "index_range", Refusal: ErrRangeOverloaded, TargetDelay: 40 * ms, DrainTime: 600 * ms, MinRate: 2},

		Stripes: StripeConfig{
			BaseLatencyFactor: 3, MaxInterval: 45 * ms, MinInterval: 28 * ms, QueueDelayFactor: 5, DriveTimeFactor: 6,
			ReferenceWidth: 12, ConcurrencyPeriod: 250 * ms, MinBulkSharingUploads: 5,
			FillPercent: 200, MaxFillQueueDelay: 30 * ms, BulkIntervals: 2, MaxFillIntervals: 12, MaxFillQueueBytes: 32 << 20,
			BurstBytes: 1 << 20, BurstsPerInterval: 16, LinkDelayFactor: 8,
			MaxFastLatency:  10 * ms,
			MaxSmallStripes: 4, MaxBulkStripes: 8, WindowDuration: 200 * ms, MinWindowBytes: 8 << 20,
			MaxLinkDelay: 120 * ms, MinLinkWindowBytes: 64 << 10,
		},
		Hedging: HedgingConfig{
			MinDelay: 20 * ms, MaxDelay: 1000 * ms, DelayPerBlock: ms / 20, LatencyFactor: 2,
			ReadsPerWastedHedge: 50, MaxWastedHedges: 16, MaxSiteLatency: 150 * ms, EarlyShare: 0.2, MinEarlyDelay: 30 * ms,
		},
		IndexBatches: BatchConfig{
			Writes: BatchPacing{Depth: 4, MaxInterval: 8 * ms}, Reads: BatchPacing{Depth: 1, MaxInterval: 2 * ms},
			SharedWindow: 1000, SharedRate: 2000, SlowLatency: 250 * ms,
		},
	}
}

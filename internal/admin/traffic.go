package admin

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/admin/adminpb"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

// A rate is the difference of two readings of the counters. The earlier one comes from an earlier request, so
// a client that polls more often than maxTrafficWindow misses no S3 request.
const (
	minTrafficWindow    = 500 * time.Millisecond
	targetTrafficWindow = 5 * time.Second
	maxTrafficWindow    = 30 * time.Second
	// latencyBucketRatio is the ratio of the bounds of a bucket of the S3 API's native histogram.
	latencyBucketRatio = 1.0905
)

var uploadOperations = []string{"PutObject", "PostObject", "UploadPart"}

var getTrafficMethod = rpc.NewMethod[rpc.Empty, adminpb.Traffic](800, "admin.GetTraffic", rpc.AnyNode)

// trafficSum is a weighted sum of Traffic messages.
type trafficSum struct {
	operations               map[string]*operationSum
	receivedBytes, sentBytes float64
}

type operationSum struct {
	requests, errors float64
	// requestsByLatency holds the requests of each bucket by its upper bound in seconds. It is not cumulative.
	requestsByLatency map[float64]float64
}

func (t *trafficSum) getOperation(name string) *operationSum {
	if t.operations == nil {
		t.operations = map[string]*operationSum{}
	}
	if t.operations[name] == nil {
		t.operations[name] = &operationSum{requestsByLatency: map[float64]float64{}}
	}
	return t.operations[name]
}

func (t *trafficSum) add(traffic *adminpb.Traffic, weight float64) {
	t.receivedBytes += weight * traffic.ReceivedBytes
	t.sentBytes += weight * traffic.SentBytes
	for _, added := range traffic.Operations {
		operation := t.getOperation(added.Name)
		operation.requests += weight * added.Requests
		operation.errors += weight * added.Errors
		fasterRequests := 0.0
		for _, bucket := range added.Latency {
			operation.requestsByLatency[bucket.UpperBoundSeconds] += weight * (bucket.Requests - fasterRequests)
			fasterRequests = bucket.Requests
		}
	}
}

// export omits the operations and the buckets that have no requests.
func (t *trafficSum) export() *adminpb.Traffic {
	traffic := &adminpb.Traffic{ReceivedBytes: t.receivedBytes, SentBytes: t.sentBytes}
	for _, name := range slices.Sorted(maps.Keys(t.operations)) {
		sum := t.operations[name]
		if sum.requests <= 0 {
			continue
		}
		operation := &adminpb.OperationTraffic{Name: name, Requests: sum.requests, Errors: sum.errors}
		cumulativeRequests := 0.0
		for _, bound := range slices.Sorted(maps.Keys(sum.requestsByLatency)) {
			if requests := sum.requestsByLatency[bound]; requests > 0 {
				cumulativeRequests += requests
				operation.Latency = append(operation.Latency, &adminpb.LatencyBucket{UpperBoundSeconds: bound, Requests: cumulativeRequests})
			}
		}
		traffic.Operations = append(traffic.Operations, operation)
	}
	return traffic
}

func (s *Service) getTraffic(ctx context.Context, _ adminapi.Empty) (adminapi.Traffic, error) {
	traffic := adminapi.Traffic{Operations: []adminapi.OperationTraffic{}}
	var sum, uploads trafficSum
	for _, result := range callNodes(ctx, listLiveGateways(s.Control.Map()), func(ctx context.Context, nodeID uint32) (*adminpb.Traffic, error) {
		return getTrafficMethod.Call(ctx, s.Transport, nodeID, rpc.LaneMetadata, &rpc.Empty{})
	}) {
		if result.err == nil {
			traffic.GatewayCount++
			sum.add(result.response, 1)
		}
	}
	traffic.ReceivedBytesPerSecond = sum.receivedBytes
	traffic.SentBytesPerSecond = sum.sentBytes
	for _, operation := range sum.export().Operations {
		traffic.Operations = append(traffic.Operations, describeOperation(operation))
		if slices.Contains(uploadOperations, operation.Name) {
			operation.Name = "Uploads"
			uploads.add(&adminpb.Traffic{Operations: []*adminpb.OperationTraffic{operation}}, 1)
		}
	}
	if merged := uploads.export().Operations; len(merged) > 0 {
		traffic.Uploads = new(describeOperation(merged[0]))
	}
	return traffic, nil
}

func describeOperation(operation *adminpb.OperationTraffic) adminapi.OperationTraffic {
	return adminapi.OperationTraffic{
		Name: operation.Name, RequestsPerSecond: operation.Requests, ErrorsPerSecond: operation.Errors,
		P50Seconds: estimateQuantile(operation.Latency, 0.5), P99Seconds: estimateQuantile(operation.Latency, 0.99),
	}
}

// estimateQuantile returns the geometric mean of the bounds of the quantile's bucket, which is within 5% of it.
func estimateQuantile(buckets []*adminpb.LatencyBucket, quantile float64) float64 {
	for _, bucket := range buckets {
		if bucket.Requests >= quantile*buckets[len(buckets)-1].Requests {
			return bucket.UpperBoundSeconds / math.Sqrt(latencyBucketRatio)
		}
	}
	return 0
}

type trafficReading struct {
	time     time.Time
	counters *adminpb.Traffic
}

// trafficHistory holds recent readings, oldest first and at least minTrafficWindow apart.
type trafficHistory struct {
	mutex    sync.Mutex
	readings []trafficReading
}

// addReading returns the reading at which the window of current starts, which may be current itself.
func (h *trafficHistory) addReading(current trafficReading) trafficReading {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.readings = slices.DeleteFunc(h.readings, func(reading trafficReading) bool { return current.time.Sub(reading.time) > maxTrafficWindow })
	for len(h.readings) > 1 && current.time.Sub(h.readings[1].time) >= targetTrafficWindow {
		h.readings = h.readings[1:]
	}
	if len(h.readings) == 0 || current.time.Sub(h.readings[len(h.readings)-1].time) >= minTrafficWindow {
		h.readings = append(h.readings, current)
	}
	return h.readings[0]
}

func (s *Service) measureLocalTraffic(ctx context.Context, _ *rpc.Empty) (*adminpb.Traffic, error) {
	for {
		counters, err := s.readTrafficCounters()
		if err != nil {
			return nil, err
		}
		now := time.Now()
		start := s.trafficHistory.addReading(trafficReading{now, counters})
		window := now.Sub(start.time)
		if window >= minTrafficWindow {
			var difference, rates trafficSum
			difference.add(counters, 1)
			difference.add(start.counters, -1)
			rates.add(difference.export(), 1/window.Seconds())
			return rates.export(), nil
		}
		if !timing.Sleep(ctx, minTrafficWindow-window) {
			return nil, ctx.Err()
		}
	}
}

func (s *Service) readTrafficCounters() (*adminpb.Traffic, error) {
	families, err := s.Gatherer.Gather()
	if err != nil {
		return nil, fmt.Errorf("gather the node's metrics: %w", err)
	}
	var counters trafficSum
	for _, family := range families {
		for _, metric := range family.Metric {
			switch family.GetName() {
			case "tristore_s3_received_bytes_total":
				counters.receivedBytes = metric.Counter.GetValue()
			case "tristore_s3_sent_bytes_total":
				counters.sentBytes = metric.Counter.GetValue()
			case "tristore_s3_requests_total":
				operation := counters.getOperation(getLabel(metric, "operation"))
				operation.requests += metric.Counter.GetValue()
				if status := getLabel(metric, "status"); status == "aborted" || strings.HasPrefix(status, "5") {
					operation.errors += metric.Counter.GetValue()
				}
			case "tristore_s3_request_duration_seconds":
				counters.getOperation(getLabel(metric, "operation")).addHistogram(metric.Histogram)
			}
		}
	}
	return counters.export(), nil
}

// addHistogram adds the native buckets of histogram. The offset of a span is relative to the end of the
// previous span, and the count of a bucket is relative to that of the previous bucket.
func (o *operationSum) addHistogram(histogram *dto.Histogram) {
	o.requestsByLatency[0] += float64(histogram.GetZeroCount())
	deltas := histogram.PositiveDelta
	bucketsPerDoubling := math.Exp2(float64(histogram.GetSchema()))
	var bucketIndex int32
	var count int64
	for _, span := range histogram.PositiveSpan {
		bucketIndex += span.GetOffset()
		for _, delta := range deltas[:span.GetLength()] {
			count += delta
			o.requestsByLatency[math.Exp2(float64(bucketIndex)/bucketsPerDoubling)] += float64(count)
			bucketIndex++
		}
		deltas = deltas[span.GetLength():]
	}
}

func getLabel(metric *dto.Metric, name string) string {
	for _, label := range metric.Label {
		if label.GetName() == name {
			return label.GetValue()
		}
	}
	return ""
}

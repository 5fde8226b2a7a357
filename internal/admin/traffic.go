package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/admin/adminpb"
	"github.com/tristore/tristore/internal/rpc"
)

const trafficInterval = 500 * time.Millisecond

var getTrafficMethod = rpc.NewMethod[rpc.Empty, adminpb.Traffic](800, "admin.GetTraffic", rpc.AnyNode)

// trafficSum is a weighted sum of Traffic messages.
type trafficSum struct {
	operations               map[string]*adminpb.OperationTraffic
	receivedBytes, sentBytes float64
}

func (t *trafficSum) getOperation(name string) *adminpb.OperationTraffic {
	if t.operations == nil {
		t.operations = map[string]*adminpb.OperationTraffic{}
	}
	if t.operations[name] == nil {
		t.operations[name] = &adminpb.OperationTraffic{Name: name}
	}
	return t.operations[name]
}

func (t *trafficSum) add(traffic *adminpb.Traffic, weight float64) {
	t.receivedBytes += weight * traffic.ReceivedBytes
	t.sentBytes += weight * traffic.SentBytes
	for _, added := range traffic.Operations {
		operation := t.getOperation(added.Name)
		operation.Requests += weight * added.Requests
		operation.Errors += weight * added.Errors
		for index, bucket := range added.Latency {
			if index == len(operation.Latency) {
				operation.Latency = append(operation.Latency, &adminpb.LatencyBucket{UpperBoundSeconds: bucket.UpperBoundSeconds})
			}
			operation.Latency[index].Requests += weight * bucket.Requests
		}
	}
}

func (t *trafficSum) export() *adminpb.Traffic {
	return &adminpb.Traffic{
		ReceivedBytes: t.receivedBytes, SentBytes: t.sentBytes,
		Operations: slices.SortedFunc(maps.Values(t.operations), func(a, b *adminpb.OperationTraffic) int { return strings.Compare(a.Name, b.Name) }),
	}
}

func (s *Service) getTraffic(ctx context.Context, _ adminapi.Empty) (adminapi.Traffic, error) {
	traffic := adminapi.Traffic{Operations: []adminapi.OperationTraffic{}}
	var sum trafficSum
	for _, result := range callNodes(ctx, listLiveGateways(s.Control.Map()), func(ctx context.Context, nodeID uint32) (*adminpb.Traffic, error) {
		return getTrafficMethod.Call(ctx, s.Transport, nodeID, rpc.LaneMetadata, &rpc.Empty{})
	}) {
		if result.err == nil {
			traffic.GatewayCount++
			sum.add(result.response, 1)
		}
	}
	traffic.ReceivedBytesPerSecond, traffic.SentBytesPerSecond = sum.receivedBytes, sum.sentBytes
	for _, operation := range sum.export().Operations {
		if operation.Requests > 0 {
			traffic.Operations = append(traffic.Operations, adminapi.OperationTraffic{
				Name: operation.Name, RequestsPerSecond: operation.Requests, ErrorsPerSecond: operation.Errors,
				P50Seconds: interpolateQuantile(operation, 0.5), P99Seconds: interpolateQuantile(operation, 0.99),
			})
		}
	}
	return traffic, nil
}

// interpolateQuantile returns at most the highest bucket's bound.
func interpolateQuantile(operation *adminpb.OperationTraffic, quantile float64) float64 {
	rank, lower := quantile*operation.Requests, &adminpb.LatencyBucket{}
	for _, upper := range operation.Latency {
		if upper.Requests >= rank {
			return lower.UpperBoundSeconds + (upper.UpperBoundSeconds-lower.UpperBoundSeconds)*(rank-lower.Requests)/(upper.Requests-lower.Requests)
		}
		lower = upper
	}
	return lower.UpperBoundSeconds
}

// measureLocalTraffic returns the difference of two readings of the node's counters, per second.
func (s *Service) measureLocalTraffic(ctx context.Context, _ *rpc.Empty) (*adminpb.Traffic, error) {
	first, err := s.readTrafficCounters()
	if err != nil {
		return nil, err
	}
	start := time.Now()
	select {
	case <-time.After(trafficInterval):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	second, err := s.readTrafficCounters()
	if err != nil {
		return nil, err
	}
	var difference, rates trafficSum
	difference.add(second, 1)
	difference.add(first, -1)
	rates.add(difference.export(), 1/time.Since(start).Seconds())
	return rates.export(), nil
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
				if status := getLabel(metric, "status"); status == "aborted" || strings.HasPrefix(status, "5") {
					counters.getOperation(getLabel(metric, "operation")).Errors += metric.Counter.GetValue()
				}
			case "tristore_s3_request_duration_seconds":
				operation := counters.getOperation(getLabel(metric, "operation"))
				operation.Requests = float64(metric.Histogram.GetSampleCount())
				for _, bucket := range metric.Histogram.GetBucket() {
					operation.Latency = append(operation.Latency, &adminpb.LatencyBucket{UpperBoundSeconds: bucket.GetUpperBound(), Requests: float64(bucket.GetCumulativeCount())})
				}
			}
		}
	}
	return counters.export(), nil
}

func getLabel(metric *dto.Metric, name string) string {
	for _, label := range metric.Label {
		if label.GetName() == name {
			return label.GetValue()
		}
	}
	return ""
}

package admin

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

func TestQuantilesOfSeveralGatewaysAreWithinFivePercent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, medianSeconds := range []float64{0.0003, 0.054, 1, 8.5, 300} {
		var total trafficSum
		var latencies []float64
		for gatewayIndex := range 3 {
			histogram := prometheus.NewHistogram(prometheus.HistogramOpts{Name: "latency", NativeHistogramBucketFactor: 1.1})
			for range 333 {
				latency := medianSeconds * math.Exp(random.NormFloat64()*float64(gatewayIndex))
				histogram.Observe(latency)
				latencies = append(latencies, latency)
			}
			var metric dto.Metric
			if err := histogram.Write(&metric); err != nil {
				t.Fatal(err)
			}
			var gateway trafficSum
			gateway.getOperation("PutObject").requests = 333
			gateway.getOperation("PutObject").addHistogram(metric.Histogram)
			total.add(gateway.export(), 1)
		}
		slices.Sort(latencies)
		for _, quantile := range []float64{0.5, 0.99} {
			expected := latencies[int(quantile*float64(len(latencies)))]
			if actual := estimateQuantile(total.export().Operations[0].Latency, quantile); math.Abs(actual/expected-1) > 0.05 {
				t.Errorf("quantile %v is %v s, expected %v s", quantile, actual, expected)
			}
		}
	}
}

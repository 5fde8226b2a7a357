package harness

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/node"
)

// SumMetrics returns the totals of the metrics of nodes, by name and labels.
func SumMetrics(ctx context.Context, nodes []devcluster.NodeDescription) (map[string]float64, error) {
	totals := map[string]float64{}
	for _, member := range nodes {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, member.AdminEndpoint+node.MetricsPath, nil)
		if err != nil {
			return nil, err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return nil, fmt.Errorf("read the metrics of %s: %w", member.Name, err)
		}
		AddMetrics(totals, response.Body)
		response.Body.Close()
	}
	return totals, nil
}

// MeasureMetrics returns the growth of every metric while action runs.
func MeasureMetrics(ctx context.Context, nodes []devcluster.NodeDescription, action func() error) (map[string]float64, time.Duration, error) {
	initial, err := SumMetrics(ctx, nodes)
	if err != nil {
		return nil, 0, err
	}
	start := time.Now()
	if err := action(); err != nil {
		return nil, 0, err
	}
	duration := time.Since(start)
	growth, err := SumMetrics(ctx, nodes)
	for name := range growth {
		growth[name] -= initial[name]
	}
	return growth, duration, err
}

// AddMetrics adds the samples of a Prometheus text exposition to totals.
func AddMetrics(totals map[string]float64, exposition io.Reader) {
	for lines := bufio.NewScanner(exposition); lines.Scan(); {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			totals[name] += value
		}
	}
}

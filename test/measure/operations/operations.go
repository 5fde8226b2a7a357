// Package operations measures the throughput and the server CPU time of the S3 operations that tristore bench
// does not send. Each runs in a closed loop on one development cluster, and every response is checked.
package operations

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/test/harness"
)

// requestFunc sends the request with index, and checks its response.
type requestFunc func(ctx context.Context, client *minio.Core, index int) error

type operation struct {
	name                          string
	connectionCount, requestCount int
	// prepare stores what requestCount requests need, and is not measured.
	prepare func(ctx context.Context, g *gateways, requestCount int) (requestFunc, error)
}

// gateways has one client for each node.
type gateways struct {
	clients   []*minio.Core
	transport *http.Transport
	nodes     []devcluster.NodeDescription
}

// Main parses the flags and runs the measurement.
func Main() {
	var options devcluster.Options
	var filter regexp.Regexp
	harness.AddFlags(&options, devcluster.DefaultNodesPerSite, devcluster.DefaultDrivesPerNode)
	flag.TextVar(&filter, "run", regexp.MustCompile("."), "regular expression that selects the operations")
	scale := flag.Float64("scale", 1, "factor applied to the number of requests")
	harness.RunMain(&options, func(ctx context.Context) error {
		cluster, err := harness.StartWithOptions(ctx, harness.Options{Options: options})
		if err != nil {
			return err
		}
		defer cluster.Close()
		g, err := connectToGateways(cluster.Describe())
		if err != nil {
			return err
		}
		for _, selected := range operations {
			if !filter.MatchString(selected.name) {
				continue
			}
			selected.requestCount = max(1, int(float64(selected.requestCount)**scale))
			if err := g.measureOperation(ctx, selected); err != nil {
				return fmt.Errorf("%s: %w", selected.name, err)
			}
		}
		return nil
	})
}

func connectToGateways(target devcluster.Description) (*gateways, error) {
	g := &gateways{transport: &http.Transport{MaxIdleConnsPerHost: preparationConnectionCount}, nodes: target.Nodes}
	for _, endpoint := range target.Endpoints {
		client, err := minio.NewCore(strings.TrimPrefix(endpoint, "http://"), &minio.Options{
			Creds: credentials.NewStaticV4(target.AccessKey, target.SecretKey, ""), Region: target.Region, Transport: g.transport, MaxRetries: 1,
		})
		if err != nil {
			return nil, err
		}
		g.clients = append(g.clients, client)
	}
	return g, nil
}

// measureOperation sends a quarter more requests than it measures, so that the heaps have grown before.
func (g *gateways) measureOperation(ctx context.Context, measured operation) error {
	warmUpCount := measured.requestCount / 4
	send, err := measured.prepare(ctx, g, warmUpCount+measured.requestCount)
	if err != nil {
		return err
	}
	if err := g.sendRequests(ctx, measured.connectionCount, 0, warmUpCount, send); err != nil {
		return err
	}
	log.Printf("%s: measuring %d requests on %d connections", measured.name, measured.requestCount, measured.connectionCount)
	firstSeconds, err := harness.SumProcessorSeconds(g.nodes)
	if err != nil {
		return err
	}
	startTime := time.Now()
	if err := g.sendRequests(ctx, measured.connectionCount, warmUpCount, measured.requestCount, send); err != nil {
		return err
	}
	duration := time.Since(startTime)
	lastSeconds, err := harness.SumProcessorSeconds(g.nodes)
	if err != nil {
		return err
	}
	requestCount := float64(measured.requestCount)
	log.Printf("%s: %.0f requests/s, %.0f µs of server CPU each", measured.name, requestCount/duration.Seconds(), 1e6*(lastSeconds-firstSeconds)/requestCount)
	return nil
}

// sendRequests calls send for requestCount indexes from firstIndex on, with the gateways in turn.
func (g *gateways) sendRequests(ctx context.Context, connectionCount, firstIndex, requestCount int, send requestFunc) error {
	var startedCount atomic.Int64
	connections, ctx := errgroup.WithContext(ctx)
	for range connectionCount {
		connections.Go(func() error {
			for {
				index := firstIndex + int(startedCount.Add(1)) - 1
				if index >= firstIndex+requestCount {
					return nil
				}
				if err := send(ctx, g.clients[index%len(g.clients)], index); err != nil {
					return fmt.Errorf("request %d: %w", index, err)
				}
			}
		})
	}
	return connections.Wait()
}

// Package feed measures what a feed with one webhook costs per PUT of the main job, and the latency of its delivery.
// It alternates windows without and with the webhook on one cluster, and exits with status 1 if an event is missing.
package feed

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/bench"
	"github.com/tristore/tristore/internal/bench/result"
	"github.com/tristore/tristore/internal/notification"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/harness"
)

const rule = "<QueueConfiguration><Queue>arn:aws:sqs:::measure</Queue><Event>s3:ObjectCreated:*</Event></QueueConfiguration>"

type options struct {
	harness.RoleOptions
	putRatePerGateway, sizeScale float64
	workload                     string
	roundCount                   int
	warmUp, window               time.Duration
}

// receiver records the time from each object's modification time, which precedes its commit, to its first delivery.
type receiver struct {
	mutex     sync.Mutex
	latencies map[string]time.Duration // By key and sequencer.
}

func (r *receiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var message notification.Message
	if err := json.NewDecoder(request.Body).Decode(&message); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, record := range message.Records {
		identity := record.S3.Object.Key + record.S3.Object.Sequencer
		if eventTime, err := time.Parse(time.RFC3339, record.EventTime); err == nil && r.latencies[identity] == 0 {
			r.latencies[identity] = time.Since(eventTime)
		}
	}
}

// takeLatencies returns those since its last call, in ascending order.
func (r *receiver) takeLatencies() (latencies []time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, latency := range r.latencies {
		latencies = append(latencies, latency.Round(time.Millisecond))
	}
	clear(r.latencies)
	slices.Sort(latencies)
	return latencies
}

// Main parses the flags and runs the measurement.
func Main() {
	var o options
	o.AddFlags(1, 4, 14, 9)
	flag.Float64Var(&o.putRatePerGateway, "rate", 400, "PUT/s per gateway")
	flag.Float64Var(&o.sizeScale, "size-scale", 1, "factor of the object sizes")
	flag.StringVar(&o.workload, "workload", "main", "workload of tristore bench: main or put")
	flag.IntVar(&o.roundCount, "rounds", 2, "pairs of windows without and with the webhook")
	flag.DurationVar(&o.warmUp, "warm-up", 2*time.Second, "duration of the load before each window")
	flag.DurationVar(&o.window, "window", 10*time.Second, "duration of each measured load")
	harness.RunMain(&o.Options, func(ctx context.Context) error {
		o.Settings = map[string]string{"range_write_limit": "4000"}
		return o.RunCluster(ctx, func(c *harness.Cluster) error { return o.measureRounds(ctx, c) })
	})
}

func (o *options) measureRounds(ctx context.Context, c *harness.Cluster) error {
	webhook := &receiver{latencies: map[string]time.Duration{}}
	server := httptest.NewServer(webhook)
	defer server.Close()
	if _, err := adminapi.AddDestination.Call(ctx, c.NewAdminClient(), adminapi.Destination{Name: "measure", WebhookURL: server.URL}); err != nil {
		return err
	}
	for round := range o.roundCount {
		windows := []func(context.Context, *harness.Cluster, *receiver) error{o.measureWithoutFeed, o.measureWithWebhook}
		if round%2 == 1 { // That cancels a drift of the cluster's costs.
			slices.Reverse(windows)
		}
		for _, measure := range windows {
			if err := measure(ctx, c, webhook); err != nil {
				return err
			}
		}
	}
	return nil
}

func putRules(ctx context.Context, c *harness.Cluster, rules string) error {
	return c.ConfigureBucket(ctx, http.MethodPut, "notification", "<NotificationConfiguration>"+rules+"</NotificationConfiguration>")
}

func (o *options) measureWithoutFeed(ctx context.Context, c *harness.Cluster, webhook *receiver) error {
	if err := errors.Join(putRules(ctx, c, ""), c.ConfigureBucket(ctx, http.MethodDelete, "feed", "")); err != nil {
		return err
	}
	_, err := o.measureWindow(ctx, c, webhook, "without a feed")
	return err
}

func (o *options) measureWithWebhook(ctx context.Context, c *harness.Cluster, webhook *receiver) error {
	if err := putRules(ctx, c, rule); err != nil {
		return err
	}
	putCount, err := o.measureWindow(ctx, c, webhook, "with a webhook")
	if err != nil {
		return err
	}
	timing.Sleep(ctx, o.warmUp)
	latencies := webhook.takeLatencies()
	if len(latencies) < max(putCount, 1) {
		return fmt.Errorf("the webhook has %d events, expected at least %d", len(latencies), putCount)
	}
	log.Printf("delivery of %d events: p50 %v, p99 %v, maximum %v", len(latencies), latencies[len(latencies)/2], latencies[len(latencies)*99/100], latencies[len(latencies)-1])
	return nil
}

func (o *options) measureWindow(ctx context.Context, c *harness.Cluster, webhook *receiver, name string) (putCount int, err error) {
	load := harness.Load{Nodes: c.Describe().Nodes, Workload: o.workload, SizeScale: o.sizeScale, HasZipfReads: true}
	load.Step = bench.Step{Rate: o.putRatePerGateway * float64(o.GatewaysPerSite*placement.SiteCount), Duration: o.warmUp}
	if _, err := c.RunLoad(ctx, load); err != nil {
		return 0, err
	}
	timing.Sleep(ctx, o.warmUp)
	webhook.takeLatencies()
	load.Step.Duration = o.window
	var measured *result.Result
	usage, err := c.MeasureUsage(ctx, load.Nodes, func() (err error) {
		measured, err = c.RunLoad(ctx, load)
		return err
	})
	if err != nil {
		return 0, err
	}
	log.Printf("%s: %.0f PUTs, %s", name, harness.CountPuts(measured), usage.FormatProcessorTime("PUT", harness.CountPuts(measured)))
	return int(harness.CountPuts(measured)), nil
}

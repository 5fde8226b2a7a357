// Package overhead measures the CPU time that one feature adds to the main job. Two clusters share the processors and
// receive the same requests at the same time, so that noise affects both alike. The ratio of their CPU times is measured
// before and after one of them enables the feature. It exits with status 1 if a request fails or an event is missing.
package overhead

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/bench"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/harness"
)

const (
	// portOffset separates the ports of the two clusters.
	portOffset = 400
	// deliveryTimeout is the time that a webhook has for the last events of a load.
	deliveryTimeout = 2 * time.Second
)

type options struct {
	devcluster.Options
	feature        string
	putRate        float64
	warmUp, window time.Duration
}

// subject is one of the two clusters.
type subject struct {
	*harness.Cluster
	credentials *aws.Credentials
	webhook     *receiver

	// These describe the last load.
	putCount, microsecondsPerPut float64
}

// Main parses the flags and runs the measurement.
func Main() {
	var o options
	harness.AddFlags(&o.Options, 14, 9)
	flag.StringVar(&o.feature, "feature", "none", "encryption, session, webhook or none")
	flag.Float64Var(&o.putRate, "rate", 1200, "PUT/s of each cluster")
	flag.DurationVar(&o.warmUp, "warm-up", 2*time.Second, "duration of the load before each window")
	flag.DurationVar(&o.window, "window", 8*time.Second, "duration of each measured load")
	o.Settings = map[string]string{"range_write_limit": "4000"}
	harness.RunMain(&o.Options, o.measureOverhead)
}

func (o *options) measureOverhead(ctx context.Context) error {
	enableFeature := features[o.feature]
	if enableFeature == nil {
		return fmt.Errorf("-feature is %q, expected encryption, session, webhook or none", o.feature)
	}
	var subjects [2]subject
	var starts errgroup.Group
	for index := range subjects {
		starts.Go(func() (err error) {
			subjects[index].Cluster, err = o.startCluster(ctx, index)
			return err
		})
	}
	err := starts.Wait()
	for _, s := range subjects {
		if s.Cluster != nil {
			defer s.Close()
		}
	}
	if err != nil {
		return err
	}
	ratioBefore, err := o.measureRatio(ctx, &subjects)
	if err != nil {
		return err
	}
	if err := enableFeature(ctx, &subjects[1]); err != nil {
		return err
	}
	ratioAfter, err := o.measureRatio(ctx, &subjects)
	if err != nil {
		return err
	}
	log.Printf("%s adds %.2f%%", o.feature, 100*(ratioAfter/ratioBefore-1))
	if webhook := subjects[1].webhook; webhook != nil {
		timing.Sleep(ctx, deliveryTimeout)
		return webhook.checkDelivery(int(subjects[1].putCount))
	}
	return nil
}

// startCluster omits the master key if the feature is encryption.
func (o *options) startCluster(ctx context.Context, index int) (*harness.Cluster, error) {
	clusterOptions := o.Options
	clusterOptions.DataDirectory = filepath.Join(o.DataDirectory, fmt.Sprint(index))
	clusterOptions.BasePort += index * portOffset
	if o.feature == "encryption" {
		if err := prepareWithoutMasterKey(clusterOptions); err != nil {
			return nil, err
		}
	}
	return harness.StartWithOptions(ctx, harness.Options{Options: clusterOptions})
}

func prepareWithoutMasterKey(clusterOptions devcluster.Options) error {
	file, err := clusterOptions.BuildConfig()
	if err != nil {
		return err
	}
	if err := os.Mkdir(clusterOptions.DataDirectory, 0o700); err != nil {
		return err
	}
	if err := harness.WriteConfig(clusterOptions.DataDirectory, file); err != nil {
		return err
	}
	if file, err = config.Load(filepath.Join(clusterOptions.DataDirectory, "cluster.toml")); err != nil {
		return err
	}
	if _, err := file.InitializeSecurity(); err != nil {
		return err
	}
	return os.Remove(file.MasterKeyPath())
}

// measureRatio returns the CPU time per PUT of the second subject, divided by that of the first.
func (o *options) measureRatio(ctx context.Context, subjects *[2]subject) (float64, error) {
	for _, duration := range []time.Duration{o.warmUp, o.window} {
		load := harness.Load{Workload: "main", SizeScale: 1, HasZipfReads: true, Seed: 1 + rand.Uint64N(1<<52), Step: bench.Step{Rate: o.putRate, Duration: duration}}
		var loads errgroup.Group
		for index := range subjects {
			loads.Go(func() error { return subjects[index].measureLoad(ctx, load) })
		}
		if err := loads.Wait(); err != nil {
			return 0, err
		}
	}
	log.Printf("%.0f and %.0f µs of CPU per PUT", subjects[0].microsecondsPerPut, subjects[1].microsecondsPerPut)
	return subjects[1].microsecondsPerPut / subjects[0].microsecondsPerPut, nil
}

// measureLoad sends load to one gateway in each site.
func (s *subject) measureLoad(ctx context.Context, load harness.Load) error {
	load.Nodes, load.Credentials = s.Nodes[:placement.SiteCount], s.credentials
	if s.webhook != nil {
		s.webhook.takeLatencies()
	}
	firstSeconds, err := harness.SumProcessorSeconds(s.Nodes)
	if err != nil {
		return err
	}
	measured, err := s.RunLoad(ctx, load)
	if err != nil {
		return err
	}
	lastSeconds, err := harness.SumProcessorSeconds(s.Nodes)
	if err != nil {
		return err
	}
	if errorCounts := measured.Summarize().ErrorCounts; len(errorCounts) > 0 {
		return fmt.Errorf("requests failed: %v", errorCounts)
	}
	s.putCount = harness.CountPuts(measured)
	s.microsecondsPerPut = 1e6 * (lastSeconds - firstSeconds) / s.putCount
	return nil
}

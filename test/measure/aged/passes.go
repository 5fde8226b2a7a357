package aged

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"strings"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/harness"
)

const (
	// The extrapolation has the objects of the target on four cells.
	targetObjectCount, targetStoreCount = 100e9, 36
	passTimeout                         = 15 * time.Minute

	examinedMetric = "tristore_gc_lifecycle_examined_versions_total"
	auditedMetric  = "tristore_gc_audited_keys_total"
)

// measurePasses times a lifecycle pass and an audit over rowCount rows, and then an audit during which every node is killed.
func measurePasses(ctx context.Context, c *harness.Cluster, rowCount, rangeCount int) error {
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	client, err := newS3Client(c)
	if err != nil {
		return err
	}
	if err := errors.Join(loadRows(ctx, c, client, rowCount, rangeCount), c.ChangeSettings(ctx, map[string]string{"collection_interval": "1s"})); err != nil {
		return err
	}
	runAudit := func(ctx context.Context) error {
		report, err := adminapi.Audit.Call(ctx, c.NewAdminClient(), adminapi.Empty{})
		if err == nil && (report.KeyCount != uint64(rowCount)+1 || report.DanglingCount > 0) {
			return fmt.Errorf("the audit found %d keys and %d dangling entries, expected %d and 0", report.KeyCount, report.DanglingCount, rowCount+1)
		}
		return err
	}
	runRule := func(ctx context.Context) error {
		rule := lifecycle.Rule{ID: "old", Status: "Enabled", Expiration: lifecycle.Expiration{Days: 3650}}
		if err := client.SetBucketLifecycle(ctx, bucket, &lifecycle.Configuration{Rules: []lifecycle.Rule{rule}}); err != nil {
			return err
		}
		return waitForMetric(ctx, c, examinedMetric, float64(rowCount))
	}
	for _, measured := range []step{{name: "lifecycle pass", run: runRule}, {name: "admin audit", run: runAudit}} {
		used, err := measureUsage(ctx, c, measured.run)
		if err != nil {
			return fmt.Errorf("%s: %w", measured.name, err)
		}
		storeRate := float64(rowCount) / used.duration.Seconds() / float64(9*len(c.Control.Map().Cells))
		log.Printf("%-16s %6.2f s; %.0f keys/s per store, %.1f µs of CPU per key; %.1f h for 100 billion keys on %d stores",
			measured.name, used.duration.Seconds(), storeRate, 1e6*used.totalSeconds/float64(rowCount), targetObjectCount/targetStoreCount/storeRate/3600, targetStoreCount)
	}
	return measureResumption(ctx, c, runAudit, rowCount)
}

// measureResumption kills every node once an audit has read half of the keys, and repeats the command.
func measureResumption(ctx context.Context, c *harness.Cluster, runAudit func(context.Context) error, rowCount int) error {
	before, err := harness.SumMetrics(ctx, c.Nodes)
	if err != nil {
		return err
	}
	auditContext, cancel := context.WithCancel(ctx)
	go func() { _ = runAudit(auditContext) }() // It is interrupted.
	err = waitForMetric(ctx, c, auditedMetric, before[auditedMetric]+float64(rowCount)/2)
	cancel()
	for _, member := range c.Config.Nodes {
		err = errors.Join(err, c.StopNode(member.Name, syscall.SIGKILL))
	}
	for _, member := range c.Config.Nodes {
		err = errors.Join(err, c.StartNode(member.Name))
	}
	if err != nil {
		return err
	}
	c.Nodes = c.Describe().Nodes // They have new process IDs.
	for err = runAudit(ctx); err != nil && timing.Sleep(ctx, time.Second); {
		err = runAudit(ctx)
	}
	timing.Sleep(ctx, 5*time.Second) // A lifecycle pass would begin after two collection intervals.
	after, metricsErr := harness.SumMetrics(ctx, c.Nodes)
	log.Printf("after a kill of all nodes at half of an audit: %.0f%% of the keys were audited, and %.0f%% examined for lifecycle rules again",
		100*after[auditedMetric]/float64(rowCount), 100*after[examinedMetric]/float64(rowCount))
	return errors.Join(err, metricsErr)
}

func waitForMetric(ctx context.Context, c *harness.Cluster, name string, minimum float64) error {
	for {
		totals, err := harness.SumMetrics(ctx, c.Nodes)
		if err != nil || totals[name] >= minimum {
			return err
		}
		timing.Sleep(ctx, 250*time.Millisecond)
	}
}

// loadRows writes rows of the size of a photo's, which share the record of one object, evenly into rangeCount ranges.
func loadRows(ctx context.Context, c *harness.Cluster, s3Client *minio.Core, rowCount, rangeCount int) error {
	const writerCount = 8192
	startTime := time.Now()
	if err := createRanges(ctx, c, rangeCount); err != nil {
		return fmt.Errorf("create %d ranges: %w", rangeCount, err)
	}
	if _, err := s3Client.Client.PutObject(ctx, bucket, newestKey, strings.NewReader("photo"), 5, minio.PutObjectOptions{ContentType: "image/jpeg"}); err != nil {
		return fmt.Errorf("put key %q: %w", newestKey, err)
	}
	client := index.NewClient(index.ClientConfig{Transport: c.Transport, Source: c.Control})
	defer client.Close()
	bucketID := c.Control.Map().FindBucket(bucket).GetId()
	template, err := client.Get(ctx, index.Key{BucketID: bucketID, Name: newestKey})
	if err != nil {
		return err
	}
	writers, ctx := errgroup.WithContext(ctx)
	for first := range writerCount {
		writers.Go(func() error {
			for number := first; number < rowCount; number += writerCount {
				// The rows of a few ranges are written at a time, so that they share commands.
				name := fmt.Sprintf("%s/u%09d/%016x%016x.jpg", formatBoundary(number*rangeCount/rowCount, rangeCount), number, rand.Uint64(), rand.Uint64())
				if err := putRow(ctx, c, client, index.Key{BucketID: bucketID, Name: name}, template); err != nil {
					return err
				}
			}
			return nil
		})
	}
	defer func() { log.Printf("wrote %d rows in %.0f s", rowCount, time.Since(startTime).Seconds()) }()
	return writers.Wait()
}

func putRow(ctx context.Context, c *harness.Cluster, client *index.Client, key index.Key, template *indexpb.Object) error {
	for {
		row := template.CloneVT()
		row.VersionId = rand.Uint64()
		_, err := client.Put(ctx, key, c.Control.Map().Header.Epoch, row, index.Conditions{})
		if !errors.Is(err, index.ErrOverloaded) || !timing.Sleep(ctx, time.Second) {
			return err
		}
	}
}

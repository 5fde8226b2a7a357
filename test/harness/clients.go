package harness

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/tristore/tristore/internal/bench"
	"github.com/tristore/tristore/internal/bench/result"
	"github.com/tristore/tristore/internal/bench/s3client"
	"github.com/tristore/tristore/internal/bench/workload"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/history"
)

const (
	clientTimeout = 30 * time.Second
	partSize      = 8 << 20
)

// Load is one step of a workload of "tristore bench".
type Load struct {
	// Nodes receive the requests, if they are gateways.
	Nodes     []devcluster.NodeDescription
	Workload  string
	Sizes     workload.Sizes // If set, they replace those of the workload.
	SizeScale float64
	Step      bench.Step
	MaxBytes  int64
	// ContendedShare, if set, replaces that of the workload.
	ContendedShare float64
	// HasZipfReads keeps the read distribution of the workload. Otherwise reads are uniform.
	HasZipfReads bool
	// Endpoints, if set, receive the requests in place of Nodes.
	Endpoints []string
	// Date is that of the keys. The default is the current date.
	Date time.Time
	// Seed, if set, determines the keys, sizes and contents. It must not repeat on a cluster.
	Seed uint64
	// Credentials, if set, replace the root key.
	Credentials *aws.Credentials
}

func (c *Cluster) buildTarget(nodes []devcluster.NodeDescription) bench.Target {
	target := bench.Target{Region: c.Config.Region, Bucket: devcluster.Bucket, AccessKey: c.RootKey.AccessKey, SecretKey: c.RootKey.SecretKey}
	for _, member := range nodes {
		if member.Endpoint != "" {
			target.Endpoints = append(target.Endpoints, member.Endpoint)
		}
	}
	return target
}

// RunLoad runs load, and appends its operations to the history. Calls must not overlap.
func (c *Cluster) RunLoad(ctx context.Context, load Load) (*result.Result, error) {
	specification, err := workload.LookupPreset(load.Workload)
	if err != nil {
		return nil, err
	}
	if load.Sizes != nil {
		specification.Sizes = load.Sizes
	}
	specification.SizeScale = load.SizeScale
	specification.UniformReads = !load.HasZipfReads
	specification.ContendedShare = cmp.Or(load.ContendedShare, specification.ContendedShare)
	specification.Date = load.Date
	target := c.buildTarget(load.Nodes)
	if load.Endpoints != nil {
		target.Endpoints = load.Endpoints
	}
	if load.Credentials != nil {
		target.AccessKey, target.SecretKey, target.SessionToken = load.Credentials.AccessKeyID, load.Credentials.SecretAccessKey, load.Credentials.SessionToken
	}
	return bench.Run(ctx, bench.Config{
		Target: target, Workload: specification, Steps: []bench.Step{load.Step}, MaximumBytes: load.MaxBytes, ClientCount: 1, Seed: load.Seed,
		MaximumConcurrency: 8192, PreloadConcurrency: 64, Timeout: clientTimeout, PartSize: partSize, History: &c.history,
	})
}

// LogLatencies logs the results of small PUTs and GETs from first to end.
func LogLatencies(period string, measured *result.Result, first, end time.Duration) {
	firstSecond, endSecond := int(first/time.Second), min(int((end+time.Second-1)/time.Second), len(measured.Timeline))
	for _, class := range measured.SummarizeStep(measured.NewWindow(firstSecond, endSecond-firstSecond)).Classes {
		if class.Class == result.SmallPut.String() || class.Class == result.SmallGet.String() {
			log.Printf("%s (seconds %d to %d): %s: %d of %d succeeded, p50 %.0f ms, p99 %.0f ms",
				period, firstSecond, endSecond, class.Class, class.SuccessCount, class.OfferedCount, class.P50Milliseconds, class.P99Milliseconds)
		}
	}
}

// CheckReadBack reads every key that was written through nodes, and checks the whole history.
func (c *Cluster) CheckReadBack(ctx context.Context, nodes []devcluster.NodeDescription) error {
	histories, err := history.Read(bytes.NewReader(c.history.Bytes()))
	if err != nil {
		return err
	}
	var section bytes.Buffer
	config := bench.ReadBackConfig{Target: c.buildTarget(nodes), Concurrency: bench.DefaultReadBackConcurrency, Timeout: clientTimeout, RetryTimeout: 10 * time.Second}
	if err := bench.ReadBack(ctx, config, histories, &section); err != nil {
		return err
	}
	readBack, err := history.Read(&section)
	if err != nil {
		return err
	}
	report := history.Check(history.Options{RequireReadBack: true}, append(histories, readBack...)...)
	log.Printf("read back %d of %d keys; %d operations, %d violations", report.ReadBackKeyCount, report.KeyCount, report.OperationCount, report.CountViolations())
	if err := report.Err(); err != nil {
		report.WriteText(os.Stdout)
		return fmt.Errorf("check history: %w", err)
	}
	return nil
}

// SaveHistory writes the operations of RunLoad to the file at path.
func (c *Cluster) SaveHistory(path string) error { return os.WriteFile(path, c.history.Bytes(), 0o600) }

// NewS3Client returns a client of the gateways among nodes. Its requests are not in the history.
func (c *Cluster) NewS3Client(nodes []devcluster.NodeDescription) (*s3client.Client, error) {
	target := c.buildTarget(nodes)
	return s3client.New(s3client.Config{
		Endpoints: target.Endpoints, Region: target.Region, Bucket: target.Bucket, AccessKey: target.AccessKey, SecretKey: target.SecretKey,
		Timeout: clientTimeout, PartSize: partSize,
	})
}

// ListWrittenSizes returns, by key, the size of the last acknowledged PUT in the history.
func (c *Cluster) ListWrittenSizes() (map[string]int64, error) {
	histories, err := history.Read(bytes.NewReader(c.history.Bytes()))
	sizes := map[string]int64{}
	for _, section := range histories {
		for _, operation := range section.Operations {
			if operation.Kind == history.Put && operation.Outcome == history.OK {
				sizes[operation.Key] = operation.Version.Size
			}
		}
	}
	return sizes, err
}

// ListSmallKeys returns the keys of the objects of at most 1 MiB, in random order.
func ListSmallKeys(sizes map[string]int64) (keys []string) {
	for key, size := range sizes {
		if size <= 1<<20 {
			keys = append(keys, key)
		}
	}
	return keys
}

// CountPuts returns the number of acknowledged PUTs of all sizes.
func CountPuts(measured *result.Result) float64 {
	classes := measured.SumSeconds(0, len(measured.Timeline)).Classes
	return float64(classes[result.SmallPut].Outcomes[history.OK] + classes[result.LargePut].Outcomes[history.OK])
}

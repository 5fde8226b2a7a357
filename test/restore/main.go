// Command restore measures a metadata recovery on real processes. It commits index rows without their object
// bytes, destroys every index directory, and times the recovery.
package main

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/harness"
)

const (
	writerCount = 4000
	// userCount is the number of distinct first components of the keys.
	userCount = 100_000_000
)

var (
	entryCount = flag.Int("entries", 1_000_000, "index entries")
	rangeCount = flag.Int("ranges", 36, "index ranges")
)

func main() {
	options := devcluster.Options{}
	harness.AddFlags(&options, 3, 2)
	harness.RunMain(&options, func(ctx context.Context) error {
		return harness.RunCluster(ctx, options, func(c *harness.Cluster) error {
			if err := loadEntries(ctx, c); err != nil {
				return err
			}
			return measureRecovery(ctx, c)
		})
	})
}

func formatUserPrefix(user int) string { return fmt.Sprintf("2027/01/08/u%08d/", user) }

// makeRow returns a row as large, and as hard to compress, as that of a photo.
func makeRow() *indexpb.Object {
	locator := &clusterpb.Locator{ExtentId: cluster.ExtentID(1, rand.Uint64N(1<<20)), Geometry: uint32(erasure.DefaultGeometry(12)),
		StripeBlock: rand.Uint32N(1 << 14), UnitBlockCount: 50, Offset: rand.Uint32N(1 << 20), Length: rand.Uint32N(1 << 18), ChecksumSeed: rand.Uint32()}
	return &indexpb.Object{
		Size: uint64(locator.Length), ModifiedMs: time.Now().UnixMilli(), VersionId: rand.Uint64(), ContentType: "image/jpeg",
		Etag:     binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, rand.Uint64()), rand.Uint64()),
		Locators: []*clusterpb.Locator{locator},
	}
}

func loadEntries(ctx context.Context, c *harness.Cluster) error {
	arguments := []string{"admin", "--config", c.Describe().ConfigPath, "split", devcluster.Bucket}
	for number := 1; number < *rangeCount; number++ {
		arguments = append(arguments, formatUserPrefix(userCount / *rangeCount * number))
	}
	if output, err := exec.CommandContext(ctx, flag.Lookup("executable").Value.String(), arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("split the index: %w: %s", err, output)
	}
	client := index.NewClient(index.ClientConfig{Transport: c.Transport, Source: c.Control, WriterID: rand.Uint64()})
	defer client.Close()
	bucketID := c.Control.Map().FindBucket(devcluster.Bucket).Id
	startTime := time.Now()
	writers, ctx := errgroup.WithContext(ctx)
	for first := range writerCount {
		writers.Go(func() error {
			for number := first; number < *entryCount; number += writerCount {
				key := index.Key{BucketID: bucketID, Name: fmt.Sprintf("%s%016x%016x.jpg", formatUserPrefix(rand.IntN(userCount)), rand.Uint64(), rand.Uint64())}
				putRow(ctx, c, client, key)
			}
			return ctx.Err()
		})
	}
	err := writers.Wait()
	log.Printf("committed %d entries in %.1f s", *entryCount, time.Since(startTime).Seconds())
	return err
}

// putRow retries until the row is committed or ctx ends.
func putRow(ctx context.Context, c *harness.Cluster, client *index.Client, key index.Key) {
	for {
		_, err := client.Put(ctx, key, c.Control.Map().Header.Epoch, makeRow(), index.Conditions{})
		if err == nil || !timing.Sleep(ctx, 100*time.Millisecond) {
			return
		}
	}
}

func measureRecovery(ctx context.Context, c *harness.Cluster) error {
	timing.Sleep(ctx, 10*time.Second)
	if err := destroyIndexDirectories(c); err != nil {
		return err
	}
	credentials, err := pki.LoadCredentials(c.Config.SecurityDirectory, pki.AdminName, pki.AdminNodeID)
	if err != nil {
		return err
	}
	client, err := recovery.NewClient(c.Config.BuildMapNodes(), rpc.Config{Credentials: credentials}, progressLogger{})
	if err != nil {
		return err
	}
	defer client.Close()
	startTime := time.Now()
	report, err := client.Recover(ctx)
	if err != nil {
		return err
	}
	elapsedSeconds := time.Since(startTime).Seconds()
	log.Printf("recovered %+v in %.1f s, which is %.0f rows/s", *report.Index, elapsedSeconds, float64(report.Index.RowCount)/elapsedSeconds)
	return checkKeyCount(ctx, c)
}

type progressLogger struct{}

func (progressLogger) Write(line []byte) (int, error) { return len(line), log.Output(1, string(line)) }

func checkKeyCount(ctx context.Context, c *harness.Cluster) error {
	client := index.NewClient(index.ClientConfig{Transport: c.Transport, Source: c.Control})
	defer client.Close()
	keyCount := 0
	for cursor := []byte(nil); ; {
		keys, nextCursor, err := client.ScanReferences(ctx, cursor, 16384)
		if err != nil {
			return err
		}
		keyCount += len(keys)
		cursor = nextCursor
		if len(cursor) == 0 {
			break
		}
	}
	if keyCount != *entryCount {
		return fmt.Errorf("the recovered index has %d keys, expected %d", keyCount, *entryCount)
	}
	log.Printf("the recovered index has all %d keys", keyCount)
	return nil
}

// destroyIndexDirectories kills all nodes, and starts them with empty index directories.
func destroyIndexDirectories(c *harness.Cluster) (err error) {
	for _, member := range c.Config.Nodes {
		err = errors.Join(err, c.StopNode(member.Name, syscall.SIGKILL))
	}
	for _, member := range c.Config.Nodes {
		err = errors.Join(err, os.RemoveAll(member.IndexDirectory), c.StartNode(member.Name))
	}
	return err
}

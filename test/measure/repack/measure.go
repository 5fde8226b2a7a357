package repack

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/test/harness"
)

const (
	rewrittenBytesMetric = "tristore_gc_rewritten_bytes_total"
	writtenBytesMetric   = `tristore_drive_bytes_total{class="repack",direction="write"}`
	processorMetric      = "process_cpu_seconds_total"
	clientLabels         = `{class="client",origin="client"}`
)

// logSpace counts the allocated blocks of everything on the data drives.
func (s *scenario) logSpace(ctx context.Context) error {
	const statBlockSize = 512
	var objectBytes, driveBytes int64
	bytesByKind := map[string]int64{}
	for _, size := range s.objectSizes {
		objectBytes += size
	}
	status, err := s.Control.GetStatus(ctx)
	for _, member := range s.nodes {
		for _, directory := range member.Drives {
			err = errors.Join(err, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
				if err == nil { // A file may be deleted meanwhile.
					fileBytes := info.Sys().(*syscall.Stat_t).Blocks * statBlockSize
					driveBytes += fileBytes
					bytesByKind[classifyFile(path)] += fileBytes
				}
				return nil
			}))
		}
	}
	log.Printf("%d objects of %.0f MB take %.3f bytes per byte in %d extents", len(s.objectSizes), float64(objectBytes)/1e6,
		float64(driveBytes)/float64(objectBytes), harness.CountExtents(status.GetGroups(), cluster.IsSealedData))
	log.Printf("bytes on the drives for %d object bytes: %v", objectBytes, bytesByKind)
	return err
}

// classifyFile names the kind of a file on a data drive.
func classifyFile(path string) string {
	var extentID uint64
	var slot int
	if _, err := fmt.Sscanf(filepath.Base(path), "%x.%d", &extentID, &slot); err != nil {
		return "other files"
	}
	if cluster.IsRecoveryExtent(extentID) {
		return "recovery extents"
	}
	return "object extents"
}

// measureReads reads objects for their first time at hard-disk speed: a few at once, and then enough to saturate the drives.
func (s *scenario) measureReads(ctx context.Context) error {
	keyCount := min(len(s.objectSizes)/10, 1000) // There are three measurements of three times as many.
	return errors.Join(s.SetDiskSpeed(ctx, s.nodes, drivefs.HardDiskSpeed()), s.readObjects(ctx, keyCount, 4),
		s.readObjects(ctx, 2*keyCount, 2*len(s.Control.Map().Drives)), s.SetDiskSpeed(ctx, s.nodes, drivefs.Speed{}))
}

func (s *scenario) readObjects(ctx context.Context, keyCount, concurrency int) error {
	if keyCount == 0 || keyCount > len(s.readKeys) {
		return fmt.Errorf("%d unread objects of at most 1 MiB are too few to measure reads", len(s.readKeys))
	}
	client, err := s.NewS3Client(s.nodes)
	if err != nil {
		return err
	}
	defer client.Close()
	keys, latencies, objectBytes := s.readKeys[:keyCount], make([]time.Duration, keyCount), 0.0
	s.readKeys = s.readKeys[keyCount:]
	used, duration, err := harness.MeasureMetrics(ctx, s.nodes, func() error {
		var reads errgroup.Group
		reads.SetLimit(concurrency)
		for index, key := range keys {
			objectBytes += float64(s.objectSizes[key])
			reads.Go(func() error {
				start := time.Now()
				if response := client.Get(key); response.Outcome != history.OK {
					return errors.Join(fmt.Errorf("GET %s has the outcome %v", key, response.Outcome), response.Err)
				}
				latencies[index] = time.Since(start)
				return nil
			})
		}
		return reads.Wait()
	})
	slices.Sort(latencies)
	log.Printf("%d GETs, %d at once: %.0f per second, p50 %d ms, p99 %d ms, %.2f drive reads per GET, %.2f bytes read per byte",
		keyCount, concurrency, float64(keyCount)/duration.Seconds(), latencies[keyCount/2].Milliseconds(), latencies[keyCount*99/100].Milliseconds(),
		used["tristore_extent_shard_reads_total"+clientLabels]/float64(keyCount), used["tristore_extent_shard_read_bytes_total"+clientLabels]/objectBytes)
	return err
}

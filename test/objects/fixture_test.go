package objects

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/maintenance/audit"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/harness"
)

type hook func(ctx context.Context, nodeIndex int, point fault.Point)

type fixture struct {
	*testcluster.Cluster
	t    *testing.T
	hook atomic.Pointer[hook]
	// isLossLogged is set once a node has logged that data is unrecoverable.
	isLossLogged atomic.Bool
	// periodChangesMs has the time of setErasurePeriod for each spare extent that the former period has backdated by 15 minutes.
	periodChangesMs map[uint64]int64
	// erasedWrappedKeys are those of the object of putErasedAndKeptObjects.
	erasedWrappedKeys []string
}

// Write receives the nodes' log records.
func (f *fixture) Write(record []byte) (int, error) {
	if bytes.Contains(record, []byte("unrecoverable")) {
		f.isLossLogged.Store(true)
	}
	return f.t.Output().Write(record)
}

// runWithCluster runs test on a cluster that collects within seconds. overrides are NAME=VALUE settings.
func runWithCluster(t *testing.T, test func(t *testing.T, f *fixture), overrides ...string) {
	runWithDrives(t, 1, test, overrides...)
}

func runWithDrives(t *testing.T, drivesPerNode int, test func(t *testing.T, f *fixture), overrides ...string) {
	t.Parallel()
	settings := map[string]string{
		"extent_max_age": "10s", "epoch_interval": "2s", "collection_interval": "2s", "quarantine_period": "2s",
		"writer_lease": "6s", "audit_period": "1m",
	}
	for _, override := range overrides {
		name, value, _ := strings.Cut(override, "=")
		settings[name] = value
	}
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t}
		f.Cluster = testcluster.New(t, testcluster.Options{
			Seed: 1, DrivesPerNode: drivesPerNode, SiteRTT: 20 * time.Millisecond, Settings: settings, Log: f, LogLevel: slog.LevelError,
			Hook: func(ctx context.Context, nodeIndex int, point fault.Point) {
				if current := f.hook.Load(); current != nil {
					(*current)(ctx, nodeIndex, point)
				}
			},
		})
		test(t, f)
	})
}

func (f *fixture) setHook(current hook) { f.hook.Store(&current) }

// pauseAt blocks the first goroutine that reaches point. It returns the index of that node on
// reached, and continues the goroutine when resume is called.
func (f *fixture) pauseAt(point fault.Point) (reached <-chan int, resume func()) {
	nodeIndexes, resumed := make(chan int, 1), make(chan struct{})
	var isUsed atomic.Bool
	f.setHook(func(ctx context.Context, nodeIndex int, current fault.Point) {
		if current == point && !isUsed.Swap(true) {
			nodeIndexes <- nodeIndex
			select {
			case <-resumed:
			case <-ctx.Done():
			}
		}
	})
	return nodeIndexes, sync.OnceFunc(func() { close(resumed) })
}

type body struct{ io.Reader }

func (body) Finish() (checksum.Value, error) { return checksum.Value{}, nil }

func generateBytes(seed uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(data)
	return data
}

func newContent(data []byte) object.Content {
	return object.Content{Body: body{bytes.NewReader(data)}, Size: int64(len(data))}
}

func (f *fixture) store() *object.Store { return f.Node(0).Store }

func (f *fixture) toAddress(key string) object.Address {
	return object.Address{BucketID: f.BucketID, Key: key}
}

func (f *fixture) putThrough(store *object.Store, key string, data []byte) error {
	_, err := store.Put(f.t.Context(), f.toAddress(key), newContent(data), object.Metadata{}, object.Conditions{})
	return err
}

func (f *fixture) putObject(key string, data []byte) {
	f.t.Helper()
	requireError(f.t, f.putThrough(f.store(), key, data), nil)
}

func (f *fixture) deleteObject(key string) {
	f.t.Helper()
	requireError(f.t, f.store().Delete(f.t.Context(), f.toAddress(key), object.Conditions{}), nil)
}

func (f *fixture) getObject(key string) *object.Object {
	f.t.Helper()
	current, err := f.store().Get(f.t.Context(), f.toAddress(key))
	requireError(f.t, err, nil)
	return current
}

// requireContent reads through a gateway that has not cached the object's records.
func (f *fixture) requireContent(gatewayIndex int, key string, expected []byte) {
	f.t.Helper()
	var actual bytes.Buffer
	requireError(f.t, f.Node(gatewayIndex).Store.WriteRange(f.t.Context(), &actual, f.getObject(key), 0, int64(len(expected))), nil)
	if size := f.getObject(key).Size; size != int64(len(expected)) || !bytes.Equal(actual.Bytes(), expected) {
		f.t.Fatalf("key %q has other content of %d bytes, expected %d bytes", key, size, len(expected))
	}
}

func (f *fixture) requireAbsent(key string) {
	f.t.Helper()
	_, err := f.store().Get(f.t.Context(), f.toAddress(key))
	requireError(f.t, err, object.ErrNoSuchKey)
}

func (f *fixture) getFirstLocator(key string) *clusterpb.Locator {
	f.t.Helper()
	row, err := f.Node(0).Index.Get(f.t.Context(), index.Key{BucketID: f.BucketID, Name: key})
	requireError(f.t, err, nil)
	return row.Locators[0]
}

func (f *fixture) listExtents() (rows []*clusterpb.Extent) {
	f.t.Helper()
	var query cluster.ExtentQuery
	for groupID := range f.Node(0).Control.Map().Groups {
		query.GroupIDs = append(query.GroupIDs, groupID)
	}
	requireError(f.t, cluster.VisitExtents(f.t.Context(), f.Node(0).Control, query, func(row *clusterpb.Extent) error {
		if !cluster.IsRecoveryExtent(row.Id) {
			rows = append(rows, row)
		}
		return nil
	}), nil)
	return rows
}

func (f *fixture) waitUntilDeleted(extentID uint64) {
	f.t.Helper()
	f.WaitUntil(func() error {
		if row, err := f.Node(0).Control.GetExtent(f.t.Context(), extentID); !errors.Is(err, cluster.ErrExtentNotFound) {
			return errors.Join(fmt.Errorf("extent still exists: %v", row), err)
		}
		return nil
	})
}

// waitUntilCollected waits until every extent that exists now is deleted, or sealed and measured.
func (f *fixture) waitUntilCollected() {
	f.t.Helper()
	epoch, startMs := f.Node(0).Control.Map().Header.Epoch+1, time.Now().UnixMilli()
	f.WaitUntil(func() error {
		for _, row := range f.listExtents() {
			if row.Epoch <= epoch && (row.State != clusterpb.Extent_SEALED || row.MeasuredMs < startMs) {
				return fmt.Errorf("extent is not collected: %v", row)
			}
		}
		return nil
	})
	f.WaitUntil(f.checkShardFilesHaveRows) // Shard files are deleted after their row.
}

func (f *fixture) checkShardFilesHaveRows() error {
	files := f.listShardFiles()
	for _, row := range f.listExtents() {
		prefix, _, _ := strings.Cut(drive.ShardFilePath(row.Id, 0), ".")
		files = slices.DeleteFunc(files, func(file drivefs.Entry) bool { return strings.HasPrefix(file.Name, prefix) })
	}
	if len(files) > 0 {
		return fmt.Errorf("shard file %s has no extent row", files[0].Name)
	}
	return nil
}

func (f *fixture) listShardFiles() (files []drivefs.Entry) {
	for _, nodeIndex := range f.ListNodes() {
		for _, filesystem := range f.Disks(nodeIndex).Drives {
			for _, file := range filesystem.ListFiles() {
				if strings.HasPrefix(file.Name, "shards/") && !harness.IsRecoveryFile(file.Name) {
					files = append(files, file)
				}
			}
		}
	}
	return files
}

func (f *fixture) countShardBytes() (total int64) {
	for _, file := range f.listShardFiles() {
		total += file.Size
	}
	return total
}

func (f *fixture) waitUntilDrivesAreEmpty() {
	f.t.Helper()
	f.WaitUntil(func() error {
		if total := f.countShardBytes(); total > 0 {
			return fmt.Errorf("the drives hold %d bytes of shard files", total)
		}
		return nil
	})
}

func (f *fixture) audit() audit.Report {
	f.t.Helper()
	report, err := audit.Run(f.t.Context(), f.Node(0).Index, f.Node(0).Control, nil, nil)
	requireError(f.t, err, nil)
	return report
}

func (f *fixture) requireNoDanglingEntry() {
	f.t.Helper()
	if report := f.audit(); report.DanglingCount > 0 {
		f.t.Fatalf("dangling entries: %+v", report.Dangling)
	}
}

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

package replication_test

import (
	"errors"
	"io"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/replicationtest"
)

const databaseDirectory = replicationtest.Directory + "/database"

func TestWriteErrorFailsStoreAndNotProcess(t *testing.T) {
	for name, isFailing := range map[string]func(errorfs.Op) bool{
		"WAL write": func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".log") },
		"WAL sync": func(op errorfs.Op) bool {
			return op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log")
		},
		"MANIFEST write": func(op errorfs.Op) bool {
			return op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "MANIFEST")
		},
		"table write":   func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") },
		"file creation": func(op errorfs.Op) bool { return op.Kind == errorfs.OpCreate },
	} {
		t.Run(name, func(t *testing.T) {
			var isArmed atomic.Bool
			configure := func(nodeID uint32, config *replication.Config) {
				config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if nodeID == 1 && isArmed.Load() && isFailing(op) {
						return syscall.ENOSPC
					}
					return nil
				}))
			}
			runCluster(t, clusterOptions{configure: configure}, func(t *testing.T, c *testCluster) {
				isArmed.Store(true)
				c.putMany("key", 10, 100_000)
				<-c.Host(1).Failed()
				requireErrorIs(t, c.Host(1).Err(), syscall.ENOSPC)
				storeID := c.Host(1).StoreID()
				c.Stop(1)
				isArmed.Store(false)
				c.Start(1)
				requireEqual(t, "store ID", c.Host(1).StoreID(), storeID)
				c.requireConvergence(rootGroupID)
			})
		})
	}
}

func TestFailedSyncIsNotAcknowledged(t *testing.T) {
	var isArmed atomic.Bool
	configure := func(nodeID uint32, config *replication.Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if nodeID == 5 && isArmed.Load() && op.Kind == errorfs.OpFileSyncData {
				return syscall.EIO
			}
			return nil
		}))
	}
	runCluster(t, clusterOptions{configure: configure}, func(t *testing.T, c *testCluster) {
		c.Crash(6, 7, 8, 9)
		isArmed.Store(true)
		_, err := c.Host(1).Propose(t.Context(), rootGroupID, []byte("key=a"))
		requireErrorIs(t, err, replication.ErrOutcomeUnknown)
	})
}

func TestDeletedDirectoryFailsStoreAndIsReplaced(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.put("key", "a")
		requireNoError(t, c.Disk(1).RemoveAll(replicationtest.Directory))
		requireWithin(t, time.Second, func() { <-c.Host(1).Failed() })
		c.Stop(1)
		c.Start(1)
		c.requireConvergence(rootGroupID)
		c.requireValue("key", "a")
	})
}

// flipBit damages every file whose name contains part at percent of its length.
func flipBit(t *testing.T, disk *vfs.MemFS, part string, percent int) {
	names, err := disk.List(databaseDirectory)
	requireNoError(t, err)
	for _, name := range names {
		if !strings.Contains(name, part) {
			continue
		}
		file, err := disk.OpenReadWrite(databaseDirectory+"/"+name, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		contents, err := io.ReadAll(file)
		requireNoError(t, err)
		if offset := len(contents) * percent / 100; offset > 0 {
			_, err = file.WriteAt([]byte{contents[offset] ^ 1}, int64(offset))
		}
		requireNoError(t, errors.Join(err, file.Sync(), file.Close()))
	}
}

func TestCorruptStoreIsQuarantinedAndReplaced(t *testing.T) {
	for suffix, rowCount := range map[string]int{".log": 4, ".sst": 40} {
		t.Run(suffix, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
				storeID := c.Host(5).StoreID()
				c.putMany("key", rowCount, 20_000)
				c.Stop(5)
				flipBit(t, c.Disk(5), suffix, 2)
				c.WaitUntil("the damage is found", func() bool {
					c.Stop(5)
					c.Start(5)
					time.Sleep(time.Second)
					_, _ = c.Host(c.WaitForLeader(rootGroupID)).CheckConsistency(t.Context(), rootGroupID)
					return c.Host(5).StoreID() != storeID
				})
				_, err := c.Disk(5).Stat(replicationtest.Directory + "/corrupt")
				requireNoError(t, err)
				c.requireConvergence(rootGroupID)
			})
		})
	}
}

// Pebble drops a damaged edit of its MANIFEST, and so a table, and then replays the later writes of the WAL.
func TestStoreWithDamagedManifestServesNoStaleRow(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		// The last flush must not be followed by a compaction, whose deleted inputs would show the loss.
		for _, value := range []string{"oldest", "old", "new"} {
			c.put("key", value)
			c.requireConvergence(rootGroupID)
			c.Stop(5)
			c.Start(5) // Flushes the WAL.
		}
		c.putMany("filler", 10, 20_000) // Truncates the log, whose gap would show the loss.
		c.requireConvergence(rootGroupID)
		c.Stop(5)
		flipBit(t, c.Disk(5), "MANIFEST-", 95)
		c.Start(5)
		c.moveLeader(rootGroupID, 5)
		c.requireValue("key", "new")
	})
}

func TestStoreWithLostOrGarbledFileRecoversUnaided(t *testing.T) {
	replaceContents := func(contents string) func(*vfs.MemFS, string) error {
		return func(disk *vfs.MemFS, path string) error {
			file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			_, err = file.Write([]byte(contents))
			return errors.Join(err, file.Close())
		}
	}
	damages := map[string]func(*vfs.MemFS, string) error{
		"removed": (*vfs.MemFS).Remove, "emptied": replaceContents(""), "garbled": replaceContents(strings.Repeat("garbage\n", 100)),
	}
	for _, pattern := range []string{"MANIFEST-*", "marker.manifest.*", "marker.format-version.*", "marker.*", "OPTIONS-*", "*.sst", "*.log"} {
		for name, damage := range damages {
			if strings.HasPrefix(pattern, "marker.") && name != "removed" {
				continue // A marker has only a name.
			}
			t.Run(pattern+" "+name, func(t *testing.T) {
				runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
					c.put("flushed", "a")
					c.Stop(5)
					c.Start(5) // Flushes the WAL.
					c.put("logged", "b")
					c.split(rootGroupID, makeChild(2, "m", 0)) // The WAL then holds a whole replica.
					c.requireConvergence(rootGroupID, 2)
					c.Stop(5)
					names, err := c.Disk(5).List(databaseDirectory)
					requireNoError(t, err)
					names = slices.DeleteFunc(names, func(name string) bool { isMatch, _ := path.Match(pattern, name); return !isMatch })
					requireEqual(t, "a file matches", len(names) > 0, true)
					for _, name := range names {
						requireNoError(t, damage(c.Disk(5), databaseDirectory+"/"+name))
					}
					c.Start(5)
					c.requireConvergence(rootGroupID)
					c.moveLeader(rootGroupID, 5)
					c.requireValue("flushed", "a")
					c.requireValue("logged", "b")
				})
			})
		}
	}
}

// Pebble takes damage late in its WAL for a torn write, and silently drops the synced writes after it.
func TestUndetectedWALDamageIsRepairedAsRollback(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		storeID := c.Host(5).StoreID()
		c.putMany("key", 10, 500)
		c.Crash(listSiteNodes(2)...) // With six other voters, the store would be replaced.
		c.Stop(5)
		flipBit(t, c.Disk(5), ".log", 50)
		c.Start(5)
		c.requireConvergence(rootGroupID)
		requireEqual(t, "store ID", c.Host(5).StoreID(), storeID)
		requireEqual(t, "regressed log count", c.sumMetric("regressed_logs_total"), 1)
	})
}

func TestStoreOfAnotherNodeIsRefused(t *testing.T) {
	runCluster(t, clusterOptions{skipBootstrap: true}, func(t *testing.T, c *testCluster) {
		_, err := replication.Open(replication.Config{Transport: c.Transport(2), FS: c.CopyDisk(1), Directory: replicationtest.Directory})
		if err == nil || !strings.Contains(err.Error(), "belongs to node 1") {
			t.Fatalf("error %v, expected it to name the store's node", err)
		}
	})
}

func TestStalledDiskOfLeaderCausesFailover(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		resume := c.pauseAt(replication.PointLogBeforeSync, 1)
		requireWithin(t, 1500*time.Millisecond, func() { c.put("key", "a") })
		c.WaitUntil("the stalled store counts as dead", func() bool { return !c.Host(2).ListPeers()[0].IsLive })
		resume()
		c.requireConvergence(rootGroupID)
	})
}

func TestStoreInItsReserveReportsLowSpaceAndRefusesSnapshots(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 10}, func(t *testing.T, c *testCluster) {
		for _, nodeID := range []uint32{1, 10} {
			c.Disk(nodeID).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 1 << 30})
		}
		c.WaitUntil("space is low", func() bool { return c.Host(1).IsSpaceLow() && c.Host(10).IsSpaceLow() })
		c.put("key", "the reserve still accepts commands")
		c.setDesiredVoters(1, 2, 3, 10, 5, 6, 7, 8, 9)
		time.Sleep(4 * time.Second)
		requireEqual(t, "replica count", len(c.Host(10).ListReplicas()), 0)
		c.Disk(10).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 3 << 30})
		c.requireConvergence(rootGroupID)
	})
}

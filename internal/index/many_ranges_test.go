package index_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/test/knownissue"
)

// listNumberedNames returns the names with the numbers first, first+step and so on, below end.
func listNumberedNames(first, end, step int) (names []string) {
	for number := first; number < end; number += step {
		names = append(names, fmt.Sprintf("%05d", number))
	}
	return names
}

func (f *fixture) enableVersioning(client *index.Client, version uint64) {
	f.t.Helper()
	f.expectSuccess(client.ConfigureBucket(f.ctx, &clusterpb.Bucket{Id: bucketID, Versioning: clusterpb.Versioning_VERSIONING_ENABLED, ConfigurationVersion: version}))
}

// With 32 ranges at a time, each pass over the ranges would take more than 40 round trips.
func TestRoundTripsDoNotGrowWithTheRanges(t *testing.T) {
	const rangeCount, roundTrip = 1000, 20 * time.Millisecond
	runFixture(t, indextest.Options{SiteRoundTrip: roundTrip, Configure: useFastStore}, func(f *fixture) {
		staleClient, _ := f.NewClient(nil)
		f.split(listNumberedNames(0, rangeCount, 25)...)
		f.enableVersioning(staleClient, 1)
		f.split(listNumberedNames(0, rangeCount, 1)...)
		f.createUpload("z", "upload")
		time.Sleep(time.Second)
		// An election is no round trip of a call. TestEveryRangeHasALeaderOneSecondAfterASplit has the limit for it.
		for deadline := time.Now().Add(3 * time.Second); f.countLedRanges() <= rangeCount && time.Now().Before(deadline); {
			time.Sleep(100 * time.Millisecond)
		}
		expectRoundTrips := func(description string, maxCount time.Duration, call func()) {
			startTime := time.Now()
			call()
			t.Log(description, "took", time.Since(startTime))
			if elapsed := time.Since(startTime); elapsed > maxCount*roundTrip {
				t.Errorf("%s took %v of virtual time, expected at most %v", description, elapsed, maxCount*roundTrip)
			}
		}
		for _, client := range []*index.Client{f.newClient(), staleClient} {
			expectRoundTrips("ListUploads", 30, func() {
				uploads, isTruncated, err := client.ListUploads(f.ctx, index.ListQuery{BucketID: bucketID, Limit: 10}, nil)
				if err != nil || isTruncated || len(uploads) != 1 {
					t.Errorf("ListUploads returned %v, %t and %v, expected one upload", uploads, isTruncated, err)
				}
			})
		}
		expectRoundTrips("ConfigureBucket", 20, func() { f.enableVersioning(f.newClient(), 2) })
		expectRoundTrips("DeleteBucket", 60, func() {
			_, err := f.newClient().DeleteBucket(f.ctx, bucketID)
			f.expectSuccess(err)
		})
	})
}

func (f *fixture) countLedRanges() int {
	groupIDs := map[uint64]bool{}
	for _, nodeID := range f.ListNodeIDs() {
		for _, status := range f.Server(nodeID).Host().ListReplicas() {
			if status.IsLeader {
				groupIDs[status.Descriptor.GroupId] = true
			}
		}
	}
	return len(groupIDs)
}

func TestEveryRangeHasALeaderOneSecondAfterASplit(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `\b[1-9] ranges have no leader`, IsIntermittent: true})
	const rangeCount = 1000
	runFixture(t, indextest.Options{SiteRoundTrip: 20 * time.Millisecond, Configure: useFastStore}, func(f *fixture) {
		f.split(listNumberedNames(0, rangeCount, 25)...)
		f.split(listNumberedNames(0, rangeCount, 1)...)
		time.Sleep(time.Second)
		if leaderlessCount := rangeCount + 1 - f.countLedRanges(); leaderlessCount > 0 {
			t.Errorf("%d ranges have no leader one second after the split", leaderlessCount)
		}
	})
}

func (f *fixture) newClient() *index.Client {
	client, _ := f.NewClient(nil)
	return client
}

func TestSpanCallsCoverEveryRangeDuringSplitsMovesAndFailovers(t *testing.T) {
	const nameCount = 1000
	runFixture(t, indextest.Options{CellCount: 2, SiteRoundTrip: 20 * time.Millisecond, Configure: useFastStore}, func(f *fixture) {
		f.split(listNumberedNames(0, nameCount, 10)...)
		// Keys at, just before and just after present and future boundaries, between long runs of empty ranges.
		names := []string{"00300", "00304x", "00305", "00305x", "00640", "00641", "00649", "00650", "00815", "00999"}
		for _, name := range names {
			f.put(name, 1)
		}
		var isDone atomic.Bool
		var faults sync.WaitGroup
		defer faults.Wait()
		faults.Go(func() {
			defer isDone.Store(true)
			for i, start := range []int{805, 305, 605, 105} {
				if err := f.client.Split(f.ctx, makeKeys(listNumberedNames(start, start+100, 5)...)); err != nil {
					t.Error(err)
				}
				route, err := f.client.Locate(f.ctx, makeKey(fmt.Sprintf("%05d", start+100)))
				if moveErr := f.client.Move(f.ctx, makeKey(fmt.Sprintf("%05d", start)), 2); err != nil || moveErr != nil {
					t.Error(err, moveErr)
					return
				}
				if i%2 == 0 {
					f.Crash(route.LeaderNodeId)
					time.Sleep(time.Second)
					f.Start(route.LeaderNodeId)
				}
			}
		})
		listingClient := f.newClient()
		for version := uint64(1); !isDone.Load(); version++ {
			listed, err := listAll(f.ctx, listingClient, index.ListQuery{BucketID: bucketID, Limit: 3 + int(version%2)*100})
			f.expectSuccess(err)
			expectEqual(f, "listing", listed, names)
			f.enableVersioning(f.newClient(), version)
			for _, name := range names {
				if read, err := f.client.ReadVersion(f.ctx, makeKey(name), nil, nil); err != nil || read.ConfigurationVersion != version {
					t.Fatalf("key %q has configuration version %d and error %v, expected version %d", name, read.ConfigurationVersion, err, version)
				}
			}
		}
	})
}

func TestConfigurationReachesRangesThatTheRouteCacheLacks(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		staleClient := f.newClient()
		f.split(listNumberedNames(0, 40, 10)...)
		f.enableVersioning(staleClient, 1)
		names := listNumberedNames(0, 40, 1)
		f.split(names...)
		f.enableVersioning(staleClient, 2)
		for _, name := range names {
			f.put(name, 1)
			if read, err := f.client.ReadVersion(f.ctx, makeKey(name), nil, nil); err != nil || read.ConfigurationVersion != 2 {
				t.Errorf("key %q has configuration version %d and error %v, expected version 2", name, read.ConfigurationVersion, err)
			}
		}
	})
}

func TestListRangesIncludesRangesWithoutALeader(t *testing.T) {
	runFixture(t, indextest.Options{CellCount: 2}, func(f *fixture) {
		f.split("b", "c", "d")
		f.moveToCell("c", 2)
		nodeIDs := f.locate("c").NodeIds
		time.Sleep(5 * time.Second)
		f.Crash(nodeIDs[1:]...)
		time.Sleep(5 * time.Second)
		ranges := f.listRanges()
		if len(ranges) != 4 || !slices.Equal(ranges[2].Route.NodeIds, nodeIDs) {
			t.Errorf("the ranges are %v, expected 4, the third on nodes %v", ranges, nodeIDs)
		}
	})
}

// The ranges with entries are first reached by probes, whose limit is 1.
func TestListingsAfterManyEmptyRangesHaveEveryEntry(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.split(listNumberedNames(0, 200, 1)...)
		f.enableVersioning(f.client, 1)
		names := []string{"00100/a", "00100/a", "00100/b", "00101", "00180/a", "00180/a", "00181/a"}
		for i, name := range names {
			f.put(name, uint64(i+1))
			f.createUpload(name, fmt.Sprint("upload", i))
		}
		for delimiter, expected := range map[string][]string{"": names, "/": {"00100/", "00101", "00180/", "00181/"}} {
			query := index.ListQuery{BucketID: bucketID, Delimiter: delimiter, Limit: 10}
			objectNames, err := listAll(f.ctx, f.newClient(), query)
			f.expectSuccess(err)
			expectEqual(f, "objects", objectNames, slices.Compact(slices.Clone(expected)))
			versions, _, err := f.newClient().ListVersions(f.ctx, index.VersionQuery{ListQuery: query})
			f.expectSuccess(err)
			uploads, _, err := f.newClient().ListUploads(f.ctx, query, nil)
			f.expectSuccess(err)
			var versionNames, uploadNames []string
			for _, version := range versions {
				versionNames = append(versionNames, version.Key)
			}
			for _, upload := range uploads {
				uploadNames = append(uploadNames, upload.Key)
			}
			expectEqual(f, "versions", versionNames, expected)
			expectEqual(f, "uploads", uploadNames, expected)
		}
	})
}

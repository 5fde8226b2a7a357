package index_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/index/rangestate"
)

// makeRandomName draws from an alphabet that has the delimiter and the bytes that need escaping.
func makeRandomName(random *rand.Rand, minLength, maxLength int) string {
	const alphabet = "\x00\x01/ab\xff"
	name := make([]byte, minLength+random.IntN(maxLength-minLength+1))
	for i := range name {
		name[i] = alphabet[random.IntN(len(alphabet))]
	}
	return string(name)
}

// listModel is the reference implementation of a listing. A common prefix has no suffixes.
func listModel(sortedNames []string, query index.ListQuery, suffixes ...string) []string {
	var entries []string
	for _, name := range sortedNames {
		rest, hasPrefix := strings.CutPrefix(name, query.Prefix)
		nameSuffixes := suffixes
		if before, _, found := strings.Cut(rest, query.Delimiter); found && query.Delimiter != "" {
			name, nameSuffixes = query.Prefix+before+query.Delimiter, []string{""}
		}
		for _, suffix := range nameSuffixes {
			if hasPrefix && name > query.After {
				entries = append(entries, name+suffix)
			}
		}
	}
	return slices.Compact(entries)
}

func (f *fixture) listAllUploads(query index.ListQuery) []string {
	var entries []string
	var afterUploadID []byte
	for {
		uploads, truncated, err := f.client.ListUploads(f.ctx, query, afterUploadID)
		f.expectSuccess(err)
		for _, upload := range uploads {
			query.After, afterUploadID = upload.Key, upload.Upload.GetUploadId()
			entries = append(entries, upload.Key+string(afterUploadID))
		}
		if !truncated {
			return entries
		}
	}
}

func TestListingsMatchTheModelAcrossRanges(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		random := rand.New(rand.NewPCG(1, 2))
		var names []string
		for range 60 {
			names = append(names, makeRandomName(random, 1, 4))
		}
		slices.Sort(names)
		names = slices.Compact(names)
		for _, name := range names {
			f.put(name, 1)
			f.createUploadWithParts(name, "#1", 2)
			f.createUpload(name, "#2")
		}
		for _, otherBucketID := range []uint64{bucketID - 1, bucketID + 1} {
			_, err := f.client.Put(f.ctx, index.Key{BucketID: otherBucketID, Name: "a"}, epoch, makeObject(1), index.Conditions{})
			f.expectSuccess(err)
		}
		for i := range 120 {
			if i%8 == 7 {
				f.split(makeRandomName(random, 0, 4))
			}
			query := index.ListQuery{
				BucketID: bucketID, Prefix: makeRandomName(random, 0, 1), Delimiter: []string{"", "/", "/", "\xff", "a/"}[random.IntN(5)], Limit: 1 + random.IntN(20),
			}
			if random.IntN(2) == 0 {
				query.After = makeRandomName(random, 1, 3)
			}
			actual, err := listAll(f.ctx, f.client, query)
			f.expectSuccess(err)
			expectEqual(f, fmt.Sprintf("objects of %#v", query), actual, listModel(names, query, ""))
			expectEqual(f, fmt.Sprintf("uploads of %#v", query), f.listAllUploads(query), listModel(names, query, "#1", "#2"))
		}
	})
}

func TestScanReferencesReturnsAllRowsOfEachKeyOnce(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		var expected []string
		for i := range uint64(30) {
			name := fmt.Sprintf("%02d", i)
			var extentIDs []uint64
			uploadCount := 0
			if i < 8 || i%3 == 0 {
				f.put(name, i+1)
				extentIDs = append(extentIDs, i+1)
			}
			if i >= 8 || i%3 == 0 {
				f.createUploadWithParts(name, "u", 100+i, 200+i)
				extentIDs, uploadCount = append(extentIDs, 100+i, 200+i), 1
			}
			expected = append(expected, fmt.Sprint(bucketID, name, extentIDs, uploadCount))
		}
		f.split("05", "20", "99")
		for _, limit := range []int{1, 2, 100} {
			var actual []string
			for cursor, isFirst := []byte(nil), true; isFirst || cursor != nil; isFirst = false {
				var keys []*indexpb.KeyReferences
				var err error
				keys, cursor, err = f.client.ScanReferences(f.ctx, cursor, limit)
				f.expectSuccess(err)
				for _, key := range keys {
					actual = append(actual, fmt.Sprint(key.BucketId, key.Key, listExtentIDs(key.Locators), len(key.Uploads)))
				}
			}
			expectEqual(f, "scanned keys", actual, expected)
		}
	})
}

// searchReferences returns the sorted keys that refer to extentID.
func (f *fixture) searchReferences(client *index.Client, pageSize int, extentID uint64) (names []string) {
	search := index.ReferenceSearch{ExtentIDs: []uint64{extentID}, PageSize: pageSize, PageTimeout: time.Minute}
	f.expectSuccess(client.SearchReferences(f.ctx, search, func(key *indexpb.KeyReferences) { names = append(names, key.Key) }))
	slices.Sort(names)
	return names
}

func TestSearchReferencesVisitsEachKeyOnce(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		var expected []string
		for keyIndex := range 500 {
			name := fmt.Sprintf("%03d", keyIndex)
			if keyIndex%7 == 3 {
				f.put(name, 2)
				continue
			}
			f.put(name, 1)
			expected = append(expected, name)
		}
		f.split("005", "020", "0205", "400", "999")
		for _, pageSize := range []int{1, 50, 1000} {
			clientWithoutRoutes, _ := f.NewClient(nil)
			expectEqual(f, "keys found without cached routes", f.searchReferences(clientWithoutRoutes, pageSize, 1), expected)
			expectEqual(f, "keys found with cached routes", f.searchReferences(f.client, pageSize, 1), expected)
		}
	})
}

func (f *fixture) moveToCell(name string, cellID uint32) {
	f.expectSuccess(f.client.Move(f.ctx, makeKey(name), cellID))
	f.WaitUntil("the range has moved", func() bool {
		return !slices.ContainsFunc(f.locate(name).NodeIds, func(nodeID uint32) bool {
			return !slices.Contains(f.Source.Map().Cells[cellID].NodeIds, nodeID)
		})
	})
}

// I8, and SeaweedFS #8004: a partial scan must not look complete.
func TestScansFailWhenARangeIsUnreachable(t *testing.T) {
	runFixture(t, indextest.Options{CellCount: 2}, func(f *fixture) {
		for _, name := range []string{"a", "m", "z"} {
			f.put(name, 1)
		}
		f.split("m", "n")
		f.moveToCell("m", 2)
		f.Network.Isolate(f.Source.Map().Cells[2].NodeIds...)

		ctx, cancel := context.WithTimeout(f.ctx, 3*time.Second)
		defer cancel()
		_, _, err := f.client.List(ctx, index.ListQuery{BucketID: bucketID, Limit: 10})
		f.expectError(err, index.ErrUnavailable)
		ctx, cancel = context.WithTimeout(f.ctx, 3*time.Second)
		defer cancel()
		_, err = f.client.GetReferences(ctx, makeKeys("a", "m", "z"))
		f.expectError(err, index.ErrUnavailable)

		f.Network.Heal()
		freshClient, _ := f.NewClient(nil)
		names, err := listAll(f.ctx, freshClient, index.ListQuery{BucketID: bucketID, Limit: 10})
		f.expectSuccess(err)
		expectEqual(f, "listing", names, []string{"a", "m", "z"})
	})
}

// I8: a leader that was cut off from its peers, but not from the client, must not answer.
func TestDeposedLeaderServesNoStaleRead(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.put("a", 1)
		time.Sleep(time.Second)
		route := f.locate("a")
		others := slices.DeleteFunc(f.ListNodeIDs(), func(nodeID uint32) bool { return nodeID == route.LeaderNodeId })
		// The transfer deposes the leader long before it could notice the partition.
		f.Network.PartitionOneWay(others, []uint32{route.LeaderNodeId})
		f.Server(route.LeaderNodeId).Host().TransferLeadership(route.RangeId, others[0])
		time.Sleep(50 * time.Millisecond)
		writer, writerID := f.NewClient(nil)
		f.Network.Partition([]uint32{writerID}, []uint32{route.LeaderNodeId})
		_, err := writer.Put(f.ctx, makeKey("a"), epoch, makeObject(2), index.Conditions{})
		f.expectSuccess(err)
		f.expectVersion("a", 2)
	})
}

// I6: the read was routed before the split, and its view is taken after it.
func TestParentServesNoReadOfKeysThatItNoLongerOwns(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.put("m", 1)
		f.split("k")
		parent := f.locate("a")
		view, err := f.Server(parent.LeaderNodeId).Host().Read(f.ctx, parent.RangeId)
		f.expectSuccess(err)
		defer view.Close()
		var result indexpb.Result
		f.expectSuccess(rangestate.NewReader(view).Read(&indexpb.Read{Kind: indexpb.Read_GET, Key: indexkey.Encode(bucketID, "m")}, &result))
		if result.Status != indexpb.Status_WRONG_OWNER {
			t.Fatalf("status is %v, expected WRONG_OWNER", result.Status)
		}
	})
}

func TestScansOfSparseRangesTakeFewRoundTrips(t *testing.T) {
	const rangeCount, roundTrip = 60, 20 * time.Millisecond
	runFixture(t, indextest.Options{SiteRoundTrip: roundTrip}, func(f *fixture) {
		var boundaries []string
		for i := range rangeCount {
			boundaries = append(boundaries, fmt.Sprintf("%02d", i))
		}
		f.split(boundaries...)
		f.put("30x", 1)
		f.put("z", 1)
		time.Sleep(time.Second)
		for name, scan := range map[string]func(*index.Client){
			"listing": func(client *index.Client) {
				names, err := listAll(f.ctx, client, index.ListQuery{BucketID: bucketID, Limit: 10})
				f.expectSuccess(err)
				expectEqual(f, "listing", names, []string{"30x", "z"})
			},
			"epoch floor": func(client *index.Client) { f.expectSuccess(client.RaiseEpochFloorEverywhere(f.ctx, 2)) },
		} {
			client, _ := f.NewClient(nil)
			start := time.Now()
			scan(client)
			t.Log(name, "took", time.Since(start))
			if elapsed := time.Since(start); elapsed > rangeCount*roundTrip*2/3 {
				t.Errorf("%s took %v of virtual time, expected well under one round trip per range", name, elapsed)
			}
		}
		collector, _ := f.NewClient(nil)
		f.expectSuccess(collector.RaiseEpochFloorEverywhere(f.ctx, 2))
		start := time.Now()
		expectEqual(f, "found keys", f.searchReferences(collector, 1000, 1), []string{"30x", "z"})
		if elapsed := time.Since(start); elapsed > rangeCount*roundTrip/2 {
			t.Errorf("the search for references took %v of virtual time, expected at most half a round trip per range", elapsed)
		}
	})
}

// After midnight, every gateway needs the routes of ranges in cells that it did not ask before.
func TestRangesInOtherCellsAreFoundInFewRoundTrips(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	runFixture(t, indextest.Options{CellCount: 2, SiteRoundTrip: roundTrip}, func(f *fixture) {
		client, _ := f.NewClient(nil)
		_, err := client.Get(f.ctx, makeKey("a"))
		f.expectError(err, index.ErrNotFound)
		f.split("b", "c", "d", "e")
		for _, name := range []string{"b", "d", "e"} {
			f.moveToCell(name, 2)
		}
		time.Sleep(time.Second)
		for _, name := range []string{"e", "a", "d", "c", "b"} {
			start := time.Now()
			_, err := client.Get(f.ctx, makeKey(name))
			f.expectError(err, index.ErrNotFound)
			if elapsed := time.Since(start); elapsed > 10*roundTrip {
				t.Errorf("the first read of %q took %v, expected at most %v", name, elapsed, 10*roundTrip)
			}
		}
	})
}

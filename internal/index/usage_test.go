package index_test

import (
	"fmt"
	"testing"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/index/rangestate"
)

func TestUsageScanCountsEachKindOfRowWithAnyPageSize(t *testing.T) {
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.configureBucket(1, versioningEnabled)
		for versionID := range uint64(9) {
			f.put(fmt.Sprint("key\x00", versionID%4), versionID+1)
		}
		f.putDeleteMarker("key\x000", 10)
		f.createUpload("large", "upload")
		for number := range uint32(3) {
			_, err := f.client.PutPart(f.ctx, makeKey("large"), epoch, []byte("upload"), &indexpb.Part{Number: number + 1, VersionId: 11, Size: 7})
			f.expectSuccess(err)
		}
		route := f.locate("large")
		view, err := f.Server(route.LeaderNodeId).Host().ReadLocal(route.RangeId)
		f.expectSuccess(err)
		defer view.Close()
		expected := &indexpb.BucketUsage{ObjectCount: 3, ObjectBytes: 300, NoncurrentCount: 6, NoncurrentBytes: 600, DeleteMarkerCount: 1, PartBytes: 21}
		for _, rowLimit := range []int{1, 2, 100} {
			scan := rangestate.NewUsageScan(rangestate.GetSpan(view.Descriptor()))
			for !scan.IsComplete() {
				f.expectSuccess(scan.AddPage(view, rowLimit))
			}
			if len(scan.Buckets) != 1 || !scan.Buckets[bucketID].EqualVT(expected) {
				f.t.Errorf("with pages of %d rows the usage is %v, expected %v", rowLimit, scan.Buckets, expected)
			}
		}
	})
}

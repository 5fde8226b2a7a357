package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/overdue"
	"github.com/tristore/tristore/internal/erasure"
)

// BenchmarkFourPetabytes measures one replica that holds 4 million extents of 1 GB in 2,000 groups.
func BenchmarkFourPetabytes(b *testing.B) {
	const groupCount, extentsPerGroup, width, extentBytes = 2000, 2000, 36, 1_000_000_000
	s, geometry := newTestStore(b, vfs.Default, b.TempDir(), groupCount, width), erasure.DefaultGeometry(width)
	writeExtent := func(groupID uint32) {
		row := s.execute(buildAllocation(2, groupID)).Extents[0]
		row = s.execute(buildSeal(row.Id, geometry, extentBytes/(width/2)/4096, 0)).Extents[0]
		s.execute(buildUpdate(row, func(row *clusterpb.Extent) { row.MeasuredMs, row.RecordBytes = s.nowMs, extentBytes }))
	}
	start := time.Now()
	for index := range groupCount * extentsPerGroup {
		s.nowMs += 100
		if writeExtent(uint32(1 + index%groupCount)); index%1000 == 999 {
			s.flush()
		}
	}
	fmt.Printf("filled in %v; %d MB on disk\n", time.Since(start).Round(time.Second), s.db.Metrics().Total().TablesSize/1e6)
	header := s.Map().Header.CloneVT()
	header.Epoch, header.CollectableEpoch = 10, 9
	s.expectCode(controlpb.Result_OK, buildMapChange(&clusterpb.MapUpdate{Header: header}))

	var operationCount uint32
	measure := func(name string, operation func(groupID uint32)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operationCount++
				operation(1 + operationCount%groupCount)
			}
		})
	}
	measure("Load", func(uint32) { s.reload() })
	measure("FindNoWorkInOneGroup", func(groupID uint32) {
		for filter := cluster.AbandonedExtents; filter <= cluster.UncopiedExtents; filter++ {
			rows, err := Lister{Reader: s, Map: s.Map(), NowMs: s.nowMs}.ListExtents(cluster.ExtentQuery{GroupIDs: []uint32{groupID}, Filter: filter, Limit: 1000})
			if s.check(err); len(rows) > 0 {
				b.Fatalf("filter %d selects %d rows", filter, len(rows))
			}
		}
	})
	tracker := overdue.NewTracker()
	clusterMap, summaries := s.Snapshot()
	conditions := overdue.NewConditions(clusterMap, summaries, s.nowMs)
	measure("FindOverdueWorkInOneGroup", func(groupID uint32) {
		rows, err := Lister{Reader: s, Map: clusterMap}.ListExtents(cluster.ExtentQuery{GroupIDs: []uint32{groupID}, Limit: extentsPerGroup})
		s.check(err)
		tracker.ScanGroup(conditions, clusterMap.Groups[groupID], rows)
	})
	measure("ReplaceSlot", func(groupID uint32) {
		s.expectCode(controlpb.Result_OK, s.changeGroup(groupID, enterFencing))
		s.expectCode(controlpb.Result_OK, s.changeGroup(groupID, swapFirstSlot))
	})
	measure("AllocateSealMeasure", func(groupID uint32) {
		writeExtent(groupID)
		s.flush()
	})
}

package repair

import (
	"testing"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/rpc"
)

// abandonStripe writes one stripe of geometry to slots, as a writer that dies afterwards.
func (f *fixture) abandonStripe(geometry erasure.Geometry, slots erasure.SlotSet) *storedExtent {
	const writerID = 1
	rows, err := f.table.AllocateExtents(f.Context(), cluster.AllocationRequest{WriterID: writerID, Count: 1})
	f.requireNoError(err)
	encoder, err := erasure.NewEncoder(geometry)
	f.requireNoError(err)
	data := buffer.Get(300_000)
	_, _ = f.random.Read(data.Bytes)
	records := []format.Record{{Owner: format.Owner{BucketID: 1, Key: "key"}, Data: data, Checksums: format.ComputeChecksums(data.Bytes)}}
	header, entries := format.PlanStripe(rows[0].Id, geometry, 0, records)
	units := format.EncodeStripe(encoder, header, entries, records)

	stored := &storedExtent{Extent: rows[0].CloneVT(), shards: make([][]byte, geometry.Width())}
	stored.Geometry = uint32(geometry)
	stored.BlockCount = header.BlockCount
	for slot := range geometry.Slots().All() {
		stored.shards[slot] = units[slot].Bytes
	}
	for slot := range slots.All() {
		shard := drive.LocateShard(f.Source.Map(), stored.Id, slot)
		f.requireNoError(f.Client.WriteRepair(f.Context(), drive.ClassRepair, shard, 0, rpc.Payload{Bytes: units[slot].Bytes}))
	}
	return stored
}

// Writers no longer choose some of the geometries, but earlier releases have stored extents in all of them.
func TestAcknowledgedStripeOfEveryGeometrySurvivesASiteAndADrive(t *testing.T) {
	const width, lostSite = 36, 0
	for _, geometry := range erasure.GroupGeometries(width) {
		t.Run(geometry.String(), func(t *testing.T) {
			runWithCluster(t, width, 1, func(f *fixture) {
				synced := geometry.Slots()
				for slot := range geometry.Slots().All() {
					if geometry.IsDurable(synced.Without(slot)) {
						synced = synced.Without(slot)
					}
				}
				stored := f.abandonStripe(geometry, synced)
				for slot := range erasure.AllSlots(width).InSite(lostSite).All() {
					f.replaceSlots(1, slot)
				}
				for slot := range synced.OutsideSite(lostSite).All() {
					f.replaceSlots(1, slot)
					break
				}
				f.table.MarkWriterDead(stored.WriterId)
				f.requireRestored(stored, erasure.SlotSet{})
			})
		})
	}
}

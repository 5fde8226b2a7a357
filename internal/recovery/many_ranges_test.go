package recovery

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	controlclient "github.com/tristore/tristore/internal/control/client"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

// The index of 100 billion objects. A range has 1.8 million rows of 160 bytes.
const agedRangeCount, agedCellCount, agedCellSize, agedChunkCount = 56_000, 4, 9, 70

func makeAgedKey(rangeIndex int, suffix string) []byte {
	return indexkey.Encode(1, fmt.Sprintf("2024/%07d/u%s", rangeIndex, suffix))
}

func makeAgedSpan(rangeIndex int) *backuppb.KeySpan {
	span := &backuppb.KeySpan{}
	if rangeIndex > 0 {
		span.Start = makeAgedKey(rangeIndex, "")
	}
	if rangeIndex+1 < agedRangeCount {
		span.End = makeAgedKey(rangeIndex+1, "")
	}
	return span
}

func getAgedCellID(rangeIndex int) uint32 { return 1 + uint32(rangeIndex*7919%10007%agedCellCount) }

// makeAgedManifests returns two checkpoints of each range, newest first, as backup.ReadManifests returns them.
func makeAgedManifests() (manifests []*backuppb.Manifest) {
	for _, logIndex := range []uint64{20, 10} {
		for rangeIndex := range agedRangeCount {
			manifest := &backuppb.Manifest{
				Store: backup.IndexStore, Span: makeAgedSpan(rangeIndex), CellId: getAgedCellID(rangeIndex), StartMs: int64(logIndex), HasDurableChanges: true,
				Position: &backuppb.Position{Generation: 1, Index: logIndex}, Digest: logIndex<<32 + uint64(rangeIndex),
				Leadership: &backuppb.Leadership{Span: makeAgedSpan(rangeIndex), First: &backuppb.Position{}, Last: &backuppb.Position{}, Terms: []*backuppb.TermStart{{}, {}}},
			}
			for chunkIndex := range agedChunkCount {
				manifest.Chunks = append(manifest.Chunks, &backuppb.Chunk{ExtentId: uint64(rangeIndex*agedChunkCount+chunkIndex) / 16})
			}
			manifest.Summarize(1, 0)
			manifests = append(manifests, manifest)
		}
	}
	return manifests
}

// makeAgedSurveys returns the responses of all stores, of which the first lostCount have lost their directories.
func makeAgedSurveys(lostCount uint32) (surveyed surveys, votersByCell map[uint32][]uint32) {
	surveyed, votersByCell = surveys{}, map[uint32][]uint32{}
	for nodeID := uint32(1); nodeID <= agedCellCount*agedCellSize; nodeID++ {
		votersByCell[1+(nodeID-1)/agedCellSize] = append(votersByCell[1+(nodeID-1)/agedCellSize], nodeID)
	}
	descriptors := descriptorTable{}
	for nodeID := uint32(1); nodeID <= agedCellCount*agedCellSize; nodeID++ {
		surveyed[nodeID] = &recoverypb.Survey{StoreId: uint64(nodeID)}
		if nodeID <= lostCount {
			surveyed[nodeID].StoreId += 1000
			continue
		}
		for rangeIndex := range agedRangeCount {
			if cellID := getAgedCellID(rangeIndex); cellID == 1+(nodeID-1)/agedCellSize {
				span := makeAgedSpan(rangeIndex)
				descriptor := &replication.Descriptor{GroupId: uint64(rangeIndex + 1), Generation: 1, StartKey: span.Start, EndKey: span.End, CellId: cellID}
				for _, voterID := range votersByCell[cellID] {
					descriptor.Replicas = append(descriptor.Replicas, &replicationpb.Replica{
						ReplicaId: uint64(voterID), NodeId: voterID, StoreId: uint64(voterID), Site: voterID % 3, Role: replicationpb.Role_ROLE_VOTER,
					})
				}
				survivor := &recoverypb.Survivor{GroupDescriptor: descriptor, Position: &backuppb.Position{Generation: 1, Index: 30}}
				surveyed[nodeID].Replicas = append(surveyed[nodeID].Replicas, survivor)
			}
		}
		descriptors.shareDescriptors(surveyed[nodeID])
	}
	return surveyed, votersByCell
}

func reportLiveHeap(b *testing.B, retained ...any) {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	b.ReportMetric(float64(statistics.HeapAlloc>>20), "heap-MiB")
	runtime.KeepAlive(retained)
}

// BenchmarkPlanOfRecovery times the steps of `admin recover` from its first survey to its requests, without their I/O.
func BenchmarkPlanOfRecovery(b *testing.B) {
	controlClient, transport, err := controlclient.ConnectAsAdministrator(nil, rpc.Config{})
	if err != nil {
		b.Fatal(err)
	}
	defer transport.Close()
	defer controlClient.Close()
	client, manifests := &Client{control: controlClient}, makeAgedManifests()
	for name, lostCount := range map[string]uint32{"five stores": 5, "all stores": agedCellCount * agedCellSize} {
		b.Run(name, func(b *testing.B) {
			surveyed, votersByCell := makeAgedSurveys(lostCount)
			var requests map[uint32]*recoverypb.RestoreRequest
			for b.Loop() {
				var lost []*backuppb.KeySpan
				for range 2 { // As in surveyLostSpans.
					lost, err = client.findLostSpans(declaration{}, backup.IndexStore, surveyed)
					surveyed.mapSurvivorPositions(lost)
					surveyed.mapSurvivorPositions(lost)
				}
				selected := backup.SelectManifests(manifests, backup.IndexStore, func(uint64) bool { return true })
				bases, baseErr := client.chooseBases(surveyed, lost, selected)
				findCheckpointPointMs(selected)
				var planErr error
				requests, planErr = surveyed.planRestorations(&cluster.Map{Header: &clusterpb.Header{}}, votersByCell, bases, surveyed.chooseIncarnation(selected, 0))
				if err := cmp.Or(err, baseErr, planErr); err != nil || len(bases) < agedRangeCount/5 {
					b.Fatalf("the plan has %d bases and the error %v", len(bases), err)
				}
			}
			reportLiveHeap(b, surveyed, manifests, requests)
		})
	}
}

// BenchmarkSearchOfUndelete searches a log of 2 million relocations in all ranges, each with its own link, for 10,000 later deletions.
func BenchmarkSearchOfUndelete(b *testing.B) {
	const relocationCount, deletionCount, linksPerSet, sinceMs = 2_000_000, 10_000, 100, 1_000_000
	manifests := makeAgedManifests()
	random := rand.New(rand.NewPCG(1, 1))
	row := indexpb.EncodeRow(&indexpb.Object{ModifiedMs: 1, Envelope: make([]byte, 80)})
	for b.Loop() {
		bases, err := assignBases([]*backuppb.KeySpan{{}}, listReplayBases(manifests, sinceMs))
		if err != nil {
			b.Fatal(err)
		}
		request := historyRequest{bases: bases, listRowSpans: listVersionSpans, deletedSinceMs: sinceMs, scratchFS: vfs.Default, scratchDirectory: b.TempDir()}
		h := newHistory(request)
		h.chain = newChainState(2 * sinceMs)
		err = h.useLog(b.Context(), func(h *history) error {
			logIndexes := slices.Repeat([]uint64{20}, agedRangeCount)
			set := &backuppb.ChangeSet{StoreId: 1}
			for number := range relocationCount + deletionCount {
				rangeIndex := random.IntN(agedRangeCount)
				previous := &backuppb.Position{Generation: 1, Index: logIndexes[rangeIndex]}
				logIndexes[rangeIndex]++
				batch := &backuppb.ChangeBatch{
					Span: makeAgedSpan(rangeIndex), Position: &backuppb.Position{Generation: 1, Index: previous.Index + 1}, TimeMs: sinceMs / 2,
					PreviousDigest: previous.Index<<32 + uint64(rangeIndex),
					Entries:        []*backuppb.ChainedEntry{{Index: previous.Index + 1, Digest: (previous.Index+1)<<32 + uint64(rangeIndex), ChangeCount: 1}},
				}
				change := replication.Change{Kind: replication.ChangeSet, Key: rangestate.MakeObjectKey(makeAgedKey(rangeIndex, fmt.Sprint(number))), Value: row}
				if batch.Changes = backup.AppendChange(nil, change); number >= relocationCount {
					batch.Changes = backup.AppendChange(batch.Changes, replication.Change{Kind: replication.ChangeDelete, Key: change.Key})
					batch.TimeMs, batch.Entries[0].ChangeCount = sinceMs, 2
				}
				set.Batches = append(set.Batches, batch)
				set.Links = append(set.Links, &backuppb.Link{Span: batch.Span, Previous: previous, Last: batch.Position, CompleteMs: batch.TimeMs, Leadership: &backuppb.Leadership{Id: 1}})
				if len(set.Links) == linksPerSet {
					message, _ := set.MarshalVT()
					if err := h.addChangeSet(message, 1); err != nil {
						return err
					}
					set.Batches, set.Links = nil, nil
				}
			}
			next, err := h.selectHistory(slices.Clone(manifests))
			keyCount := 0
			err = cmp.Or(err, h.visitDeletedKeys(b.Context(), time.UnixMilli(sinceMs), func(deletedKey) error { keyCount++; return nil }))
			if gaps := h.listDeletionGaps(manifests, sinceMs); err == nil && (keyCount != deletionCount || len(gaps) > 0 || next != nil) {
				b.Errorf("%d keys and %d gaps were found, expected %d keys", keyCount, len(gaps), deletionCount)
			}
			b.ReportMetric(float64(h.scratch.Database().Metrics().Total().TablesSize>>20), "scratch-MiB")
			reportLiveHeap(b, h)
			return err
		})
		if err != nil {
			b.Fatal(err)
		}
	}
}

package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/replicationpb"
)

// minRunningVoters is the number of new stores that an election needs.
const minRunningVoters = 6

// surveys holds the responses of the nodes that have answered, by node ID.
type surveys map[uint32]*recoverypb.Survey

func (s surveys) isOpen(nodeID uint32) bool { return s[nodeID].GetStoreId() != 0 }

// descriptorTable lets the replicas of a group share one descriptor, which is most of the memory of a survey.
type descriptorTable map[uint64]*replication.Descriptor

func (t descriptorTable) shareDescriptors(survey *recoverypb.Survey) {
	for _, survivor := range survey.GetReplicas() {
		if known := t[survivor.GroupDescriptor.GroupId]; known.EqualVT(survivor.GroupDescriptor) {
			survivor.GroupDescriptor = known
		}
		t[survivor.GroupDescriptor.GroupId] = survivor.GroupDescriptor
	}
}

func (s surveys) assignNewestDescriptors() []backup.Assignment[*replication.Descriptor] {
	var descriptors []*replication.Descriptor
	isListed := map[*replication.Descriptor]bool{} // Equal descriptors are shared; see descriptorTable.
	for _, survey := range s {
		for _, survivor := range survey.Replicas {
			if !isListed[survivor.GroupDescriptor] {
				isListed[survivor.GroupDescriptor] = true
				descriptors = append(descriptors, survivor.GroupDescriptor)
			}
		}
	}
	slices.SortFunc(descriptors, func(a, b *replication.Descriptor) int { return cmp.Compare(b.Generation, a.Generation) })
	return backup.AssignKeys(&backuppb.KeySpan{}, descriptors, backup.GetKeySpan)
}

// mapSurvivorPositions returns those of the replicas that overlap spans, by node ID and group ID.
func (s surveys) mapSurvivorPositions(spans []*backuppb.KeySpan) map[[2]uint64]*backuppb.Position {
	positions, spanIndex := map[[2]uint64]*backuppb.Position{}, backuppb.IndexSpans(spans)
	for nodeID, survey := range s {
		for _, survivor := range survey.Replicas {
			if len(spanIndex.Find(backup.GetKeySpan(survivor.GroupDescriptor))) > 0 {
				positions[[2]uint64{uint64(nodeID), survivor.GroupDescriptor.GroupId}] = survivor.Position
			}
		}
	}
	return positions
}

// listCheckpointBases converts manifests, and keeps their order.
func listCheckpointBases(manifests []*backuppb.Manifest) (bases []*recoverypb.Base) {
	for _, manifest := range manifests {
		bases = append(bases, &recoverypb.Base{Span: manifest.Span, Position: manifest.Position, CellId: manifest.CellId, Checkpoint: manifest, Digest: manifest.Digest})
	}
	return bases
}

func indexBases(bases []*recoverypb.Base) backuppb.SpanIndex[*recoverypb.Base] {
	return backuppb.NewSpanIndex(bases, (*recoverypb.Base).GetSpan)
}

// listBases returns the checkpoints and the usable survivors, newest first. A checkpoint comes from a verified
// replica, so it precedes a survivor at the same position.
func (s surveys) listBases(manifests []*backuppb.Manifest) []*recoverypb.Base {
	bases := listCheckpointBases(manifests)
	basesByState := map[[4]uint64]*recoverypb.Base{}
	for _, nodeID := range slices.Sorted(maps.Keys(s)) {
		for _, survivor := range s[nodeID].Replicas {
			descriptor := survivor.GroupDescriptor
			state := [4]uint64{descriptor.GroupId, descriptor.Generation, survivor.Position.GetIndex(), survivor.Digest}
			switch base := basesByState[state]; {
			case survivor.Position.GetGeneration() != descriptor.Generation:
			case base == nil:
				basesByState[state] = &recoverypb.Base{
					Span: backup.GetKeySpan(descriptor), Position: survivor.Position, LastChange: survivor.LastChange, CellId: descriptor.CellId,
					SurvivorNodeId: nodeID, SurvivorGroupId: descriptor.GroupId, Digest: survivor.Digest,
				}
				bases = append(bases, basesByState[state])
			case len(base.WitnessNodeIds) < maxWitnesses:
				base.WitnessNodeIds = append(base.WitnessNodeIds, nodeID)
			}
		}
	}
	slices.SortStableFunc(bases, func(a, b *recoverypb.Base) int { return b.Position.Compare(a.Position) })
	return bases
}

// chooseBases is assignBases, except that the keys of an abandoned replica begin from a survivor alone, unless a later
// incarnation has replaced that replica. Any other survivor needs a witness.
func (c *Client) chooseBases(surveyed surveys, spans []*backuppb.KeySpan, manifests []*backuppb.Manifest) (bases []*recoverypb.Base, err error) {
	candidates, manifestIndex := indexBases(surveyed.listBases(manifests)), backuppb.IndexManifests(manifests)
	for _, span := range spans {
		var firstLoggedIncarnation uint64
		for nodeID := range surveyed {
			for _, survivor := range surveyed.listReplicas(nodeID, span) {
				if survivor.IsAbandoned {
					firstLoggedIncarnation = max(firstLoggedIncarnation, replication.GetIncarnation(survivor.GroupDescriptor.Generation)+1)
				}
			}
		}
		isAbandoned := func(base *recoverypb.Base) bool {
			return replication.GetIncarnation(base.Position.GetGeneration()) < firstLoggedIncarnation
		}
		usable := slices.DeleteFunc(candidates.Find(span), func(base *recoverypb.Base) bool { return base.Checkpoint != nil && isAbandoned(base) })
		assigned, err := assignBases([]*backuppb.KeySpan{span}, usable)
		if err != nil {
			return nil, err
		}
		for _, base := range assigned {
			base.IgnoresLog = isAbandoned(base)
			if !isSingleSurvivor(base) || base.IgnoresLog || c.TrustsSingleSurvivor {
				bases = append(bases, base)
				continue
			}
			replacements, err := replaceSingleSurvivor(base, slices.DeleteFunc(slices.Clone(usable), isAbandoned))
			if err != nil {
				return nil, err
			}
			bases = append(bases, replacements...)
		}
	}
	for _, base := range bases {
		overlapping := manifestIndex.Find(base.Span)
		base.ForkVersion = findForkVersion(base, overlapping)
		base.IsTrusted = c.TrustsSingleSurvivor
		base.IsChained = !base.IgnoresLog && hasChainedCheckpoints(base.Span, overlapping)
		if c.HistoryMs != 0 && !base.IsChained && !base.IgnoresLog {
			return nil, errLegacyHistory
		}
	}
	return bases, nil
}

var errLegacyHistory = errors.New("--history needs checkpoints that were written at cluster version 6; repeat the command without it")

// hasChainedCheckpoints reports whether the first of manifests for each of keys has a digest.
func hasChainedCheckpoints(keys *backuppb.KeySpan, manifests []*backuppb.Manifest) bool {
	return !slices.ContainsFunc(backup.AssignKeys(keys, manifests, (*backuppb.Manifest).GetSpan), func(assignment backup.Assignment[*backuppb.Manifest]) bool {
		return assignment.Candidate.GetDigest() == 0
	})
}

// assignBases gives each key of spans the first of candidates that contains it.
func assignBases(spans []*backuppb.KeySpan, candidates []*recoverypb.Base) (bases []*recoverypb.Base, err error) {
	for _, span := range spans {
		for _, assignment := range backup.AssignKeys(span, candidates, (*recoverypb.Base).GetSpan) {
			if assignment.Candidate == nil {
				return nil, fmt.Errorf("no readable checkpoint has the keys %s; start the storage nodes of at least two sites", FormatSpan(assignment.Span))
			}
			base := assignment.Candidate.CloneVT()
			base.Span = assignment.Span
			bases = append(bases, base)
		}
	}
	return bases, nil
}

// FormatSpan describes a span of index keys.
func FormatSpan(span *backuppb.KeySpan) string {
	if len(span.GetEnd()) == 0 {
		return fmt.Sprintf("from %s to the end", indexkey.Format(span.GetStart()))
	}
	return fmt.Sprintf("from %s to %s", indexkey.Format(span.GetStart()), indexkey.Format(span.GetEnd()))
}

// chooseIncarnation returns one above that of every replica, checkpoint and reservation. A group that was recovered and lost
// again before its first checkpoint has left only a log, so the result also exceeds lastIncarnation, which control has recorded.
func (s surveys) chooseIncarnation(manifests []*backuppb.Manifest, lastIncarnation uint64) uint64 {
	for _, manifest := range manifests {
		lastIncarnation = max(lastIncarnation, replication.GetIncarnation(manifest.Position.GetGeneration()))
	}
	for _, survey := range s {
		lastIncarnation = max(lastIncarnation, survey.ReservedIncarnation)
		for _, survivor := range survey.Replicas {
			lastIncarnation = max(lastIncarnation, replication.GetIncarnation(survivor.GroupDescriptor.Generation))
		}
	}
	return lastIncarnation + 1
}

// makeTemplate returns the descriptor of a group on voterIDs whose first replica is on builderID. A voter that
// is not running gets a store ID that no store has, so it joins later as a replacement.
func (s surveys) makeTemplate(clusterMap *cluster.Map, voterIDs []uint32, builderID uint32, incarnation uint64) *replication.Descriptor {
	template := &replication.Descriptor{ClusterId: clusterMap.Header.ClusterId}
	first := slices.Index(voterIDs, builderID)
	for _, nodeID := range slices.Concat(voterIDs[first:], voterIDs[:first]) {
		storeID := cmp.Or(s[nodeID].GetStoreId(), rand.Uint64())
		template.Replicas = append(template.Replicas, &replicationpb.Replica{NodeId: nodeID, StoreId: storeID, Site: clusterMap.Nodes[nodeID].GetSite()})
	}
	replication.AssignIncarnation(template, incarnation)
	return template
}

// listBuilders returns those of voterIDs whose stores are open, and have no replica of keys. If there is none, it
// returns those whose replicas of keys are abandoned, and are not the source of any of bases, which are by SurvivorGroupId.
func (s surveys) listBuilders(voterIDs []uint32, keys *backuppb.KeySpan, bases map[uint64][]*recoverypb.Base) []uint32 {
	var emptyIDs, replaceableIDs []uint32
	for _, nodeID := range voterIDs {
		isNeeded := func(survivor *recoverypb.Survivor) bool {
			return !survivor.IsAbandoned || slices.ContainsFunc(bases[survivor.GroupDescriptor.GroupId], func(base *recoverypb.Base) bool {
				return slices.Contains(listSourceNodeIDs(base), nodeID)
			})
		}
		switch replicas := s.listReplicas(nodeID, keys); {
		case !s.isOpen(nodeID):
		case len(replicas) == 0:
			emptyIDs = append(emptyIDs, nodeID)
		case !slices.ContainsFunc(replicas, isNeeded):
			replaceableIDs = append(replaceableIDs, nodeID)
		}
	}
	if len(emptyIDs) > 0 {
		return emptyIDs
	}
	return replaceableIDs
}

// chooseCell returns a cell with builders for base, if there is one, and prefers that of base. A range that was moving
// can have lost its quorum in one cell, and still have replicas on all voters of the other.
func (s surveys) chooseCell(votersByCell map[uint32][]uint32, base *recoverypb.Base, bases map[uint64][]*recoverypb.Base) (cellID uint32, builderIDs []uint32) {
	for _, cellID := range append([]uint32{base.CellId}, slices.Sorted(maps.Keys(votersByCell))...) {
		if builderIDs := s.listBuilders(votersByCell[cellID], base.Span, bases); len(builderIDs) > 0 {
			return cellID, builderIDs
		}
	}
	return 0, nil
}

// removeAbandonedWitness removes one from base, if it has any, so that the store of that witness can restore the group.
func (s surveys) removeAbandonedWitness(base *recoverypb.Base) {
	index := slices.IndexFunc(base.WitnessNodeIds, func(nodeID uint32) bool {
		return slices.ContainsFunc(s.listReplicas(nodeID, base.Span), (*recoverypb.Survivor).GetIsAbandoned)
	})
	if index >= 0 {
		base.WitnessNodeIds = slices.Delete(base.WitnessNodeIds, index, index+1)
	}
}

// planRestorations spreads bases by size over the voters of their cells, and returns each node's request without the
// fields that all have in common. votersByCell has control's voters as cell 0.
func (s surveys) planRestorations(clusterMap *cluster.Map, votersByCell map[uint32][]uint32, bases []*recoverypb.Base, incarnation uint64) (map[uint32]*recoverypb.RestoreRequest, error) {
	requests := map[uint32]*recoverypb.RestoreRequest{}
	chunkCounts := map[uint32]int{}
	basesByGroup := map[uint64][]*recoverypb.Base{}
	for _, base := range bases {
		basesByGroup[base.SurvivorGroupId] = append(basesByGroup[base.SurvivorGroupId], base)
	}
	for _, base := range bases {
		cellID, builderIDs := s.chooseCell(votersByCell, base, basesByGroup)
		if len(builderIDs) == 0 && base.IgnoresLog {
			s.removeAbandonedWitness(base)
			cellID, builderIDs = s.chooseCell(votersByCell, base, basesByGroup)
		}
		if len(builderIDs) == 0 {
			return nil, fmt.Errorf("every running voter has an old replica of the keys %s; start one with an empty index directory", FormatSpan(base.Span))
		}
		builderID := slices.MinFunc(builderIDs, func(a, b uint32) int { return cmp.Compare(chunkCounts[a], chunkCounts[b]) })
		chunkCounts[builderID] += 1 + base.Checkpoint.CountChunks()
		if requests[builderID] == nil {
			requests[builderID] = &recoverypb.RestoreRequest{Template: s.makeTemplate(clusterMap, votersByCell[cellID], builderID, incarnation)}
			requests[builderID].Template.CellId = cellID
		}
		requests[builderID].Bases = append(requests[builderID].Bases, base)
	}
	return requests, nil
}

package recovery

import (
	"cmp"
	"slices"

	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
)

// chainWriter is a leadership with one span, or one extent of a surviving replica. Either has only one history.
type chainWriter struct {
	id         uint64
	start, end string
}

// chainRun is a checkpoint, or links of one writer of which each starts at the digest where another ends.
type chainRun struct {
	writer chainWriter
	span   *backuppb.KeySpan
	// rootDigest is the state at rootPosition, before its changes, and tipDigest that at tipPosition, after them.
	rootDigest, tipDigest     uint64
	rootPosition, tipPosition *backuppb.Position
	// lastPosition is the highest Link.Last.
	lastPosition *backuppb.Position
	// marks has, in order, its states that are the root or the tip of any run, or a base.
	marks []chainMark
	// startMs and lastMs are the first and the last time at which it is known to have been served. They omit future times.
	startMs, lastMs int64
	// lastRawMs is lastMs with the time of its last write to the log, and with the future times. Such a time precedes a reset of the cluster
	// time, or the clock of the command is behind. The run can therefore be earlier or later than any other, so no time proves that it has ended before one.
	lastRawMs int64
	// currentMs is the last time at which it is known to have had every change. A new leader can log older ones.
	currentMs int64
	// lastWriteMs is the time of its last change of a key, or zero.
	lastWriteMs int64
	// confirmedElectionMs is the time of its leader's election if it has every change that was committed before that.
	confirmedElectionMs int64
	isCheckpoint        bool
	forkVersion         uint64
	// firstTimeEpoch and lastTimeEpoch bound those of its writer's maps. A reset of the cluster time starts a higher one.
	firstTimeEpoch, lastTimeEpoch uint64
}

// chainMark states that a run has the state digest until lastPosition.
type chainMark struct {
	digest       uint64
	lastPosition *backuppb.Position
}

// chainGraph relates the runs of one key. A change digest covers all earlier changes, so each has one parent, and the
// runs form trees. Two leaves of one tree prove a fork, whatever the positions, terms and clocks. A gap in the log, or
// its retention, starts another tree.
type chainGraph struct {
	runs []*chainRun
	// parents has the preceding mark of each digest, except the roots of the trees.
	parents map[uint64]chainMark
	// rootPositions has the lowest rootPosition of each rootDigest.
	rootPositions map[uint64]*backuppb.Position
}

func newChainGraph(runs []*chainRun) *chainGraph {
	g := &chainGraph{runs: runs, parents: map[uint64]chainMark{}, rootPositions: map[uint64]*backuppb.Position{}}
	for _, run := range runs {
		if position, isKnown := g.rootPositions[run.rootDigest]; !isKnown || position.IsAfter(run.rootPosition) {
			g.rootPositions[run.rootDigest] = run.rootPosition
		}
		for index, mark := range run.marks[1:] {
			g.parents[mark.digest] = run.marks[index]
		}
	}
	return g
}

// addAncestors adds digest and its ancestors to digests, which has the ancestors of all its elements.
func (g *chainGraph) addAncestors(digests map[uint64]bool, digest uint64) {
	for digest != 0 && !digests[digest] {
		digests[digest] = true
		digest = g.parents[digest].digest
	}
}

// findRoot returns the first state of the tree of digest.
func (g *chainGraph) findRoot(digest uint64) uint64 {
	for range len(g.parents) {
		parent, hasParent := g.parents[digest]
		if !hasParent {
			break
		}
		digest = parent.digest
	}
	return digest
}

// chainHead summarizes the runs that end at one state.
type chainHead struct {
	digest uint64
	// position is the lowest tipPosition, because the positions after the last change differ between histories.
	position *backuppb.Position
	// The times are the highest of the runs.
	startMs, lastMs, lastRawMs int64
	lastTimeEpoch              uint64
	runs                       []*chainRun
	// hasFutureStart reports that a run has only future times, the last of which counts as its startMs.
	hasFutureStart bool
	// rootDigest and rootPosition are those of its tree.
	rootDigest   uint64
	rootPosition *backuppb.Position
}

// canPrecede reports whether one history can have h, then a gap, and then the tree of other.
func (h *chainHead) canPrecede(other *chainHead) bool {
	return h.rootDigest != other.rootDigest && other.rootPosition.IsAfter(h.position) &&
		!slices.ContainsFunc(h.runs, func(run *chainRun) bool { return run.isLater(run.currentMs, other) })
}

// isLater reports whether timeMs, which is a time of r, follows the end of head. Times on the two sides of a reset prove no order.
func (r *chainRun) isLater(timeMs int64, head *chainHead) bool {
	return timeMs > head.lastRawMs && r.firstTimeEpoch >= head.lastTimeEpoch
}

// listHeads returns the last state of each history of runs, in the order of their starts. Those are the leaves, and
// each state to which voters were rolled back: its leader was elected after the end of every leaf that follows it.
func (g *chainGraph) listHeads(runs []*chainRun) (heads []*chainHead) {
	tips, isInner := map[uint64]*chainHead{}, map[uint64]bool{}
	for _, run := range runs {
		tip := tips[run.tipDigest]
		if tip == nil {
			tip = &chainHead{digest: run.tipDigest, position: run.tipPosition}
			tips[run.tipDigest] = tip
		}
		if tip.position.IsAfter(run.tipPosition) {
			tip.position = run.tipPosition
		}
		tip.startMs = max(tip.startMs, cmp.Or(run.startMs, run.lastRawMs))
		tip.hasFutureStart = tip.hasFutureStart || run.startMs == 0 && run.lastRawMs != 0
		tip.lastRawMs = max(tip.lastRawMs, run.lastRawMs)
		tip.lastMs = max(tip.lastMs, run.lastMs)
		tip.lastTimeEpoch = max(tip.lastTimeEpoch, run.lastTimeEpoch)
		tip.runs = append(tip.runs, run)
		g.addAncestors(isInner, g.parents[run.tipDigest].digest)
	}
	leafEnds := map[uint64]chainHead{} // By digest, the highest lastRawMs and lastTimeEpoch of the leaves that follow it.
	for digest, leaf := range tips {
		if isInner[digest] {
			continue
		}
		ancestors := map[uint64]bool{}
		g.addAncestors(ancestors, digest)
		for ancestor := range ancestors {
			end := leafEnds[ancestor]
			leafEnds[ancestor] = chainHead{lastRawMs: max(end.lastRawMs, leaf.lastRawMs), lastTimeEpoch: max(end.lastTimeEpoch, leaf.lastTimeEpoch)}
		}
	}
	for digest, tip := range tips {
		isRollback := func(run *chainRun) bool { return run.isLater(run.confirmedElectionMs, new(leafEnds[digest])) }
		if !isInner[digest] || slices.ContainsFunc(tip.runs, isRollback) {
			tip.rootDigest = g.findRoot(digest)
			tip.rootPosition = g.rootPositions[tip.rootDigest]
			heads = append(heads, tip)
		}
	}
	slices.SortFunc(heads, func(a, b *chainHead) int {
		return cmp.Or(cmp.Compare(a.startMs, b.startMs), cmp.Compare(a.digest, b.digest))
	})
	return heads
}

// removePrecedingHeads returns those of heads that no other can continue after a gap.
func removePrecedingHeads(heads []*chainHead) []*chainHead {
	return slices.DeleteFunc(slices.Clone(heads), func(head *chainHead) bool { return slices.ContainsFunc(heads, head.canPrecede) })
}

// removeSupersededRuns returns the runs that can end the served history. A recovery supersedes the earlier
// incarnations, and a checkpoint after a fork that control has recorded supersedes what was served before that record.
func removeSupersededRuns(runs []*chainRun) []*chainRun {
	var incarnation, forkVersion uint64
	for _, run := range runs {
		incarnation = max(incarnation, getIncarnation(run.tipPosition))
	}
	current := slices.DeleteFunc(slices.Clone(runs), func(run *chainRun) bool { return getIncarnation(run.tipPosition) < incarnation })
	var checkpointMs int64
	for _, run := range current {
		if run.isCheckpoint && cmp.Or(cmp.Compare(run.forkVersion, forkVersion), cmp.Compare(run.startMs, checkpointMs)) > 0 {
			forkVersion = run.forkVersion
			checkpointMs = run.startMs
		}
	}
	return slices.DeleteFunc(current, func(run *chainRun) bool { return run.forkVersion < forkVersion && run.lastMs < checkpointMs })
}

// chainPath is one history of a key.
type chainPath struct {
	head    *chainHead
	digests map[uint64]bool
	// lastPositions has, for each of its digests that a change or a gap follows, the position before that.
	lastPositions map[uint64]*backuppb.Position
	// gaps has the exclusive ends of each interval of positions between two of its trees.
	gaps [][2]*backuppb.Position
}

// hasState reports whether p has digest, and no later change at or before position.
func (p *chainPath) hasState(digest uint64, position *backuppb.Position) bool {
	lastPosition := p.lastPositions[digest]
	return p.digests[digest] && (lastPosition == nil || !position.IsAfter(lastPosition))
}

// tracePath follows the digests back from head. It crosses a gap only if the log shows one history before the gap,
// and no other history beside the part after it.
func (g *chainGraph) tracePath(head *chainHead) *chainPath {
	path := &chainPath{head: head, digests: map[uint64]bool{}, lastPositions: map[uint64]*backuppb.Position{}}
	remaining := slices.Clone(g.runs)
	for {
		g.addAncestors(path.digests, head.digest)
		tree := map[uint64]bool{}
		for digest := range path.digests {
			tree[digest] = true
		}
		remaining = slices.DeleteFunc(remaining, func(run *chainRun) bool { return g.descendsFrom(tree, run.rootDigest) })
		earlier := removePrecedingHeads(g.listHeads(removeSupersededRuns(remaining)))
		if len(earlier) != 1 || !earlier[0].canPrecede(head) {
			break
		}
		path.gaps = append(path.gaps, [2]*backuppb.Position{earlier[0].position, head.rootPosition})
		head = earlier[0]
		path.lastPositions[head.digest] = head.position
	}
	for digest := range path.digests {
		if parent, hasParent := g.parents[digest]; hasParent {
			path.lastPositions[parent.digest] = parent.lastPosition
		}
	}
	return path
}

// descendsFrom reports whether digest or an ancestor is true in known. It adds the results for them to known.
func (g *chainGraph) descendsFrom(known map[uint64]bool, digest uint64) bool {
	var visited []uint64
	for ; digest != 0; digest = g.parents[digest].digest {
		if _, isKnown := known[digest]; isKnown {
			break
		}
		known[digest] = false
		visited = append(visited, digest)
	}
	for _, descendant := range visited {
		known[descendant] = known[digest]
	}
	return known[digest]
}

// historyChoice selects one of several heads. The zero value selects none.
type historyChoice struct {
	// timeMs is RestoreRequest.HistoryMs.
	timeMs int64
	// leadershipIDs are those of the running leaders. They count if timeMs is zero.
	leadershipIDs map[uint64]bool
}

// selectHead returns one of heads, which are in the order of their starts, or nil.
func (c historyChoice) selectHead(heads []*chainHead) *chainHead {
	if c.timeMs == LatestHistoryMs && slices.ContainsFunc(heads, func(head *chainHead) bool { return head.hasFutureStart }) {
		return nil
	}
	for _, head := range slices.Backward(heads) {
		isRunning := slices.ContainsFunc(head.runs, func(run *chainRun) bool { return c.leadershipIDs[run.writer.id] })
		if c.timeMs != 0 && head.startMs <= c.timeMs || c.timeMs == 0 && isRunning {
			return head
		}
	}
	return nil
}

// selectPath returns the only history, or that of choice, if hasBase holds for it. Otherwise it returns the heads among
// which the operator must choose. isChosen reports that there were several.
func (g *chainGraph) selectPath(choice historyChoice, hasBase func(*chainPath) bool) (path *chainPath, isChosen bool, heads []*chainHead) {
	heads = removePrecedingHeads(g.listHeads(removeSupersededRuns(g.runs)))
	if slices.ContainsFunc(heads, func(head *chainHead) bool { return !hasBase(g.tracePath(head)) }) {
		// The states before its gap are the only ones of such a history that can be recovered.
		heads = slices.DeleteFunc(g.listHeads(g.runs), func(head *chainHead) bool {
			return !slices.ContainsFunc(heads, func(last *chainHead) bool { return last.digest == head.digest || head.canPrecede(last) })
		})
	} else if len(heads) == 1 {
		return g.tracePath(heads[0]), false, nil
	}
	if head := choice.selectHead(heads); head != nil && hasBase(g.tracePath(head)) {
		return g.tracePath(head), true, nil
	}
	return nil, false, heads
}

// describeHead returns what the operator needs to know about head.
func (g *chainGraph) describeHead(keys *backuppb.KeySpan, head *chainHead, hasBase func(*chainPath) bool) *recoverypb.Head {
	path := g.tracePath(head)
	described := &recoverypb.Head{
		Span: keys, StartMs: head.startMs, LastMs: max(head.startMs, head.lastMs), LacksCheckpoint: !hasBase(path), HasFutureStart: head.hasFutureStart,
	}
	for _, run := range g.runs {
		if path.digests[run.tipDigest] {
			described.LastWriteMs = max(described.LastWriteMs, run.lastWriteMs)
		}
	}
	return described
}

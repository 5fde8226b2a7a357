package history

import (
	"cmp"
	"container/heap"
	"fmt"
	"math"
	"slices"
	"sort"
)

// never is the end of a mutation with an unknown outcome, which need not take effect.
const never = math.MaxInt64

// access is the closed interval in which an operation takes effect.
type access struct {
	start, end int64
	operation  *Operation
}

// value is a PUT and the reads that returned its version, reduced to the two that constrain it most.
type value struct {
	put access
	// firstToEnd has the least end and lastToStart the greatest start, among the PUT and its reads.
	firstToEnd, lastToStart access
}

// conflict names a read that no linearization explains.
type conflict struct {
	read *Operation
	// absent is true if the read found no object.
	absent bool
	reason string
}

// register decides exactly, in O(n log n) time, whether the accesses of one key are linearizable.
//
// Every read that found the object is attributed to one PUT, so the zones of Gibbons and Korach
// ("Testing Shared Memories", 1997) apply. If firstToEnd ends before lastToStart starts, the value must
// be current throughout that gap, its zone, and nothing else takes effect there. Otherwise the PUT and
// all its reads can take effect at one instant between lastToStart.start and firstToEnd.end.
//
// A read that found no object can follow any DELETE, so zones do not decide it. A sweep over time does,
// by keeping the key absent as long as possible and spending DELETEs as late as possible:
//  1. A PUT takes effect at its deadline, or at no cost just before any other mutation.
//  2. A DELETE takes effect at its deadline, or at the deadline of an unsatisfied absent read, which
//     spends the started DELETE with the earliest deadline.
//
// Postponing a DELETE to the next such deadline satisfies every read that it satisfied before and
// overwrites more PUTs, so the sweep fails only if every order fails.
type register struct {
	puts        []value
	deletes     []access
	absentReads []access

	zones  []*value
	events []event
}

func (r *register) reset() {
	r.puts, r.deletes, r.absentReads = r.puts[:0], r.deletes[:0], r.absentReads[:0]
}

// addPut returns the index by which addRead refers to the PUT.
func (r *register) addPut(put access) int {
	r.puts = append(r.puts, value{put: put, firstToEnd: put, lastToStart: put})
	return len(r.puts) - 1
}

func (r *register) addDelete(deletion access) { r.deletes = append(r.deletes, deletion) }

func (r *register) addAbsentRead(read access) { r.absentReads = append(r.absentReads, read) }

func (r *register) addRead(putIndex int, read access) {
	written := &r.puts[putIndex]
	if read.end < written.firstToEnd.end {
		written.firstToEnd = read
	}
	if read.start > written.lastToStart.start {
		written.lastToStart = read
	}
}

func (v *value) hasZone() bool { return v.firstToEnd.end < v.lastToStart.start }

func newStaleReadConflict(zone *value, mutation *Operation) *conflict {
	return &conflict{read: zone.lastToStart.operation, reason: fmt.Sprintf(
		"the read returned the version of {%s}, which {%s} had replaced", zone.put.operation, mutation)}
}

// findConflict returns nil if the accesses are linearizable.
func (r *register) findConflict() *conflict {
	r.zones, r.events = r.zones[:0], r.events[:0]
	for index := range r.puts {
		written := &r.puts[index]
		if written.firstToEnd.end < written.put.start {
			return &conflict{read: written.firstToEnd.operation, reason: fmt.Sprintf("the read ended before {%s} started", written.put.operation)}
		}
		if written.hasZone() {
			r.zones = append(r.zones, written)
		}
	}
	slices.SortFunc(r.zones, func(a, b *value) int { return cmp.Compare(a.firstToEnd.end, b.firstToEnd.end) })
	for index, zone := range r.zones {
		if index > 0 && zone.firstToEnd.end < r.zones[index-1].lastToStart.start {
			return newStaleReadConflict(r.zones[index-1], zone.put.operation)
		}
		r.events = append(r.events, event{time: zone.firstToEnd.end, eventType: zoneStart})
	}
	for index := range r.puts {
		if written := &r.puts[index]; !written.hasZone() {
			if zone := r.schedule(putStart, index, written.lastToStart.start, written.firstToEnd.end); zone != nil {
				return newStaleReadConflict(zone, written.put.operation)
			}
		}
	}
	for index, deletion := range r.deletes {
		if zone := r.schedule(deleteStart, index, deletion.start, deletion.end); zone != nil {
			return newStaleReadConflict(zone, deletion.operation)
		}
	}
	for index, read := range r.absentReads {
		if zone := r.schedule(readStart, index, read.start, read.end); zone != nil {
			return &conflict{read: read.operation, absent: true, reason: fmt.Sprintf(
				"the read found no object while the version of {%s} was current", zone.put.operation)}
		}
	}
	if len(r.absentReads) == 0 {
		return nil
	}
	return r.sweep()
}

// eventType orders the events of one instant: starts, then deadlines, then the start of a zone.
type eventType uint8

const (
	putStart eventType = iota
	deleteStart
	readStart
	putDeadline
	deleteDeadline
	readDeadline
	zoneStart
)

type event struct {
	time      int64
	eventType eventType
	// index refers to puts, deletes or absentReads.
	index int
}

// schedule adds the events of an access, with its interval trimmed to exclude zones at both ends.
// It returns the zone that contains the whole interval, if there is one.
func (r *register) schedule(startType eventType, index int, start, end int64) *value {
	startZone, endZone := r.findZone(start), r.findZone(end)
	if startZone != nil {
		if startZone == endZone {
			return startZone
		}
		start = startZone.lastToStart.start
	}
	if endZone != nil {
		end = endZone.firstToEnd.end
	}
	r.events = append(r.events, event{start, startType, index}, event{end, startType + putDeadline, index})
	return nil
}

// findZone returns the zone whose interior contains time, or nil.
func (r *register) findZone(time int64) *value {
	index := sort.Search(len(r.zones), func(index int) bool { return r.zones[index].lastToStart.start > time })
	if index < len(r.zones) && r.zones[index].firstToEnd.end < time {
		return r.zones[index]
	}
	return nil
}

func (r *register) sweep() *conflict {
	slices.SortFunc(r.events, func(a, b event) int {
		return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.eventType, b.eventType))
	})
	// Positions are indexes into events. An access is complete if the step that completes all started
	// accesses of its type happened after its start.
	putPositions, readPositions := make([]int, len(r.puts)), make([]int, len(r.absentReads))
	lastMutationPosition, lastAbsentPosition := -1, -1
	absent := true
	startedDeletes := &deadlineHeap{accesses: r.deletes}
	spent := make([]bool, len(r.deletes))
	for position, event := range r.events {
		if absent {
			lastAbsentPosition = position
		}
		switch event.eventType {
		case putStart:
			putPositions[event.index] = position
		case deleteStart:
			heap.Push(startedDeletes, event.index)
		case readStart:
			readPositions[event.index] = position
		case putDeadline:
			if lastMutationPosition < putPositions[event.index] {
				absent, lastMutationPosition = false, position
			}
		case zoneStart:
			absent, lastMutationPosition = false, position
		case deleteDeadline:
			if !spent[event.index] {
				spent[event.index], absent, lastMutationPosition = true, true, position
			}
		case readDeadline:
			if lastAbsentPosition >= readPositions[event.index] {
				continue
			}
			for !absent {
				if startedDeletes.Len() == 0 {
					return &conflict{read: r.absentReads[event.index].operation, absent: true,
						reason: "the read found no object, and no DELETE can have followed the last PUT before it"}
				}
				if index := heap.Pop(startedDeletes).(int); !spent[index] {
					spent[index], absent, lastMutationPosition = true, true, position
				}
			}
		}
	}
	return nil
}

// deadlineHeap is a min-heap of indexes into accesses, ordered by end.
type deadlineHeap struct {
	accesses []access
	indexes  []int
}

func (h *deadlineHeap) Len() int { return len(h.indexes) }
func (h *deadlineHeap) Less(a, b int) bool {
	return h.accesses[h.indexes[a]].end < h.accesses[h.indexes[b]].end
}
func (h *deadlineHeap) Swap(a, b int)  { h.indexes[a], h.indexes[b] = h.indexes[b], h.indexes[a] }
func (h *deadlineHeap) Push(index any) { h.indexes = append(h.indexes, index.(int)) }
func (h *deadlineHeap) Pop() any {
	last := h.indexes[len(h.indexes)-1]
	h.indexes = h.indexes[:len(h.indexes)-1]
	return last
}

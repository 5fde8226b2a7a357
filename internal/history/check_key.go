package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
)

// contextOperationCount is the number of operations of a key that a violation shows.
const contextOperationCount = 12

func (o Options) mayTakeEffect(outcome Outcome) bool {
	return outcome != Failed && (outcome != Refused || !o.RefusalsHaveNoEffect)
}

// keyChecker checks one key at a time, reusing its slices.
type keyChecker struct {
	options Options
	report  *Report

	history *keyHistory
	// referenceClock is the clock of a writer of the key. Intervals from other clocks are widened.
	referenceClock int
	register       register
	// bySeed and byETag hold the indexes of register.puts, sorted by that field of the version.
	bySeed, byETag []int
}

// check tests a key on the clock of each machine that wrote it, and reports the result of one that shows a violation.
func (c *keyChecker) check(history *keyHistory) {
	clocks := make([]int, 0, 1)
	for _, request := range history.requests {
		if request.Kind.IsMutation() && !slices.Contains(clocks, request.clock) {
			clocks = append(clocks, request.clock)
		}
	}
	if len(clocks) == 0 {
		clocks = append(clocks, history.requests[0].clock)
	}
	for ; len(clocks) > 1; clocks = clocks[1:] {
		trial := keyChecker{options: c.options, report: newReport()}
		trial.checkOnClock(history, clocks[0])
		if len(trial.report.ViolationCounts) > 0 {
			break
		}
	}
	c.checkOnClock(history, clocks[0])
}

// checkOnClock tests the requests of a key for P1 and P2 and then, if they pass, adds the LIST observations for P3.
func (c *keyChecker) checkOnClock(history *keyHistory, referenceClock int) {
	c.history, c.referenceClock = history, referenceClock
	c.register.reset()
	c.addMutations()
	c.checkReadBack()
	for _, request := range history.requests {
		if request.Kind.IsMutation() {
			continue
		}
		if request.Outcome == NotFound {
			c.register.addAbsentRead(c.convertToAccess(request))
		} else if request.Outcome == OK && !c.addRead(request, request.Version) {
			c.addViolation(UnwrittenVersion, request.Operation, "no PUT of the key that can have taken effect wrote the returned version")
		}
	}
	if conflict := c.register.findConflict(); conflict != nil {
		violationType := NotLinearizable
		if conflict.absent && !c.isPresentAfter(conflict.read.End) {
			violationType = LostObject
		}
		c.addViolation(violationType, conflict.read, conflict.reason)
		return
	}
	if len(history.observations) > 0 {
		c.checkObservations()
	}
}

func (c *keyChecker) checkObservations() {
	for _, observation := range c.history.observations {
		if observation.entry == nil {
			c.register.addAbsentRead(c.convertToAccess(observation.page))
		} else if !c.addRead(observation.page, Version{Size: observation.entry.Size, ETag: observation.entry.ETag}) {
			c.addViolation(ListPhantom, observation.page.Operation, fmt.Sprintf(
				"no PUT of the key that can have taken effect has size=%d etag=%x", observation.entry.Size, observation.entry.ETag))
		}
	}
	if conflict := c.register.findConflict(); conflict != nil {
		violationType := ListStaleEntry
		if conflict.absent && conflict.read.Kind == List {
			violationType = ListOmission
		}
		c.addViolation(violationType, conflict.read, conflict.reason)
	}
}

// convertToAccess returns the interval of an operation on the reference clock.
func (c *keyChecker) convertToAccess(request record) access {
	result := access{start: request.Start, end: request.End, operation: request.Operation}
	if request.clock != c.referenceClock {
		result.start -= int64(c.options.ClockUncertainty)
		result.end += int64(c.options.ClockUncertainty)
	}
	if request.Kind.IsMutation() && request.Outcome != OK {
		result.end = never
	}
	return result
}

func (c *keyChecker) addMutations() {
	c.bySeed, c.byETag = c.bySeed[:0], c.byETag[:0]
	for _, request := range c.history.requests {
		if !request.Kind.IsMutation() || !c.options.mayTakeEffect(request.Outcome) {
			continue
		}
		if request.Kind == Delete {
			c.register.addDelete(c.convertToAccess(request))
			continue
		}
		index := c.register.addPut(c.convertToAccess(request))
		c.bySeed, c.byETag = append(c.bySeed, index), append(c.byETag, index)
	}
	slices.SortFunc(c.bySeed, func(a, b int) int { return cmp.Compare(c.putVersion(a).Seed, c.putVersion(b).Seed) })
	slices.SortFunc(c.byETag, func(a, b int) int { return cmp.Compare(c.putVersion(a).ETag, c.putVersion(b).ETag) })
}

func (c *keyChecker) putVersion(index int) *Version {
	return &c.register.puts[index].put.operation.Version
}

// addRead attributes a read to the PUT that wrote its version. It returns false if there is none.
func (c *keyChecker) addRead(read record, version Version) bool {
	candidates := c.bySeed
	if version.Seed != 0 {
		candidates = selectEqual(c.bySeed, version.Seed, func(index int) uint64 { return c.putVersion(index).Seed })
	} else if version.ETag != 0 {
		getETag := func(index int) uint64 { return c.putVersion(index).ETag }
		if candidates = selectEqual(c.byETag, version.ETag, getETag); len(candidates) == 0 {
			candidates = selectEqual(c.byETag, 0, getETag)
		}
	}
	match := -1
	for _, index := range candidates {
		written := c.putVersion(index)
		if written.Size != version.Size || (written.ETag != version.ETag && written.ETag != 0 && version.ETag != 0) {
			continue
		}
		if match >= 0 {
			c.report.AmbiguousReadCount++
			return true
		}
		match = index
	}
	if match >= 0 {
		c.register.addRead(match, c.convertToAccess(read))
	}
	return match >= 0
}

// selectEqual returns the elements of sorted whose field has the given value.
func selectEqual(sorted []int, value uint64, getField func(int) uint64) []int {
	sorted = sorted[sort.Search(len(sorted), func(index int) bool { return getField(sorted[index]) >= value }):]
	return sorted[:sort.Search(len(sorted), func(index int) bool { return getField(sorted[index]) > value })]
}

// checkReadBack checks the key against its last read-back.
func (c *keyChecker) checkReadBack() {
	var lastReadBack, acknowledged *Operation
	for _, request := range c.history.requests {
		if request.ReadBack && (lastReadBack == nil || request.Start > lastReadBack.Start) {
			lastReadBack = request.Operation
		}
		if request.Kind.IsMutation() && request.Outcome == OK {
			acknowledged = request.Operation
		}
	}
	switch {
	case lastReadBack == nil:
		if acknowledged != nil && c.options.RequireReadBack {
			c.addViolation(MissingReadBack, acknowledged, "the key has an acknowledged mutation and no read-back")
		}
	case lastReadBack.Outcome.IsSuccess():
		c.report.ReadBackKeyCount++
	case lastReadBack.Outcome != Corrupt:
		c.addViolation(UnreadableObject, lastReadBack, "the last read-back of the key failed")
	}
}

// isPresentAfter reports whether a read that started after timestamp returned the object.
func (c *keyChecker) isPresentAfter(timestamp int64) bool {
	return slices.ContainsFunc(c.history.requests, func(request record) bool {
		return !request.Kind.IsMutation() && request.Outcome == OK && request.Start > timestamp
	})
}

func (c *keyChecker) addViolation(violationType ViolationType, violating *Operation, message string) {
	c.report.addViolation(violationType, c.history.key, func() (string, []string) {
		// Mutations explain more than reads, so their distance counts less.
		getDistance := func(request record) float64 {
			distance := math.Abs(float64(request.Start - violating.Start))
			if request.Kind.IsMutation() {
				return distance / 100
			}
			return distance
		}
		nearest := slices.DeleteFunc(slices.Clone(c.history.requests), func(request record) bool { return request.Operation == violating })
		slices.SortFunc(nearest, func(a, b record) int { return cmp.Compare(getDistance(a), getDistance(b)) })
		nearest = nearest[:min(len(nearest), contextOperationCount)]
		slices.SortFunc(nearest, func(a, b record) int { return cmp.Compare(a.Start, b.Start) })
		descriptions := []string{violating.String()}
		for _, request := range nearest {
			descriptions = append(descriptions, request.String())
		}
		return message, descriptions
	})
}

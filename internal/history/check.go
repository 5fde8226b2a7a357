package history

import (
	"runtime"
	"slices"
	"sort"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// Options states the assumptions of a check.
type Options struct {
	// ClockUncertainty bounds the offset between any two clocks that the histories name.
	ClockUncertainty time.Duration
	// RefusalsHaveNoEffect requires that a mutation answered with 503 never becomes visible. S3 does not
	// promise that, so by default its effect is unknown.
	RefusalsHaveNoEffect bool
	// RequireReadBack requires a read-back of every key with an acknowledged mutation.
	RequireReadBack bool
	// Outages lists the intervals to check against P4.
	Outages []Outage
}

// partitionOperationCount is the approximate number of operations in each unit of parallel work.
const partitionOperationCount = 1 << 15

// record is an operation and the index of the clock of its timestamps.
type record struct {
	*Operation
	clock int
}

// Check tests the union of histories, which share one bucket, against P1 to P4.
// It takes O(n log n) time in the number of operations and listed entries.
func Check(options Options, histories ...History) *Report {
	report := newReport()
	var requests, pages []record
	var counts [KindCount][OutcomeCount]int
	clocks := map[string]int{}
	for _, history := range histories {
		clock, found := clocks[history.Header.Clock]
		if !found {
			clock = len(clocks)
			clocks[history.Header.Clock] = clock
		}
		report.OperationCount += len(history.Operations)
		requests = slices.Grow(requests, len(history.Operations))
		for index := range history.Operations {
			operation := &history.Operations[index]
			counts[operation.Kind][operation.Outcome]++
			if operation.Outcome == Corrupt {
				report.addOperationViolation(CorruptResponse, operation.Key, "a successful response had wrong content", operation)
			}
			if operation.Kind != List {
				requests = append(requests, record{operation, clock})
			} else if operation.Outcome == OK && checkPageStructure(report, operation) {
				pages = append(pages, record{operation, clock})
			}
		}
	}
	report.setOutcomeCounts(&counts)
	for _, outage := range options.Outages {
		checkOutage(report, outage, histories)
	}

	owner := newKeyOwner(histories)
	partitions := partitionByKey(requests, pages)
	partialReports := make([]*Report, len(partitions))
	runInParallel(len(partitions), func(index int) {
		partialReports[index] = partitions[index].check(options, owner)
	})
	for _, partial := range partialReports {
		report.merge(partial)
	}
	if len(owner.suffixes) == 0 {
		checkCommonPrefixes(report, options, partitions, pages)
	}
	return report
}

func (r *Report) setOutcomeCounts(counts *[KindCount][OutcomeCount]int) {
	for kind := range Kind(KindCount) {
		r.OutcomeCounts[kind.String()] = map[string]int{}
		for outcome, count := range counts[kind] {
			if count > 0 {
				r.OutcomeCounts[kind.String()][Outcome(outcome).String()] = count
			}
		}
	}
}

func runInParallel(count int, run func(index int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		group.Go(func() error { run(index); return nil })
	}
	_ = group.Wait() // No task returns an error.
}

// partition holds the requests for the keys in [lower, upper) and the pages that overlap that span.
// An empty upper is unbounded.
type partition struct {
	lower, upper string
	requests     []record
	pages        []record
}

// partitionByKey divides the key space at sampled quantiles.
func partitionByKey(requests, pages []record) []partition {
	bounds := []string{""}
	for index := partitionOperationCount; index < len(requests); index += partitionOperationCount {
		bounds = append(bounds, requests[index].Key)
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	findPartition := func(key string) int {
		return sort.Search(len(bounds), func(index int) bool { return bounds[index] > key }) - 1
	}
	partitions := make([]partition, len(bounds))
	for index := range partitions {
		partitions[index].lower = bounds[index]
		if index > 0 {
			partitions[index-1].upper = bounds[index]
		}
	}
	assignments := make([]int32, len(requests))
	runInParallel(len(requests)/partitionOperationCount+1, func(chunk int) {
		for index := chunk * partitionOperationCount; index < min(len(requests), (chunk+1)*partitionOperationCount); index++ {
			assignments[index] = int32(findPartition(requests[index].Key))
		}
	})
	for index, assignment := range assignments {
		partitions[assignment].requests = append(partitions[assignment].requests, requests[index])
	}
	for _, page := range pages {
		first := findPartition(max(page.Key, page.Page.After))
		for index := first; index < len(partitions) && (index == first || !endsBefore(page.Operation, bounds[index])); index++ {
			partitions[index].pages = append(partitions[index].pages, page)
		}
	}
	return partitions
}

// keyHistory is everything that is known about one key.
type keyHistory struct {
	key      string
	requests []record
	// firstEnd is the earliest End of the requests.
	firstEnd     int64
	observations []listObservation
}

// check sorts the requests of the partition by key, and checks each key.
func (p *partition) check(options Options, owner *keyOwner) *Report {
	report := newReport()
	slices.SortFunc(p.requests, func(a, b record) int { return strings.Compare(a.Key, b.Key) })
	var keys []keyHistory
	for remaining := p.requests; len(remaining) > 0; {
		history := keyHistory{key: remaining[0].Key, firstEnd: remaining[0].End}
		count := 1
		for ; count < len(remaining) && remaining[count].Key == history.key; count++ {
			history.firstEnd = min(history.firstEnd, remaining[count].End)
		}
		history.requests, remaining = remaining[:count], remaining[count:]
		if owner.owns(history.key) {
			keys = append(keys, history)
		} else {
			report.ForeignKeyCount++
		}
	}
	for _, page := range p.pages {
		p.observePage(report, owner, keys, page)
	}
	checker := keyChecker{options: options, report: report}
	for index := range keys {
		checker.check(&keys[index])
	}
	report.KeyCount = len(keys)
	return report
}

// keyOwner decides which keys the histories describe completely.
type keyOwner struct {
	suffixes      map[string]bool
	suffixLengths []int
}

func newKeyOwner(histories []History) *keyOwner {
	owner := &keyOwner{suffixes: map[string]bool{}}
	sharingClients := map[string]map[int]bool{}
	for _, history := range histories {
		header := history.Header
		if header.PrivateKeySuffix != "" {
			owner.suffixes[header.PrivateKeySuffix] = true
		}
		if suffix := header.SharedKeySuffix; suffix != "" {
			if sharingClients[suffix] == nil {
				sharingClients[suffix] = map[int]bool{}
			}
			sharingClients[suffix][header.ClientIndex] = true
			owner.suffixes[suffix] = len(sharingClients[suffix]) >= header.ClientCount
		}
	}
	for suffix := range owner.suffixes {
		if !slices.Contains(owner.suffixLengths, len(suffix)) {
			owner.suffixLengths = append(owner.suffixLengths, len(suffix))
		}
	}
	return owner
}

func (o *keyOwner) owns(key string) bool {
	for _, length := range o.suffixLengths {
		if length <= len(key) && o.suffixes[key[len(key)-length:]] {
			return true
		}
	}
	return len(o.suffixes) == 0
}

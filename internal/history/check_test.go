package history

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func newVersion(seed uint64) Version { return Version{Seed: seed, Size: 100, ETag: seed + 1000} }

func newPut(key string, seed uint64, start, end int64) Operation {
	return Operation{Kind: Put, Key: key, Version: newVersion(seed), Start: start, End: end}
}

func newDelete(key string, start, end int64) Operation {
	return Operation{Kind: Delete, Key: key, Start: start, End: end}
}

// newGet returns a read of the version with the given seed, or of no object if seed is 0.
func newGet(key string, seed uint64, start, end int64) Operation {
	if seed == 0 {
		return Operation{Kind: Get, Key: key, Outcome: NotFound, Start: start, End: end}
	}
	return Operation{Kind: Get, Key: key, Version: newVersion(seed), Start: start, End: end}
}

func newHead(key string, seed uint64, start, end int64) Operation {
	return Operation{Kind: Head, Key: key, Version: Version{Size: 100, ETag: seed + 1000}, Start: start, End: end}
}

func newEntry(key string, seed uint64) Entry { return Entry{Key: key, Size: 100, ETag: seed + 1000} }

func newList(prefix string, page Page, start, end int64) Operation {
	return Operation{Kind: List, Key: prefix, Page: &page, Start: start, End: end}
}

func (o Operation) withOutcome(outcome Outcome) Operation {
	o.Outcome, o.Version.ETag = outcome, 0
	return o
}

func (o Operation) withSize(size int64) Operation { o.Version.Size = size; return o }

func (o Operation) asReadBack() Operation { o.ReadBack = true; return o }

func expectViolations(t *testing.T, report *Report, expected ...ViolationType) {
	t.Helper()
	if actual := slices.Sorted(maps.Keys(report.ViolationCounts)); !slices.Equal(actual, expected) {
		t.Errorf("violations %q, expected %q\n%v", actual, expected, report.Err())
	}
}

func TestCheckClassifiesHistories(t *testing.T) {
	threeKeys := []Operation{newPut("d/a", 1, 0, 1), newPut("d/b", 2, 0, 1), newPut("d/c/1", 3, 0, 1)}
	a, b, c := newEntry("d/a", 1), newEntry("d/b", 2), newEntry("d/c/1", 3)
	withThreeKeys := func(operations ...Operation) []Operation { return slices.Concat(threeKeys, operations) }
	outage := Options{Outages: []Outage{{Start: 10, End: 20}}}
	outageWithWrites := Options{Outages: []Outage{{Start: 10, End: 20, RequiresWrites: true}}}
	for _, test := range []struct {
		name       string
		options    Options
		operations []Operation
		expected   ViolationType
	}{
		{name: "read after write", operations: withThreeKeys(newGet("d/a", 1, 2, 3), newHead("d/b", 2, 2, 3))},
		{name: "corrupt body", operations: withThreeKeys(newGet("d/a", 1, 2, 3).withOutcome(Corrupt)), expected: CorruptResponse},
		{name: "partial body", operations: withThreeKeys(newGet("d/a", 1, 2, 3).withSize(99)), expected: UnwrittenVersion},
		{name: "body of another key", operations: withThreeKeys(newGet("d/a", 2, 2, 3)), expected: UnwrittenVersion},
		{name: "wrong ETag in HEAD", operations: withThreeKeys(newHead("d/a", 2, 2, 3)), expected: UnwrittenVersion},
		{name: "lost object", operations: withThreeKeys(newGet("d/a", 1, 2, 3), newGet("d/a", 0, 4, 5)), expected: LostObject},
		{name: "lost object after an earlier delete", operations: []Operation{newDelete("k", 0, 1), newPut("k", 1, 2, 3), newGet("k", 0, 4, 5)}, expected: LostObject},
		{name: "unreadable object", operations: withThreeKeys(newGet("d/a", 0, 2, 3).withOutcome(Unknown).asReadBack()), expected: UnreadableObject},
		{name: "read-back succeeds on retry", operations: withThreeKeys(newGet("d/a", 0, 2, 3).withOutcome(Unknown).asReadBack(), newGet("d/a", 1, 4, 5).asReadBack())},
		{name: "key not read back", options: Options{RequireReadBack: true}, operations: threeKeys, expected: MissingReadBack},
		{name: "failed PUT takes effect", operations: []Operation{newPut("k", 1, 0, 1).withOutcome(Failed), newGet("k", 1, 2, 3)}, expected: UnwrittenVersion},
		{name: "refused PUT takes effect", operations: []Operation{newPut("k", 1, 0, 1).withOutcome(Refused), newGet("k", 1, 2, 3)}},
		{name: "refused PUT takes effect although excluded", options: Options{RefusalsHaveNoEffect: true},
			operations: []Operation{newPut("k", 1, 0, 1).withOutcome(Refused), newGet("k", 1, 2, 3)}, expected: UnwrittenVersion},

		{name: "temporarily missing object", operations: withThreeKeys(newGet("d/a", 0, 2, 3), newGet("d/a", 1, 4, 5)), expected: NotLinearizable},
		{name: "stale GET", operations: withThreeKeys(newPut("d/a", 4, 2, 3), newGet("d/a", 1, 4, 5)), expected: NotLinearizable},
		{name: "stale HEAD", operations: withThreeKeys(newPut("d/a", 4, 2, 3), newHead("d/a", 1, 4, 5)), expected: NotLinearizable},
		{name: "read after delete", operations: withThreeKeys(newDelete("d/a", 2, 3), newGet("d/a", 1, 4, 5)), expected: NotLinearizable},
		{name: "read before write", operations: []Operation{newGet("k", 1, 0, 1), newPut("k", 1, 2, 3)}, expected: NotLinearizable},
		{name: "reads regress during a write", operations: withThreeKeys(newPut("d/a", 4, 2, 9), newGet("d/a", 4, 3, 4), newGet("d/a", 1, 5, 6)), expected: NotLinearizable},
		{name: "unknown PUT takes effect late", operations: withThreeKeys(newPut("d/a", 4, 2, 3).withOutcome(Unknown), newGet("d/a", 1, 4, 5), newHead("d/a", 4, 6, 7))},
		{name: "unknown PUT takes effect twice", expected: NotLinearizable, operations: []Operation{
			newPut("k", 1, 0, 1).withOutcome(Unknown), newGet("k", 1, 2, 3), newPut("k", 2, 4, 5), newGet("k", 1, 6, 7)}},
		{name: "unknown DELETE takes effect twice", expected: LostObject, operations: withThreeKeys(
			newDelete("d/a", 2, 3).withOutcome(Unknown), newGet("d/a", 0, 4, 5), newPut("d/a", 4, 6, 7), newGet("d/a", 0, 8, 9))},

		{name: "complete pages", operations: withThreeKeys(
			newList("d/", Page{Entries: []Entry{a, b}, Truncated: true}, 2, 3), newList("d/", Page{After: "d/b", Entries: []Entry{c}}, 4, 5))},
		{name: "narrow prefix", operations: withThreeKeys(newList("d/b", Page{Entries: []Entry{b}}, 2, 3))},
		{name: "concurrent PUT omitted", operations: withThreeKeys(newPut("d/0", 4, 2, 5), newList("d/", Page{Entries: []Entry{a, b, c}}, 3, 4))},
		{name: "key omitted inside a page", operations: withThreeKeys(newList("d/", Page{Entries: []Entry{a, c}}, 2, 3)), expected: ListOmission},
		{name: "key skipped between pages", expected: ListOmission, operations: withThreeKeys(
			newList("d/", Page{Entries: []Entry{a}, Truncated: true}, 2, 3), newList("d/", Page{After: "d/a", Entries: []Entry{c}}, 4, 5))},
		{name: "listing ends early", operations: withThreeKeys(newList("d/", Page{Entries: []Entry{a, b}}, 2, 3)), expected: ListOmission},
		{name: "key omitted during an overwrite", operations: withThreeKeys(newPut("d/a", 4, 2, 5), newList("d/", Page{Entries: []Entry{b, c}}, 3, 4)), expected: ListOmission},
		{name: "key repeated across pages", operations: withThreeKeys(newList("d/", Page{After: "d/b", Entries: []Entry{b, c}}, 2, 3)), expected: ListRepeat},
		{name: "key repeated inside a page", operations: withThreeKeys(newList("d/", Page{Entries: []Entry{a, b, b, c}}, 2, 3)), expected: ListRepeat},
		{name: "keys out of order", operations: withThreeKeys(newList("d/", Page{Entries: []Entry{b, a, c}}, 2, 3)), expected: ListOrder},
		{name: "key never written", operations: withThreeKeys(newList("d/", Page{Entries: []Entry{a, newEntry("d/aa", 9), b, c}}, 2, 3)), expected: ListPhantom},
		{name: "key outside the prefix", operations: withThreeKeys(newList("d/a", Page{Entries: []Entry{a, b}}, 2, 3)), expected: ListPhantom},
		{name: "listed version never written", operations: withThreeKeys(newList("d/a", Page{Entries: []Entry{newEntry("d/a", 9)}}, 2, 3)), expected: ListPhantom},
		{name: "deleted key listed", operations: withThreeKeys(newDelete("d/a", 2, 3), newList("d/a", Page{Entries: []Entry{a}}, 4, 5)), expected: ListStaleEntry},
		{name: "old version listed", operations: withThreeKeys(newPut("d/a", 4, 2, 3), newList("d/a", Page{Entries: []Entry{a}}, 4, 5)), expected: ListStaleEntry},
		{name: "common prefixes", operations: withThreeKeys(
			newList("d/", Page{Delimiter: "/", Entries: []Entry{a, b}, CommonPrefixes: []string{"d/c/"}}, 2, 3), newList("d/", Page{Delimiter: "/", After: "d/c/"}, 2, 3))},
		{name: "common prefix omitted", operations: withThreeKeys(newList("d/", Page{Delimiter: "/", Entries: []Entry{a, b}}, 2, 3)), expected: ListOmission},
		{name: "common prefix never written", operations: withThreeKeys(newList("", Page{Delimiter: "/", CommonPrefixes: []string{"d/", "e/"}}, 2, 3)), expected: ListPhantom},

		{name: "outage with refused writes", options: outage, operations: withThreeKeys(
			newGet("d/a", 1, 11, 12), newPut("k", 4, 11, 12).withOutcome(Refused), newGet("d/a", 0, 5, 15).withOutcome(Unknown))},
		{name: "outage with a refused read", options: outage, operations: withThreeKeys(newGet("d/a", 0, 11, 12).withOutcome(Refused)), expected: OutageRead},
		{name: "outage with a write timeout", options: outage, operations: withThreeKeys(newGet("d/a", 1, 11, 12), newPut("k", 4, 11, 12).withOutcome(Unknown)), expected: OutageWrite},
		{name: "outage with a required write", options: outageWithWrites, operations: withThreeKeys(newGet("d/a", 1, 11, 12), newPut("k", 4, 11, 12))},
		{name: "outage without a required write", options: outageWithWrites, expected: OutageNoWrites, operations: withThreeKeys(
			newGet("d/a", 1, 11, 12), newPut("k", 4, 11, 12).withOutcome(Refused), newDelete("k", 11, 12), newPut("k", 5, 9, 12), newPut("k", 6, 19, 21))},
		{name: "outage without reads", options: outage, operations: threeKeys, expected: OutageNoReads},
	} {
		t.Run(test.name, func(t *testing.T) {
			if report := Check(test.options, History{Operations: test.operations}); test.expected == "" {
				expectViolations(t, report)
			} else {
				expectViolations(t, report, test.expected)
			}
		})
	}
}

func TestOutageExemptsFailedEndpoints(t *testing.T) {
	failed := newGet("k", 0, 11, 12).withOutcome(Failed)
	failed.Endpoint = 1
	recorded := History{Header: Header{Endpoints: []string{"live", "dead"}}, Operations: []Operation{newGet("k", 0, 11, 12), failed}}
	expectViolations(t, Check(Options{Outages: []Outage{{Start: 10, End: 20, FailedEndpoints: []string{"dead"}}}}, recorded))
	expectViolations(t, Check(Options{Outages: []Outage{{Start: 10, End: 20, FailedEndpoints: []string{"other"}}}}, recorded), OutageRead)
}

func TestClockUncertaintyAppliesOnlyBetweenClocks(t *testing.T) {
	writer := History{Header: Header{Clock: "a"}, Operations: []Operation{newPut("k", 1, 0, 100)}}
	newReader := func(clock string, start int64) History {
		return History{Header: Header{Clock: clock}, Operations: []Operation{newGet("k", 0, start, start+1)}}
	}
	options := Options{ClockUncertainty: 50}
	expectViolations(t, Check(options, writer, newReader("b", 150)))
	expectViolations(t, Check(options, writer, newReader("b", 151)), LostObject)
	expectViolations(t, Check(options, writer, newReader("a", 101)), LostObject)
}

func TestKeysOfAbsentClientsAreNotChecked(t *testing.T) {
	first := History{Header: Header{PrivateKeySuffix: "-0", SharedKeySuffix: "-s", ClientCount: 2}, Operations: []Operation{
		newGet("k-s", 5, 2, 3), newList("", Page{Entries: []Entry{newEntry("k-1", 7), newEntry("k-s", 5), newEntry("old", 8)}}, 2, 3)}}
	report := Check(Options{}, first)
	if expectViolations(t, report); report.ForeignKeyCount != 1 {
		t.Errorf("ForeignKeyCount %d, expected 1", report.ForeignKeyCount)
	}
	second := History{Header: Header{PrivateKeySuffix: "-1", SharedKeySuffix: "-s", ClientIndex: 1, ClientCount: 2}}
	expectViolations(t, Check(Options{}, first, second), UnwrittenVersion, ListPhantom)
	second.Operations = []Operation{newPut("k-s", 5, 0, 1), newPut("k-1", 7, 0, 1)}
	expectViolations(t, Check(Options{}, first, second))
}

// generateLargeHistory returns a correct history of about operationCount operations: new keys, 100
// contended keys with 50 concurrent operations, reads, and finally a paginated listing of the new keys.
func generateLargeHistory(operationCount int) History {
	random := rand.New(rand.NewPCG(3, 4))
	var operations []Operation
	var entries []Entry
	var contendedSeeds [100]uint64
	for index := range int64(operationCount) {
		start, end, seed := index-random.Int64N(25000), index+random.Int64N(25000), uint64(index+1)
		contendedIndex := random.IntN(len(contendedSeeds))
		contendedKey := fmt.Sprint("contended/", contendedIndex)
		switch draw := random.IntN(100); {
		case draw < 60 || len(entries) == 0:
			entries = append(entries, newEntry(fmt.Sprintf("2027/01/08/%08x/%016x%016x.jpg", random.Uint32(), random.Uint64(), seed), seed))
			operations = append(operations, newPut(entries[len(entries)-1].Key, seed, start, end))
		case draw < 90:
			entry := entries[random.IntN(len(entries))]
			operations = append(operations, newGet(entry.Key, entry.ETag-1000, start, end))
		case draw < 93:
			operations, contendedSeeds[contendedIndex] = append(operations, newPut(contendedKey, seed, start, end)), seed
		case draw < 95:
			operations, contendedSeeds[contendedIndex] = append(operations, newDelete(contendedKey, start, end)), 0
		default:
			operations = append(operations, newGet(contendedKey, contendedSeeds[contendedIndex], start, end))
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
	after, listTime := "", int64(operationCount)+25000
	for page := range slices.Chunk(entries, 1000) {
		last := page[len(page)-1].Key
		operations = append(operations, newList("2027/", Page{After: after, Entries: page, Truncated: last != entries[len(entries)-1].Key}, listTime, listTime))
		after = last
	}
	return History{Operations: operations}
}

func TestEveryOmissionIsFoundAcrossPartitions(t *testing.T) {
	recorded := generateLargeHistory(4 * partitionOperationCount)
	expectViolations(t, Check(Options{}, recorded))
	omittedCount := 0
	for _, operation := range recorded.Operations {
		if page := operation.Page; page != nil {
			omittedCount += len(page.Entries) - 1
			page.Entries = page.Entries[len(page.Entries)-1:]
		}
	}
	report := Check(Options{}, recorded)
	if actual := report.CountViolations(); actual != omittedCount || len(report.Violations) != maximumExampleCount {
		t.Errorf("%d violations with %d examples, expected %d with %d", actual, len(report.Violations), omittedCount, maximumExampleCount)
	}
}

func BenchmarkCheckTenMillionOperations(b *testing.B) {
	recorded := generateLargeHistory(10_000_000)
	encoded := encodeHistories(b, recorded)
	for b.Loop() {
		histories, err := Read(encoded)
		if err == nil {
			err = Check(Options{}, histories...).Err()
		}
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(encoded.Size())/float64(len(recorded.Operations)), "file-B/operation")
		_, _ = encoded.Seek(0, 0)
	}
}

func TestOtherClocksDoNotHideAViolationOnAWritersClock(t *testing.T) {
	writer := History{Header: Header{Clock: "a"}, Operations: []Operation{newPut("k", 1, 0, 100), newGet("k", 0, 101, 102), newGet("k", 1, 500, 501)}}
	for _, operation := range []Operation{newGet("k", 1, 900, 901).asReadBack(), newPut("k", 2, 900, 901)} {
		other := History{Header: Header{Clock: "b"}, Operations: []Operation{operation}}
		expectViolations(t, Check(Options{ClockUncertainty: 50}, writer, other), NotLinearizable)
		expectViolations(t, Check(Options{ClockUncertainty: 50}, other, writer), NotLinearizable)
	}
}

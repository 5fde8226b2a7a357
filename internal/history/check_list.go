package history

import (
	"fmt"
	"slices"
	"sort"
	"strings"
)

// listObservation is a read of one key by a LIST page. A nil entry means that the key was absent.
type listObservation struct {
	page  record
	entry *Entry
}

// rollUp returns the common prefix under which the listing reports key, or "" if it reports the key itself.
func rollUp(list *Operation, key string) string {
	delimiter := list.Page.Delimiter
	if delimiter == "" {
		return ""
	}
	position := strings.Index(key[len(list.Key):], delimiter)
	if position < 0 {
		return ""
	}
	return key[:len(list.Key)+position+len(delimiter)]
}

// endsBefore reports whether key is greater than every key that the page covers.
func endsBefore(list *Operation, key string) bool {
	if list.Page.Truncated && key > list.Page.Last() {
		return true
	}
	return key > list.Key && !strings.HasPrefix(key, list.Key)
}

// checkPageStructure reports whether the entries of a page ascend strictly from its cursor and match its
// prefix and delimiter. The cursor is the end of the previous page, so this also finds repeats across pages.
func checkPageStructure(report *Report, list *Operation) bool {
	page := list.Page
	checkName := func(name, previous string, isCommonPrefix bool) bool {
		expectedRollUp := ""
		if isCommonPrefix {
			expectedRollUp = name
		}
		switch {
		case !strings.HasPrefix(name, list.Key) || rollUp(list, name) != expectedRollUp:
			report.addOperationViolation(ListPhantom, name, fmt.Sprintf("the entry does not match the prefix and delimiter %q", page.Delimiter), list)
		case name == previous || name <= page.After:
			report.addOperationViolation(ListRepeat, name, fmt.Sprintf("the listing had already reached %q", previous), list)
		case name < previous:
			report.addOperationViolation(ListOrder, name, fmt.Sprintf("the entry follows %q", previous), list)
		default:
			return true
		}
		return false
	}
	previous := page.After
	for _, entry := range page.Entries {
		if !checkName(entry.Key, previous, false) {
			return false
		}
		previous = entry.Key
	}
	previous = page.After
	for _, commonPrefix := range page.CommonPrefixes {
		if !checkName(commonPrefix, previous, true) {
			return false
		}
		previous = commonPrefix
	}
	return true
}

// observePage turns a well-formed page into one read of each key of the partition that the page covers.
func (p *partition) observePage(report *Report, owner *keyOwner, keys []keyHistory, list record) {
	page := list.Page
	findEntry := func(key string) int {
		return sort.Search(len(page.Entries), func(index int) bool { return page.Entries[index].Key >= key })
	}
	entries := page.Entries[findEntry(p.lower):]
	if p.upper != "" {
		entries = page.Entries[findEntry(p.lower):findEntry(p.upper)]
	}
	reportPhantoms := func(count int) {
		for _, entry := range entries[:count] {
			if owner.owns(entry.Key) {
				report.addOperationViolation(ListPhantom, entry.Key, "the key was never written", list.Operation)
			}
		}
		entries = entries[count:]
	}
	first := sort.Search(len(keys), func(index int) bool { return keys[index].key >= list.Key && keys[index].key > page.After })
	keys = keys[first:]
	keys = keys[:sort.Search(len(keys), func(index int) bool { return endsBefore(list.Operation, keys[index].key) })]
	for index := range keys {
		history := &keys[index]
		for len(entries) > 0 && entries[0].Key < history.key {
			reportPhantoms(1)
		}
		observation := listObservation{page: list}
		if len(entries) > 0 && entries[0].Key == history.key {
			observation.entry, entries = &entries[0], entries[1:]
		} else if list.Start <= history.firstEnd || isHiddenByCommonPrefix(list.Operation, history.key) {
			// The initial absence of the key explains a page that started before any request for it ended.
			continue
		}
		history.observations = append(history.observations, observation)
		report.ListObservationCount++
	}
	reportPhantoms(len(entries))
}

// isHiddenByCommonPrefix reports whether this page or an earlier one may stand for key with a common prefix.
func isHiddenByCommonPrefix(list *Operation, key string) bool {
	commonPrefix := rollUp(list, key)
	if commonPrefix == "" {
		return false
	}
	_, listed := slices.BinarySearch(list.Page.CommonPrefixes, commonPrefix)
	return listed || commonPrefix <= list.Page.After
}

// checkCommonPrefixes requires that a PUT under each listed common prefix started before the page ended.
// It needs histories that own all keys, and partitions with sorted requests.
func checkCommonPrefixes(report *Report, options Options, partitions []partition, pages []record) {
	hasPut := func(prefix string, deadline int64) bool {
		for _, partition := range partitions {
			requests := partition.requests
			first := sort.Search(len(requests), func(index int) bool { return requests[index].Key >= prefix })
			for _, request := range requests[first:] {
				if !strings.HasPrefix(request.Key, prefix) {
					return false
				}
				if request.Kind == Put && options.mayTakeEffect(request.Outcome) && request.Start <= deadline {
					return true
				}
			}
		}
		return false
	}
	for _, list := range pages {
		for _, commonPrefix := range list.Page.CommonPrefixes {
			if !hasPut(commonPrefix, list.End+int64(options.ClockUncertainty)) {
				report.addOperationViolation(ListPhantom, commonPrefix, "no key under the common prefix had been written", list.Operation)
			}
		}
	}
}

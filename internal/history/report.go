package history

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// ViolationType classifies a violation. It starts with the name of the broken promise.
type ViolationType string

// The violation types.
const (
	CorruptResponse  ViolationType = "P1 corrupt response"
	UnwrittenVersion ViolationType = "P1 version never written"
	LostObject       ViolationType = "P1 lost object"
	UnreadableObject ViolationType = "P1 unreadable object"
	MissingReadBack  ViolationType = "P1 key not read back"
	NotLinearizable  ViolationType = "P2 not linearizable"
	ListOmission     ViolationType = "P3 key omitted"
	ListStaleEntry   ViolationType = "P3 stale entry"
	ListPhantom      ViolationType = "P3 phantom entry"
	ListRepeat       ViolationType = "P3 repeated entry"
	ListOrder        ViolationType = "P3 entry out of order"
	OutageRead       ViolationType = "P4 read failed"
	OutageWrite      ViolationType = "P4 write failed without SlowDown"
	OutageNoReads    ViolationType = "P4 no read in the outage"
	OutageNoWrites   ViolationType = "P4 no write in the outage"
)

// maximumExampleCount bounds the violations of each type that a report describes.
const maximumExampleCount = 10

// Violation is one contradiction of a promise.
type Violation struct {
	Type    ViolationType `json:"type"`
	Key     string        `json:"key,omitempty"`
	Message string        `json:"message"`
	// Operations describes the offending operation, then the operations of its key that are nearest in time.
	Operations []string `json:"operations,omitempty"`
}

func (v Violation) String() string {
	lines := append([]string{fmt.Sprintf("%s: key %q: %s", v.Type, v.Key, v.Message)}, v.Operations...)
	return strings.Join(lines, "\n    ")
}

// Report is the result of Check. The counts say how much evidence the history held.
type Report struct {
	OperationCount int `json:"operation_count"`
	// OutcomeCounts maps each operation kind and outcome to a count.
	OutcomeCounts map[string]map[string]int `json:"outcome_counts"`
	// KeyCount is the number of checked keys, and ReadBackKeyCount the number of those with a successful read-back.
	KeyCount         int `json:"key_count"`
	ReadBackKeyCount int `json:"read_back_key_count"`
	// ListObservationCount is the number of times that a LIST page showed a checked key to be present or absent.
	ListObservationCount int `json:"list_observation_count"`
	// ForeignKeyCount is the number of keys that were requested but not checked; see Header.PrivateKeySuffix.
	ForeignKeyCount    int `json:"foreign_key_count"`
	AmbiguousReadCount int `json:"ambiguous_read_count"`
	// OutageOperationCount is the number of operations checked against P4.
	OutageOperationCount int                   `json:"outage_operation_count"`
	ViolationCounts      map[ViolationType]int `json:"violation_counts"`
	// Violations holds up to 10 examples of each type.
	Violations []Violation `json:"violations"`
}

func newReport() *Report {
	return &Report{OutcomeCounts: map[string]map[string]int{}, ViolationCounts: map[ViolationType]int{}, Violations: []Violation{}}
}

// Err returns nil if the history has no violation, and otherwise an error with the counts and examples.
func (r *Report) Err() error {
	if len(r.ViolationCounts) == 0 {
		return nil
	}
	var lines []string
	for _, violationType := range slices.Sorted(maps.Keys(r.ViolationCounts)) {
		lines = append(lines, fmt.Sprintf("%d violations of type %q", r.ViolationCounts[violationType], violationType))
	}
	for _, violation := range r.Violations {
		lines = append(lines, violation.String())
	}
	return errors.New(strings.Join(lines, "\n"))
}

// addViolation counts a violation, and calls describe if the report needs another example of its type.
func (r *Report) addViolation(violationType ViolationType, key string, describe func() (message string, operations []string)) {
	r.ViolationCounts[violationType]++
	if r.ViolationCounts[violationType] <= maximumExampleCount {
		message, operations := describe()
		r.Violations = append(r.Violations, Violation{Type: violationType, Key: key, Message: message, Operations: operations})
	}
}

// addOperationViolation records a violation that one operation shows by itself.
func (r *Report) addOperationViolation(violationType ViolationType, key, message string, operation *Operation) {
	r.addViolation(violationType, key, func() (string, []string) { return message, []string{operation.String()} })
}

// merge adds the results of a partition of the key space.
func (r *Report) merge(partial *Report) {
	r.KeyCount += partial.KeyCount
	r.ReadBackKeyCount += partial.ReadBackKeyCount
	r.ListObservationCount += partial.ListObservationCount
	r.ForeignKeyCount += partial.ForeignKeyCount
	r.AmbiguousReadCount += partial.AmbiguousReadCount
	counts := maps.Clone(r.ViolationCounts)
	for _, violation := range partial.Violations {
		if counts[violation.Type]++; counts[violation.Type] <= maximumExampleCount {
			r.Violations = append(r.Violations, violation)
		}
	}
	for violationType, count := range partial.ViolationCounts {
		r.ViolationCounts[violationType] += count
	}
	slices.SortStableFunc(r.Violations, func(a, b Violation) int { return cmp.Compare(a.Type, b.Type) })
}

// CountViolations returns the number of violations of all types.
func (r *Report) CountViolations() (total int) {
	for _, count := range r.ViolationCounts {
		total += count
	}
	return total
}

// WriteText prints the evidence and the violations.
func (r *Report) WriteText(output io.Writer) {
	fmt.Fprintf(output, "%d operations\n", r.OperationCount)
	for kind := range Kind(KindCount) {
		var counts []string
		for outcome := range Outcome(OutcomeCount) {
			if count := r.OutcomeCounts[kind.String()][outcome.String()]; count > 0 {
				counts = append(counts, fmt.Sprintf("%d %s", count, outcome))
			}
		}
		if len(counts) > 0 {
			fmt.Fprintf(output, "  %-6s %s\n", kind, strings.Join(counts, ", "))
		}
	}
	fmt.Fprintf(output, "%d keys checked, %d read back, %d key observations by LIST, %d operations in outages\n",
		r.KeyCount, r.ReadBackKeyCount, r.ListObservationCount, r.OutageOperationCount)
	if r.ForeignKeyCount > 0 || r.AmbiguousReadCount > 0 {
		fmt.Fprintf(output, "not checked: %d keys that absent clients also write, %d reads that match several PUTs\n", r.ForeignKeyCount, r.AmbiguousReadCount)
	}
	if err := r.Err(); err != nil {
		fmt.Fprintln(output, err)
	} else {
		fmt.Fprintln(output, "no violation")
	}
}

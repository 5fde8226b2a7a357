package apimodel

import "testing"

func TestCheckAcceptsOnlyPossibleHistories(t *testing.T) {
	write := func(start, end int64, required condition, written string) step {
		return step{start: start, end: end, condition: required, isWrite: true, written: written}
	}
	observe := func(start, end int64, required condition) step {
		return step{start: start, end: end, condition: required}
	}
	isA := requireState("a")
	for _, test := range []struct {
		name       string
		steps      []step
		isPossible bool
	}{
		{"one of two swaps wins", []step{write(3, 6, isA, "b"), observe(4, 5, isA.negate())}, true},
		{"both swaps win", []step{write(3, 6, isA, "b"), write(4, 5, isA, "c")}, false},
		{"a condition that holds is refused", []step{observe(3, 4, isA.negate())}, false},
		{"an existing key is created", []step{write(3, 4, requireState(absent), "b")}, false},
		{"an optional write has no effect", []step{{start: 3, end: 4, condition: requireState(absent), isWrite: true, isOptional: true}, observe(5, 6, isA)}, true},
		{"an optional write is ignored although its condition holds", []step{{start: 3, end: 4, condition: isA, isWrite: true, isOptional: true}, observe(5, 6, isA)}, false},
		{"an unknown swap has no effect", []step{write(3, never, isA, "b"), observe(4, 5, isA)}, true},
		{"an unknown swap is late", []step{write(3, never, isA, "b"), observe(4, 5, isA), observe(6, 7, requireState("b"))}, true},
		{"an unknown swap ignores its condition", []step{write(3, never, requireState("c"), "b"), observe(4, 5, requireState("b"))}, false},
	} {
		if err := checkSteps(append(test.steps, write(1, 2, condition{}, "a"))); (err == nil) != test.isPossible {
			t.Errorf("%s: error %v, expected the history to be possible: %t", test.name, err, test.isPossible)
		}
	}
}

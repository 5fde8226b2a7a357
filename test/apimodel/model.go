// Package apimodel sends conditional writes, copies, range reads, versioned requests and bucket deletions
// to a cluster under faults, and checks that each key and bucket is linearizable. Package history cannot:
// its checker is fast because it allows only unconditional writes of unique bodies.
package apimodel

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// absent is the state of a key without an object. Every other state is an ETag.
const absent = ""

// never is the end of a write whose outcome is unknown.
const never = math.MaxInt64

// checkTimeout bounds the search of one key's history.
const checkTimeout = time.Minute

// condition is a set of states. The zero value has all of them.
type condition struct {
	// states, unless nil, are the only members or, if isNegated, the only other states.
	states    []string
	isNegated bool
}

func requireState(states ...string) condition { return condition{states: states} }

func (c condition) negate() condition { return condition{c.states, !c.isNegated} }

func (c condition) holds(state string) bool {
	return c.states == nil || slices.Contains(c.states, state) != c.isNegated
}

// step is what one request shows about one key: the condition held, and the key then received written.
// A step that never ends may have had no effect.
type step struct {
	description string
	start, end  int64
	condition   condition
	isWrite     bool
	// isOptional is set if the request also succeeds, without effect, when the condition does not hold.
	isOptional bool
	written    string
	// transition, if not nil, replaces condition, and written then only describes the step.
	transition func(state string) (isPossible bool, next string)
}

func (s step) apply(state string) (isPossible bool, next string) {
	switch {
	case s.transition != nil:
		return s.transition(state)
	case !s.condition.holds(state):
		return s.end == never || s.isOptional, state
	case s.isWrite:
		return true, s.written
	default:
		return true, state
	}
}

// checkSteps returns an error unless some order of steps that agrees with their times is possible.
func checkSteps(steps []step) error {
	model := porcupine.Model{
		Init: func() any { return absent },
		Step: func(state, input, _ any) (bool, any) { return input.(step).apply(state.(string)) },
	}
	operations := make([]porcupine.Operation, len(steps))
	for index, current := range steps {
		operations[index] = porcupine.Operation{Input: current, Call: current.start, Return: current.end}
	}
	result := porcupine.CheckOperationsTimeout(model, operations, checkTimeout)
	if result == porcupine.Ok {
		return nil
	}
	var text strings.Builder
	for _, current := range steps {
		fmt.Fprintf(&text, "\n%+v", current)
	}
	return fmt.Errorf("the check of linearizability returned %s for these steps:%s", result, &text)
}

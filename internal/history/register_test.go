package history

import (
	"math/rand/v2"
	"testing"

	"github.com/anishathalye/porcupine"
)

// isLinearizableByReference decides the history of one key by exhaustive search.
func isLinearizableByReference(operations []Operation) bool {
	model := porcupine.Model{
		Init: func() any { return uint64(0) },
		Step: func(state, input, _ any) (bool, any) {
			operation := input.(Operation)
			if operation.Kind.IsMutation() {
				return true, operation.Version.Seed
			}
			return state == operation.Version.Seed, state
		},
	}
	var calls []porcupine.Operation
	for _, operation := range operations {
		call := porcupine.Operation{Input: operation, Call: operation.Start, Return: operation.End}
		if operation.Outcome == Unknown {
			call.Return = never
		}
		calls = append(calls, call)
	}
	return porcupine.CheckOperations(model, calls)
}

// generateKeyHistory returns a sequential execution with widened intervals and occasional wrong reads.
// Timestamps are small, so that ties are common.
func generateKeyHistory(random *rand.Rand) []Operation {
	var operations []Operation
	var current, putCount uint64
	spread := 1 + random.Int64N(12)
	for step := range 2 + random.Int64N(14) {
		operation := Operation{Key: "key", Start: 2*step - random.Int64N(spread), End: 2*step + random.Int64N(spread)}
		operation.Kind = []Kind{Put, Put, Delete, Get, Get, Get}[random.IntN(6)]
		if operation.Kind == Put {
			putCount++
			operation.Version.Seed = putCount
		}
		if operation.Kind.IsMutation() {
			if random.IntN(5) == 0 {
				operation.Outcome = Unknown
			}
			if operation.Outcome == OK || random.IntN(2) == 0 {
				current = operation.Version.Seed
			}
		} else {
			operation.Version.Seed = []uint64{current, current, current, 0, random.Uint64N(putCount + 1)}[random.IntN(5)]
			if operation.Version.Seed == 0 {
				operation.Outcome = NotFound
			}
		}
		operations = append(operations, operation)
	}
	return operations
}

func TestRegisterAgreesWithExhaustiveSearch(t *testing.T) {
	const historyCount = 60000
	random := rand.New(rand.NewPCG(1, 2))
	linearizableCount := 0
	for range historyCount {
		operations := generateKeyHistory(random)
		expected := isLinearizableByReference(operations)
		if err := Check(Options{}, History{Operations: operations}).Err(); (err == nil) != expected {
			for _, operation := range operations {
				t.Log(operation.String())
			}
			t.Fatalf("Check returned %v, expected linearizable=%t", err, expected)
		}
		if expected {
			linearizableCount++
		}
	}
	if linearizableCount < historyCount/10 || linearizableCount > historyCount*9/10 {
		t.Fatalf("%d of %d histories are linearizable, expected 10%% to 90%%", linearizableCount, historyCount)
	}
}

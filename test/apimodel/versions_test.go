package apimodel

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// generateVersionSteps returns the steps of a random history, in which some listings are wrong.
func generateVersionSteps(seed uint64, isPruned bool) (steps []step) {
	random := rand.New(rand.NewPCG(seed, 0))
	key := &keyHistory{}
	var stored []listedVersion
	for index := range int64(10) {
		current := step{start: 10*index - random.Int64N(25), end: 10*index + random.Int64N(25)}
		switch draw := random.IntN(10); {
		case draw < 5:
			entry := listedVersion{ETag: fmt.Sprintf(`"%d"`, index), VersionID: fmt.Sprint(index)}
			token, isAcknowledged := entry.ETag, draw < 2
			if isAcknowledged {
				key.versions = append(key.versions, acknowledgedVersion{entry.VersionID, token})
			} else {
				current.end = never
			}
			if draw > 2 {
				entry.ETag, token = "", unacknowledgedMarker
			}
			if isAcknowledged || random.IntN(2) == 0 {
				stored = slices.Insert(stored, 0, entry)
			}
			current.transition = func(state string) (bool, string) {
				if isPruned {
					return key.applyAddition(state, token, isAcknowledged)
				}
				return true, token + " " + state
			}
		case draw == 5 && len(key.versions) > 0:
			token := key.versions[random.IntN(len(key.versions))].token
			stored = slices.DeleteFunc(stored, func(entry listedVersion) bool { return entry.ETag == token })
			current.transition = func(state string) (bool, string) { return true, strings.Replace(state, token, "", 1) }
		default:
			listing := slices.DeleteFunc(slices.Clone(stored), func(listedVersion) bool { return random.IntN(10) == 0 })
			if random.IntN(4) == 0 {
				slices.Reverse(listing)
			}
			key.listings = append(key.listings, listing)
			current.transition = func(state string) (bool, string) {
				return slices.Equal(key.convertToTokens(listing), strings.Fields(state)), state
			}
		}
		steps = append(steps, current)
	}
	return steps
}

func TestPrunedAdditionAcceptsTheSameHistoriesAsPlainInsertion(t *testing.T) {
	resultCounts := map[bool]int{}
	for seed := range uint64(1500) {
		expected := checkSteps(generateVersionSteps(seed, false)) == nil
		if actual := checkSteps(generateVersionSteps(seed, true)) == nil; actual != expected {
			t.Fatalf("seed %d: linearizable is %t, expected %t", seed, actual, expected)
		}
		resultCounts[expected]++
	}
	if min(resultCounts[true], resultCounts[false]) < 150 {
		t.Errorf("the result counts are %v, expected at least 150 of each", resultCounts)
	}
}

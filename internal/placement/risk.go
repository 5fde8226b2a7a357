package placement

import (
	"math"
	"math/rand/v2"

	"github.com/tristore/tristore/internal/erasure"
)

// Risk is the result of an outage of one site together with simultaneous failures of random
// drives in the other two, before any repair.
type Risk struct {
	// AnyUnreadable is the probability that at least one group has too few shards.
	AnyUnreadable float64
	// UnreadableFraction is the expected fraction of the groups, and so of the objects, that have.
	UnreadableFraction float64
}

// ComputeRisk returns the Risk for groupCount independent random groups when failedDriveCount of
// the liveDriveCount drives outside the unavailable site fail. Counting them is exact for every code,
// because any k slots in two sites are independent.
func ComputeRisk(geometry erasure.Geometry, groupCount, liveDriveCount, failedDriveCount int) Risk {
	liveShards := geometry.Slots().OutsideSite(0).Count()
	groupRisk := computeHypergeometricTail(liveDriveCount, failedDriveCount, liveShards, geometry.OutageMargin()+1)
	return Risk{
		AnyUnreadable:      -math.Expm1(float64(groupCount) * math.Log1p(-groupRisk)),
		UnreadableFraction: groupRisk,
	}
}

// computeHypergeometricTail returns the probability that at least threshold of sampleSize items,
// drawn without replacement from population items of which markedCount are marked, are marked.
func computeHypergeometricTail(population, markedCount, sampleSize, threshold int) float64 {
	probability := 0.0
	for count := max(threshold, sampleSize+markedCount-population); count <= min(sampleSize, markedCount); count++ {
		probability += math.Exp(computeLogBinomial(markedCount, count) +
			computeLogBinomial(population-markedCount, sampleSize-count) - computeLogBinomial(population, sampleSize))
	}
	return min(1, probability)
}

func computeLogBinomial(n, k int) float64 {
	computeLogFactorial := func(value int) float64 {
		result, _ := math.Lgamma(float64(value + 1))
		return result
	}
	return computeLogFactorial(n) - computeLogFactorial(k) - computeLogFactorial(n-k)
}

// SimulateRisk estimates the Risk of the layout's groups, each in its default
// geometry, from trialCount random choices of the unavailable site and of failedDriveCount eligible
// drives in the other sites.
func (l *Layout) SimulateRisk(failedDriveCount, trialCount int, random *rand.Rand) Risk {
	groupIndexes := make(map[*Group]int, len(l.groups))
	var margins []int
	for _, group := range l.groups {
		groupIndexes[group] = len(margins)
		margins = append(margins, erasure.DefaultGeometry(len(group.Drives)).OutageMargin())
	}
	// liveDrives[site] lists, for each drive outside site, the indexes of its groups.
	var liveDrives [SiteCount][][]int
	for siteIndex, site := range l.sites {
		for _, drive := range site.eligibleDrives {
			var indexes []int
			for _, group := range drive.groups {
				indexes = append(indexes, groupIndexes[group])
			}
			for offset := 1; offset < SiteCount; offset++ {
				other := (siteIndex + offset) % SiteCount
				liveDrives[other] = append(liveDrives[other], indexes)
			}
		}
	}
	failedTrialCount, unreadableGroupCount := 0, 0
	remainingMargins := make([]int, len(margins))
	for trial := range trialCount {
		drives := liveDrives[trial%SiteCount]
		copy(remainingMargins, margins)
		previousCount := unreadableGroupCount
		for index := range min(failedDriveCount, len(drives)) {
			chosen := index + random.IntN(len(drives)-index)
			drives[index], drives[chosen] = drives[chosen], drives[index]
			for _, groupIndex := range drives[index] {
				if remainingMargins[groupIndex]--; remainingMargins[groupIndex] == -1 {
					unreadableGroupCount++
				}
			}
		}
		if unreadableGroupCount > previousCount {
			failedTrialCount++
		}
	}
	return Risk{
		AnyUnreadable:      float64(failedTrialCount) / float64(trialCount),
		UnreadableFraction: float64(unreadableGroupCount) / float64(trialCount) / float64(len(margins)),
	}
}

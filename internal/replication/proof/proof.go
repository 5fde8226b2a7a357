package proof

const (
	// RunningWitnessCount is the number of pinned witnesses that prove a store.
	RunningWitnessCount = 4
	// MaxPinnedCount is the number of witnesses that remain during the outage of a site. A store that has more pins
	// none, because its promise would stop it during a failure that its groups tolerate.
	MaxPinnedCount = 5
)

// Answer is the result of the comparison with one witness.
type Answer int

// A witness that contradicts the store has no Answer, because that store is never proved.
const (
	// Silent is the answer of a witness that has not responded in this run of the store.
	Silent Answer = iota
	// Agrees means that the store has the witnessed counter.
	Agrees
	// Replaced means that the witness's node runs with another store.
	Replaced
)

// Witness is another voter of one of the store's groups.
type Witness struct {
	Site   uint32
	Answer Answer
	// WasAbsent is set if the store has recorded that the witness did not follow its counter.
	WasAbsent bool
	// IsIntact is set if the witness is current itself, and was never rolled back.
	IsIntact bool
}

// IsProvedByAllSites reports whether witnesses prove a store in ownSite, although any of them may have restarted.
//
// A commit is on five voters, and a site and a machine are four. So one voter that was neither restored nor replaced
// has followed the store through every commit. That voter has answered if all have. If only a site was restored, two
// such voters exist, and one witness may be silent.
//
// The store's record of absent witnesses covers further faults: the voters that followed it when the copy was
// taken must include an intact one, or be more than a site and a machine. isStopFinal, which is
// nodewitness.Client.IsStopFinal, replaces that record unless a store was lost as well.
func IsProvedByAllSites(ownSite uint32, witnesses []Witness, isStopFinal bool) bool {
	var silentCount, replacedCount int
	var hasRemoteWitness, hasIntactWitness bool
	presentCount, largestSiteCount := 1, 1
	presentCounts := map[uint32]int{ownSite: 1}
	for _, witness := range witnesses {
		switch witness.Answer {
		case Silent:
			silentCount++
		case Replaced:
			replacedCount++
		}
		if witness.Answer == Silent || witness.WasAbsent {
			continue
		}
		presentCount++
		presentCounts[witness.Site]++
		largestSiteCount = max(largestSiteCount, presentCounts[witness.Site])
		if witness.Answer == Agrees {
			hasRemoteWitness = hasRemoteWitness || witness.Site != ownSite
			hasIntactWitness = hasIntactWitness || witness.IsIntact
		}
	}
	if silentCount+replacedCount == 0 {
		return true
	}
	hasEnoughAnswers := silentCount == 0 || silentCount+replacedCount == 1
	hasIndependentWitness := hasIntactWitness || (hasRemoteWitness && presentCount > largestSiteCount+1)
	return hasEnoughAnswers && (hasIndependentWitness || isStopFinal && replacedCount == 0)
}

// CanPin reports whether a store that witnessCount witnesses follow pins them.
func CanPin(witnessCount int) bool {
	return witnessCount >= RunningWitnessCount && witnessCount <= MaxPinnedCount
}

// IsHiddenFrom reports whether the unawareCount pinned witnesses that do not follow a store could prove a copy of it.
func IsHiddenFrom(unawareCount int) bool { return unawareCount >= RunningWitnessCount }

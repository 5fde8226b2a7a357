package nodewitness

import pb "github.com/tristore/tristore/internal/replication/replicationpb"

const (
	// With OutageVoterCount absent voters in a group, its stores use registers. With fewer, two can restart and leave five.
	OutageVoterCount = 3
	// minRegisterCount is the number of other machines that run beside a store with the smallest quorum of voters.
	minRegisterCount = 4
	// A set has up to maxLocalRegisterCount registers in the store's site. Those in other sites let the store commit
	// without a write quorum of its own site, one round trip later.
	maxLocalRegisterCount = 6
	remoteRegisterCount   = 3

	// A stop record names up to maxStopWitnessesPerSite machines of each site. A site with fewer than
	// minStopWitnessesPerSite could not record a resumption with another site and one of its own machines down.
	maxStopWitnessesPerSite = 5
	minStopWitnessesPerSite = resumptionMargin + 1
	// resumptionMargin witnesses must have a resumption besides those of any one site, which may be restored: one
	// more that is restored, one that is silent, and one that answers.
	resumptionMargin = 3

	// A store publishes its counter to asyncWitnessesPerSite storage machines of each site. Its survey needs an answer of
	// one of them in answeringSiteCount sites. Objects need as many sites, and one site may have been restored or absent.
	asyncWitnessesPerSite = 3
	answeringSiteCount    = 2
)

// computeWriteQuorum returns the write quorum of registerCount registers, of which localCount are in the store's site.
// It leaves out a third of those, which is a rack. One fewer witness than the result may restart or fail together with
// the store, so it is at least 2 if the set has a register to spare.
func computeWriteQuorum(localCount, registerCount int) int {
	return max(localCount*2/3, min(registerCount-minRegisterCount+1, 2))
}

func computeReadQuorum(set *pb.WitnessSet) int { return len(set.Registers) - int(set.WriteQuorum) + 1 }

// isResumptionQuorum reports whether a store may acknowledge again once witnesses have recorded its resumption.
func isResumptionQuorum(witnesses []*pb.StopWitness) bool {
	siteCounts := map[uint32]int{}
	largestSiteCount := 0
	for _, witness := range witnesses {
		siteCounts[witness.Site]++
		largestSiteCount = max(largestSiteCount, siteCounts[witness.Site])
	}
	return len(witnesses)-largestSiteCount >= resumptionMargin
}

// isStopQuorum reports whether agreeingCount witnesses without a resumption show that record is the store's last state.
func isStopQuorum(record *pb.StopRecord, agreeingCount int) bool {
	return agreeingCount >= len(record.Witnesses)-1
}

package election

import (
	"testing"

	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// The model checks safety only. This test states which groups must make progress.
func TestPollAndElectionNeedSixProvedOrFiveConfirmedVoters(t *testing.T) {
	levelsByLetter := map[rune]pb.ProofLevel{'p': pb.ProofLevel_PROOF_LEVEL_STORE, 'c': pb.ProofLevel_PROOF_LEVEL_CONFIRMED}
	// A letter is a running voter, of nine: unproved, proved by its store, or confirmed. The first is local.
	for name, test := range map[string]struct {
		voters   string
		expected bool
	}{
		"power loss with a site down":           {"pppppp", true},
		"a site and a voter down":               {"ccccc", true},
		"restored site rejoins":                 {"uuucccccc", true},
		"restored voter rejoins five":           {"uccccc", true},
		"one of five survivors restarts":        {"pcccc", false},
		"restored site with a restarted one":    {"pppuuu", false},
		"one unproved and one restarted of six": {"pccccu", false},
		"four unproved of nine":                 {"pppppuuuu", false},
	} {
		local := LocalState{Descriptor: makeDescriptor(9, 0), IsStoreProved: test.voters[0] == 'p'}
		poller := NewMachine(1, currentRunNonce, local.Descriptor)
		candidate := decodeMachine(machineState{isConfirmed: test.voters[0] == 'c'}, 1, local.Descriptor)
		candidate.StartCandidacy(2)
		isElected := false
		for index, letter := range test.voters[1:] {
			response := &pb.Message{FromReplicaId: uint64(index + 2), Term: 2, Nonce: currentRunNonce, ProofLevel: levelsByLetter[letter]}
			poller.HandleTermResponse(response)
			isElected = candidate.HandleVoteCheckResponse(response, local).IsElected
		}
		if isElected != test.expected {
			t.Errorf("%s: IsElected is %t, expected %t", name, isElected, test.expected)
		}
		_, isFinished := poller.FinishPoll(local)
		if !candidate.IsConfirmed() && isFinished != test.expected {
			t.Errorf("%s: FinishPoll returned %t, expected %t", name, isFinished, test.expected)
		}
	}
}

// The model has no membership changes. Replaced voters know nothing of later terms.
func TestPollCountsVotersOfNewestDescriptor(t *testing.T) {
	local := LocalState{Descriptor: makeDescriptor(9, 0)}
	newest := makeDescriptor(9, 0)
	newest.Generation++
	newest.FindReplica(2).ReplicaId = 10
	poller := NewMachine(1, currentRunNonce, local.Descriptor)
	for _, id := range []uint64{2, 3, 4, 5, 6, 10} {
		peer := NewMachine(id, earlierRunNonce, newest)
		peer.Confirm()
		response := peer.HandleTermRequest(poller.MakeTermRequest(id, local), LocalState{Descriptor: newest})
		response.FromReplicaId = id
		poller.HandleTermResponse(response)
		poller.LearnDescriptor(response.GroupDescriptor)
		_, isFinished := poller.FinishPoll(local)
		if expected := id == 10; isFinished != expected {
			t.Fatalf("FinishPoll returned %t after the response of replica %d, expected %t", isFinished, id, expected)
		}
	}
}

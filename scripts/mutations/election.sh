# The model checker must find a counterexample without each rule of the election.
election=internal/replication/election
models=("./$election" -run SmallModelsKeepInvariants -failfast)
check_mutation 'term poll' $election/poll.go \
  ' || !m.hasEnoughWitnesses(m.poll.witnesses, m.poll.descriptor, local)' '' "${models[@]}"
check_mutation 'nonce of a term response' $election/poll.go ' || response.Nonce != m.nonce' '' "${models[@]}"
check_mutation 'adoption of the highest term' $election/poll.go \
  'max(local.Vote.Term, m.poll.highestTerm)' 'local.Vote.Term' "${models[@]}"
check_mutation 'no vote in the adopted term' $election/poll.go 'CandidateID: NoCandidateID' 'CandidateID: 0' "${models[@]}"
check_mutation 'withdrawal of a stored vote' $election/poll.go \
  'm.poll = nil' 'm.poll = nil; if adopted.Term == local.Vote.Term { if local.Vote.CandidateID != 0 { adopted = local.Vote } }' "${models[@]}"
check_mutation 'nonce of a confirmation' $election/machine.go \
  '!slices.Contains(confirmation.Nonces, m.nonce)' 'slices.Equal(confirmation.Nonces, nil)' "${models[@]}"
check_mutation 'exclusion of unproved voters' $election/witnesses.go 'case local.IsStoreProved:' 'case true:' "${models[@]}"
check_mutation 'sixth proved voter' $election/witnesses.go 'min(majority+1, voterCount)' 'majority' "${models[@]}"
check_mutation 'check of more votes than a majority' $election/candidacy.go \
  'recipientIDs :=' 'if len(c.grantedIDs) > computeMajority(len(local.Descriptor.Replicas)) {
    return Tally{VoterIDs: c.grantedIDs, IsElected: true} }; recipientIDs :=' \
  "./$election" -run LargeModels/voters=5,campaigns=1,entries=1,restarts=2 -model.large
check_mutation 'majority of votes before the check' $election/candidacy.go \
  '!HasQuorum(local.Descriptor, matchReplicaIDs(c.grantedIDs))' 'false' "${models[@]}"
check_mutation 'check that a vote is still held' $election/candidacy.go \
  'local.Vote != (Vote{Term: request.Term, CandidateID: request.FromReplicaId})' 'false' "${models[@]}"
check_mutation "durability of the candidate's own vote" $election/candidacy.go \
  '!slices.Contains(c.grantedIDs, m.replicaID)' 'false' "${models[@]}"
check_mutation 'term of a vote' $election/candidacy.go 'response.Term == m.candidacy.term' 'true' "${models[@]}"
check_mutation 'nonce of a vote' $election/candidacy.go 'response.Nonce == m.nonce' 'true' "${models[@]}"
check_mutation 'incoming half of a joint configuration' $election/quorum.go 'condition(IsIncomingVoter)' 'true' "${models[@]}"
check_mutation 'outgoing half of a joint configuration' $election/quorum.go 'condition(IsOutgoingVoter)' 'true' "${models[@]}"
check_mutation 'newest descriptor in a term poll' $election/poll.go 'm.poll.descriptor = descriptor' '' "./$election"

package backup

import (
	"context"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// applyTimeout is how long a voter waits for the entries of a request. A busy follower applies once per 100 ms.
	applyTimeout      = 250 * time.Millisecond
	applyPollInterval = 50 * time.Millisecond
	// changeDigestTimeout bounds the time for which silent voters delay the log.
	changeDigestTimeout = 750 * time.Millisecond
	// maxCandidates per group let the log advance while the followers are several log intervals behind.
	maxCandidates = 16
)

// changeAgreement keeps the changes of a diverged leader out of the log.
//
//  1. Before each write of the log, the leader adds its applied position and change digest to the candidates.
//  2. It asks all other voters for their digests at the candidates, in one call per store.
//  3. The last candidate whose digest a quorum shares is agreed. If no quorum responds in time, one voter in another
//     site suffices, unless any differs. The digest is a chain, so this covers all earlier entries.
//  4. The leader writes and covers the entries up to that position only. Every replica keeps the later changes.
//  5. A different digest starts a consistency check, which replaces the replica that differs from the majority.
//     If that is the leader, its successor writes its own changes, so the log has no gap.
type changeAgreement struct {
	// candidates ascend, and follow agreed.
	candidates []candidate
	agreed     candidate
	// lacksChangeDigest makes a checkpoint due. Its marker starts the digest, and its rows replace the uncompared changes.
	lacksChangeDigest bool
}

// candidate is a state of the leader.
type candidate struct {
	position *backuppb.Position
	digest   uint64
	// completeMs is zero, or a cluster time before which every commit is at or before position.
	completeMs int64
}

// needsAgreement reports whether the next write of the log can make use of a new candidate of g.
func (t *tracker) needsAgreement(g *group) bool {
	return t.needsLink(g) || g.isLeader && g.applied.IsAfter(g.coverage.Complete)
}

// addCandidate returns the candidates of the group that wait for agreement. digest was read after descriptor.
func (t *tracker) addCandidate(descriptor *replication.Descriptor, digest replication.ChangeDigest, completeMs int64) []candidate {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	g := t.groups[descriptor.GroupId]
	if g == nil || !isSameIncarnation(g.coverage.Generation, descriptor.Generation) {
		return nil
	}
	g = t.findGroupLocked(descriptor, digest.Index)
	added := candidate{position: makePosition(descriptor, digest.Index), digest: digest.Value, completeMs: completeMs}
	g.lacksChangeDigest = digest.Value == 0
	g.candidates = append(g.candidates[max(len(g.candidates)+1-maxCandidates, 0):], added)
	g.acceptCandidates(g.agreed.position)
	return slices.Clone(g.candidates)
}

// recordAgreement records that other replicas share the leader's changes up to position.
func (t *tracker) recordAgreement(groupID uint64, position *backuppb.Position) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if g := t.groups[groupID]; g != nil {
		g.acceptCandidates(position)
	}
}

func (a *changeAgreement) acceptCandidates(position *backuppb.Position) {
	for len(a.candidates) > 0 && !a.candidates[0].position.IsAfter(position) {
		if !a.agreed.position.IsAfter(a.candidates[0].position) {
			a.agreed.position = a.candidates[0].position
			a.agreed.digest = a.candidates[0].digest
		}
		a.agreed.completeMs = max(a.agreed.completeMs, a.candidates[0].completeMs)
		a.candidates = a.candidates[1:]
	}
}

// digestPoll is step 3 for one group.
type digestPoll struct {
	descriptor   *replication.Descriptor
	leaderNodeID uint32
	candidates   []candidate
	// matchedIndexes has, by node ID, the last entry at which a replica has the leader's digest.
	matchedIndexes map[uint32]uint64
	hasMismatch    bool
}

// isMismatch reports whether digest differs from that of a candidate. It may be called concurrently.
func (p *digestPoll) isMismatch(digest *backuppb.AppliedDigest) bool {
	return slices.ContainsFunc(p.candidates, func(c candidate) bool { return c.position.Index == digest.Index && c.digest != digest.Value })
}

func (p *digestPoll) recordDigest(nodeID uint32, digest *backuppb.AppliedDigest) {
	if p.isMismatch(digest) {
		p.hasMismatch = true
	} else {
		p.matchedIndexes[nodeID] = max(p.matchedIndexes[nodeID], digest.Index)
	}
}

func (p *digestPoll) hasQuorum(c candidate) bool {
	return election.HasQuorum(p.descriptor, func(member *replicationpb.Replica) bool {
		return member.NodeId == p.leaderNodeID || p.matchedIndexes[member.NodeId] >= c.position.Index
	})
}

func (p *digestPoll) hasTwoSites(c candidate) bool {
	sites := map[uint32]bool{}
	for _, member := range p.descriptor.Replicas {
		if member.NodeId == p.leaderNodeID || p.matchedIndexes[member.NodeId] >= c.position.Index {
			sites[member.Site] = true
		}
	}
	return len(sites) > 1
}

// findAgreedPosition returns nil if no candidate is agreed.
func (p *digestPoll) findAgreedPosition() *backuppb.Position {
	for _, c := range slices.Backward(p.candidates) {
		if p.hasQuorum(c) || !p.hasMismatch && p.hasTwoSites(c) {
			return c.position
		}
	}
	return nil
}

// agreeOnChanges runs the protocol of changeAgreement for the led groups. completeTimes has, by group ID, a cluster
// time in milliseconds before which the local replica has applied every commit.
func (s *Service) agreeOnChanges(ctx context.Context, host *replication.Host, completeTimes map[uint64]int64) {
	polls := map[uint64]*digestPoll{}
	for _, groupID := range s.selectGroups(s.needsAgreement) {
		status, hasStatus := host.Status(groupID)
		digest, hasDigest := host.LatestChangeDigest(groupID)
		if !hasStatus || !hasDigest {
			continue
		}
		if candidates := s.addCandidate(status.Descriptor, digest, completeTimes[groupID]); len(candidates) > 0 {
			polls[groupID] = &digestPoll{
				descriptor: status.Descriptor, leaderNodeID: s.config.Transport.NodeID(), candidates: candidates, matchedIndexes: map[uint32]uint64{},
			}
		}
	}
	s.runDigestPolls(ctx, host, polls)
	for groupID, poll := range polls {
		s.recordAgreement(groupID, poll.findAgreedPosition())
	}
}

// makeDigestRequests returns the candidates of polls, by the node IDs of the other voters.
func makeDigestRequests(polls map[uint64]*digestPoll) map[uint32][]*backuppb.AppliedDigest {
	requests := map[uint32][]*backuppb.AppliedDigest{}
	for groupID, poll := range polls {
		var entries []*backuppb.AppliedDigest
		for _, c := range poll.candidates {
			entries = append(entries, &backuppb.AppliedDigest{GroupId: groupID, Index: c.position.Index})
		}
		for _, nodeID := range poll.descriptor.VoterNodeIDs() {
			if nodeID != poll.leaderNodeID {
				requests[nodeID] = append(requests[nodeID], entries...)
			}
		}
	}
	return requests
}

// runDigestPolls returns once the last candidate of every poll has a quorum, or all calls have ended.
// A later response still starts a consistency check.
func (s *Service) runDigestPolls(ctx context.Context, host *replication.Host, polls map[uint64]*digestPoll) {
	type response struct {
		nodeID  uint32
		digests []*backuppb.AppliedDigest
	}
	requests := makeDigestRequests(polls)
	responses := make(chan response, len(requests))
	for nodeID, entries := range requests {
		s.config.Schema.changeDigestMethod.CallAsync(s.config.Transport, nodeID, rpc.LaneRaft, &backuppb.AppliedDigestList{Digests: entries}, rpc.Payload{}, changeDigestTimeout,
			func(list *backuppb.AppliedDigestList, _ rpc.Payload, _ error) {
				digests := slices.DeleteFunc(list.GetDigests(), func(digest *backuppb.AppliedDigest) bool { return polls[digest.GroupId] == nil })
				for _, digest := range digests {
					if polls[digest.GroupId].isMismatch(digest) {
						host.RequestConsistencyCheck(digest.GroupId)
					}
				}
				responses <- response{nodeID, digests}
			})
	}
	isDecided := map[uint64]bool{}
	for pendingCount := len(requests); pendingCount > 0 && len(isDecided) < len(polls); pendingCount-- {
		select {
		case received := <-responses:
			for _, digest := range received.digests {
				poll := polls[digest.GroupId]
				poll.recordDigest(received.nodeID, digest)
				if poll.hasQuorum(poll.candidates[len(poll.candidates)-1]) {
					isDecided[digest.GroupId] = true
				}
			}
		case <-ctx.Done():
			return
		}
	}
}

// readChangeDigests is a voter's part of step 2.
func readChangeDigests(ctx context.Context, host *replication.Host, request *backuppb.AppliedDigestList) *backuppb.AppliedDigestList {
	ctx, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	response := &backuppb.AppliedDigestList{}
	for entries := request.Digests; ; {
		var unapplied []*backuppb.AppliedDigest
		for _, entry := range entries {
			latest, isVerified := host.LatestChangeDigest(entry.GroupId)
			if isVerified && latest.Index < entry.Index {
				unapplied = append(unapplied, entry)
			} else if value, found := host.FindChangeDigest(entry.GroupId, entry.Index); found {
				response.Digests = append(response.Digests, &backuppb.AppliedDigest{GroupId: entry.GroupId, Index: entry.Index, Value: value})
			}
		}
		if len(unapplied) == 0 || !timing.Sleep(ctx, applyPollInterval) {
			return response
		}
		entries = unapplied
	}
}

package replication_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tristore/tristore/internal/replication"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

// subjectNodeID is the only real host of these tests. Its replica ID equals its node ID.
const subjectNodeID = 9

var envelopeMethod = rpc.NewMethod[pb.Envelope, rpc.Empty](100, "test.Raft", rpc.IndexNodes)

// scriptedPeers replaces the nodes 1 to 8 with endpoints that send what the test tells them to.
type scriptedPeers struct {
	cluster    *testCluster
	descriptor *replication.Descriptor
	transports map[uint32]*rpc.Transport
	sequences  [subjectNodeID]uint64

	mutex    sync.Mutex
	received []*pb.Message
}

func newScriptedPeers(c *testCluster) *scriptedPeers {
	c.requireConvergence(rootGroupID)
	s := &scriptedPeers{cluster: c, descriptor: c.getStatus(1, rootGroupID).Descriptor, transports: map[uint32]*rpc.Transport{}}
	time.Sleep(time.Second)
	for _, nodeID := range c.ListNodeIDs()[:subjectNodeID-1] {
		c.Stop(nodeID)
		s.transports[nodeID] = c.Network.NewTransport(c.t, nodeID)
		envelopeMethod.HandleInline(s.transports[nodeID], func(envelope *pb.Envelope, _ rpc.ServerCall[*rpc.Empty]) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.received = append(s.received, envelope.Messages...)
		})
	}
	return s
}

func (s *scriptedPeers) sendEnvelope(nodeID uint32, messages ...*pb.Message) {
	sender := &pb.Sender{ProtocolVersion: 1, StoreId: s.descriptor.FindReplica(uint64(nodeID)).StoreId, RunId: 1}
	s.sequences[nodeID]++
	envelope := &pb.Envelope{Sender: sender, Messages: messages, Sequence: s.sequences[nodeID]}
	_ = envelopeMethod.Send(s.transports[nodeID], subjectNodeID, rpc.LaneRaft, envelope, rpc.Payload{})
}

// send delivers message from each of nodeIDs, keeps all peers live and waits for the replies.
func (s *scriptedPeers) send(message *pb.Message, nodeIDs ...uint32) {
	for nodeID := range s.transports {
		s.sendEnvelope(nodeID)
	}
	for _, nodeID := range nodeIDs {
		message.GroupId, message.FromReplicaId, message.ToReplicaId = max(message.GroupId, rootGroupID), uint64(nodeID), subjectNodeID
		s.sendEnvelope(nodeID, message)
	}
	time.Sleep(2 * siteRoundTrip)
}

// take returns the last received message that matches, or nil, and forgets all that match.
func (s *scriptedPeers) take(matches func(*pb.Message) bool) (last *pb.Message) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.received = slices.DeleteFunc(s.received, func(message *pb.Message) bool {
		if matches(message) {
			last = message
		}
		return last == message
	})
	return last
}

func (s *scriptedPeers) await(matches func(*pb.Message) bool) (message *pb.Message) {
	s.cluster.t.Helper()
	s.cluster.WaitUntil("the subject sends the expected message", func() bool {
		s.send(nil)
		message = s.take(matches)
		return message != nil
	})
	return message
}

func isKind(kind pb.MessageKind) func(*pb.Message) bool {
	return func(message *pb.Message) bool { return message.Kind == kind }
}

func isRaftType(messageType raftpb.MessageType) func(*pb.Message) bool {
	return func(message *pb.Message) bool {
		return message.Kind == pb.MessageKind_KIND_RAFT && message.RaftType == int32(messageType)
	}
}

// startElection lets the subject win a pre-vote, and returns a vote for the term of its campaign.
func (s *scriptedPeers) startElection() *pb.Message {
	term := s.await(isRaftType(raftpb.MsgPreVote)).Term
	s.send(&pb.Message{RaftType: int32(raftpb.MsgPreVoteResp), Term: term}, 1, 2, 3, 4)
	request := s.await(isRaftType(raftpb.MsgVote))
	return &pb.Message{RaftType: int32(raftpb.MsgVoteResp), Term: request.Term, Nonce: request.Nonce}
}

func (s *scriptedPeers) requireLeadership(expected bool) {
	s.cluster.t.Helper()
	requireEqual(s.cluster.t, "leadership", s.cluster.getStatus(subjectNodeID, rootGroupID).IsLeader, expected)
}

func TestFiveVotesElectOnlyAfterAllAreCheckedAgain(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		peers := newScriptedPeers(c)
		vote := peers.startElection()
		peers.send(vote, 1, 2, 3, 4)
		peers.requireLeadership(false)
		check := peers.await(isKind(pb.MessageKind_KIND_VOTE_CHECK_REQUEST))
		response := &pb.Message{Kind: pb.MessageKind_KIND_VOTE_CHECK_RESPONSE, Term: check.Term, Nonce: check.Nonce, ProofLevel: pb.ProofLevel_PROOF_LEVEL_CONFIRMED}
		peers.send(response, 1, 2, 3)
		peers.requireLeadership(false)
		peers.send(response, 4)
		peers.requireLeadership(true)
	})
}

func TestUnconfirmedVotersElectOnlyAfterSixProvedOnesAreChecked(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		peers := newScriptedPeers(c)
		peers.send(peers.startElection(), 1, 2, 3, 4, 5, 6, 7, 8)
		check := peers.await(isKind(pb.MessageKind_KIND_VOTE_CHECK_REQUEST))
		response := &pb.Message{Kind: pb.MessageKind_KIND_VOTE_CHECK_RESPONSE, Term: check.Term, Nonce: check.Nonce}
		peers.send(response, 6, 7, 8)
		response.ProofLevel = pb.ProofLevel_PROOF_LEVEL_STORE
		peers.send(response, 1, 2, 3, 4)
		peers.requireLeadership(false)
		peers.send(response, 5)
		peers.requireLeadership(true)
	})
}

// An earlier run of the candidate may have campaigned in the same term with a longer log.
func TestVotesForEarlierRunAreIgnored(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		peers := newScriptedPeers(c)
		vote := peers.startElection()
		vote.Nonce++
		peers.send(vote, 1, 2, 3, 4, 5, 6, 7, 8)
		peers.requireLeadership(false)
		requireEqual(t, "check request", peers.take(isKind(pb.MessageKind_KIND_VOTE_CHECK_REQUEST)), nil)
	})
}

func TestRestartedReplicaPollsFiveTermsAndCastsNoVoteInHighest(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		peers := newScriptedPeers(c)
		oldTerm := c.getStatus(subjectNodeID, rootGroupID).Term
		c.Crash(subjectNodeID)
		c.Start(subjectNodeID)
		nonce := peers.await(isKind(pb.MessageKind_KIND_TERM_REQUEST)).Nonce
		report := &pb.Message{Kind: pb.MessageKind_KIND_TERM_RESPONSE, Nonce: nonce, Term: oldTerm, ProofLevel: pb.ProofLevel_PROOF_LEVEL_CONFIRMED}
		oldHeartbeat := &pb.Message{RaftType: int32(raftpb.MsgHeartbeat), Term: oldTerm}
		peers.send(report, 1, 2, 3, 4, 4)
		peers.send(&pb.Message{Kind: pb.MessageKind_KIND_TERM_RESPONSE, Nonce: nonce + 1, Term: oldTerm, ProofLevel: report.ProofLevel}, 6)
		peers.send(oldHeartbeat, 1)
		requireEqual(t, "heartbeat response after four reports", peers.take(isRaftType(raftpb.MsgHeartbeatResp)), nil)

		report.Term = oldTerm + 5
		peers.send(report, 5)
		peers.send(oldHeartbeat, 1)
		requireEqual(t, "heartbeat response to the deposed leader", peers.take(isRaftType(raftpb.MsgHeartbeatResp)), nil)
		request := &pb.Message{RaftType: int32(raftpb.MsgVote), Term: report.Term, LogTerm: oldTerm, Index: 1000}
		peers.send(request, 2)
		requireEqual(t, "rejection in the adopted term", peers.await(isRaftType(raftpb.MsgVoteResp)).Reject, true)
		request.Term++
		peers.send(request, 2)
		requireEqual(t, "rejection in the next term", peers.await(isRaftType(raftpb.MsgVoteResp)).Reject, false)
		peers.send(&pb.Message{Kind: pb.MessageKind_KIND_VOTE_CHECK_REQUEST, Term: request.Term}, 2)
		level := peers.await(isKind(pb.MessageKind_KIND_VOTE_CHECK_RESPONSE)).ProofLevel
		requireEqual(t, "check response claims a confirmation", level == pb.ProofLevel_PROOF_LEVEL_CONFIRMED, false)
	})
}

// After a rollback the log can be long enough for the leader's commit index, but hold other entries.
func TestHeartbeatDoesNotCommitSuffixOfOlderTerm(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		peers := newScriptedPeers(c)
		status := c.getStatus(subjectNodeID, rootGroupID)
		index := status.AppliedIndex + 1
		peers.send(&pb.Message{
			RaftType: int32(raftpb.MsgApp), Term: status.Term, Index: index - 1, LogTerm: status.Term,
			Entries: []*pb.Entry{{Index: index, Term: status.Term}},
		}, 1)
		requireEqual(t, "acknowledged index", peers.await(isRaftType(raftpb.MsgAppResp)).Index, index)
		peers.send(&pb.Message{RaftType: int32(raftpb.MsgHeartbeat), Term: status.Term + 1, Commit: index, Index: index, LogTerm: status.Term + 1}, 2)
		peers.await(isKind(pb.MessageKind_KIND_LOG_REGRESSED))
		requireEqual(t, "applied index", c.getStatus(subjectNodeID, rootGroupID).AppliedIndex, status.AppliedIndex)
	})
}

// The lost envelope may have held the notice of the replica's removal.
func TestQuiescentFollowerProbesLeaderAfterLostEnvelope(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		peers := newScriptedPeers(c)
		peers.send(nil)
		peers.send(&pb.Message{RaftType: int32(raftpb.MsgHeartbeat), Term: c.getStatus(subjectNodeID, rootGroupID).Term}, 1)
		peers.take(isKind(pb.MessageKind_KIND_PROBE))
		peers.send(nil)
		requireEqual(t, "probe without a loss", peers.take(isKind(pb.MessageKind_KIND_PROBE)), nil)
		peers.sequences[1]++
		peers.await(isKind(pb.MessageKind_KIND_PROBE))
	})
}

func TestChildDoesNotTrustLeaderThatResignedBeforeLocalSplit(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		peers := newScriptedPeers(c)
		const childGroupID, firstLeaderTerm = 2, 2
		split := &pb.Split{Children: []*pb.Split_Child{{GroupId: childGroupID, StartKey: []byte("m"), LeaderReplicaId: 2}}}
		body, err := (&pb.HostCommand{Operation: &pb.HostCommand_Split{Split: split}}).MarshalVT()
		requireNoError(t, err)
		status := c.getStatus(subjectNodeID, rootGroupID)
		index := status.AppliedIndex + 1
		peers.send(nil)
		peers.send(&pb.Message{GroupId: childGroupID, RaftType: int32(raftpb.MsgHeartbeat), Term: firstLeaderTerm}, 2)
		peers.send(&pb.Message{GroupId: childGroupID, Kind: pb.MessageKind_KIND_STEP_DOWN}, 2)
		peers.send(&pb.Message{
			RaftType: int32(raftpb.MsgApp), Term: status.Term, Index: index - 1, LogTerm: status.Term, Commit: index,
			Entries: []*pb.Entry{{Index: index, Term: status.Term, Data: append([]byte{2, 0, 0, 0, 0, 0, 0, 0, 0}, body...)}},
		}, 1)
		peers.await(func(message *pb.Message) bool {
			return message.GroupId == childGroupID && isRaftType(raftpb.MsgPreVote)(message)
		})
	})
}

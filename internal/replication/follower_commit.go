package replication

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tristore/tristore/internal/replication/followercommit"
	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

const (
	// A subscription to acknowledgments lasts subscriptionTicks, and is renewed after subscriptionRenewalInterval.
	subscriptionTicks           = 24
	subscriptionRenewalInterval = 2 * tickInterval
)

// ExpectCommands makes the local follower of groupID apply its next entries as early as possible, for at least two
// seconds. Commands that were sent from its site to a leader in another one are then applied here after one round trip.
// It is cheap, does not block, and needs Config.AllowsFollowerCommits.
func (h *Host) ExpectCommands(groupID uint64) {
	r := h.replicaTable.find(groupID)
	if r == nil || !h.config.AllowsFollowerCommits {
		return
	}
	now, renewalTime := int64(time.Since(h.startTime)), &r.committer.renewalTime
	if due := renewalTime.Load(); now >= due && renewalTime.CompareAndSwap(due, now+int64(subscriptionRenewalInterval)) {
		h.inbox.postTask(r.committer.subscribe)
	}
}

// followerCommitter exchanges the acknowledgments from which a follower derives the commit index. Package followercommit
// has the rules. No message is repeated, because the leader reports every commit too.
//
// A follower subscribes to the voters of its own site and of the leader's. Both get an entry, and reach the follower,
// within half a round trip of its proposal, and five of those six are a quorum.
type followerCommitter struct {
	replica *replica
	// renewalTime counts from Host.startTime, in nanoseconds. It is the only field that other goroutines use.
	renewalTime atomic.Int64
	// endTick ends this replica's subscriptions, and subscriberEndTicks those of others, by replica ID.
	endTick            uint64
	subscriberEndTicks map[uint64]uint64
	tracker            followercommit.Tracker
	// latest is this replica's own last acknowledgment.
	latest followercommit.Acknowledgment
}

func (c *followerCommitter) isSubscribed() bool { return c.replica.host.tickCount < c.endTick }

func (c *followerCommitter) subscribe() {
	r := c.replica
	own, leader := r.descriptor.FindReplica(r.id), r.descriptor.FindReplica(r.leaderID)
	if !r.may(canVote) || !r.may(canServe) || own == nil || leader == nil || leader.Site == own.Site {
		return
	}
	c.endTick = r.host.tickCount + subscriptionTicks
	c.tracker.Record(r.id, c.latest)
	for _, member := range r.descriptor.Replicas {
		if member.Site == own.Site || member.Site == leader.Site {
			r.send(member.ReplicaId, &pb.Message{Kind: pb.MessageKind_KIND_ACKNOWLEDGMENT_REQUEST})
		}
	}
	r.host.sender.hasUrgentOutput = true
}

func (c *followerCommitter) handleRequest(subscriberID uint64) {
	r := c.replica
	if c.subscriberEndTicks == nil {
		c.subscriberEndTicks = map[uint64]uint64{}
	}
	isRenewal := r.host.tickCount < c.subscriberEndTicks[subscriberID]
	c.subscriberEndTicks[subscriberID] = r.host.tickCount + subscriptionTicks
	if isRenewal {
		return
	}
	c.sendAcknowledgment(subscriberID) // The entry can have overtaken the request.
	if r.leader != nil {
		r.leader.selectSecondaryFollowers()
	}
}

// isNeededBySubscriber reports whether a subscriber of this leader waits for the acknowledgments of member.
func (c *followerCommitter) isNeededBySubscriber(member *pb.Replica) bool {
	r := c.replica
	own := r.descriptor.FindReplica(r.id)
	for subscriberID, endTick := range c.subscriberEndTicks {
		subscriber := r.descriptor.FindReplica(subscriberID)
		if r.host.tickCount < endTick && subscriber != nil && (member.Site == subscriber.Site || member.Site == own.GetSite()) {
			return true
		}
	}
	return false
}

// copyResponse passes an append response, whose entries are synced, to the subscribers.
// If the entry was overwritten meanwhile, its digest matches no log of the response's term.
func (c *followerCommitter) copyResponse(response *raftpb.Message) {
	r := c.replica
	term, index := response.GetTerm(), response.GetIndex()
	if response.GetType() != raftpb.MsgAppResp || response.GetReject() || r.log.FindTerm(index) == 0 || term == c.latest.Term && index <= c.latest.Index {
		return
	}
	c.latest = followercommit.Acknowledgment{Term: term, Index: index, HistoryDigest: r.log.HistoryDigest(index)}
	if c.isSubscribed() {
		c.tracker.Record(r.id, c.latest)
	}
	for subscriberID, endTick := range c.subscriberEndTicks {
		if r.host.tickCount < endTick {
			c.sendAcknowledgment(subscriberID)
		} else {
			delete(c.subscriberEndTicks, subscriberID)
		}
	}
}

// sendAcknowledgment treats the subscriber as a leader: a store with pins commits nothing with a peer that is not its witness.
func (c *followerCommitter) sendAcknowledgment(subscriberID uint64) {
	r := c.replica
	if c.latest.Index > 0 && !r.host.pins.ignoresRaftMessages(r.findNodeID(subscriberID)) {
		r.send(subscriberID, &pb.Message{Kind: pb.MessageKind_KIND_ACKNOWLEDGMENT, Term: c.latest.Term, Index: c.latest.Index, Nonce: c.latest.HistoryDigest})
	}
}

func (c *followerCommitter) handleAcknowledgment(message *pb.Message) {
	r := c.replica
	if c.isSubscribed() && !r.host.pins.ignoresRaftMessages(r.findNodeID(message.FromReplicaId)) {
		c.tracker.Record(message.FromReplicaId, followercommit.Acknowledgment{Term: message.Term, Index: message.Index, HistoryDigest: message.Nonce})
		r.markDirty()
	}
}

func (c *followerCommitter) commitAcknowledgedEntries() {
	r := c.replica
	if !c.isSubscribed() || !r.may(canVote) || r.role != raft.StateFollower || r.leaderID == 0 || r.log.LastIndex() == r.hardState.Commit {
		return
	}
	commitIndex := c.tracker.FindCommitIndex(followercommit.Follower{
		Descriptor: r.descriptor, Log: followerLog{r.log}, Term: r.hardState.Term, AppliedIndex: r.applied.Index, CommitIndex: r.hardState.Commit,
	})
	if commitIndex > r.hardState.Commit {
		r.stepLocalHeartbeat(r.leaderID, commitIndex, []byte(localHeartbeatContext)...)
	}
}

// followerLog implements followercommit.Log.
type followerLog struct{ *logstore.Log }

func (l followerLog) MayBeHostCommand(index uint64) bool {
	return index <= l.EvictedIndex || !logstore.HasApplicationCommands(l.Entry(index))
}

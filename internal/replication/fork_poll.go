package replication

import (
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// forkPollIntervalTicks is longer than an election, so that a failover causes no poll.
const forkPollIntervalTicks = 50

// forkPoll compares the log of a replica that has no leader with those of replicas that have one.
//
// Two histories of a group issue replica IDs and generations independently. If they have changed the voters, each
// can drop the other's messages as those of a removed replica, and ignore its descriptor as an older one. No append,
// snapshot or removal then reaches the replica. A successor request is addressed to a store, so it needs no ID.
//
// The response has only committed positions. Within one history those never conflict, however stale either replica is.
type forkPoll struct {
	leaderlessTicks int
	// nodeIDs are the voters of the local descriptor and of every reported one, whatever its generation.
	nodeIDs []uint32
}

func (c *historyChecker) tickForkPoll() {
	r := c.replica
	if r.leaderID != 0 {
		c.forkPoll = forkPoll{}
		return
	}
	if c.forkPoll.leaderlessTicks++; c.forkPoll.leaderlessTicks%forkPollIntervalTicks != 0 {
		return
	}
	c.forkPoll.nodeIDs = appendVoterNodeIDs(c.forkPoll.nodeIDs, r.descriptor)
	r.requestSuccessors(c.forkPoll.nodeIDs, r.startKey)
}

// handleForkPollResponse takes a successor response for a replica that is not retiring.
func (c *historyChecker) handleForkPollResponse(nodeID uint32, response *pb.Message) {
	r := c.replica
	descriptor := response.GroupDescriptor
	isSameGroup := descriptor.GetGroupId() == r.groupID && descriptor.ClusterId == r.descriptor.ClusterId &&
		GetIncarnation(descriptor.Generation) == GetIncarnation(r.descriptor.Generation)
	if !isSameGroup || !r.may(canRespond) || r.leaderID != 0 {
		return
	}
	c.forkPoll.nodeIDs = appendVoterNodeIDs(c.forkPoll.nodeIDs, descriptor)
	if response.History != nil {
		c.checkSnapshotOffer(nodeID, &pb.SnapshotOffer{Applied: response.History, TermHistory: response.TermHistory})
	}
}

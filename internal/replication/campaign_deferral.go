package replication

import (
	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// longerLog is the most advanced log that a term response has reported, if it is ahead of the replica's.
//
// Witnesses lag, so they can prove stores that were restored from copies taken just before a power loss.
// Those could elect a leader without a live voter that has the later entries. An unconfirmed replica
// therefore leaves that voter time to campaign first. This is a preference; no safety rule depends on it.
type longerLog struct {
	nodeID uint32
	last   logstore.Position
	// remainingTicks counts down the deferral, because the voter may be unable to win.
	remainingTicks int
}

func (c *campaigner) recordLongerLog(response *pb.Message) {
	r := c.replica
	last := logstore.Position{Index: response.Index, Term: response.LogTerm}
	if last.IsAheadOf(r.log.LastPosition()) && !c.longerLog.last.IsAheadOf(last) {
		c.longerLog = longerLog{r.findNodeID(response.FromReplicaId), last, len(r.descriptor.Replicas) * campaignStaggerTicks}
	}
}

// deferCampaign reports whether a campaign that is due waits for another tick.
func (c *campaigner) deferCampaign() bool {
	r := c.replica
	longer := &c.longerLog
	if longer.remainingTicks == 0 || r.election.IsConfirmed() || r.host.peerTable.isPeerSilent(longer.nodeID) || !longer.last.IsAheadOf(r.log.LastPosition()) {
		return false
	}
	longer.remainingTicks--
	return true
}

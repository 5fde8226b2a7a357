package recovery

import (
	"context"
	"fmt"
	"slices"
	"sort"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/keyspan"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/replicationpb"
)

// Every group has this many voters per site, and this quorum (I11).
const (
	siteVoterCount = 3
	quorumSize     = 5
)

// declaration is what the operator states about nodes.
type declaration struct {
	// lostNodeIDs do not answer, and their stores will not return.
	lostNodeIDs []uint32
	// abandonedNodeIDs run with stores that may lack acknowledged writes.
	abandonedNodeIDs []uint32
}

func (d declaration) isLost(nodeID uint32) bool { return slices.Contains(d.lostNodeIDs, nodeID) }

// findLostSpans returns the keys whose history cannot continue. It fails if that depends on undecided stores: those
// that are neither open nor absent, on nodes that are neither removed nor declared lost.
func (c *Client) findLostSpans(declared declaration, store string, surveyed surveys) (lost []*backuppb.KeySpan, err error) {
	isUndecided := func(nodeID uint32) bool {
		return !c.isGone(declared, nodeID) && !surveyed.isOpen(nodeID) && !surveyed[nodeID].GetIsAbsent()
	}
	undecidedIDs := slices.DeleteFunc(c.listStoreNodeIDs(store), func(nodeID uint32) bool { return !isUndecided(nodeID) })
	for _, assignment := range surveyed.assignNewestDescriptors() {
		descriptor := assignment.Candidate
		// The replicas that have already retired are not listed, and their stores would count as running members.
		if store == backup.IndexStore && isSuperseded(c.control.Map().Header, descriptor) {
			descriptor = nil
		}
		isAbandoned := func(nodeID uint32) bool {
			return slices.Contains(declared.abandonedNodeIDs, nodeID) || surveyed.hasAbandonedReplica(nodeID, assignment)
		}
		isRunning := func(member *replicationpb.Replica) bool {
			return surveyed[member.NodeId].GetStoreId() == member.StoreId && !isAbandoned(member.NodeId)
		}
		mayRun := func(member *replicationpb.Replica) bool { return isRunning(member) || isUndecided(member.NodeId) }
		if descriptor != nil && election.HasQuorum(descriptor, isRunning) {
			continue
		}
		// The undecided stores can also hold a descriptor that no running store has seen.
		mayHaveNewerGroup := len(undecidedIDs) > 0 && c.canFormQuorum(slices.Concat(undecidedIDs, slices.DeleteFunc(surveyed.listHolders(assignment.Span), isAbandoned)))
		if mayHaveNewerGroup || descriptor != nil && election.HasQuorum(descriptor, mayRun) {
			return nil, fmt.Errorf("the %s stores of %s do not answer, and could still complete a quorum; "+
				"start those nodes, with empty index directories if theirs are lost, or name those that will not return with --lost",
				store, c.formatNodes(undecidedIDs))
		}
		lost = append(lost, assignment.Span)
	}
	return lost, nil
}

// isSuperseded reports whether each replica of descriptor, which may be nil, retires once its node has header.
func isSuperseded(header *clusterpb.Header, descriptor *replication.Descriptor) bool {
	return descriptor != nil && slices.ContainsFunc(header.GetRecoveredSpans(), func(span *clusterpb.RecoveredSpan) bool {
		return span.Incarnation > replication.GetIncarnation(descriptor.Generation) && backup.GetKeySpan(descriptor).Overlaps(&backuppb.KeySpan{Start: span.StartKey, End: span.EndKey})
	})
}

// checkGateways fails if a gateway may still use the old groups. That is possible if the nodes that are declared lost
// could form a quorum, because they may only be cut off, together with the gateway. Each gateway must then have
// minMapVersion, or be declared lost too.
func (c *Client) checkGateways(ctx context.Context, declared declaration, minMapVersion uint64) error {
	if !slices.ContainsFunc([]string{backup.ControlStore, backup.IndexStore}, func(store string) bool {
		return c.canFormQuorum(slices.DeleteFunc(c.listStoreNodeIDs(store), func(nodeID uint32) bool { return !declared.isLost(nodeID) }))
	}) {
		return nil
	}
	var gatewayIDs []uint32
	for _, member := range c.listKnownNodes() {
		if member.Roles.GetGateway() && !c.isGone(declared, member.Id) {
			gatewayIDs = append(gatewayIDs, member.Id)
		}
	}
	surveyed := c.surveyNodes(ctx, "", gatewayIDs)
	unfencedIDs := slices.DeleteFunc(gatewayIDs, func(nodeID uint32) bool {
		return surveyed[nodeID] != nil && surveyed[nodeID].MapVersion >= minMapVersion
	})
	if len(unfencedIDs) > 0 {
		return fmt.Errorf("the gateways %s do not answer or do not reach control, and could still use the lost voters; "+
			"reconnect them, or stop them and name them with --lost", c.formatNodes(unfencedIDs))
	}
	return nil
}

// isGone reports whether nodeID is removed or declared lost.
func (c *Client) isGone(declared declaration, nodeID uint32) bool {
	return declared.isLost(nodeID) || c.control.Map().Nodes[nodeID].GetState() == clusterpb.Node_REMOVED
}

// canFormQuorum reports whether some group could have a quorum among nodeIDs.
func (c *Client) canFormQuorum(nodeIDs []uint32) bool {
	var siteCounts [cluster.SiteCount]int
	voterCount := 0
	for _, member := range c.listKnownNodes() {
		if slices.Contains(nodeIDs, member.Id) && siteCounts[member.Site] < siteVoterCount {
			siteCounts[member.Site]++
			voterCount++
		}
	}
	return voterCount >= quorumSize
}

// listHolders returns the nodes with a replica that overlaps keys.
func (s surveys) listHolders(keys *backuppb.KeySpan) (nodeIDs []uint32) {
	for nodeID := range s {
		if len(s.listReplicas(nodeID, keys)) > 0 {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs
}

// listReplicas returns those of nodeID that overlap keys. A store lists disjoint replicas in key order.
func (s surveys) listReplicas(nodeID uint32, keys *backuppb.KeySpan) []*recoverypb.Survivor {
	replicas := s[nodeID].GetReplicas()
	getSpan := func(index int) keyspan.Span {
		return keyspan.Span{Start: replicas[index].GroupDescriptor.StartKey, End: replicas[index].GroupDescriptor.EndKey}
	}
	first := sort.Search(len(replicas), func(index int) bool { return getSpan(index).EndsAfter(keys.GetStart()) })
	end := first
	for end < len(replicas) && keys.EndsAfter(getSpan(end).Start) {
		end++
	}
	return replicas[first:end]
}

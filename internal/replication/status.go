package replication

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

// ReplicaStatus is the state of a local replica.
type ReplicaStatus struct {
	Descriptor *Descriptor
	// IsLeader can be stale, and a new leader may still be applying old commands; Read confirms it.
	IsLeader bool
	// LeaderNodeID is 0 when no leader is known.
	LeaderNodeID uint32
	Term         uint64
	AppliedIndex uint64
	// LastIndex and LastTerm identify the last entry of the log. They are current only if IsAbandoned is set.
	LastIndex, LastTerm uint64
	// IsConfirmed is false until the replica has proved that it missed nothing while it was down.
	IsConfirmed bool
	// IsContradicted is set once a leader has contradicted an entry that the replica knows to be committed.
	// The replica then keeps its rows and takes no part in its group, until an operator has chosen a history.
	IsContradicted bool
	// IsAbandoned is set, besides IsContradicted, once Host.AbandonReplicas has stopped the replica.
	IsAbandoned bool
	// IsVerified reports that the replica's rows were shown to match those of other replicas since its store
	// was opened, and have not diverged since. Only such a replica returns results and sends snapshots.
	IsVerified bool
	// OriginNodeID is the node from whose rows the replica's descend, if they have matched no majority since a snapshot.
	OriginNodeID uint32
}

// Status returns the state of the local replica of groupID. A replica is not found while it is
// installing a snapshot.
func (h *Host) Status(groupID uint64) (status ReplicaStatus, found bool) {
	return h.replicaTable.find(groupID).getStatus()
}

// Lookup returns the state of the local replica that owns key.
func (h *Host) Lookup(key []byte) (status ReplicaStatus, found bool) {
	status, found = h.replicaTable.findPreceding(key).getStatus()
	if !found || !status.Descriptor.ContainsKey(key) {
		return ReplicaStatus{}, false
	}
	return status, true
}

// ListReplicas returns the state of all local replicas in key order.
func (h *Host) ListReplicas() []ReplicaStatus { return h.ListReplicasFrom(nil, math.MaxInt) }

// CountReplicas returns the number of local replicas that take part in their groups, as of the last second.
func (h *Host) CountReplicas() int { return int(h.memberReplicaCount.Load()) }

// ListReplicasFrom is ListReplicas for the first maxCount replicas that start at or after key.
func (h *Host) ListReplicasFrom(key []byte, maxCount int) []ReplicaStatus {
	h.replicaTable.mutex.RLock()
	defer h.replicaTable.mutex.RUnlock()
	position, _ := h.replicaTable.search(key)
	replicas := h.replicaTable.ordered[position:]
	replicas = replicas[:min(len(replicas), maxCount)]
	statuses := make([]ReplicaStatus, 0, len(replicas))
	for _, r := range replicas {
		if status, found := r.getStatus(); found {
			statuses = append(statuses, status)
		}
	}
	return statuses
}

// getStatus may be called from any goroutine, and on a nil replica.
func (r *replica) getStatus() (ReplicaStatus, bool) {
	if r == nil {
		return ReplicaStatus{}, false
	}
	published := r.published.Load()
	if published == nil {
		return ReplicaStatus{}, false
	}
	status := *published
	status.AppliedIndex = r.appliedIndex.Load()
	return status, true
}

// storeStatus makes the replica's state visible to other goroutines.
func (r *replica) storeStatus() {
	if !r.applier.isApplying {
		r.appliedIndex.Store(r.applied.Index)
	}
	r.published.Store(&ReplicaStatus{
		Descriptor: r.descriptor, IsLeader: r.leader != nil, IsContradicted: r.isContradicted(), IsAbandoned: r.isAbandoned(),
		LeaderNodeID: r.getLeaderHint(), Term: r.hardState.Term, IsConfirmed: r.election.IsConfirmed(),
		IsVerified: r.listOpenChecks().isVerified(), LastIndex: r.log.LastIndex(), LastTerm: r.log.FindTerm(r.log.LastIndex()),
		OriginNodeID: r.comparer.originNodeID,
	})
}

// publishStatus is storeStatus with a notification of the application.
func (r *replica) publishStatus() {
	r.storeStatus()
	if notify := r.host.config.OnReplicaChange; notify != nil {
		status, _ := r.getStatus()
		notify(status)
	}
}

// replicaTable indexes the local replicas. Only the event loop changes it, and the loop reads
// it without the mutex. A group's start key never changes.
type replicaTable struct {
	mutex     sync.RWMutex
	byGroupID map[uint64]*replica
	ordered   []*replica
	// maxIncarnation is the highest incarnation of a replica that the store has had.
	maxIncarnation atomic.Uint64
}

func (d *replicaTable) find(groupID uint64) *replica {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.byGroupID[groupID]
}

// findPreceding returns the last replica that starts at or before key, or nil.
func (d *replicaTable) findPreceding(key []byte) *replica {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	switch position, found := d.search(key); {
	case found:
		return d.ordered[position]
	case position > 0:
		return d.ordered[position-1]
	}
	return nil
}

// findOverlapping returns a replica of another group that overlaps descriptor, or nil.
func (d *replicaTable) findOverlapping(descriptor *Descriptor) *replica {
	position, _ := d.search(descriptor.StartKey)
	// Spans are disjoint, so only the predecessor and the first other successor need a check.
	for _, r := range d.ordered[max(position-1, 0):min(position+2, len(d.ordered))] {
		if r.groupID != descriptor.GroupId && r.descriptor.Overlaps(descriptor) {
			return r
		}
	}
	return nil
}

func (d *replicaTable) search(key []byte) (position int, found bool) {
	return slices.BinarySearchFunc(d.ordered, key, func(r *replica, key []byte) int { return bytes.Compare(r.startKey, key) })
}

func (d *replicaTable) add(r *replica) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	position, _ := d.search(r.startKey)
	d.ordered = slices.Insert(d.ordered, position, r)
	d.byGroupID[r.groupID] = r
	d.maxIncarnation.Store(max(d.maxIncarnation.Load(), GetIncarnation(r.descriptor.Generation)))
}

func (d *replicaTable) remove(r *replica) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	position, _ := d.search(r.startKey)
	d.ordered = slices.Delete(d.ordered, position, position+1)
	delete(d.byGroupID, r.groupID)
}

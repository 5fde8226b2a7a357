// Package peerhealth holds one node's view of the drives, nodes and sites that it calls. The view is computed from
// the cluster map, the transport and the outcomes of the node's own drive requests. It sends nothing.
//
// Invariants:
//  1. An assessment chooses where to write and read. It never decides what is durable.
//  2. Every assessment from requests expires, after which the next request is the probe.
//  3. A peer is judged against its equals, so an overload or a pause of this process makes no peer stalled or slow.
package peerhealth

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/flow"
)

// Operation is a kind of drive request. Each has its own latency and failures: a drive that is full, or whose
// syncs stall, may still serve reads, and background requests wait behind those of clients.
type Operation int

const (
	ClientRead Operation = iota
	ClientAppend
	BackgroundRead
	BackgroundAppend
	operationCount
)

func (o Operation) isForClient() bool { return o <= ClientAppend }

// View is shared by all readers, writers and clients of a node. It is safe for concurrent use.
type View struct {
	isReachable func(nodeID uint32) bool

	mutex            sync.Mutex
	drives           map[uint64]*driveState
	nodes            map[uint32]*nodeState
	sites            [erasure.SiteCount]siteState
	averageLatencies [operationCount]time.Duration // Of all drives.
	stragglerBytes   int
	comparisonTime   time.Time // Of the last call of compareNodes.
	slowSites        [ClientAppend + 1]slowSiteDetector
	largeRequestTime time.Time // When the last request for a large object ended.
	// unavailableSites is cached for assessedMap.
	assessedMap      *cluster.Map
	unavailableSites [erasure.SiteCount]bool
}

// NewView returns a view that asks isReachable for the transport's assessment of a node.
func NewView(isReachable func(nodeID uint32) bool) *View {
	return &View{isReachable: isReachable, drives: map[uint64]*driveState{}, nodes: map[uint32]*nodeState{}}
}

// Request is an outstanding request to a drive.
type Request struct {
	// IsLarge is set by the caller for a transfer of the link's scheduler, which causes a queue on the narrowest link of any cluster.
	IsLarge   bool
	operation Operation
	drive     *driveState
	node      *nodeState
	startTime time.Time
}

// StartRequest records a request to shard. The caller passes the result to FinishRequest exactly once.
func (v *View) StartRequest(operation Operation, shard drive.Shard) Request {
	now := time.Now()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	request := Request{operation: operation, drive: v.findDrive(shard.DriveID), node: v.findNode(shard.NodeID, erasure.SlotSite(shard.Slot)), startTime: now}
	request.drive.activities[operation].recordRequest(now)
	if operation.isForClient() {
		v.sites[request.node.site].recordRequest(shard.NodeID, now)
	}
	return request
}

// FinishRequest records the outcome of request.
func (v *View) FinishRequest(request Request, err error) {
	now := time.Now()
	latency := now.Sub(request.startTime)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	request.drive.activities[request.operation].recordResult(now, request.startTime, err)
	if request.operation.isForClient() {
		v.sites[request.node.site].requestCount--
	}
	if errors.Is(err, context.Canceled) { // The request was withdrawn, which is no answer of its site.
		return
	}
	if err == nil {
		average := &v.averageLatencies[request.operation]
		*average = flow.UpdateAverage(*average, latency)
	}
	if !request.operation.isForClient() {
		return
	}
	v.recordSiteResult(request.node.site, now, latency)
	if err == nil {
		v.recordLatency(request, now)
	}
	if request.IsLarge {
		v.largeRequestTime = now
	} else if err == nil {
		v.slowSites[request.operation].recordLatency(request.node.site, now, v.largeRequestTime, latency)
	}
}

// Assessment has the health of some slots of a placement group.
type Assessment struct {
	// Unavailable slots are offline, unreachable, stalled, failing or in a silent site.
	Unavailable erasure.SlotSet
	// Full slots have no space for an append. Those that have refused one are also Unavailable.
	Full erasure.SlotSet
	// Slow slots are available, but their nodes often answer later than the others of their site.
	Slow erasure.SlotSet
	// SlowSite slots are available, but their whole site answers late while both others have spare capacity.
	SlowSite erasure.SlotSet
	// SlowNodes partitions Slow by node. It is computed only for appends.
	SlowNodes []erasure.SlotSet
}

// AssessGroup is AssessSlots for all slots.
func (v *View) AssessGroup(operation Operation, clusterMap *cluster.Map, driveIDs []uint64) Assessment {
	return v.AssessSlots(operation, clusterMap, driveIDs, erasure.AllSlots(len(driveIDs)))
}

// AssessSlots judges the given slots of the group of driveIDs for operation.
func (v *View) AssessSlots(operation Operation, clusterMap *cluster.Map, driveIDs []uint64, slots erasure.SlotSet) (result Assessment) {
	for slot := range slots.All() {
		if driveID := driveIDs[slot]; !clusterMap.IsDriveOnline(driveID) || !v.isReachable(clusterMap.Drives[driveID].NodeId) {
			result.Unavailable = result.Unavailable.With(slot)
		}
	}
	now := time.Now()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.compareNodes(now)
	averageLatency := v.averageLatencies[operation]
	for slot := range slots.Subtract(result.Unavailable).All() {
		row := clusterMap.Drives[driveIDs[slot]]
		state := v.findDrive(driveIDs[slot])
		activity := &state.activities[operation]
		site := &v.sites[erasure.SlotSite(slot)]
		isLagging := operation == ClientAppend && state.isLagging(v.stragglerBytes)
		if activity.hasFailed(now) || activity.isStalled(now, averageLatency) || isLagging || v.isSilent(erasure.SlotSite(slot), now) {
			result.Unavailable = result.Unavailable.With(slot)
			if activity.hasFailed(now) && activity.isFull {
				result.Full = result.Full.With(slot)
			}
			continue
		}
		if row.Full {
			result.Full = result.Full.With(slot)
		}
		if node := v.nodes[row.NodeId]; node != nil && node.isSlow && (operation != ClientAppend || site.computeHeadroom() > 0) {
			result.Slow = result.Slow.With(slot)
		}
	}
	result.SlowSite = v.findSlowSiteSlots(operation, clusterMap, slots.Subtract(result.Unavailable), now)
	if operation == ClientAppend {
		result.SlowNodes = partitionByNode(clusterMap, driveIDs, result.Slow)
	}
	return result
}

func partitionByNode(clusterMap *cluster.Map, driveIDs []uint64, slots erasure.SlotSet) (partition []erasure.SlotSet) {
	var nodeIDs []uint32
	for slot := range slots.All() {
		nodeID := clusterMap.Drives[driveIDs[slot]].NodeId
		if index := slices.Index(nodeIDs, nodeID); index >= 0 {
			partition[index] = partition[index].With(slot)
		} else {
			nodeIDs = append(nodeIDs, nodeID)
			partition = append(partition, erasure.SlotSetOf(slot))
		}
	}
	return partition
}

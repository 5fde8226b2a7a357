package peerhealth

import (
	"math"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/erasure"
)

const (
	// The delay of a request is the part of its latency beyond its site's limit.
	// Delays lose their weight exponentially, with the time constant delayMemory.
	delayMemory = 2 * time.Second
	// A node's mean delay includes priorSampleCount requests without delay. One short delay therefore
	// does not make a node slow, and the assessment of a node without requests expires.
	priorSampleCount = 16
	// A node becomes slow when its mean delay exceeds twice the lower tercile of its site
	// plus slowDelayMargin. It remains so down to half of that.
	// The median would fail while one third recovers and another is slow.
	slowDelayMargin    = 2 * time.Millisecond
	comparisonInterval = 100 * time.Millisecond
)

// nodeState describes the client requests to all drives of one node.
type nodeState struct {
	site int
	// firstAnswerTime ends the requests that waited for a handshake.
	firstAnswerTime       time.Time
	delaySum, sampleCount float64
	isSlow                bool
}

func (v *View) findNode(nodeID uint32, site int) *nodeState {
	node := v.nodes[nodeID]
	if node == nil {
		node = &nodeState{site: site}
		v.nodes[nodeID] = node
	}
	return node
}

func (n *nodeState) computeMeanDelay() time.Duration {
	return time.Duration(n.delaySum / (n.sampleCount + priorSampleCount))
}

func (v *View) recordLatency(request Request, now time.Time) {
	node := request.node
	site := &v.sites[node.site]
	latency := now.Sub(request.startTime)
	if node.firstAnswerTime.IsZero() {
		node.firstAnswerTime = now
	}
	if !request.startTime.Before(node.firstAnswerTime) {
		node.delaySum += float64(max(0, latency-site.computeLatencyLimit(request.operation)))
		node.sampleCount++
	}
	site.recordLatency(request.operation, latency)
}

// compareNodes updates isSlow of all nodes, unless that was done within comparisonInterval.
func (v *View) compareNodes(now time.Time) {
	elapsed := now.Sub(v.comparisonTime)
	if elapsed < comparisonInterval {
		return
	}
	v.comparisonTime = now
	var meanDelays [erasure.SiteCount][]time.Duration
	for _, node := range v.nodes {
		if node.sampleCount >= 1 {
			meanDelays[node.site] = append(meanDelays[node.site], node.computeMeanDelay())
		}
	}
	var limits [erasure.SiteCount]time.Duration
	for site, delays := range meanDelays {
		limits[site] = slowDelayMargin
		if len(delays) > 0 {
			slices.Sort(delays)
			limits[site] += 2 * delays[(len(delays)-1)/3]
		}
	}
	weight := math.Exp(-elapsed.Seconds() / delayMemory.Seconds())
	for _, node := range v.nodes {
		node.delaySum *= weight
		node.sampleCount *= weight
		limit := limits[node.site]
		if node.isSlow {
			limit /= 2
		}
		node.isSlow = node.computeMeanDelay() > limit
	}
}

// ListSlowNodes returns the nodes that often answer client requests later than the others of their site, in ascending order.
func (v *View) ListSlowNodes() (nodeIDs []uint32) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.compareNodes(time.Now())
	for nodeID, node := range v.nodes {
		if node.isSlow {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

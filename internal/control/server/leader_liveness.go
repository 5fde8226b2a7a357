package server

import (
	"maps"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/drive"
)

const (
	// discoveryAllowance is the time that nodes get to find a new leader, however short the timeouts are.
	discoveryAllowance = 3 * time.Second
	// maxTickGap is the longest interval between two ticks of a leader that was not paused.
	maxTickGap = 2 * time.Second
	// referralsPerHeartbeat limits how many nodes are sent to one peer for a map update.
	referralsPerHeartbeat = 4
)

type nodeRecord struct {
	heartbeat     *controlpb.HeartbeatRequest
	receivedAt    time.Time
	referralCount int
}

type writerRecord struct {
	minimumEpoch uint64
	receivedAt   time.Time
	isSuperseded bool // its node has started again with another writer ID
}

// liveness is one leader's record of heartbeats.
type liveness struct {
	mutex     sync.Mutex
	termStart time.Time
	// listeningSince is the start of the term or the end of the last pause.
	listeningSince time.Time
	lastTick       time.Time
	lastOutageTime [cluster.SiteCount]time.Time
	nodes          map[uint32]*nodeRecord
	writers        map[uint64]*writerRecord
}

func newLiveness() *liveness {
	now := time.Now()
	return &liveness{
		termStart: now, listeningSince: now, lastTick: now,
		lastOutageTime: [cluster.SiteCount]time.Time{now, now, now},
		nodes:          map[uint32]*nodeRecord{}, writers: map[uint64]*writerRecord{},
	}
}

// recordHeartbeat reports whether the heartbeat is the first that this leader has from its process.
func (l *liveness) recordHeartbeat(nodeID uint32, heartbeat *controlpb.HeartbeatRequest) (isFirst bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	previous := l.nodes[nodeID]
	isFirst = previous == nil || previous.heartbeat.WriterId != heartbeat.WriterId
	if previous != nil && isFirst {
		l.writers[previous.heartbeat.WriterId] = &writerRecord{receivedAt: now, isSuperseded: true}
	}
	l.nodes[nodeID] = &nodeRecord{heartbeat: heartbeat, receivedAt: now}
	l.writers[heartbeat.WriterId] = &writerRecord{minimumEpoch: heartbeat.MinimumEpoch, receivedAt: now}
	return isFirst
}

// recordWriter renews the lease of a writer that allocates extents at epoch.
func (l *liveness) recordWriter(writerID, epoch uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if previous := l.writers[writerID]; previous != nil && previous.minimumEpoch != 0 {
		epoch = min(epoch, previous.minimumEpoch)
	}
	l.writers[writerID] = &writerRecord{minimumEpoch: epoch, receivedAt: time.Now()}
}

// detectPause restarts the count of silence if the process did not run for a while, because the
// heartbeats of that time are still unread. The mutex is held.
func (l *liveness) detectPause(now time.Time) {
	if now.Sub(l.lastTick) > maxTickGap {
		l.listeningSince = now
	}
	l.lastTick = now
}

// restartSilence restarts the count of every node's and writer's silence.
func (l *liveness) restartSilence() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.listeningSince = time.Now()
}

// computeSilence returns the time since receivedAt that counts. The mutex is held.
func (l *liveness) computeSilence(receivedAt, now time.Time) time.Duration {
	listeningTime := now.Sub(l.listeningSince)
	if listeningTime < discoveryAllowance {
		return 0
	}
	return min(now.Sub(receivedAt), listeningTime)
}

// findRecoveryLag returns the highest recovery lag in the heartbeats of the last cluster.MaxRecoveryPointAge.
func (l *liveness) findRecoveryLag() (lag time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, record := range l.nodes {
		if reported := cluster.Duration(record.heartbeat.RecoveryLagMs); reported > lag && time.Since(record.receivedAt) < cluster.MaxRecoveryPointAge {
			lag = reported
		}
	}
	return lag
}

// hasExhaustedDrive reports whether one of driveIDs has less space than compaction must leave.
func (l *liveness) hasExhaustedDrive(driveIDs map[uint64]bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, record := range l.nodes {
		for _, report := range record.heartbeat.Drives {
			if driveIDs[report.Id] && int64(report.AvailableBytes) < drive.ComputeDefaultReserve(int64(report.CapacityBytes), drive.ClassRepack) {
				return true
			}
		}
	}
	return false
}

func (l *liveness) isWriterDead(writerID uint64, lease time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	l.detectPause(now)
	writer := l.writers[writerID]
	if writer == nil {
		return l.computeSilence(l.termStart, now) > lease
	}
	return writer.isSuperseded || l.computeSilence(writer.receivedAt, now) > lease
}

// findMinimumEpoch returns the lowest epoch, at most limit, that a live writer may still commit,
// and forgets the dead writers. It returns zero until every live writer has had time to report.
func (l *liveness) findMinimumEpoch(limit uint64, lease time.Duration) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	l.detectPause(now)
	if l.computeSilence(l.termStart, now) <= lease {
		return 0
	}
	maps.DeleteFunc(l.writers, func(_ uint64, writer *writerRecord) bool {
		return writer.isSuperseded || l.computeSilence(writer.receivedAt, now) > lease
	})
	for _, writer := range l.writers {
		if writer.minimumEpoch != 0 {
			limit = min(limit, writer.minimumEpoch)
		}
	}
	return limit
}

// buildObservation returns the observation of m, without summaries and wall time.
func (l *liveness) buildObservation(m *cluster.Map) *schedule.Observation {
	unavailableSites := m.FindUnavailableSites()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	l.detectPause(now)
	observation := &schedule.Observation{
		Map: m, Nodes: make(map[uint32]schedule.NodeObservation, len(m.Nodes)), TermDuration: now.Sub(l.termStart),
	}
	for site, isUnavailable := range unavailableSites {
		if isUnavailable {
			l.lastOutageTime[site] = now
		}
		observation.SinceOutage[site] = now.Sub(l.lastOutageTime[site])
	}
	for nodeID := range m.Nodes {
		observation.Nodes[nodeID] = schedule.NodeObservation{Silence: l.computeSilence(l.termStart, now)}
	}
	for nodeID, record := range l.nodes {
		observation.Nodes[nodeID] = schedule.NodeObservation{
			Heartbeat: record.heartbeat, Silence: l.computeSilence(record.receivedAt, now), HeartbeatAge: now.Sub(record.receivedAt),
		}
	}
	return observation
}

// chooseMapSource returns a live node with the newest map above version, preferably in the site of
// requesterID, or nil. If needsSecrets, it is a node that has them.
func (l *liveness) chooseMapSource(m *cluster.Map, requesterID uint32, version uint64, needsSecrets bool) *clusterpb.Node {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	site, cutoff := m.Nodes[requesterID].GetSite(), time.Now().Add(-2*control.MaxHeartbeatInterval)
	var best *clusterpb.Node
	var bestScore uint64
	for nodeID, record := range l.nodes {
		node := m.Nodes[nodeID]
		if record.heartbeat.MapVersion <= version || record.referralCount >= referralsPerHeartbeat || node == nil || record.receivedAt.Before(cutoff) {
			continue
		}
		if node.State == clusterpb.Node_REMOVED || needsSecrets && !cluster.NeedsSecrets(node.Roles) {
			continue
		}
		score := 2 * record.heartbeat.MapVersion
		if node.Site == site {
			score++
		}
		if score > bestScore {
			best, bestScore = node, score
		}
	}
	if best != nil {
		l.nodes[best.Id].referralCount++
	}
	return best
}

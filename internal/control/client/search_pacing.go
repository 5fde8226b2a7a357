package client

import (
	"math/rand/v2"
	"time"
)

const (
	// searchPausePerNode lets a voter receive about 500 probes per second, whatever the size of the cluster.
	searchPausePerNode = 2 * time.Millisecond
	// minWideSearchDelay is how long searches ask only the voters. Each probe leaves a connection, so an election
	// would otherwise connect every node to every node with the control role.
	minWideSearchDelay = 5 * time.Second
	// wideSearchDelayPerNode applies while a voter answers, because that voter will probably learn of the leader.
	wideSearchDelayPerNode = 100 * time.Millisecond
)

// searchPacer spaces the searches while control has no leader. All nodes search at the same time, and their probes
// must leave the voters enough processor time to elect a leader or to create the cluster. The pause grows with the
// time without a leader, so it adds little to a normal election. The zero value is the state after a success.
type searchPacer struct {
	firstSearchTime, nextSearchTime time.Time
	isWide                          bool
}

// recordFailure plans the next search. A new leader marks a node down if it gets no heartbeat within downTimeout.
func (p *searchPacer) recordFailure(startTime time.Time, hasResponse bool, nodeCount int, downTimeout time.Duration) {
	if p.firstSearchTime.IsZero() {
		p.firstSearchTime = startTime
	}
	leaderlessDuration := time.Since(p.firstSearchTime)
	pause := min(leaderlessDuration/2, time.Duration(nodeCount)*searchPausePerNode, 2*downTimeout/heartbeatsPerTimeout)
	p.nextSearchTime = time.Now().Add(pause - rand.N(pause/4+1))
	wideSearchDelay := minWideSearchDelay
	if hasResponse {
		wideSearchDelay = max(wideSearchDelay, time.Duration(nodeCount)*wideSearchDelayPerNode)
	}
	p.isWide = p.isWide || leaderlessDuration >= wideSearchDelay
}

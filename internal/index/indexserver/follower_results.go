package indexserver

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/rpc"
)

type subscriptionKey struct{ writerID, rangeID uint64 }

type subscription struct {
	call    rpc.ServerCall[*indexpb.FollowerResults]
	endTime time.Time
}

// resultPublisher sends a writer the results of the mutations that it has sent to a leader in another site, as soon as the
// local follower has applied them. A command costs one message, and neither a request nor a goroutine. No message is
// repeated, because the leader answers too. It implements rangestate.ResultListener. See journal/follower-commit.md.
type resultPublisher struct {
	server *Server

	mutex         sync.RWMutex
	subscriptions map[subscriptionKey]subscription
	nextSweepTime time.Time
}

func (p *resultPublisher) handleSubscription(request *indexpb.ResultSubscription, call rpc.ServerCall[*indexpb.FollowerResults]) {
	call.Payload.Release()
	s := p.server
	if request.FencedIncarnation > s.fencedIncarnation.Load() || s.requests.isOverloaded() {
		return
	}
	for _, rangeID := range request.RangeIds {
		s.host.ExpectCommands(rangeID)
	}
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.After(p.nextSweepTime) {
		p.nextSweepTime = now.Add(indexpb.SubscriptionPeriod)
		maps.DeleteFunc(p.subscriptions, func(_ subscriptionKey, old subscription) bool { return now.After(old.endTime) })
	}
	for _, rangeID := range request.RangeIds {
		p.subscriptions[subscriptionKey{request.WriterId, rangeID}] = subscription{call, now.Add(indexpb.SubscriptionPeriod)}
	}
}

// FindResultHandler implements rangestate.ResultListener.
func (p *resultPublisher) FindResultHandler(rangeID, writerID uint64) func(rangestate.CommandResult) {
	p.mutex.RLock()
	subscriber, found := p.subscriptions[subscriptionKey{writerID, rangeID}]
	p.mutex.RUnlock()
	if !found || time.Now().After(subscriber.endTime) {
		return nil
	}
	if p.server.requests.isOverloaded() {
		p.server.metrics.declinedResults.Inc()
		return nil
	}
	return func(applied rangestate.CommandResult) { p.publishResults(rangeID, subscriber, applied) }
}

// publishResults needs the same confirmation by a peer as a leader's response does. It does not block.
func (p *resultPublisher) publishResults(rangeID uint64, subscriber subscription, applied rangestate.CommandResult) {
	s := p.server
	status, _ := s.host.Status(rangeID)
	if !status.IsVerified || len(applied.StoredResults) == 0 {
		return
	}
	s.host.ExpectCommands(rangeID) // The leader may have moved to another site.
	message := &indexpb.FollowerResults{
		LeaderNodeId: status.LeaderNodeID, SyncCounters: s.host.GetSyncCounters(),
		Sequences: make([]uint64, len(applied.StoredResults)), Results: make([]*indexpb.Result, len(applied.StoredResults)),
	}
	for i, stored := range applied.StoredResults {
		message.Sequences[i], message.Results[i] = stored.Sequence, stored.Result
	}
	send := func() {
		if subscriber.call.Publish(message) == nil {
			s.metrics.publishedResults.Inc()
		}
	}
	active := s.findActiveRange(status.Descriptor)
	if !active.needsCrossCheck(applied) {
		send()
		return
	}
	s.startTask(func(ctx context.Context) {
		if s.confirmCommand(ctx, active, applied) == nil {
			send()
		}
	})
}

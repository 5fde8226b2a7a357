package feed

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/internal/worker"
)

// hintInterval is the shortest time between two requests to a store. It sets the rate of outbox reads and of segments,
// and so trades their CPU time against the latency of delivery.
const hintInterval = 250 * time.Millisecond

// hintWatcher long-polls every index store for the archivers of one gateway.
type hintWatcher struct {
	config *Config

	mutex         sync.Mutex
	subscriptions map[*hintSubscription]bool
	workers       *worker.Group // Nil without subscriptions.
}

// hintSubscription holds the latest hint of each anchor.
type hintSubscription struct {
	feed   feedKey
	wakeup chan struct{}
	hints  map[string]*indexpb.PendingOutbox
}

func (w *hintWatcher) subscribe(feed feedKey) *hintSubscription {
	subscription := &hintSubscription{feed: feed, wakeup: make(chan struct{}, 1), hints: map[string]*indexpb.PendingOutbox{}}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.workers == nil {
		w.workers, w.subscriptions = worker.NewGroup(), map[*hintSubscription]bool{}
		w.workers.Go(w.watchStores)
	}
	w.subscriptions[subscription] = true
	return subscription
}

func (w *hintWatcher) unsubscribe(subscription *hintSubscription) {
	w.mutex.Lock()
	workers := w.workers
	delete(w.subscriptions, subscription)
	isLast := len(w.subscriptions) == 0
	if isLast {
		w.workers = nil
	}
	w.mutex.Unlock()
	if isLast {
		workers.Close()
	}
}

func (w *hintWatcher) takeHints(subscription *hintSubscription) []*indexpb.PendingOutbox {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	defer clear(subscription.hints)
	return slices.Collect(maps.Values(subscription.hints))
}

// watchStores keeps one goroutine for each index store in service.
func (w *hintWatcher) watchStores(ctx context.Context) {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	cancels := map[uint32]context.CancelFunc{}
	for {
		changed, obsolete := w.config.Source.MapChanged(), maps.Clone(cancels)
		for _, node := range w.config.Source.Map().ListNodesInService((*clusterpb.Roles).GetIndex) {
			if delete(obsolete, node.Id); cancels[node.Id] == nil {
				storeContext, cancel := context.WithCancel(ctx)
				cancels[node.Id] = cancel
				watchers.Go(func() { w.watchStore(storeContext, node.Id) })
			}
		}
		for nodeID, cancel := range obsolete {
			cancel()
			delete(cancels, nodeID)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (w *hintWatcher) watchStore(ctx context.Context, nodeID uint32) {
	var revision uint64
	for {
		response, _ := w.config.Index.WatchOutboxes(ctx, nodeID, &indexpb.WatchOutboxesRequest{BucketIds: w.listBucketIDs(), Revision: revision})
		revision = response.GetRevision()
		w.publishHints(response.GetOutboxes())
		// All stores are asked at the same instants, so that their events share a segment.
		if !timing.Sleep(ctx, time.Until(time.Now().Truncate(hintInterval).Add(hintInterval))) {
			return
		}
	}
}

func (w *hintWatcher) listBucketIDs() (bucketIDs []uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for subscription := range w.subscriptions {
		bucketIDs = append(bucketIDs, subscription.feed.bucketID)
	}
	return bucketIDs
}

func (w *hintWatcher) publishHints(hints []*indexpb.PendingOutbox) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for subscription := range w.subscriptions {
		for _, hint := range hints {
			if (feedKey{indexkey.BucketID(hint.Anchor), hint.FeedId}) == subscription.feed {
				subscription.hints[string(hint.Anchor)] = hint
				timing.Notify(subscription.wakeup)
			}
		}
	}
}

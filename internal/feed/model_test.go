package feed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/systembucket"
	"github.com/tristore/tristore/internal/systembucket/systembuckettest"
	"github.com/tristore/tristore/internal/timing"
)

const testBucketID, testFeedID = 7, 1

// model has the outboxes of one bucket, and a system bucket.
type model struct {
	source  *indextest.Source
	objects *systembuckettest.Memory

	mutex         sync.Mutex
	ranges        []*modelRange // In key order.
	commitTimes   []time.Time   // By the ID of each event, which is its size.
	modifiedTimes map[string]time.Time
}

type modelRange struct {
	anchor                    []byte
	sequence, trimmedSequence uint64
	pending                   *indexpb.OutboxPosition
	rows                      []*indexpb.OutboxRow
}

func newModel(retention time.Duration) *model {
	m := &model{source: indextest.NewSource(1), objects: systembuckettest.NewMemory(), modifiedTimes: map[string]time.Time{}}
	m.ranges = []*modelRange{{anchor: indexkey.Encode(testBucketID, "")}}
	m.source.Map().Header.Settings = &clusterpb.Settings{FeedRetentionMs: retention.Milliseconds()}
	m.source.Map().Buckets = map[uint64]*clusterpb.Bucket{
		testBucketID: {Id: testBucketID, Feed: &clusterpb.Feed{Id: testFeedID}, ConfigurationVersion: testFeedID, AppliedConfigurationVersion: testFeedID},
	}
	return m
}

func (m *model) findRangeLocked(key []byte) (position int, isAnchor bool) {
	position, isAnchor = slices.BinarySearchFunc(m.ranges, key, func(r *modelRange, key []byte) int { return bytes.Compare(r.anchor, key) })
	if !isAnchor {
		position--
	}
	return position, isAnchor
}

// commitKeys adds one row. All keys are in one range.
func (m *model) commitKeys(keys ...string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var list indexpb.FeedEventList
	for _, key := range keys {
		etag := fmt.Appendf(nil, "%016x", rand.Uint64())
		list.Events = append(list.Events, &indexpb.FeedEvent{Key: []byte(key), Size: uint64(len(m.commitTimes)), Etag: etag, TimeMs: time.Now().UnixMilli()})
		m.commitTimes = append(m.commitTimes, time.Now())
	}
	position, _ := m.findRangeLocked(indexkey.Encode(testBucketID, keys[0]))
	r := m.ranges[position]
	r.sequence += uint64(len(keys))
	row := &indexpb.OutboxRow{Sequence: r.sequence, Events: indexpb.EncodeRow(&list)[1:]}
	if !bytes.Equal(r.pending.GetAnchor(), r.anchor) {
		row.Predecessor = r.pending
	}
	r.rows, r.pending = append(r.rows, row), &indexpb.OutboxPosition{Anchor: r.anchor, Sequence: r.sequence}
}

func (m *model) splitAt(key string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	anchor := indexkey.Encode(testBucketID, key)
	if position, isAnchor := m.findRangeLocked(anchor); !isAnchor {
		child := *m.ranges[position]
		child.anchor, child.rows = anchor, nil
		m.ranges = slices.Insert(m.ranges, position+1, &child)
	}
}

func (m *model) listPendingOutboxes() (outboxes []*indexpb.PendingOutbox) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, r := range m.ranges {
		if r.pending != nil {
			outboxes = append(outboxes, &indexpb.PendingOutbox{FeedId: testFeedID, Anchor: r.anchor, Position: r.pending})
		}
	}
	return outboxes
}

// modelGateway is one gateway's access to a model.
type modelGateway struct {
	*model
	systembucket.Bucket
	// delay precedes and follows each call, whatever its context, as the pause of a process does. An error fails the call.
	delay func() error
	// losesHints makes some ranges depend on the sweep.
	losesHints bool
}

func (m *model) newService(delay func() error, losesHints bool) *Service {
	gateway := &modelGateway{m, m.objects, delay, losesHints}
	return NewService(Config{Source: m.source, Index: gateway, SystemBucket: gateway, WaitForTime: func(context.Context) (time.Time, error) { return time.Now(), nil }})
}

func (g *modelGateway) call(step func() error) error {
	if err := g.delay(); err != nil {
		return err
	}
	g.mutex.Lock()
	err := step()
	g.mutex.Unlock()
	return errors.Join(err, g.delay())
}

func (g *modelGateway) WatchOutboxes(ctx context.Context, nodeID uint32, _ *indexpb.WatchOutboxesRequest) (*indexpb.PendingOutboxList, error) {
	if nodeID > 1 {
		timing.Sleep(ctx, time.Hour)
		return nil, ctx.Err()
	}
	isLost := func(outbox *indexpb.PendingOutbox) bool {
		return g.losesHints && outbox.Anchor[len(outbox.Anchor)-1]%3 == 0
	}
	return &indexpb.PendingOutboxList{Outboxes: slices.DeleteFunc(g.listPendingOutboxes(), isLost)}, g.delay()
}

func (g *modelGateway) VisitPendingOutboxes(_ context.Context, _, _ uint64, visit func(*indexpb.PendingOutbox)) error {
	for _, outbox := range g.listPendingOutboxes() {
		visit(outbox)
	}
	return g.delay()
}

func (g *modelGateway) ReadOutbox(_ context.Context, anchor []byte, query *indexpb.OutboxQuery) (*indexpb.OutboxPage, error) {
	page := new(indexpb.OutboxPage)
	return page, g.call(func() error {
		position, _ := g.findRangeLocked(anchor)
		found, byteCount := &indexpb.OutboxPage{TrimmedSequence: g.ranges[position].trimmedSequence}, 0
		for _, row := range g.ranges[position].rows {
			if row.Sequence > query.AfterSequence && row.Sequence <= query.ThroughSequence && byteCount < int(query.MaxBytes) {
				found.Rows, byteCount = append(found.Rows, row), byteCount+len(row.Events)
			}
		}
		return indexpb.DecodeRow(indexpb.EncodeRow(found), page)
	})
}

func (g *modelGateway) TrimOutbox(_ context.Context, anchor []byte, trim *indexpb.OutboxTrim) error {
	return g.call(func() error {
		position, _ := g.findRangeLocked(anchor)
		r := g.ranges[position]
		if bytes.Equal(anchor, trim.Position.Anchor) {
			r.trimmedSequence = max(r.trimmedSequence, trim.Position.Sequence)
			r.rows = slices.DeleteFunc(r.rows, func(row *indexpb.OutboxRow) bool { return row.Sequence <= r.trimmedSequence })
		}
		if r.pending.EqualVT(trim.Position) {
			r.pending = nil
		}
		return nil
	})
}

func (g *modelGateway) Put(_ context.Context, key string, content []byte, conditions object.Conditions) (etag string, err error) {
	return etag, g.call(func() error {
		if _, err := g.objects.Put(context.Background(), key, content, conditions); err != nil {
			return err
		}
		g.modifiedTimes[key] = time.Now()
		return nil
	})
}

func (g *modelGateway) Get(ctx context.Context, key string) (content []byte, etag string, err error) {
	err = g.call(func() (err error) {
		content, etag, err = g.objects.Get(ctx, key)
		return err
	})
	return content, etag, err
}

func (g *modelGateway) List(ctx context.Context, prefix, startAfter string, limit int) (page object.ListPage, err error) {
	err = g.call(func() (err error) {
		page, err = g.objects.List(ctx, prefix, startAfter, limit)
		for i, entry := range page.Entries {
			page.Entries[i].Modified = g.modifiedTimes[entry.Key]
		}
		return err
	})
	if err != nil {
		return object.ListPage{}, err
	}
	return page, nil
}

type discardingReporter struct{}

func (discardingReporter) SetCompleteUntil(time.Time) {}
func (discardingReporter) SetError(error)             {}
func (discardingReporter) AddCount(string, int64)     {}

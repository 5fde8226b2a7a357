package feed

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/feed/feedpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/worker"
)

const (
	// tickInterval is also how long a segment waits for reads in progress.
	tickInterval       = 50 * time.Millisecond
	minSegmentInterval = hintInterval * 3 / 4
	trimInterval       = time.Second
	// A sweep wakes idle ranges, at about 1 ms of CPU time each, so a bucket with many is swept less often.
	minSweepInterval      = 10 * time.Second
	sweepIntervalPerRange = 20 * time.Millisecond
	// No read starts while the open segment has targetSegmentBytes.
	targetSegmentBytes         = 8 << 20
	minPageBytes, maxPageBytes = 16 << 10, 1 << 20
)

// Reporter receives the progress of a job. A jobs.Task implements it.
type Reporter interface {
	SetCompleteUntil(time.Time)
	SetError(error)
	AddCount(name string, delta int64)
}

// outboxProgress is what an archiver knows about one anchor. Each sequence includes the rows before it.
type outboxProgress struct {
	anchor []byte
	// knownSequence exists, takenSequence is in a segment that may still be open, and storedSequence is in a stored one.
	knownSequence, takenSequence, storedSequence, trimmedSequence uint64
	// predecessor, if not nil, must be taken before the next row.
	predecessor *indexpb.OutboxPosition
	// inheritedPosition, if not nil, is an ancestor's position that the range has as pending.
	inheritedPosition     *indexpb.OutboxPosition
	isReading, isTrimming bool
	nextReadTime          time.Time
}

// sweep is the pending positions of all ranges, which were read after timeMs.
type sweep struct {
	timeMs    int64
	positions []*indexpb.OutboxPosition
}

// archiver moves the outbox rows of one feed into segments. Every call to the cluster runs on a goroutine of its own,
// so that an unavailable range delays no other, and returns a function that continues on the goroutine of run.
type archiver struct {
	*Service
	key         feedKey
	store       segmentStore
	reporter    Reporter
	calls       *worker.Group
	completions chan func() error

	outboxes       map[string]*outboxProgress // By anchor.
	activeOutboxes map[*outboxProgress]bool   // Those that need a read or a trim.
	readCount      int
	nextTrimTime   time.Time

	newestNumber  uint64
	watermarkMs   int64
	openRows      []*indexpb.OutboxRow
	openBytes     int
	openTime      time.Time // When openRows got its first row.
	isWriting     bool
	nextWriteTime time.Time

	sweepTimer *time.Timer
	sweep      *sweep // Nil unless it waits for its positions.
}

// Archive runs the archiver of a bucket until ctx ends or a step fails. Concurrent calls, on any gateways, only cost time.
func (s *Service) Archive(ctx context.Context, bucketID uint64, reporter Reporter) error {
	key, err := s.confirmFeed(ctx, bucketID, false)
	if err != nil {
		return err
	}
	a := &archiver{
		Service: s, key: key, store: s.openStore(key), reporter: reporter, calls: worker.NewGroup(), completions: make(chan func() error),
		outboxes: map[string]*outboxProgress{}, activeOutboxes: map[*outboxProgress]bool{}, sweepTimer: time.NewTimer(0),
	}
	defer a.calls.Close()
	if err := a.loadNewestSegment(ctx); err != nil {
		return err
	}
	return a.run(ctx)
}

func (a *archiver) loadNewestSegment(ctx context.Context) (err error) {
	if a.newestNumber, err = a.store.readNewestNumber(ctx); err != nil || a.newestNumber == 0 {
		return err
	}
	segment, err := a.store.readSegment(ctx, a.newestNumber)
	if err == nil {
		err = a.store.checkRetained(ctx, a.newestNumber)
	}
	if err != nil {
		return err
	}
	a.watermarkMs = segment.WatermarkMs
	for _, position := range segment.UntrimmedPositions {
		outbox := a.addPosition(position)
		outbox.takenSequence, outbox.storedSequence = position.Sequence, position.Sequence
	}
	return nil
}

func (a *archiver) run(ctx context.Context) error {
	subscription := a.hints.subscribe(a.key)
	defer a.hints.unsubscribe(subscription)
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	mapChanged := a.config.Source.MapChanged()
	for {
		var ticks <-chan time.Time
		if len(a.activeOutboxes) > 0 || a.sweep != nil {
			ticks = ticker.C
		}
		var err error
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-mapChanged:
			mapChanged = a.config.Source.MapChanged()
			err = checkFeed(a.config.Source.Map(), a.key)
		case complete := <-a.completions:
			err = complete()
		case <-subscription.wakeup:
			for _, hint := range a.hints.takeHints(subscription) {
				a.addPendingOutbox(hint)
			}
			a.startReads()
		case <-ticks:
			a.startReads()
			a.startTrims()
		case <-a.sweepTimer.C:
			a.startSweep()
		}
		if err != nil {
			return err
		}
		a.startWrite()
	}
}

// startCall runs call on a new goroutine, and its result on that of run.
func (a *archiver) startCall(timeout time.Duration, call func(context.Context) (complete func() error)) {
	a.calls.Go(func(ctx context.Context) {
		callContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		select {
		case a.completions <- call(callContext):
		case <-ctx.Done():
		}
	})
}

// reportRangeError returns err only if it ends the feed. The next complete sweep clears the report of any other.
func (a *archiver) reportRangeError(err error) error {
	if errors.Is(err, index.ErrStaleConfiguration) || errors.Is(err, index.ErrBucketDeleted) {
		return err
	}
	a.reporter.SetError(err)
	return nil
}

func (a *archiver) activateOutbox(anchor []byte) *outboxProgress {
	outbox := a.outboxes[string(anchor)]
	if outbox == nil {
		outbox = &outboxProgress{anchor: anchor}
		a.outboxes[string(anchor)] = outbox
	}
	a.activeOutboxes[outbox] = true
	return outbox
}

// addPosition records that position exists or has existed.
func (a *archiver) addPosition(position *indexpb.OutboxPosition) *outboxProgress {
	outbox := a.activateOutbox(position.Anchor)
	outbox.knownSequence = max(outbox.knownSequence, position.Sequence)
	return outbox
}

func (a *archiver) addPendingOutbox(pending *indexpb.PendingOutbox) {
	if writer, owner := a.addPosition(pending.Position), a.activateOutbox(pending.Anchor); writer != owner {
		owner.inheritedPosition = pending.Position
	}
}

// isTaken requires that addPosition has had position.
func (a *archiver) isTaken(position *indexpb.OutboxPosition) bool {
	return a.outboxes[string(position.Anchor)].takenSequence >= position.Sequence
}

func (a *archiver) startReads() {
	if a.openBytes >= targetSegmentBytes {
		return
	}
	now := time.Now()
	var due []*outboxProgress
	for outbox := range a.activeOutboxes {
		isBlocked := outbox.predecessor != nil && !a.isTaken(outbox.predecessor)
		if outbox.takenSequence < outbox.knownSequence && !outbox.isReading && !isBlocked && !now.Before(outbox.nextReadTime) {
			due = append(due, outbox)
		}
	}
	for _, outbox := range due {
		a.startRead(outbox, min(max(targetSegmentBytes/len(due), minPageBytes), maxPageBytes))
	}
}

func (a *archiver) startRead(outbox *outboxProgress, maxBytes int) {
	outbox.isReading, outbox.predecessor = true, nil
	a.readCount++
	query := &indexpb.OutboxQuery{FeedId: a.key.feedID, AfterSequence: outbox.takenSequence, ThroughSequence: outbox.knownSequence, MaxBytes: uint32(maxBytes)}
	a.startCall(callTimeout, func(ctx context.Context) func() error {
		page, err := a.config.Index.ReadOutbox(ctx, outbox.anchor, query)
		return func() error {
			outbox.isReading = false
			a.readCount--
			if len(page.GetRows()) == 0 {
				outbox.nextReadTime = time.Now().Add(hintInterval)
			}
			if err != nil {
				return a.reportRangeError(fmt.Errorf("read the outbox of range %s: %w", indexkey.Format(outbox.anchor), err))
			}
			a.takeRows(outbox, page)
			return nil
		}
	})
}

// takeRows adds the rows of page to the open segment, up to one that lacks its predecessor.
func (a *archiver) takeRows(outbox *outboxProgress, page *indexpb.OutboxPage) {
	for _, sequence := range []*uint64{&outbox.takenSequence, &outbox.storedSequence, &outbox.trimmedSequence} {
		*sequence = max(*sequence, page.TrimmedSequence)
	}
	for _, row := range page.Rows {
		if row.Predecessor != nil {
			if a.addPosition(row.Predecessor); !a.isTaken(row.Predecessor) {
				outbox.predecessor = row.Predecessor
				return
			}
		}
		if len(a.openRows) == 0 {
			a.openTime = time.Now()
		}
		a.openRows = append(a.openRows, &indexpb.OutboxRow{Sequence: row.Sequence, Events: row.Events})
		a.openBytes += len(row.Events)
		outbox.takenSequence = row.Sequence
	}
}

// startWrite stores the open segment, if it is due.
func (a *archiver) startWrite() {
	now := time.Now()
	if a.isWriting || now.Before(a.nextWriteTime) || a.readCount > 0 && now.Sub(a.openTime) < tickInterval {
		return
	}
	if !a.completeSweep() && len(a.openRows) == 0 {
		return
	}
	number, segment := a.newestNumber+1, &feedpb.Segment{WatermarkMs: a.watermarkMs, Rows: a.openRows}
	for outbox := range a.activeOutboxes {
		if outbox.takenSequence > outbox.trimmedSequence {
			segment.UntrimmedPositions = append(segment.UntrimmedPositions, &indexpb.OutboxPosition{Anchor: outbox.anchor, Sequence: outbox.takenSequence})
		}
	}
	a.openRows, a.openBytes, a.isWriting, a.nextWriteTime = nil, 0, true, now.Add(minSegmentInterval)
	a.startCall(3*callTimeout, func(ctx context.Context) func() error {
		err := a.storeSegment(ctx, number, segment)
		return func() error {
			if err != nil { // Another archiver has the number, or the outcome is unknown. The next run starts from what is stored.
				return fmt.Errorf("store segment %d: %w", number, err)
			}
			a.newestNumber, a.isWriting = number, false
			for _, position := range segment.UntrimmedPositions {
				outbox := a.outboxes[string(position.Anchor)]
				outbox.storedSequence = max(outbox.storedSequence, position.Sequence)
			}
			a.reporter.AddCount("segments", 1)
			if segment.WatermarkMs != 0 {
				a.reporter.SetCompleteUntil(time.UnixMilli(segment.WatermarkMs))
			}
			return nil
		}
	})
}

func (a *archiver) storeSegment(ctx context.Context, number uint64, segment *feedpb.Segment) error {
	now, err := a.config.WaitForTime(ctx)
	if err != nil {
		return err
	}
	segment.TimeMs = now.UnixMilli()
	if err := a.store.createSegment(ctx, number, segment); err != nil {
		return err
	}
	return a.store.checkRetained(ctx, number)
}

// startTrims also deactivates the outboxes that need nothing.
func (a *archiver) startTrims() {
	if time.Now().Before(a.nextTrimTime) {
		return
	}
	a.nextTrimTime = time.Now().Add(trimInterval)
	for outbox := range a.activeOutboxes {
		switch inherited := outbox.inheritedPosition; {
		case outbox.isTrimming:
		case outbox.storedSequence > outbox.trimmedSequence:
			a.startTrim(outbox, &indexpb.OutboxPosition{Anchor: outbox.anchor, Sequence: outbox.storedSequence})
		case inherited != nil && a.outboxes[string(inherited.Anchor)].storedSequence >= inherited.Sequence:
			a.startTrim(outbox, inherited)
		case inherited == nil && outbox.knownSequence <= outbox.trimmedSequence:
			delete(a.activeOutboxes, outbox)
		}
	}
}

func (a *archiver) startTrim(outbox *outboxProgress, position *indexpb.OutboxPosition) {
	outbox.isTrimming = true
	isInherited := position == outbox.inheritedPosition
	a.startCall(callTimeout, func(ctx context.Context) func() error {
		err := a.config.Index.TrimOutbox(ctx, outbox.anchor, &indexpb.OutboxTrim{FeedId: a.key.feedID, Position: position})
		return func() error {
			outbox.isTrimming = false
			switch {
			case err != nil:
				return a.reportRangeError(fmt.Errorf("trim the outbox of range %s: %w", indexkey.Format(outbox.anchor), err))
			case isInherited:
				outbox.inheritedPosition = nil
			default:
				outbox.trimmedSequence = max(outbox.trimmedSequence, position.Sequence)
			}
			return nil
		}
	})
}

// startSweep reads the pending position of every range. That finds the rows whose hints were lost, and yields the next watermark.
func (a *archiver) startSweep() {
	const sweepTimeout = 10 * time.Minute
	a.startCall(sweepTimeout, func(ctx context.Context) func() error {
		var rangeCount time.Duration
		var pendingOutboxes []*indexpb.PendingOutbox
		now, err := a.config.WaitForTime(ctx)
		if err == nil {
			err = a.config.Index.VisitPendingOutboxes(ctx, a.key.bucketID, a.key.feedID, func(pending *indexpb.PendingOutbox) {
				if rangeCount++; pending != nil {
					pendingOutboxes = append(pendingOutboxes, pending)
				}
			})
		}
		return func() error {
			a.sweepTimer.Reset(max(minSweepInterval, rangeCount*sweepIntervalPerRange))
			next, hasGap := &sweep{timeMs: now.UnixMilli()}, false
			for _, pending := range pendingOutboxes {
				a.addPendingOutbox(pending)
				next.positions, hasGap = append(next.positions, pending.Position), hasGap || pending.HasGap
			}
			if err != nil {
				return a.reportRangeError(fmt.Errorf("read the state of all outboxes: %w", err))
			}
			// An unfinished sweep stays, so that the watermark also advances while the archiver catches up.
			if !hasGap && a.sweep == nil {
				a.sweep = next
			}
			return nil
		}
	})
}

// completeSweep sets the watermark of the open segment, and returns true, once that has all positions of the sweep.
func (a *archiver) completeSweep() bool {
	if a.sweep == nil {
		return false
	}
	for ; len(a.sweep.positions) > 0; a.sweep.positions = a.sweep.positions[1:] {
		if !a.isTaken(a.sweep.positions[0]) {
			return false
		}
	}
	a.watermarkMs, a.sweep = a.sweep.timeMs, nil
	a.reporter.SetError(nil)
	return true
}

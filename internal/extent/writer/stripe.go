package writer

import (
	"cmp"
	"errors"
	"runtime"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

// appendTimeout ends an append to a drive that never answers. Failover does not wait for it.
const appendTimeout = 15 * time.Second

// minPacingSleep bounds the timer wakeups of a stripe.
const minPacingSleep = 4 * time.Millisecond

// minOverlapLatency is the stripe latency from which a task of AfterSend ends before the drives respond.
const minOverlapLatency = 10 * time.Millisecond

type stripeState int

const (
	stripeInFlight stripeState = iota
	stripeAcknowledged
	stripeAborted
)

// stripe tracks the units of one stripe. writer.mutex guards the variable fields.
type stripe struct {
	extent       *openExtent
	blocks       format.BlockRange
	payloadBytes int
	objectBytes  int // The payload without record table and checksums.
	// inFlightBytes is the payload of the stream's unfinished stripes, including this one, at closeTime.
	inFlightBytes int
	closeTime     time.Time
	drives        *drive.Client
	// The units are spread over sendDuration from closeTime.
	sendDuration time.Duration
	// sentTime is when the transport received the last unit, or acknowledgmentTime if that is earlier.
	sentTime, acknowledgmentTime time.Time

	state   stripeState
	synced  erasure.SlotSet
	pending erasure.SlotSet      // Sent, or about to be, and not yet answered.
	records []*PendingRecord     // While in flight.
	entries []format.RecordEntry // While in flight.
}

func (s *stripe) unitBytes() int { return int(s.blocks.Count()) * drive.BlockSize }

// appendStripeLocked assigns the extent's next blocks to a stripe of batch, and starts to send it.
func (e *openExtent) appendStripeLocked(batch []*PendingRecord, targets erasure.SlotSet, now time.Time) {
	w := e.writer
	records := make([]format.Record, len(batch))
	objectBytes := 0
	for index, pending := range batch {
		objectBytes += len(pending.record.Data.Bytes)
		pending.upload.hasStripe = true
		records[index] = pending.record
		pending.record.Data.Retain() // The record may be completed elsewhere before it is encoded here.
	}
	header, entries := format.PlanStripe(e.row.Id, e.geometry, e.nextBlock, records)
	s := &stripe{
		extent: e, blocks: header.Layout().Blocks, payloadBytes: int(header.PayloadLength), closeTime: now,
		objectBytes: objectBytes, pending: targets, records: batch, entries: entries, drives: w.config.Drives,
	}
	if e.stream.batcher.PrefersLatency(w.uploads.Peak()) {
		s.drives = s.drives.WithLatencyPreference()
	}
	if e.stream.isBulk {
		s.sendDuration = w.pacer.ScheduleBulkStripe(now, s.payloadBytes, e.stream.queuedBytes, batch[0].appendTime)
	} else if !batch[0].isRequeued {
		s.sendDuration = w.pacer.ScheduleSmallStripe(now, s.payloadBytes, batch[0].appendTime)
	}
	e.nextBlock = s.blocks.End
	e.payloadBytes += uint64(s.payloadBytes)
	e.inFlight = append(e.inFlight, s)
	e.stream.batcher.RecordClose(now, e.geometry.Width(), s.payloadBytes)
	s.inFlightBytes = e.stream.batcher.InFlightBytes()

	encoder := w.findEncoderLocked(e.geometry)
	w.tasks.Go(func() {
		s.send(encoder, header, entries, records, targets)
		s.runAfterSendTasks()
	})
}

func (s *stripe) send(encoder *erasure.Encoder, header format.UnitHeader, entries []format.RecordEntry, records []format.Record, targets erasure.SlotSet) {
	e, w := s.extent, s.extent.writer
	units := format.EncodeStripe(encoder, header, entries, records)
	for _, record := range records {
		record.Data.Release()
	}
	w.config.Hook.Reach(extent.PointBeforeAppend)
	sentCount := 0
	// The units for this site have the shortest round trip, so they are sent last.
	sendOrder := slices.AppendSeq(slices.Collect(targets.OutsideSite(w.config.Site).All()), targets.InSite(w.config.Site).All())
	for _, slot := range sendOrder {
		sendTime := s.closeTime.Add(s.sendDuration * time.Duration(sentCount) / time.Duration(targets.Count()))
		if delay := time.Until(sendTime); delay >= minPacingSleep {
			time.Sleep(delay)
		}
		shard, unit, syncedEnd := e.shards[slot], units[slot], e.syncedEnds[slot].Load()
		startTime := w.health.StartRequest(shard.DriveID)
		s.drives.Append(drive.ClassClient, shard, e.row.GroupGeneration, s.blocks.Start, syncedEnd, rpc.Payload{Buffer: unit, Bytes: unit.Bytes}, appendTimeout, func(err error) {
			w.health.FinishRequest(shard.DriveID, startTime, err)
			s.handleResponse(slot, syncedEnd, err)
		})
		if sentCount++; sentCount == targets.Count()/2 {
			w.config.Hook.Reach(extent.PointDuringAppend)
		}
	}
	for _, unit := range units {
		unit.Release()
	}
	w.mutex.Lock()
	s.sentTime = cmp.Or(s.sentTime, time.Now())
	w.mutex.Unlock()

	w.metrics.stripeRecords.Observe(float64(len(records)))
	w.metrics.payloadBytes.Add(float64(s.payloadBytes))
	w.metrics.unitBytes.Add(float64(s.unitBytes() * sentCount))
	w.metrics.skippedUnits.Add(float64(e.geometry.Slots().Count() - sentCount))
	if _, excluded := e.geometry.ExcludedSite(); excluded {
		w.metrics.twoSiteStripes.Inc()
	}
}

func (s *stripe) runAfterSendTasks() {
	w := s.extent.writer
	var tasks []func()
	w.mutex.Lock()
	hasIdleTime := s.extent.stream.batcher.BaseLatency() >= minOverlapLatency
	for _, pending := range s.records {
		if hasIdleTime && pending.afterSend != nil {
			tasks = append(tasks, pending.afterSend)
		}
	}
	w.mutex.Unlock()
	if len(tasks) > 0 {
		runtime.Gosched() // The goroutines that write the last units may be queued on this processor.
	}
	for _, task := range tasks {
		task()
	}
}

func (s *stripe) handleResponse(slot int, syncedEnd uint32, err error) {
	e, w := s.extent, s.extent.writer
	w.mutex.Lock()
	defer w.mutex.Unlock()
	s.pending = s.pending.Without(slot)
	// The seal's trim removes the units of aborted stripes, so their absence shows no damage.
	mayBeTrimmed := e.isSealing && syncedEnd > e.acknowledgedBlocks
	if err == nil {
		s.synced = s.synced.With(slot)
		e.syncedEnds[slot].Store(s.blocks.End)
	} else if errors.Is(err, drive.ErrAbsent) && !mayBeTrimmed {
		e.missing, e.damaged = e.missing.With(slot), e.damaged.With(slot)
		w.config.Table.ReportDamage(e.row.Id, erasure.SlotSetOf(slot)) // For a recovery seal, or one that was already sent.
	}
	e.hasFullDrive = e.hasFullDrive || errors.Is(err, drive.ErrNoSpace)
	if s.state != stripeInFlight {
		s.finishStragglerLocked(slot)
		return
	}
	switch {
	case err == nil:
		if !e.acknowledgeStripesLocked() {
			return
		}
	case errors.Is(err, drive.ErrFenced):
		// The fence may be the group's, or this writer was declared dead: either way its spares there are void.
		w.pool.discard(func(spare allocation) bool { return spare.groupID() == e.groupID() })
		e.failOverLocked(err, erasure.SlotSetOf(slot))
	case !e.geometry.CanAcknowledge(s.synced.Union(s.pending)):
		e.failOverLocked(err, e.geometry.Slots().Subtract(s.synced.Union(s.pending)))
	default:
		return
	}
	e.stream.dispatchLocked()
}

// acknowledgeStripesLocked acknowledges the longest durable prefix of the stripes in flight, and
// reports whether there is one.
func (e *openExtent) acknowledgeStripesLocked() bool {
	count := 0
	for ; count < len(e.inFlight) && e.geometry.CanAcknowledge(e.inFlight[count].synced); count++ {
		e.inFlight[count].acknowledgeLocked()
	}
	e.inFlight = slices.Delete(e.inFlight, 0, count)
	if e.isRetired {
		e.retireLocked()
	}
	return count > 0
}

func (s *stripe) acknowledgeLocked() {
	e, now := s.extent, time.Now()
	for index, pending := range s.records {
		pending.upload.addStripeLocked(s)
		pending.complete(s.entries[index].Locator, nil)
	}
	s.sentTime = cmp.Or(s.sentTime, now)
	s.acknowledgmentTime = now
	e.acknowledgedBlocks = s.blocks.End
	e.missing = e.missing.Union(e.geometry.Slots().Subtract(s.synced.Union(s.pending)))
	e.stream.recordAcknowledgmentLocked(s, now)
	e.writer.metrics.stripeSeconds.Observe(now.Sub(s.closeTime).Seconds())
	s.finishLocked(stripeAcknowledged)
}

// finishLocked takes the stripe out of the window. Its unanswered units become stragglers.
func (s *stripe) finishLocked(state stripeState) {
	s.state, s.records, s.entries = state, nil, nil
	s.extent.stream.batcher.RecordFinish(s.payloadBytes)
	// A unit that arrives after the seal's trim occupies space until the extent is collected. That is
	// worth a delay of the seal only if space is short.
	if !s.pending.IsEmpty() && (state == stripeAcknowledged || s.extent.hasFullDrive) {
		s.extent.stragglers[s] = struct{}{}
	}
	for slot := range s.pending.All() {
		s.extent.writer.health.AddStragglerBytes(s.extent.driveIDs[slot], s.unitBytes())
	}
}

func (s *stripe) finishStragglerLocked(slot int) {
	e := s.extent
	e.writer.health.AddStragglerBytes(e.driveIDs[slot], -s.unitBytes())
	if s.state == stripeAcknowledged && !s.synced.Contains(slot) {
		e.missing = e.missing.With(slot)
	}
	if s.pending.IsEmpty() {
		delete(e.stragglers, s)
		if len(e.stragglers) == 0 {
			timing.Notify(e.stragglersFinished)
		}
	}
}

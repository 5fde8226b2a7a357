package writer

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/peerhealth"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

// appendTimeout ends an append to a drive that never answers. Failover does not wait for it.
const appendTimeout = 15 * time.Second

type stripeState int

const (
	stripeInFlight stripeState = iota
	stripeAcknowledged
	stripeAborted
)

// stripe tracks the units of one stripe. writer.mutex guards the variable fields.
type stripe struct {
	extent        *openExtent
	blocks        format.BlockRange
	payloadBytes  int
	ownBytes      int // The payload of the records of its own stream.
	inFlightBytes int // Of its stream at closeTime, including ownBytes.
	closeTime     time.Time
	burstInterval time.Duration
	drives        *drive.Client
	appendTime    time.Time // Of its oldest record.
	// A bulk stripe sends its units after previousSent is closed, unless that is nil, and then closes sent.
	previousSent, sent chan struct{}
	// ctx ends if the stripe is aborted.
	ctx    context.Context
	cancel context.CancelFunc
	// stopWithdrawal drops the stripe's references to its calls. An upload keeps its stripes until it ends. May be nil.
	stopWithdrawal func() bool
	// sentTime is when the transport received the last unit, or acknowledgmentTime if that is earlier.
	sentTime, acknowledgmentTime time.Time

	// Of the synced units: the longest time at a drive, and by site the shortest time in the network.
	driveTime      time.Duration
	totalDriveTime time.Duration
	syncTime       time.Duration // The longest from an append to its response.
	roundTrips     [erasure.SiteCount]time.Duration
	// medianTime is the longest time in the network of a unit that was among the first half of its site to be synced.
	medianTime time.Duration

	state   stripeState
	synced  erasure.SlotSet
	pending erasure.SlotSet      // Sent, or about to be, and not yet answered.
	records []*PendingRecord     // While in flight.
	entries []format.RecordEntry // While in flight.

	marginTimer       *time.Timer
	hasMarginTimedOut bool
}

func (s *stripe) unitBytes() int { return int(s.blocks.Count()) * drive.BlockSize }

// appendStripeLocked assigns the extent's next blocks to a stripe of queued records, and starts to send it.
func (e *openExtent) appendStripeLocked(targets erasure.SlotSet, now time.Time) {
	w := e.writer
	batch, ownBytes := e.stream.takeBatchLocked(now)
	records := make([]format.Record, len(batch))
	for index, pending := range batch {
		pending.upload.hasStripe = true
		records[index] = pending.record
		pending.record.Data.Retain() // The record may be completed elsewhere before it is encoded here.
	}
	header, entries := format.PlanStripe(e.row.Id, e.geometry, e.nextBlock, records)
	s := &stripe{
		extent: e, blocks: header.Layout().Blocks, payloadBytes: int(header.PayloadLength), closeTime: now,
		ownBytes: ownBytes, pending: targets, records: batch, entries: entries, drives: w.config.Drives,
		appendTime: batch[0].appendTime, sent: make(chan struct{}),
	}
	s.burstInterval = e.stream.batcher.ComputeBurstInterval(now.Sub(s.appendTime))
	s.ctx, s.cancel = context.WithCancel(context.Background())
	if e.stream.batcher.PrefersLatency(w.uploads.Peak()) {
		s.drives = s.drives.WithLatencyPreference()
	}
	if e.stream.isBulk && len(e.inFlight) > 0 {
		s.previousSent = e.inFlight[len(e.inFlight)-1].sent
	}
	e.nextBlock = s.blocks.End
	e.payloadBytes += uint64(s.payloadBytes)
	e.inFlight = append(e.inFlight, s)
	e.stream.batcher.RecordClose(now, e.geometry.Width(), s.ownBytes)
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
	if s.previousSent != nil {
		<-s.previousSent
	}
	calls := s.sendUnits(units, targets)
	sentCount := targets.Count()
	close(s.sent)
	if !e.stream.isBulk {
		s.drives.Scheduler().RecordSmallTransfer(rpc.Send, s.unitBytes()*sentCount*s.ownBytes/s.payloadBytes)
	}
	for _, unit := range units {
		unit.Release()
	}
	w.mutex.Lock()
	s.sentTime = cmp.Or(s.sentTime, time.Now())
	if s.state != stripeAcknowledged {
		// The units of an aborted stripe would compete for the links with their own replacements.
		s.stopWithdrawal = context.AfterFunc(s.ctx, func() {
			for _, call := range calls {
				call.Withdraw()
			}
		})
	}
	w.mutex.Unlock()

	w.metrics.stripeRecords.Observe(float64(len(records)))
	w.metrics.payloadBytes.Add(float64(s.payloadBytes))
	w.metrics.unitBytes.Add(float64(s.unitBytes() * sentCount))
	w.metrics.skippedUnits.Add(float64(e.geometry.Slots().Count() - sentCount))
	if _, excluded := e.geometry.ExcludedSite(); excluded {
		w.metrics.twoSiteStripes.Inc()
	}
}

// sendUnits starts the appends to targets. Those of the own site are last, because they need no round trip between sites.
func (s *stripe) sendUnits(units []*buffer.Buffer, targets erasure.SlotSet) []rpc.AsyncCall {
	config := &s.extent.writer.config
	slots := slices.AppendSeq(slices.Collect(targets.OutsideSite(config.Site).All()), targets.InSite(config.Site).All())
	calls := make([]rpc.AsyncCall, len(slots))
	for index, slot := range slots {
		burstIndex := index * s.unitBytes() / config.Flow.Stripes.BurstBytes
		time.Sleep(time.Until(s.closeTime.Add(time.Duration(burstIndex) * s.burstInterval)))
		calls[index] = s.sendUnit(slot, rpc.Payload{Buffer: units[slot], Bytes: units[slot].Bytes})
		if index+1 == len(slots)/2 {
			config.Hook.Reach(extent.PointDuringAppend)
		}
	}
	return calls
}

// sendUnit starts the append to slot. The unit of a bulk stripe first waits for the link. An aborted stripe sends nothing.
func (s *stripe) sendUnit(slot int, unit rpc.Payload) rpc.AsyncCall {
	e, w := s.extent, s.extent.writer
	shard := e.shards[slot]
	drives, err := s.drives, s.ctx.Err()
	if err == nil && e.stream.isBulk {
		drives, err = drives.WaitForLink(s.ctx, s.appendTime, drive.ClassClient, rpc.Send, shard, s.blocks.Count())
	}
	if err != nil {
		s.handleResponse(slot, unitResult{err: err})
		return rpc.AsyncCall{}
	}
	syncedEnd, sendTime := e.syncedEnds[slot].Load(), time.Now()
	request := w.config.Peers.StartRequest(peerhealth.ClientAppend, shard)
	request.IsLarge = e.stream.isBulk
	return drives.AppendTimed(drive.ClassClient, shard, e.row.GroupGeneration, s.blocks.Start, syncedEnd, unit, appendTimeout, func(driveTime time.Duration, err error) {
		w.config.Peers.FinishRequest(request, err)
		s.handleResponse(slot, unitResult{syncedEnd, driveTime, max(time.Since(sendTime)-driveTime, 1), err})
	})
}

func (s *stripe) runAfterSendTasks() {
	w := s.extent.writer
	var tasks []func()
	w.mutex.Lock()
	hasIdleTime := !s.extent.stream.batcher.IsFast()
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

// unitResult is the outcome of an append.
type unitResult struct {
	syncedEnd              uint32 // That of the request.
	driveTime, networkTime time.Duration
	err                    error
}

func (s *stripe) handleResponse(slot int, result unitResult) {
	e, w, err := s.extent, s.extent.writer, result.err
	w.mutex.Lock()
	defer w.mutex.Unlock()
	s.pending = s.pending.Without(slot)
	// The seal's trim removes the units of aborted stripes, so their absence shows no damage.
	mayBeTrimmed := e.isSealing && result.syncedEnd > e.acknowledgedBlocks
	if err == nil {
		s.synced, s.driveTime = s.synced.With(slot), max(s.driveTime, result.driveTime)
		s.totalDriveTime += result.driveTime
		s.syncTime = max(s.syncTime, result.driveTime+result.networkTime)
		roundTrip := &s.roundTrips[erasure.SlotSite(slot)]
		*roundTrip = min(cmp.Or(*roundTrip, result.networkTime), result.networkTime)
		if site := erasure.SlotSite(slot); 2*s.synced.InSite(site).Count() <= e.geometry.Slots().InSite(site).Count()+1 {
			s.medianTime = max(s.medianTime, result.networkTime)
		}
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
		s.startMarginTimerLocked()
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
	for ; count < len(e.inFlight) && e.inFlight[count].isAcknowledgeableLocked(); count++ {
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
	e.markMissingLocked(e.geometry.Slots().Subtract(s.synced.Union(s.pending)), s.blocks.Start)
	e.stream.batcher.RecordTimes(flow.StripeTimes{
		Latency: now.Sub(s.closeTime), SyncTime: s.syncTime, DriveTime: s.totalDriveTime / time.Duration(s.synced.Count()),
		MedianNetworkTime: s.medianTime,
	})
	if !e.stream.isBulk { // The link's scheduler limits bulk stripes.
		e.stream.linkWindow.RecordDelivery(s.inFlightBytes, max(now.Sub(s.closeTime)-s.driveTime, 0), slices.Max(s.roundTrips[:]))
	}
	for _, stream := range e.writer.listStreams() {
		stream.recordAcknowledgmentLocked(s, now)
	}
	e.writer.metrics.stripeSeconds.Observe(now.Sub(s.closeTime).Seconds())
	s.finishLocked(stripeAcknowledged)
}

// finishLocked takes the stripe out of the window. Its unanswered units become stragglers.
func (s *stripe) finishLocked(state stripeState) {
	s.state, s.records, s.entries = state, nil, nil
	if s.marginTimer != nil {
		s.marginTimer.Stop()
	}
	if state == stripeAborted {
		s.cancel()
	} else if s.stopWithdrawal != nil {
		s.stopWithdrawal()
	}
	s.stopWithdrawal = nil
	s.extent.stream.batcher.RecordFinish(s.ownBytes)
	// A unit that arrives after the seal's trim occupies space until the extent is collected. That is
	// worth a delay of the seal only if space is short.
	if !s.pending.IsEmpty() && (state == stripeAcknowledged || s.extent.hasFullDrive) {
		s.extent.stragglers[s] = struct{}{}
	}
	for slot := range s.pending.All() {
		s.extent.writer.config.Peers.AddStragglerBytes(s.extent.driveIDs[slot], s.unitBytes())
	}
}

func (s *stripe) finishStragglerLocked(slot int) {
	e := s.extent
	e.writer.config.Peers.AddStragglerBytes(e.driveIDs[slot], -s.unitBytes())
	if s.state == stripeAcknowledged && !s.synced.Contains(slot) {
		e.markMissingLocked(erasure.SlotSetOf(slot), s.blocks.Start)
	}
	if s.pending.IsEmpty() {
		delete(e.stragglers, s)
		if len(e.stragglers) == 0 {
			timing.Notify(e.stragglersFinished)
		}
	}
}

package rangestate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

// The outbox of a bucket holds its events until the archiver of package feed has stored them.
//
// All rows of a range are under its anchor, the bucket's first possible key in it. A split therefore copies no event: the
// rows stay in the first child, and the first row of each other child names the parent's last one as its predecessor.

// maxDeletedOutboxRows bounds the time for which one command occupies the replicas of a range.
const maxDeletedOutboxRows = 5000

type outboxTable struct {
	byBucketID map[uint64]*outbox
	changed    []*outbox // In the current batch.
}

type outbox struct {
	bucketID  uint64
	state     indexpb.OutboxState
	isChanged bool
	events    []byte // The indexpb.FeedEventList of the current command.
}

func (t *outboxTable) load(view View) error {
	return scanBucketRows(view, localOutbox, func(bucketID uint64, row []byte) error {
		return indexpb.DecodeRow(row, &t.addOutbox(bucketID).state)
	})
}

func (t *outboxTable) addOutbox(bucketID uint64) *outbox {
	if t.byBucketID == nil {
		t.byBucketID = make(map[uint64]*outbox)
	}
	t.byBucketID[bucketID] = &outbox{bucketID: bucketID}
	return t.byBucketID[bucketID]
}

func (t *outboxTable) finishCommand(batch Batch) {
	for _, outbox := range t.changed {
		outbox.writeRow(batch)
	}
}

func (t *outboxTable) finishBatch(batch Batch) {
	for _, outbox := range t.changed {
		batch.SetLocal(makeOutboxStateKey(outbox.bucketID), indexpb.EncodeRow(&outbox.state))
		outbox.isChanged = false
	}
	t.changed = t.changed[:0]
}

// editOutbox returns the outbox of the mutation's bucket, whose state the batch will store.
func (c *change) editOutbox() *outbox {
	table, bucketID := &c.machine.outboxes, indexkey.BucketID(c.mutation.Key)
	outbox := table.byBucketID[bucketID]
	if outbox == nil {
		outbox = table.addOutbox(bucketID)
	}
	if !outbox.isChanged {
		outbox.isChanged, table.changed = true, append(table.changed, outbox)
	}
	return outbox
}

func (c *change) hasOutbox() bool {
	return c.machine.outboxes.byBucketID[indexkey.BucketID(c.mutation.Key)] != nil
}

func makeOutboxStateKey(bucketID uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{localOutbox}, bucketID)
}

func getAnchor(descriptor *replication.Descriptor, bucketID uint64) []byte {
	if start := descriptor.StartKey; len(start) >= indexkey.BucketIDSize && indexkey.BucketID(start) == bucketID {
		return start
	}
	return indexkey.Encode(bucketID, "")
}

func makeOutboxKey(anchor []byte, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(appendTerminated([]byte{prefixOutbox}, anchor), sequence)
}

// makeOutboxSpan returns the span of the rows in (afterSequence, throughSequence].
func makeOutboxSpan(anchor []byte, afterSequence, throughSequence uint64) replication.Span {
	return replication.Span{
		Start: indexkey.Successor(makeOutboxKey(anchor, afterSequence)),
		End:   indexkey.Successor(makeOutboxKey(anchor, max(afterSequence, throughSequence))),
	}
}

// writeRow stores the events of the current command, if there are any.
func (o *outbox) writeRow(batch Batch) {
	if len(o.events) == 0 {
		return
	}
	state, anchor := &o.state, getAnchor(batch.Descriptor(), o.bucketID)
	row := indexpb.OutboxRow{Sequence: state.Sequence, Events: o.events}
	if !bytes.Equal(state.Pending.GetAnchor(), anchor) {
		row.Predecessor, state.ByteCount = state.Pending, 0
	}
	rowKey, encoded := makeOutboxKey(anchor, state.Sequence), indexpb.EncodeRow(&row)
	batch.Set(rowKey, encoded)
	state.Pending = &indexpb.OutboxPosition{Anchor: anchor, Sequence: state.Sequence}
	state.ByteCount += uint64(len(rowKey) + len(encoded))
	const maxRetainedBytes = 4096
	if o.events = o.events[:0]; cap(o.events) > maxRetainedBytes {
		o.events = nil
	}
}

func (o *outbox) isFull(descriptor *replication.Descriptor, limitBytes uint64) bool {
	return o.state.ByteCount >= limitBytes && bytes.Equal(o.state.Pending.GetAnchor(), getAnchor(descriptor, o.bucketID))
}

// resetOutbox makes all rows of the mutation's bucket obsolete.
func (c *change) resetOutbox() {
	if c.hasOutbox() {
		outbox := c.editOutbox()
		state := &outbox.state
		outbox.events, state.Pending, state.ByteCount, state.HasGap, state.ObsoleteSequence = nil, nil, 0, false, state.Sequence
	}
}

func (c *change) deleteObsoleteOutboxRows() error {
	if !c.hasOutbox() {
		return nil
	}
	outbox := c.editOutbox()
	return c.deleteOutboxRows(outbox, outbox.state.ObsoleteSequence)
}

// deleteOutboxRows deletes the rows up to throughSequence, or sets HasOutboxRows in the result.
func (c *change) deleteOutboxRows(outbox *outbox, throughSequence uint64) error {
	state, rowCount := &outbox.state, 0
	if throughSequence <= state.TrimmedSequence {
		return nil
	}
	span := makeOutboxSpan(getAnchor(c.batch.Descriptor(), outbox.bucketID), state.TrimmedSequence, throughSequence)
	err := c.batch.Scan(span, func(rowKey, row []byte) error {
		if rowCount++; rowCount > maxDeletedOutboxRows {
			return errPageFull
		}
		state.TrimmedSequence = binary.BigEndian.Uint64(rowKey[len(rowKey)-8:])
		if state.TrimmedSequence > state.ObsoleteSequence {
			state.ByteCount -= uint64(len(rowKey) + len(row))
		}
		c.batch.Delete(rowKey)
		return nil
	})
	if errors.Is(err, errPageFull) {
		c.result.Details.HasOutboxRows = true
		return nil
	}
	state.TrimmedSequence = throughSequence
	return err
}

// trimOutbox deletes the rows up to a stored position of this range's anchor. A position of an ancestor only ends the pending state.
func (c *change) trimOutbox() (indexpb.Status, error) {
	trim, feed := c.mutation.Arguments.GetOutboxTrim(), c.getConfiguration().GetFeed()
	if feed == nil || feed.Id != trim.GetFeedId() {
		return indexpb.Status_STALE_CONFIGURATION, nil
	}
	outbox := c.editOutbox()
	outbox.writeRow(c.batch)
	state, position := &outbox.state, trim.Position
	if position.GetSequence() > state.Sequence {
		return indexpb.Status_CONDITION_FAILED, nil
	}
	c.result.Details = new(indexpb.Details)
	if bytes.Equal(position.GetAnchor(), getAnchor(c.batch.Descriptor(), outbox.bucketID)) {
		if err := c.deleteOutboxRows(outbox, position.Sequence); err != nil {
			return 0, err
		}
	}
	if state.Pending.EqualVT(position) && !c.result.Details.HasOutboxRows {
		state.Pending = nil
	}
	if state.HasGap && !outbox.isFull(c.batch.Descriptor(), feed.OutboxLimitBytes) {
		outbox.appendGapEvent(c.batch.Descriptor(), feed.Id)
	}
	return indexpb.Status_OK, nil
}

// describeOutbox returns nil unless the range has keys of the bucket and a pending position.
func (m *Machine) describeOutbox(descriptor *replication.Descriptor, bucketID uint64) *indexpb.PendingOutbox {
	return describeOutbox(descriptor, bucketID, m.versions.configurations[bucketID], &m.outboxes.byBucketID[bucketID].state)
}

func describeOutbox(descriptor *replication.Descriptor, bucketID uint64, configuration *indexpb.BucketConfiguration, state *indexpb.OutboxState) *indexpb.PendingOutbox {
	anchor := getAnchor(descriptor, bucketID)
	if state.Pending == nil || !GetSpan(descriptor).Contains(anchor) {
		return nil
	}
	return &indexpb.PendingOutbox{FeedId: configuration.GetFeed().GetId(), Anchor: anchor, Position: state.Pending, HasGap: state.HasGap}
}

func (r *Reader) readOutbox(read *indexpb.Read, details *indexpb.Details) (indexpb.Status, error) {
	bucketID, query := indexkey.BucketID(read.Key), read.OutboxQuery
	configuration, err := r.loadConfiguration(bucketID)
	if feed := configuration.GetFeed(); feed == nil || feed.Id != query.GetFeedId() {
		return indexpb.Status_STALE_CONFIGURATION, err
	}
	var state indexpb.OutboxState
	if _, err := loadRow(r.view.GetLocal, makeOutboxStateKey(bucketID), &state); err != nil {
		return 0, err
	}
	if read.Kind == indexpb.Read_PENDING_OUTBOX {
		details.PendingOutbox = describeOutbox(r.view.Descriptor(), bucketID, configuration, &state)
		return indexpb.Status_OK, nil
	}
	page := new(indexpb.OutboxPage)
	details.NextKey, details.OutboxPage = nil, page
	if sequence := max(state.TrimmedSequence, state.ObsoleteSequence, query.FeedId<<feedSequenceBits); sequence > query.AfterSequence {
		page.TrimmedSequence = sequence
	}
	remainingBytes := int(min(query.MaxBytes, math.MaxInt32))
	err = r.view.Scan(makeOutboxSpan(read.Key, max(query.AfterSequence, page.TrimmedSequence), query.ThroughSequence), func(_, encoded []byte) error {
		row := new(indexpb.OutboxRow)
		if err := indexpb.DecodeRow(encoded, row); err != nil {
			return err
		}
		page.Rows = append(page.Rows, row)
		if remainingBytes -= len(encoded); remainingBytes <= 0 {
			return errPageFull
		}
		return nil
	})
	if errors.Is(err, errPageFull) {
		err = nil
	}
	return indexpb.Status_OK, err
}

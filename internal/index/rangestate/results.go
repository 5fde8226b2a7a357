package rangestate

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/index/indexpb"
)

const (
	minJournalLength = 64
	// resultsPerJournalRow bounds the checkpoint's amortized cost per log entry.
	resultsPerJournalRow = 32
)

// resultTable holds the results that make mutations take effect at most once.
//
// It lives in memory. Its stored form is a checkpoint followed by one journal row per log entry.
// The journal's slots are reused after each checkpoint, so no row is ever deleted; a row with an
// older checkpoint number is obsolete.
type resultTable struct {
	writers       map[uint64]*indexpb.WriterResults
	resultCount   int
	journalLength int
	// changes holds the checkpoint number, and the unsaved changes of the entry at logIndex.
	changes  indexpb.ResultRecord
	logIndex uint64
}

func loadResultTable(reader rowReader) (*resultTable, error) {
	table := &resultTable{writers: make(map[uint64]*indexpb.WriterResults)}
	var checkpoint indexpb.ResultRecord
	if _, err := loadRow(reader.GetLocal, []byte{localCheckpoint}, &checkpoint); err != nil {
		return nil, err
	}
	table.changes.CheckpointNumber = checkpoint.CheckpointNumber
	table.replay(&checkpoint)
	for {
		var record indexpb.ResultRecord
		found, err := loadRow(reader.GetLocal, makeJournalKey(table.journalLength), &record)
		if err != nil || !found || record.CheckpointNumber != checkpoint.CheckpointNumber {
			return table, err
		}
		table.replay(&record)
		table.journalLength++
	}
}

func makeJournalKey(slot int) []byte {
	return binary.BigEndian.AppendUint32([]byte{localJournal}, uint32(slot))
}

func (t *resultTable) replay(record *indexpb.ResultRecord) {
	for _, change := range record.Writers {
		writer := t.advanceWatermark(change.WriterId, change.Watermark)
		writer.MaxEpoch = max(writer.MaxEpoch, change.MaxEpoch)
		for i, sequence := range change.Sequences {
			t.insertResult(writer, sequence, change.Statuses[i])
		}
		writer.RaisedTimes = append(writer.RaisedTimes, change.RaisedTimes...)
	}
}

// advanceWatermark drops the results of a writer below watermark, and returns the remaining ones.
func (t *resultTable) advanceWatermark(writerID, watermark uint64) *indexpb.WriterResults {
	writer := t.writers[writerID]
	if writer == nil {
		writer = &indexpb.WriterResults{WriterId: writerID}
		t.writers[writerID] = writer
	}
	if watermark > writer.Watermark {
		droppedCount, _ := slices.BinarySearch(writer.Sequences, watermark)
		writer.Watermark, writer.Sequences, writer.Statuses = watermark, writer.Sequences[droppedCount:], writer.Statuses[droppedCount:]
		writer.RaisedTimes = slices.DeleteFunc(writer.RaisedTimes, func(raised *indexpb.RaisedTime) bool { return raised.Sequence < watermark })
		t.resultCount -= droppedCount
	}
	return writer
}

func (t *resultTable) insertResult(writer *indexpb.WriterResults, sequence uint64, status byte) {
	i, _ := slices.BinarySearch(writer.Sequences, sequence)
	writer.Sequences, writer.Statuses = slices.Insert(writer.Sequences, i, sequence), slices.Insert(writer.Statuses, i, status)
	t.resultCount++
}

// beginCommand starts the changes of one command, and returns the results of its writer.
func (t *resultTable) beginCommand(batch Batch, writerID, watermark uint64) *indexpb.WriterResults {
	if batch.Index() != t.logIndex {
		t.saveChanges(batch)
		t.logIndex = batch.Index()
	}
	// Reuse the memory of earlier entries.
	count := len(t.changes.Writers)
	t.changes.Writers = slices.Grow(t.changes.Writers, 1)[:count+1]
	if t.changes.Writers[count] == nil {
		t.changes.Writers[count] = new(indexpb.WriterResults)
	}
	change := t.changes.Writers[count]
	change.WriterId, change.Watermark, change.MaxEpoch = writerID, watermark, 0
	change.Sequences, change.Statuses = change.Sequences[:0], change.Statuses[:0]
	change.RaisedTimes = change.RaisedTimes[:0]
	return t.advanceWatermark(writerID, watermark)
}

func findResult(writer *indexpb.WriterResults, sequence uint64) (indexpb.Status, bool) {
	if i, found := slices.BinarySearch(writer.Sequences, sequence); found {
		return indexpb.Status(writer.Statuses[i]), true
	}
	return 0, false
}

// recordResult stores a result of the writer that beginCommand returned last.
func (t *resultTable) recordResult(writer *indexpb.WriterResults, mutation *indexpb.Mutation, status indexpb.Status) {
	t.insertResult(writer, mutation.Sequence, byte(status))
	writer.MaxEpoch = max(writer.MaxEpoch, mutation.Epoch)
	change := t.changes.Writers[len(t.changes.Writers)-1]
	change.Sequences, change.Statuses = append(change.Sequences, mutation.Sequence), append(change.Statuses, byte(status))
	change.MaxEpoch = writer.MaxEpoch
}

// findRaisedTime returns zero unless recordRaisedTime was called for sequence.
func findRaisedTime(writer *indexpb.WriterResults, sequence uint64) int64 {
	for _, raised := range writer.RaisedTimes {
		if raised.Sequence == sequence {
			return raised.ModifiedMs
		}
	}
	return 0
}

// recordRaisedTime follows recordResult, so that a repeated attempt reports the stored time of its object.
func (t *resultTable) recordRaisedTime(writer *indexpb.WriterResults, sequence uint64, modifiedMs int64) {
	raised := &indexpb.RaisedTime{Sequence: sequence, ModifiedMs: modifiedMs}
	writer.RaisedTimes = append(writer.RaisedTimes, raised)
	change := t.changes.Writers[len(t.changes.Writers)-1]
	change.RaisedTimes = append(change.RaisedTimes, raised)
}

// saveChanges writes the one row that makes the changes of a log entry durable.
func (t *resultTable) saveChanges(batch Batch) {
	if len(t.changes.Writers) == 0 {
		return
	}
	if t.journalLength >= max(minJournalLength, len(t.writers)+t.resultCount/resultsPerJournalRow) {
		t.saveCheckpoint(batch)
		return
	}
	batch.SetLocal(makeJournalKey(t.journalLength), indexpb.EncodeRow(&t.changes))
	t.journalLength++
	t.changes.Writers = t.changes.Writers[:0]
}

// dropWritersBelow drops the writers all of whose results have an epoch below floor. The floor
// rejects every duplicate of those mutations.
func (t *resultTable) dropWritersBelow(batch Batch, floor uint64) {
	for writerID, writer := range t.writers {
		if writer.MaxEpoch < floor {
			t.resultCount -= len(writer.Sequences)
			delete(t.writers, writerID)
		}
	}
	t.saveCheckpoint(batch)
}

func (t *resultTable) saveCheckpoint(batch Batch) {
	t.changes.CheckpointNumber++
	t.changes.Writers, t.journalLength = t.changes.Writers[:0], 0
	checkpoint := indexpb.ResultRecord{CheckpointNumber: t.changes.CheckpointNumber}
	for _, writerID := range slices.Sorted(maps.Keys(t.writers)) {
		checkpoint.Writers = append(checkpoint.Writers, t.writers[writerID])
	}
	batch.SetLocal([]byte{localCheckpoint}, indexpb.EncodeRow(&checkpoint))
}

package rangestate

import (
	"slices"

	"github.com/tristore/tristore/internal/index/indexpb"
)

const maxSplitHistoryLength = 8

// recordSplit precedes a split, which copies the history to every child. If that split fails, the
// record of its next attempt replaces this one.
func (c *change) recordSplit() (indexpb.Status, error) {
	record := new(indexpb.SplitRecord)
	if indexpb.DecodeRow(c.mutation.Row, record) != nil {
		return indexpb.Status_INVALID, nil
	}
	if record.ParentGeneration != c.batch.Descriptor().Generation {
		return indexpb.Status_CONDITION_FAILED, nil
	}
	records, err := loadSplitHistory(c.batch)
	if err != nil {
		return 0, err
	}
	records = append(records[max(0, len(records)+1-maxSplitHistoryLength):], record)
	c.batch.SetLocal([]byte{localSplitHistory}, indexpb.EncodeRow(&indexpb.SplitHistory{Records: records}))
	return indexpb.Status_OK, nil
}

// ReadSplitHistory returns the latest splits of the range and its ancestors, oldest first.
func ReadSplitHistory(view View) ([]*indexpb.SplitRecord, error) {
	return loadSplitHistory(view)
}

func loadSplitHistory(reader rowReader) ([]*indexpb.SplitRecord, error) {
	var history indexpb.SplitHistory
	_, err := loadRow(reader.GetLocal, []byte{localSplitHistory}, &history)
	return slices.DeleteFunc(history.Records, func(record *indexpb.SplitRecord) bool {
		return record.ParentGeneration == reader.Descriptor().Generation
	}), err
}

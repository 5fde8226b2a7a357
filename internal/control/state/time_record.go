package state

import (
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
)

// ReadTimeRecord returns times that the cluster has reached in the time epoch of header, or zeros in a new cluster.
// Without a time record, as after a reset or a metadata recovery, they follow from the less precise clock history.
func ReadTimeRecord(reader Reader, header *clusterpb.Header) (*controlpb.TimeRecord, error) {
	record := &controlpb.TimeRecord{}
	if _, err := readRow(reader, []byte{prefixTimeRecord}, record); err != nil {
		return nil, err
	}
	if record.TimeEpoch != header.TimeEpoch {
		record = &controlpb.TimeRecord{TimeEpoch: header.TimeEpoch}
	}
	if history := header.ClockHistory; history != nil {
		record.TimeMs = max(record.TimeMs, history.ElapsedMs+history.GetOffsetMs()-control.MaxClockDifference.Milliseconds())
		record.MeasuredMs = max(record.MeasuredMs, history.GetReachedMeasuredMs())
	}
	return record, nil
}

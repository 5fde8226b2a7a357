package state

import (
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
)

// ReadRecordedTimeMs returns a time that the cluster time has reached in the time epoch of header, or zero in a new cluster.
// Without a time record, as after a reset or a metadata recovery, that follows from the less precise clock history.
func ReadRecordedTimeMs(reader Reader, header *clusterpb.Header) (timeMs int64, err error) {
	if history := header.ClockHistory; history != nil {
		timeMs = history.ElapsedMs + history.GetOffsetMs() - control.MaxClockDifference.Milliseconds()
	}
	record := &controlpb.TimeRecord{}
	if _, err := readRow(reader, []byte{prefixTimeRecord}, record); err != nil {
		return 0, err
	}
	if record.TimeEpoch == header.TimeEpoch {
		timeMs = max(timeMs, record.TimeMs)
	}
	return timeMs, nil
}

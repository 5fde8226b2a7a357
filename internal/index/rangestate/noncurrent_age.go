package rangestate

import (
	"cmp"

	"github.com/tristore/tristore/internal/index/indexpb"
)

// supersedeVersion writes the history row of an object that ceases to be current. The row has the start of its age,
// which the removal of a newer version therefore does not restart.
func (c *change) supersedeVersion(version *indexpb.Object) {
	if c.mutation.HasFinalTime {
		version.NoncurrentSinceMs = c.timeMs
	}
	c.setHistoryRow(version)
}

// inheritFirstModifiedTime returns the row of a null version that replaces nullVersion, which is in the history.
// If that was the key's newest version, the age of the version below it continues.
func (c *change) inheritFirstModifiedTime(row []byte, nullVersion *indexpb.Object) ([]byte, error) {
	if !c.mutation.KeepsNoncurrentAge {
		return row, nil
	}
	newest, err := c.loadFirstHistoryRow()
	if len(newest) == 0 || newest[0].VersionNumber != nullVersion.VersionNumber {
		return row, err
	}
	var version indexpb.Object
	if err := indexpb.DecodeRow(row, &version); err != nil {
		return nil, err
	}
	version.FirstModifiedMs = cmp.Or(nullVersion.FirstModifiedMs, nullVersion.ModifiedMs)
	return indexpb.EncodeRow(&version), nil
}

// computeNoncurrentSince returns the time from which the age of version counts, or zero if successor is nil.
// Delete markers, and the rows from before release.FinalTimes, lack that time and take it from successor.
func computeNoncurrentSince(version, successor *indexpb.Object) int64 {
	if successor != nil && version.NoncurrentSinceMs != 0 {
		return version.NoncurrentSinceMs
	}
	// A restored version can be newer than the first of the null versions above it, whose time then does not apply.
	if firstMs := successor.GetFirstModifiedMs(); firstMs != 0 && firstMs/1000 >= version.ModifiedMs/1000 {
		return firstMs
	}
	return successor.GetModifiedMs()
}

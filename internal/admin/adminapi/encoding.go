package adminapi

import "time"

// ConvertTime returns the UTC time of unixMs, or the zero time for zero.
func ConvertTime(unixMs int64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs).UTC()
}

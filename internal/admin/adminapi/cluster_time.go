package adminapi

import (
	"net/http"
	"time"
)

// ResetTime sets the cluster time to that of the nodes' clocks. It is never modified.
var ResetTime = Endpoint[ResetTimeRequest, TimeReset]{http.MethodPost, "time/reset", audited}

// ResetTimeRequest is refused unless the nodes' clocks are within a minute of ClientTime, or Force is set.
type ResetTimeRequest struct {
	ClientTime time.Time `json:"client_time"`
	Force      bool      `json:"force,omitempty"`
}

// TimeReset holds the cluster time before and after a reset.
type TimeReset struct {
	PreviousTime time.Time `json:"previous_time"`
	Time         time.Time `json:"time"`
}

package adminapi

import "time"

// TraceRequest returns the S3 requests that completed since the previous request with the same
// SessionID, and that match all of the other nonzero fields. The first one only starts the session,
// which ends ten seconds after the last.
type TraceRequest struct {
	// SessionID is a random number that the client chooses.
	SessionID  uint32  `json:"session_id"`
	Operation  string  `json:"operation"`
	Bucket     string  `json:"bucket"`
	KeyPrefix  string  `json:"key_prefix"`
	ErrorsOnly bool    `json:"errors_only"`
	MinSeconds float64 `json:"min_seconds"`
}

// TraceBatch holds requests in the order of their completion, by the gateways' clocks.
type TraceBatch struct {
	Requests []TracedRequest `json:"requests"`
	// DroppedCount is the number of matching requests that exceeded a gateway's buffer.
	DroppedCount uint64 `json:"dropped_count"`
	// Failures has an entry for each gateway that is up and did not answer.
	Failures []string `json:"failures"`
}

// TracedRequest is one completed S3 request. Its ID is the response's x-amz-request-id.
type TracedRequest struct {
	Time          time.Time `json:"time"`
	ID            string    `json:"request_id"`
	Node          string    `json:"node"`
	Client        string    `json:"client"`
	AccessKey     string    `json:"access_key"`
	Operation     string    `json:"operation"`
	Bucket        string    `json:"bucket"`
	Key           string    `json:"key"`
	Status        uint32    `json:"status"`
	Seconds       float64   `json:"seconds"`
	ReceivedBytes int64     `json:"received_bytes"`
	SentBytes     int64     `json:"sent_bytes"`
	Error         string    `json:"error,omitempty"`
}

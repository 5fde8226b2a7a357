package adminapi

import (
	"net/http"
	"time"
)

// VerifyReplication starts a verification of a bucket's replication, in place of the present one.
var VerifyReplication = Endpoint[BucketRequest, Empty]{http.MethodPost, "replication/verify", audited}

// BucketRequest names a bucket.
type BucketRequest struct {
	Bucket string `json:"bucket"`
}

// Job is the state of background work for one bucket, such as its replication.
type Job struct {
	Kind   string `json:"kind"`
	Bucket string `json:"bucket"`
	Name   string `json:"name"`
	// Phase describes the present work. It may be empty.
	Phase    string `json:"phase"`
	Finished bool   `json:"finished"`
	// UnreportedTasks counts the tasks that no gateway that answered is running.
	UnreportedTasks int `json:"unreported_tasks"`
	// CompleteUntil is the time before which everything is processed: for replication, the recovery point. It and
	// LagSeconds are absent while no such time is known.
	CompleteUntil time.Time `json:"complete_until,omitzero"`
	LagSeconds    *float64  `json:"lag_seconds,omitempty"`
	Overdue       bool      `json:"overdue"`
	// Error is the oldest error of an operation that the job keeps retrying.
	Error      string           `json:"error,omitempty"`
	ErrorSince time.Time        `json:"error_since,omitzero"`
	Counts     map[string]int64 `json:"counts"`
	// Failures has the error of each key that the job has skipped.
	Failures map[string]string `json:"failures"`
}

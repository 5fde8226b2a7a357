package adminapi

import (
	"net/http"
	"time"
)

// The endpoints of erasure. They are never modified.
var (
	GetErasure   = Endpoint[Empty, Erasure]{http.MethodGet, "erasure", notAudited}
	StartErasure = Endpoint[Empty, Empty]{http.MethodPost, "erasure", audited}
)

// Erasure lists the locations that may still hold an object that was deleted before DeletedBefore.
type Erasure struct {
	// DeletedBefore is the time of the last request, or erasure_period ago if that is later.
	DeletedBefore time.Time `json:"deleted_before"`
	// Requested reports that DeletedBefore is the time of a request.
	Requested bool `json:"requested"`
	// Overdue reports that a location has missed erasure_period. Other remaining locations may only be unexamined.
	Overdue bool `json:"overdue"`
	// Remaining includes the cluster's offline drives and stores.
	Remaining []ErasureLocation `json:"remaining"`
	// Removed are the drives and nodes that have left the cluster, which cannot erase them.
	Removed []ErasureLocation `json:"removed"`
	// Copies are the inventories and the replications, which an erasure does not cover.
	Copies []ErasureLocation `json:"copies"`
}

// ErasureStatus is an Erasure with counts in place of its lists.
type ErasureStatus struct {
	DeletedBefore  time.Time `json:"deleted_before"`
	Requested      bool      `json:"requested"`
	Overdue        bool      `json:"overdue"`
	RemainingCount int       `json:"remaining_count"`
	RemovedCount   int       `json:"removed_count"`
}

// ErasureLocation is a placement group, a node, a drive or a bucket.
type ErasureLocation struct {
	Kind   string `json:"kind"`
	Name   string `json:"name"`
	Detail string `json:"detail"`
}

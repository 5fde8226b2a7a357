package extent

import "context"

// Writer is what a node needs of each of its writers.
type Writer struct{ LeaseHolder }

// LeaseHolder holds epoch leases until it is closed.
type LeaseHolder interface {
	MinimumEpoch() uint64
	Close(context.Context) error
}

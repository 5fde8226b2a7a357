package drive

import "github.com/tristore/tristore/internal/rpc"

// Errors of drive operations; test them with errors.Is on either side of the network. Any other error
// is a transport error, after which the outcome of a write is unknown.
var (
	// ErrAbsent: the drive works, and the shard file does not exist or the block was never written.
	ErrAbsent = rpc.NewError(400, "block is absent")
	// ErrCorrupt: the block fails its checksum or cannot be read.
	ErrCorrupt = rpc.NewError(401, "block is corrupt")
	// ErrFenced: the extent or its group generation is fenced; nothing was written.
	ErrFenced = rpc.NewError(402, "extent is fenced")
	// ErrNoSpace: the drive has reached the reserve of the request's class.
	ErrNoSpace = rpc.NewError(403, "drive is full")
	// ErrUnavailable: the node has no working drive with that ID. It says nothing about the shards.
	ErrUnavailable = rpc.NewError(404, "drive is unavailable")
	// ErrBusy: the drive's queue is full; nothing was done.
	ErrBusy = rpc.NewError(405, "drive queue is full")
	// ErrCancelled: Client.CancelRead has removed the read from the queue; nothing was done.
	ErrCancelled = rpc.NewError(419, "read was cancelled")
	// ErrInvalidRequest: a parameter is out of range, or a block to be written has a wrong trailer.
	ErrInvalidRequest = rpc.NewError(406, "invalid drive request")
)

package rpc

import (
	"errors"
	"fmt"
)

// Every error of a call wraps exactly one of these three.
var (
	// ErrNotSent means that the handler did not run and never will for this attempt.
	ErrNotSent = errors.New("request not delivered")
	// ErrOutcomeUnknown means that the handler may have run, or may still run.
	ErrOutcomeUnknown = errors.New("outcome unknown")
	// ErrRemote means that the handler ran and returned an error.
	ErrRemote = errors.New("remote error")
)

// Causes that accompany ErrNotSent or ErrOutcomeUnknown.
var (
	// ErrOverloaded means that a local or remote queue was full.
	ErrOverloaded = NewError(1, "queue full")
	// ErrUnknownMethod means that the peer has no handler: it lacks the role or is starting.
	ErrUnknownMethod = NewError(2, "no handler for method")
	// ErrFrameTooLarge means that a message or payload exceeds MaxMessageSize or MaxPayloadSize.
	ErrFrameTooLarge = NewError(3, "frame too large")
	// ErrUnreachable means that the peer refused, closed or did not answer the connection.
	ErrUnreachable = errors.New("peer unreachable")
	// ErrClosed means that the local transport is closed.
	ErrClosed = errors.New("transport closed")
)

// Error is a sentinel error that survives the wire: if a handler's error wraps it, errors.Is finds
// it in the caller's error.
type Error struct {
	code uint32
	text string
}

// NewError returns a sentinel with a nonzero code that is unique in the product. A package takes
// its codes from its range of method numbers; codes below 100 belong to this package.
func NewError(code uint32, text string) error {
	return &Error{code: code, text: text}
}

func (e *Error) Error() string { return e.text }

// Is reports whether target is an Error with the same code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.code == e.code
}

func findErrorCode(err error) uint32 {
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded.code
	}
	return 0
}

// decodeError converts a frame of an error kind.
func decodeError(reply frame) error {
	cause := NewError(reply.argument, string(reply.message.Bytes))
	switch reply.kind {
	case frameKindRejected:
		return wrapNotSent(cause)
	case frameKindResponseDropped:
		return wrapOutcomeUnknown(cause)
	default:
		return fmt.Errorf("%w: %w", ErrRemote, cause)
	}
}

func wrapNotSent(cause error) error { return fmt.Errorf("%w: %w", ErrNotSent, cause) }

func wrapOutcomeUnknown(cause error) error { return fmt.Errorf("%w: %w", ErrOutcomeUnknown, cause) }

func wrapUnreachable(cause error) error { return fmt.Errorf("%w: %w", ErrUnreachable, cause) }

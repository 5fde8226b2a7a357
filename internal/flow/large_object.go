package flow

import "context"

// maxSmallObjectBytes is the largest upload or download to which the latency objective applies.
const maxSmallObjectBytes = 1 << 20

type largeObjectKey struct{}

// WithTransferSize returns the context of an upload or download of size bytes, or of -1 for an unknown size.
// The records of a large object are often small, and must nevertheless yield memory and links to small objects.
func WithTransferSize(ctx context.Context, size int64) context.Context {
	if size >= 0 && size <= maxSmallObjectBytes {
		return ctx
	}
	return context.WithValue(ctx, largeObjectKey{}, true)
}

// IsLargeTransfer reports whether ctx is that of a large upload or download.
func IsLargeTransfer(ctx context.Context) bool { return ctx.Value(largeObjectKey{}) != nil }

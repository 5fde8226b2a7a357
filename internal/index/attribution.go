package index

import "context"

type accessKeyContextKey struct{}

// WithAccessKey makes the deletions that use the result record accessKeyID as their requester, for
// `tristore admin undelete`. It needs release.DeletionAttribution.
func WithAccessKey(ctx context.Context, accessKeyID string) context.Context {
	return context.WithValue(ctx, accessKeyContextKey{}, accessKeyID)
}

func getAccessKeyID(ctx context.Context) string {
	accessKeyID, _ := ctx.Value(accessKeyContextKey{}).(string)
	return accessKeyID
}

package index

import (
	"context"

	"github.com/tristore/tristore/internal/index/indexpb"
)

// Deletion is the arguments and results of one unconditional Delete or, if Marker is set, PutDeleteMarker.
type Deletion struct {
	Key    Key
	Marker *indexpb.Object

	Released        Released
	IsMarkerCreated bool
	Err             error
}

// DeleteAll runs deletions of one bucket concurrently on the caller's goroutine, and sets their results.
func (c *Client) DeleteAll(ctx context.Context, epoch uint64, deletions []*Deletion) {
	operations := make([]*operation, len(deletions))
	for i, deletion := range deletions {
		mutation := &indexpb.Mutation{Kind: indexpb.Mutation_DELETE}
		if deletion.Marker != nil {
			c.attachObject(mutation, deletion.Marker)
		}
		operations[i] = c.beginMutation(deletion.Key, epoch, mutation)
	}
	c.executeMutations(ctx, operations...)
	for i, deletion := range deletions {
		result, err := c.finishMutation(operations[i])
		if deletion.Marker != nil {
			updateObject(deletion.Marker, result)
		}
		deletion.Released, deletion.IsMarkerCreated, deletion.Err = result.GetReleased(), isVersionCreated(result), err
	}
}

func isVersionCreated(result *indexpb.Result) bool {
	return result.GetStatus() == indexpb.Status_CREATED_VERSION || result.GetStatus() == indexpb.Status_CREATED_NULL_VERSION
}

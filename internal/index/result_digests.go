package index

import (
	"github.com/tristore/tristore/internal/index/indexpb"
)

// voidDamagedResults replaces by UNKNOWN each result that does not match its digest and the operation as this
// client sent it. A store's cross-check cannot notice that its copy of a request, or of the checked result, is damaged.
func (c *Client) voidDamagedResults(operations []*operation, results []*indexpb.Result) {
	for i, op := range operations {
		if op != nil && op.needsDigest && results[i].Status.NeedsDigest() && results[i].Digest != c.computeDigest(op, results[i]) {
			results[i] = &indexpb.Result{Status: indexpb.Status_UNKNOWN}
		}
	}
}

func (c *Client) computeDigest(op *operation, result *indexpb.Result) uint64 {
	if op.mutation != nil {
		return result.ComputeMutationDigest(c.config.WriterID, op.mutation)
	}
	return result.ComputeReadDigest(op.read.Encode())
}

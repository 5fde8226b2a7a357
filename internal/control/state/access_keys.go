package state

import (
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control/controlpb"
)

// checkRequester rejects a change whose requester's key was revoked after the change was built.
func checkRequester(current *cluster.Map, requesterKeyID string) *controlpb.Result {
	if requesterKeyID != "" && !current.IsKeyActive(requesterKeyID) {
		return reject(controlpb.Result_MAP_CONFLICT, "access key %s is revoked", requesterKeyID)
	}
	return nil
}

package state

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
)

func (s *testStore) buildKeyChange(key *clusterpb.AccessKey, requesterKeyID string) *controlpb.Command {
	key.ModifiedVersion = s.workingMap.AccessKeys[key.Id].GetModifiedVersion()
	return buildMapChange(&clusterpb.MapUpdate{AccessKeys: []*clusterpb.AccessKey{key}, RequesterKeyId: requesterKeyID})
}

func TestChangeConflictsWithTheRevocationOfItsRequester(t *testing.T) {
	s := newSmallStore(t)
	s.expectCode(controlpb.Result_OK, s.buildKeyChange(&clusterpb.AccessKey{Id: "first"}, ""))
	s.expectCode(controlpb.Result_OK, s.buildKeyChange(&clusterpb.AccessKey{Id: "first", Revoked: true}, "first"))
	s.expectCode(controlpb.Result_MAP_CONFLICT, s.buildKeyChange(&clusterpb.AccessKey{Id: "second"}, "first"))
	s.expectCode(controlpb.Result_MAP_CONFLICT, s.buildKeyChange(&clusterpb.AccessKey{Id: "second"}, "absent"))
}

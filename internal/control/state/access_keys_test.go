package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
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

func TestScopesCannotMakeTheMapExceedOneMessage(t *testing.T) {
	s := newSmallStore(t)
	s.workingMap.Header.ClusterVersion = uint32(release.Release040)
	buildKey := func(id string, prefixBytes int) *controlpb.Command {
		return s.buildKeyChange(&clusterpb.AccessKey{Id: id, Scopes: []*clusterpb.Scope{{Prefix: strings.Repeat("p", prefixBytes)}}}, "")
	}
	s.expectCode(controlpb.Result_OK, buildKey("first", 19<<20))
	s.expectCode(controlpb.Result_INVALID, buildKey("second", 2<<20))
	s.expectCode(controlpb.Result_INVALID, buildKey("first", 21<<20))
	s.expectCode(controlpb.Result_OK, buildKey("first", 17<<20))
	s.expectCode(controlpb.Result_OK, buildKey("second", 2<<20))

	// Replicas of release 0.3.0 have no limit. Above it, keys without scopes and reductions still succeed.
	s.workingMap.Header.ClusterVersion = uint32(release.Release030)
	s.expectCode(controlpb.Result_OK, buildKey("second", 6<<20))
	s.workingMap.Header.ClusterVersion = uint32(release.Release040)
	s.expectCode(controlpb.Result_OK, buildKey("second", 5<<20))
	s.expectCode(controlpb.Result_OK, s.buildKeyChange(&clusterpb.AccessKey{Id: "root", Admin: true}, ""))
}

func TestNewKeyConflictsWithTheOneThatReachedTheLimit(t *testing.T) {
	s, change := newSmallStore(t), &clusterpb.MapUpdate{}
	for index := range MaxActiveKeys - 1 - CountActiveKeys(s.workingMap) {
		change.AccessKeys = append(change.AccessKeys, &clusterpb.AccessKey{Id: fmt.Sprint(index)})
	}
	s.check(s.storeMapChange(s, change))
	s.expectCode(controlpb.Result_OK, s.buildKeyChange(&clusterpb.AccessKey{Id: "last"}, "0"))
	s.expectCode(controlpb.Result_MAP_CONFLICT, s.buildKeyChange(&clusterpb.AccessKey{Id: "excess"}, "0"))
	s.expectCode(controlpb.Result_OK, s.buildKeyChange(&clusterpb.AccessKey{Id: "last", Revoked: true}, "0"))
	s.expectCode(controlpb.Result_OK, s.buildKeyChange(&clusterpb.AccessKey{Id: "excess"}, "0"))
}

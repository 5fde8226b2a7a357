package state

import (
	"bytes"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
)

func TestStoredResultsNameNoBucketAfterTheUpgrade(t *testing.T) {
	const name = "erased-bucket"
	s := newSmallStore(t)
	expectStoredName := func(expected bool) {
		t.Helper()
		isStored := false
		s.check(s.Scan(buildPrefixSpan(prefixResult), func(_, value []byte) error {
			isStored = isStored || bytes.Contains(value, []byte(name))
			return nil
		}))
		if isStored != expected {
			t.Errorf("a stored result names the bucket: %t, expected %t", isStored, expected)
		}
	}
	repeatCreation := func(requestID string) {
		command := buildBucketCreation(name, "root", 0)
		command.RequestId = []byte(requestID)
		s.expectCode(controlpb.Result_BUCKET_EXISTS, command)
	}
	s.workingMap.Header.ClusterVersion = uint32(release.ControlErasure - 1)
	s.expectCode(controlpb.Result_OK, buildBucketCreation(name, "root", 0))
	repeatCreation("first")
	expectStoredName(true) // As in the replicas of release 0.5.0.

	for _, node := range s.workingMap.Nodes {
		node.Binary = &clusterpb.Binary{NewestVersion: uint32(release.ControlErasure)}
	}
	upgrade := &clusterpb.MapUpdate{Header: s.workingMap.Header.CloneVT()}
	upgrade.Header.ClusterVersion = uint32(release.ControlErasure)
	s.expectCode(controlpb.Result_OK, buildMapChange(upgrade))
	repeatCreation("first")
	repeatCreation("second")
	expectStoredName(false)
}

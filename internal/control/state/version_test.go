package state

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication"
)

func TestReplicaStopsAtAnUnknownCommand(t *testing.T) {
	unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	operation := &controlpb.Command{}
	operation.ProtoReflect().SetUnknown(unknownField)
	bucket := &clusterpb.Bucket{Name: "photos"}
	bucket.ProtoReflect().SetUnknown(unknownField)
	for name, command := range map[string]*controlpb.Command{
		"operation":  operation,
		"field":      buildMapChange(&clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{bucket}}),
		"enum value": buildMapChange(&clusterpb.MapUpdate{Nodes: []*clusterpb.Node{{State: 99}}}),
	} {
		command.FormatVersion = FormatVersion
		encoded, _ := command.MarshalVT()
		if _, err := newMachine().Apply(&replication.Batch{}, encoded); !errors.Is(err, release.ErrUnknownEncoding) {
			t.Errorf("Apply of an unknown %s returned %v, expected ErrUnknownEncoding", name, err)
		}
	}
}

func TestClusterVersionOnlyRisesToWhatEveryNodeSupports(t *testing.T) {
	const next = uint32(release.Baseline + 1)
	s := newSmallStore(t)
	buildVersionChange := func(version uint32, nodes ...*clusterpb.Node) *controlpb.Command {
		header := s.workingMap.Header.CloneVT()
		header.ClusterVersion = version
		return buildMapChange(&clusterpb.MapUpdate{Header: header, Nodes: nodes})
	}
	for _, current := range s.workingMap.Nodes {
		s.expectCode(controlpb.Result_INVALID, buildVersionChange(next))
		node := current.CloneVT()
		node.Binary = &clusterpb.Binary{NewestVersion: next}
		s.expectCode(controlpb.Result_OK, buildMapChange(&clusterpb.MapUpdate{Nodes: []*clusterpb.Node{node}}))
	}
	s.expectCode(controlpb.Result_INVALID, buildVersionChange(next, &clusterpb.Node{Id: 1 << 20}))
	s.expectCode(controlpb.Result_OK, buildVersionChange(next))
	s.expectCode(controlpb.Result_INVALID, buildVersionChange(next-1))
}

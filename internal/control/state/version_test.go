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

package rangestate

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/release"
)

func addUnknownField[Message proto.Message](message Message) Message {
	message.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	return message
}

func decodeOnlyMutation(encoded []byte, mutation *indexpb.Mutation) error {
	command, err := parseCommand(encoded)
	if err != nil {
		return err
	}
	return command.decodeNext(mutation)
}

func TestReplicaAndLeaderRefuseTheSameMutations(t *testing.T) {
	object := &indexpb.Object{Locators: []*clusterpb.Locator{addUnknownField(&clusterpb.Locator{})}}
	for name, mutation := range map[string]*indexpb.Mutation{
		"kind with an identity":    {Kind: 31},
		"kind without an identity": {Kind: 99},
		"kind of the leader":       {Kind: indexpb.Mutation_MOVE},
		"field":                    addUnknownField(&indexpb.Mutation{Kind: indexpb.Mutation_DELETE}),
		"argument":                 {Kind: indexpb.Mutation_DELETE, Arguments: addUnknownField(&indexpb.Arguments{})},
		"field in a row":           {Kind: indexpb.Mutation_PUT, Row: indexpb.EncodeRow(object)},
		"row format":               {Kind: indexpb.Mutation_PUT, Row: []byte{indexpb.FormatVersion + 1}},
	} {
		replicaErr := decodeOnlyMutation(EncodeCommand(1, 0, mutation), &indexpb.Mutation{})
		leaderErr := CheckMutation(mutation)
		if !errors.Is(replicaErr, release.ErrUnknownEncoding) || !errors.Is(leaderErr, release.ErrUnknownEncoding) {
			t.Errorf("unknown %s: a replica returned %v and a leader %v, expected ErrUnknownEncoding", name, replicaErr, leaderErr)
		}
	}
}

func BenchmarkCheckEncodedMutation(b *testing.B) {
	locator := &clusterpb.Locator{ExtentId: 1, Geometry: 1, StripeBlock: 1000, UnitBlockCount: 20, Offset: 1 << 20, Length: 160_000, ChecksumSeed: 1}
	object := &indexpb.Object{Size: 160_000, Etag: make([]byte, 16), ModifiedMs: 1 << 40, VersionId: 1, Locators: []*clusterpb.Locator{locator}}
	mutation := &indexpb.Mutation{Kind: indexpb.Mutation_PUT, Key: make([]byte, 50), Sequence: 1 << 20, Epoch: 100, Row: indexpb.EncodeRow(object)}
	encoded, _ := mutation.MarshalVT()
	b.ReportAllocs()
	for b.Loop() {
		if err := checkEncodedMutation(mutation, encoded); err != nil {
			b.Fatal(err)
		}
	}
}

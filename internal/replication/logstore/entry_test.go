package logstore

import (
	"errors"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tristore/tristore/internal/release"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

func TestHostCommandWithAnUnknownFieldIsRefused(t *testing.T) {
	child := &pb.Split_Child{GroupId: 2}
	child.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	body, _ := (&pb.HostCommand{Operation: &pb.HostCommand_Split{Split: &pb.Split{Children: []*pb.Split_Child{child}}}}).MarshalVT()
	entry := &raftpb.Entry{Data: append(MakeEntryHeader(EntryKindHostCommand, 1, len(body)), body...)}
	if _, _, err := DecodeHostCommand(entry); !errors.Is(err, release.ErrUnknownEncoding) {
		t.Errorf("decodeHostCommand returned %v, expected ErrUnknownEncoding", err)
	}
}

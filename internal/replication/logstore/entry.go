package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tristore/tristore/internal/release"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// The data of an entry is empty, or a kind, a proposal ID and a body. A configuration change has
// such data in its context.
const (
	// EntryKindCommands has a body of application commands, each prefixed with its length.
	EntryKindCommands = 1
	// EntryKindHostCommand has a HostCommand as its body.
	EntryKindHostCommand = 2
	EntryHeaderLength    = 9
)

// MakeEntryHeader returns the header of an entry, with capacity for bodyLength more bytes.
func MakeEntryHeader(kind byte, proposalID uint64, bodyLength int) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, EntryHeaderLength+bodyLength), kind), proposalID)
}

// DecodeProposalID returns the proposal ID in the data of an entry, or 0.
func DecodeProposalID(data []byte) uint64 {
	if len(data) < EntryHeaderLength {
		return 0
	}
	return binary.BigEndian.Uint64(data[1:])
}

// HasApplicationCommands reports whether entry is empty or holds only application commands.
func HasApplicationCommands(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal &&
		(len(entry.Data) == 0 || (len(entry.Data) >= EntryHeaderLength && entry.Data[0] == EntryKindCommands))
}

// DecodeHostCommand fails for a command with a field that this release does not know.
func DecodeHostCommand(entry *raftpb.Entry) (command *pb.HostCommand, proposalID uint64, err error) {
	data := entry.Data
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		change := &raftpb.ConfChangeV2{}
		if err := proto.Unmarshal(data, change); err != nil {
			return nil, 0, err
		}
		data = change.Context
	}
	if len(data) < EntryHeaderLength || data[0] != EntryKindHostCommand {
		return nil, 0, fmt.Errorf("entry %d has an unknown format", entry.GetIndex())
	}
	command = &pb.HostCommand{}
	if err := release.CheckEncoding(command, data[EntryHeaderLength:]); err != nil {
		return nil, 0, fmt.Errorf("entry %d: %w", entry.GetIndex(), err)
	}
	return command, DecodeProposalID(data), command.UnmarshalVT(data[EntryHeaderLength:])
}

// AppendField appends field with a length prefix.
func AppendField(data, field []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(field))), field...)
}

var errTruncatedField = errors.New("length prefix exceeds the data")

// CutField splits off the first length-prefixed field of data, without copying it.
func CutField(data []byte) (field, remainder []byte, err error) {
	length, prefixLength := binary.Uvarint(data)
	if prefixLength <= 0 || length > uint64(len(data)-prefixLength) {
		return nil, nil, errTruncatedField
	}
	end := prefixLength + int(length)
	return data[prefixLength:end:end], data[end:], nil
}

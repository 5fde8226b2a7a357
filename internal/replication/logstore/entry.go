package logstore

import (
	"cmp"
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
	// entryKindCommands has a body of application commands, each prefixed with its length.
	entryKindCommands = 1
	// EntryKindHostCommand has a HostCommand as its body.
	EntryKindHostCommand = 2
	// entryKindTimedCommands has its estimated commit time, and then the body of entryKindCommands.
	entryKindTimedCommands = 3
	entryHeaderLength      = 9
	entryTimeLength        = 8
)

func MakeEntryHeader(kind byte, proposalID uint64, bodyLength int) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, entryHeaderLength+bodyLength), kind), proposalID)
}

func GetProposalID(data []byte) uint64 {
	if len(data) < entryHeaderLength {
		return 0
	}
	return binary.BigEndian.Uint64(data[1:])
}

// IdentifyEntry tells the entries of two leaders of one term apart. It is never 0, which in a message means unknown.
func IdentifyEntry(data []byte) uint64 {
	const anonymousEntryID = 1 // An election appends an entry without a proposal.
	return cmp.Or(GetProposalID(data), anonymousEntryID)
}

// MakeCommandsHeader returns the data of an entry before its commands. A timeMs of zero is omitted.
func MakeCommandsHeader(proposalID uint64, timeMs int64, commandsLength int) []byte {
	if timeMs == 0 {
		return MakeEntryHeader(entryKindCommands, proposalID, commandsLength)
	}
	return binary.BigEndian.AppendUint64(MakeEntryHeader(entryKindTimedCommands, proposalID, entryTimeLength+commandsLength), uint64(timeMs))
}

func hasCommitTime(data []byte) bool {
	return len(data) >= entryHeaderLength+entryTimeLength && data[0] == entryKindTimedCommands
}

// SplitEntryData returns the entry's estimated commit time or zero, and what follows the header and that time.
func SplitEntryData(data []byte) (timeMs int64, body []byte) {
	body = data[min(len(data), entryHeaderLength):]
	if hasCommitTime(data) {
		return int64(binary.BigEndian.Uint64(body)), body[entryTimeLength:]
	}
	return 0, body
}

// HasApplicationCommands reports whether entry is empty or holds only application commands.
func HasApplicationCommands(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal &&
		(len(entry.Data) == 0 || hasCommitTime(entry.Data) || (len(entry.Data) >= entryHeaderLength && entry.Data[0] == entryKindCommands))
}

func DecodeHostCommand(entry *raftpb.Entry) (command *pb.HostCommand, proposalID uint64, err error) {
	data := entry.Data
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		change := &raftpb.ConfChangeV2{}
		if err := proto.Unmarshal(data, change); err != nil {
			return nil, 0, err
		}
		data = change.Context
	}
	if len(data) < entryHeaderLength || data[0] != EntryKindHostCommand {
		return nil, 0, fmt.Errorf("entry %d has an unknown format", entry.GetIndex())
	}
	command = &pb.HostCommand{}
	if err := release.CheckEncoding(command, data[entryHeaderLength:]); err != nil {
		return nil, 0, fmt.Errorf("entry %d: %w", entry.GetIndex(), err)
	}
	return command, GetProposalID(data), command.UnmarshalVT(data[entryHeaderLength:])
}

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

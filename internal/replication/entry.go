package replication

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
	// entryKindHostCommand has a HostCommand as its body.
	entryKindHostCommand = 2
	// entryKindTimedCommands has its estimated commit time, and then the body of entryKindCommands.
	entryKindTimedCommands = 3
	entryHeaderLength      = 9
	entryTimeLength        = 8
)

func makeEntryHeader(kind byte, proposalID uint64, bodyLength int) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, entryHeaderLength+bodyLength), kind), proposalID)
}

func getProposalID(data []byte) uint64 {
	if len(data) < entryHeaderLength {
		return 0
	}
	return binary.BigEndian.Uint64(data[1:])
}

// identifyEntry tells the entries of two leaders of one term apart. It is never 0, which in a message means unknown.
func identifyEntry(data []byte) uint64 {
	const anonymousEntryID = 1 // An election appends an entry without a proposal.
	return cmp.Or(getProposalID(data), anonymousEntryID)
}

// makeCommandsHeader returns the data of an entry before its commands. A timeMs of zero is omitted.
func makeCommandsHeader(proposalID uint64, timeMs int64, commandsLength int) []byte {
	if timeMs == 0 {
		return makeEntryHeader(entryKindCommands, proposalID, commandsLength)
	}
	return binary.BigEndian.AppendUint64(makeEntryHeader(entryKindTimedCommands, proposalID, entryTimeLength+commandsLength), uint64(timeMs))
}

func hasCommitTime(data []byte) bool {
	return len(data) >= entryHeaderLength+entryTimeLength && data[0] == entryKindTimedCommands
}

// splitEntryData returns the entry's estimated commit time or zero, and what follows the header and that time.
func splitEntryData(data []byte) (timeMs int64, body []byte) {
	body = data[min(len(data), entryHeaderLength):]
	if hasCommitTime(data) {
		return int64(binary.BigEndian.Uint64(body)), body[entryTimeLength:]
	}
	return 0, body
}

// hasApplicationCommands reports whether entry is empty or holds only application commands.
func hasApplicationCommands(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal &&
		(len(entry.Data) == 0 || hasCommitTime(entry.Data) || (len(entry.Data) >= entryHeaderLength && entry.Data[0] == entryKindCommands))
}

func decodeHostCommand(entry *raftpb.Entry) (command *pb.HostCommand, proposalID uint64, err error) {
	data := entry.Data
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		change := &raftpb.ConfChangeV2{}
		if err := proto.Unmarshal(data, change); err != nil {
			return nil, 0, err
		}
		data = change.Context
	}
	if len(data) < entryHeaderLength || data[0] != entryKindHostCommand {
		return nil, 0, fmt.Errorf("entry %d has an unknown format", entry.GetIndex())
	}
	command = &pb.HostCommand{}
	if err := release.CheckEncoding(command, data[entryHeaderLength:]); err != nil {
		return nil, 0, fmt.Errorf("entry %d: %w", entry.GetIndex(), err)
	}
	return command, getProposalID(data), command.UnmarshalVT(data[entryHeaderLength:])
}

func appendField(data, field []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(field))), field...)
}

var errTruncatedField = errors.New("length prefix exceeds the data")

// cutField splits off the first length-prefixed field of data, without copying it.
func cutField(data []byte) (field, remainder []byte, err error) {
	length, prefixLength := binary.Uvarint(data)
	if prefixLength <= 0 || length > uint64(len(data)-prefixLength) {
		return nil, nil, errTruncatedField
	}
	end := prefixLength + int(length)
	return data[prefixLength:end:end], data[end:], nil
}

package replication

import (
	"slices"
	"time"

	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

const (
	// maxScannedLogBytes bounds the unapplied entries that the event loop scans for one poll.
	maxScannedLogBytes = 1 << 20
	// quorumReadTimeoutTicks end a quorum read. No message is repeated, because the client asks another replica.
	quorumReadTimeoutTicks = 10
	// For readingFollowerTicks after its last poll, a follower gets and applies its entries without deferral.
	readingFollowerTicks = 5
)

// positionPoll is shared by all quorum reads that arrived before it started.
type positionPoll struct {
	id        uint64
	startTick uint64
	startTime time.Time
	// logEnds holds the responses by replica ID.
	logEnds map[uint64]logEnd
	reads   []request
}

// logEnd identifies the whole log of a voter.
type logEnd struct {
	position      logstore.Position
	historyDigest uint64
	// isPrefix keeps the result of a comparison with the local log, which may be truncated afterwards.
	isPrefix bool
}

// blockedRead waits for the entry at position.
type blockedRead struct {
	request
	startTick uint64
	position  logstore.Position
}

// ReadSet describes the rows that a read depends on. Its methods run on the event loop.
type ReadSet interface {
	// IsAffectedBy reports whether command can change one of the rows.
	IsAffectedBy(command []byte) bool
	// Union returns a set that also has the rows of others, which are of the same group.
	Union(others []ReadSet) ReadSet
}

// allRows is the ReadSet that every command affects.
type allRows struct{}

func (allRows) IsAffectedBy([]byte) bool { return true }

func (allRows) Union([]ReadSet) ReadSet { return allRows{} }

// uniteReadSets passes only the application's own sets to their Union.
func uniteReadSets(reads []request) ReadSet {
	readSets := make([]ReadSet, len(reads))
	for i, read := range reads {
		readSets[i] = read.getReadSet()
	}
	if slices.Contains(readSets, ReadSet(allRows{})) {
		return allRows{}
	}
	return readSets[0].Union(readSets[1:])
}

// ReadAnyReplicaAsync is ReadIndexAsync for a replica that need not lead. After done(nil), ReadLocal is
// linearizable only for the rows of readSet. A replica that cannot serve the read within a second fails
// with *NotLeaderError.
func (h *Host) ReadAnyReplicaAsync(groupID uint64, readSet ReadSet, done func(err error)) {
	h.submit(request{groupID: groupID, readSet: readSet, onRead: done})
}

// quorumReader lets a replica that does not lead serve linearizable reads in one round trip.
//
//  1. After a read has arrived, the replica polls the voters for the last positions of their logs.
//     Only confirmed voters respond, because the others may have lost entries.
//  2. It waits until the logs of a quorum are prefixes of its own, which then holds every entry that was
//     committed before the poll. It compares history digests, because positions do not order the logs
//     after a restore without a witness.
//  3. If an unapplied entry is a host command, it waits for that entry and repeats step 2 under the new
//     descriptor. The quorum of an old configuration proves nothing about the entries after the change.
//  4. If no unapplied command affects the read, the applied rows are its result. Otherwise the read waits
//     until the last such command is applied or overwritten. Only this step and step 3 need a leader.
//
// See the package comment for the argument, and journal/quorum-reads.md.
type quorumReader struct {
	replica         *replica
	positionPolls   []*positionPoll
	blockedReads    []blockedRead
	quorumReadCount int
	readingEndTick  uint64
}

// startQuorumReads takes the queued requests that need no leader.
func (q *quorumReader) startQuorumReads() {
	r := q.replica
	var reads []request
	r.requests.queuedRequests = slices.DeleteFunc(r.requests.queuedRequests, func(queued request) bool {
		if queued.readSet != nil {
			reads = append(reads, queued)
		}
		return queued.readSet != nil
	})
	switch {
	case len(reads) == 0:
	case !r.may(canVote) || !r.may(canServe) || !r.election.IsConfirmed():
		failRequests(reads, r.makeNotLeaderError())
	case q.quorumReadCount >= maxQueuedRequests:
		failRequests(reads, ErrOverloaded)
	default:
		q.startPositionPoll(reads)
	}
}

func (q *quorumReader) startPositionPoll(reads []request) {
	r := q.replica
	h := r.host
	h.lastRequestID++
	h.metrics.readRounds.Inc()
	poll := &positionPoll{id: h.lastRequestID, startTick: h.tickCount, startTime: time.Now(), reads: reads}
	poll.logEnds = map[uint64]logEnd{r.id: {isPrefix: true}}
	q.positionPolls = append(q.positionPolls, poll)
	q.quorumReadCount += len(reads)
	q.readingEndTick = h.tickCount + readingFollowerTicks
	r.wake()

	// The leader's response brings the commit index and the entries that it has deferred.
	secondaries := r.listSecondaryMembers(func(member *pb.Replica) bool { return member.ReplicaId != r.leaderID })
	for _, member := range r.descriptor.Replicas {
		message := &pb.Message{Kind: pb.MessageKind_KIND_POSITION_REQUEST, Nonce: poll.id}
		if slices.Contains(secondaries, member) && h.sender.hasSentRecently(member.NodeId) {
			r.sendDeferred(member.ReplicaId, message)
		} else {
			r.send(member.ReplicaId, message)
		}
	}
}

func (q *quorumReader) handlePositionRequest(request *pb.Message) {
	r := q.replica
	if !r.election.IsConfirmed() || r.comparer.isUncomparedLearner() {
		return
	}
	response := &pb.Message{Kind: pb.MessageKind_KIND_POSITION_RESPONSE, Nonce: request.Nonce, History: r.log.EncodePosition(r.log.LastIndex())}
	if r.leader != nil {
		response.Term = r.hardState.Term
		response.Commit = r.hardState.Commit
		follower := r.leader.getFollower(request.FromReplicaId)
		follower.isSecondary = false
		follower.readingEndTick = r.host.tickCount + readingFollowerTicks
	}
	if r.host.logWriter.canDeferReadResponse(r.findNodeID(request.FromReplicaId)) {
		r.sendDeferred(request.FromReplicaId, response)
	} else {
		r.send(request.FromReplicaId, response)
	}
}

func (q *quorumReader) handlePositionResponse(response *pb.Message) {
	r := q.replica
	for _, poll := range q.positionPolls {
		if poll.id == response.Nonce {
			poll.logEnds[response.FromReplicaId] = logEnd{position: logstore.DecodePosition(response.History), historyDigest: response.History.GetHistoryDigest()}
			r.markDirty()
		}
	}
	// A log that ends in the leader's term is a prefix of the leader's log.
	last := r.log.LastPosition()
	isLeaderPrefix := response.FromReplicaId == r.leaderID && response.Term == r.hardState.Term && response.Term == last.Term
	if commitIndex := min(response.Commit, last.Index); isLeaderPrefix && commitIndex > r.hardState.Commit {
		r.stepLocalHeartbeat(r.leaderID, commitIndex)
	}
}

// completeQuorumReads runs steps 2 to 4.
func (q *quorumReader) completeQuorumReads() {
	r := q.replica
	q.positionPolls = slices.DeleteFunc(q.positionPolls, func(poll *positionPoll) bool {
		if !q.hasCurrentLog(poll) || !q.canScanUnappliedEntries() {
			return false
		}
		r.host.loop.recordRoundLatency(time.Since(poll.startTime))
		q.blockReads(poll)
		return true
	})
	// An entry is also obsolete once an earlier index is applied in a later term.
	q.finishBlockedReads(nil, func(read blockedRead) bool { return !read.position.IsAheadOf(r.applied) })
}

func (q *quorumReader) hasCurrentLog(poll *positionPoll) bool {
	r := q.replica
	for replicaID, end := range poll.logEnds {
		if !end.isPrefix && r.log.Contains(end.position) && !r.log.HasOtherHistory(end.position.Index, end.historyDigest) {
			poll.logEnds[replicaID] = logEnd{isPrefix: true}
		}
	}
	return election.HasQuorum(r.descriptor, func(member *pb.Replica) bool { return poll.logEnds[member.ReplicaId].isPrefix })
}

// canScanUnappliedEntries reports whether those entries are few, in memory, and free of host commands.
func (q *quorumReader) canScanUnappliedEntries() bool {
	r := q.replica
	if r.applied.Index < max(r.log.EvictedIndex, r.log.FindSuffixStart(maxScannedLogBytes)) {
		return false
	}
	for index := r.applied.Index + 1; index <= r.log.LastIndex(); index++ {
		if !logstore.HasApplicationCommands(r.log.Entry(index)) {
			return false
		}
	}
	return true
}

// blockReads makes each read of poll wait for the last unapplied entry that affects it.
func (q *quorumReader) blockReads(poll *positionPoll) {
	commands := q.listAffectingCommands(poll.reads, q.replica.log.LastIndex())
	for _, read := range poll.reads {
		position := q.replica.applied
		if command := findLastAffectingCommand(commands, read); command != nil {
			position = command.position
		}
		q.blockedReads = append(q.blockedReads, blockedRead{read, poll.startTick, position})
	}
}

func findLastAffectingCommand(commands []unappliedCommand, read request) *unappliedCommand {
	for i, command := range slices.Backward(commands) {
		if command.isMalformed || read.getReadSet().IsAffectedBy(command.data) {
			return &commands[i]
		}
	}
	return nil
}

type unappliedCommand struct {
	position    logstore.Position
	data        []byte
	isMalformed bool
}

// listAffectingCommands returns the unapplied commands up to lastIndex that affect any of reads or are malformed, in
// log order. Only these few are then compared with each read.
func (q *quorumReader) listAffectingCommands(reads []request, lastIndex uint64) (commands []unappliedCommand) {
	r := q.replica
	readSet := uniteReadSets(reads)
	for index := r.applied.Index + 1; index <= lastIndex; index++ {
		entry := r.log.Entry(index)
		for _, body := logstore.SplitEntryData(entry.Data); len(body) > 0; {
			data, remainder, err := logstore.CutField(body)
			if err != nil {
				commands = append(commands, unappliedCommand{position: getPosition(entry), isMalformed: true})
				break
			}
			if readSet.IsAffectedBy(data) {
				commands = append(commands, unappliedCommand{position: getPosition(entry), data: data})
			}
			body = remainder
		}
	}
	return commands
}

func (q *quorumReader) finishBlockedReads(err error, matches func(blockedRead) bool) {
	q.blockedReads = slices.DeleteFunc(q.blockedReads, func(read blockedRead) bool {
		if !matches(read) {
			return false
		}
		q.quorumReadCount--
		read.onRead(err)
		return true
	})
}

// failQuorumReads fails the reads that are at least ageTicks old.
func (q *quorumReader) failQuorumReads(err error, ageTicks uint64) {
	r := q.replica
	q.finishBlockedReads(err, func(read blockedRead) bool { return r.host.tickCount >= read.startTick+ageTicks })
	q.positionPolls = slices.DeleteFunc(q.positionPolls, func(poll *positionPoll) bool {
		if r.host.tickCount < poll.startTick+ageTicks {
			return false
		}
		q.quorumReadCount -= len(poll.reads)
		failRequests(poll.reads, err)
		return true
	})
}

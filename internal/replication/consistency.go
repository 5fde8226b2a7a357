package replication

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tristore/tristore/internal/replication/election"
	"github.com/tristore/tristore/internal/replication/logstore"
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

const (
	maxRunningChecksums = 24
	// minChecksumGrace is the least time that replicas get to report after a majority has.
	minChecksumGrace = 2 * time.Second
)

// ConsistencyReport is the outcome of CheckConsistency.
type ConsistencyReport struct {
	// Index is the log index at which the replicas were compared.
	Index           uint64
	MatchingNodeIDs []uint32
	// DivergedNodeIDs differ from the majority, and are being replaced from a snapshot.
	DivergedNodeIDs []uint32
	// SilentNodeIDs did not report: they are down, busy or far behind.
	SilentNodeIDs []uint32
}

type checksumResult struct {
	replicaID uint64
	index     uint64
	digest    string
}

// localChecksum is a replica's part in its latest consistency check.
type localChecksum struct {
	checkID, index uint64
	descriptor     *Descriptor
	// Each digest is nil until it is known.
	digest, majorityDigest []byte
}

// isRunning may be called on a nil checksum.
func (c *localChecksum) isRunning() bool { return c != nil && c.digest == nil }

// hasMajorityDigest may be called on a nil checksum.
func (c *localChecksum) hasMajorityDigest() bool { return c != nil && c.majorityDigest != nil }

func makeMajorityDigestMessage(checkID uint64, majorityDigest []byte) *pb.Message {
	return &pb.Message{Kind: pb.MessageKind_KIND_CHECKSUM_VERDICT, Nonce: checkID, Context: majorityDigest}
}

func (c *localChecksum) makeResult() *pb.Message {
	return &pb.Message{Kind: pb.MessageKind_KIND_CHECKSUM_RESULT, Nonce: c.checkID, Index: c.index, Context: c.digest}
}

// CheckConsistency makes every replica hash its descriptor, rows and change digest at one log index, which also
// verifies the checksums of the blocks that it reads, and replaces the rows of each replica that
// differs from a majority of the voters. It must be called on the leader. It fails with the errors
// of Propose, or if no majority agrees before ctx ends.
func (h *Host) CheckConsistency(ctx context.Context, groupID uint64) (ConsistencyReport, error) {
	r := h.replicaTable.find(groupID)
	status, found := r.getStatus()
	if !found {
		return ConsistencyReport{}, ErrGroupNotFound
	}
	descriptor, checkID := status.Descriptor, newRandomID()
	results := make(chan checksumResult, 2*len(descriptor.Replicas))
	h.inbox.postTask(func() {
		if r.comparer.checksumResults == nil {
			r.comparer.checksumResults = map[uint64]chan<- checksumResult{}
		}
		r.comparer.checksumResults[checkID] = results
	})
	defer h.inbox.postTask(func() { delete(r.comparer.checksumResults, checkID) })
	request := &pb.ChecksumRequest{CheckId: checkID, RequesterReplicaId: r.id, StartsHistoryDigest: true, DropsForeignRows: h.config.mayDropForeignRows()}
	// The command expects no generation, because a replica with a wrong descriptor would skip it.
	command := &pb.HostCommand{Operation: &pb.HostCommand_ChecksumRequest{ChecksumRequest: request}}
	if err := h.executeHostCommand(ctx, groupID, command); err != nil {
		return ConsistencyReport{}, err
	}
	if current, _ := r.getStatus(); current.Descriptor.GetGeneration() != descriptor.Generation {
		return ConsistencyReport{}, ErrDescriptorChanged
	}
	digests, index := r.comparer.collectChecksums(ctx, descriptor, checkID, results)
	for _, digest := range digests {
		if election.HasQuorum(descriptor, func(member *pb.Replica) bool { return digests[member.ReplicaId] == digest }) {
			return r.comparer.broadcastResult(descriptor, digests, digest, checkID, index), nil
		}
	}
	return ConsistencyReport{}, fmt.Errorf("no majority of group %d agrees at index %d: %d of %d replicas reported",
		groupID, index, len(digests), len(descriptor.Replicas))
}

// replicaRun is a replica within one run of its store.
type replicaRun struct{ replicaID, runID uint64 }

// listLiveRuns runs outside the event loop, and returns nil if the host is closed.
func (s *checkScheduler) listLiveRuns(descriptor *Descriptor) []replicaRun {
	h := s.host
	runs, _ := callOnLoop(h, func() (runs []replicaRun, _ error) {
		for _, member := range descriptor.Replicas {
			switch {
			case !h.peerTable.isMemberLive(member):
			case member.NodeId == h.nodeID:
				runs = append(runs, replicaRun{member.ReplicaId, h.identity.RunId})
			default:
				runs = append(runs, replicaRun{member.ReplicaId, h.peerTable.peers[member.NodeId].runID})
			}
		}
		return runs, nil
	})
	return runs
}

// collectChecksums returns digests by replica ID. Once a majority has reported, the others get as
// long again, because a replica that skips the request through a snapshot never reports. Until then it waits
// only for replicas that are live and have not restarted, because a restart discards a running checksum.
// It runs outside the event loop.
func (m *comparer) collectChecksums(
	ctx context.Context, descriptor *Descriptor, checkID uint64, results <-chan checksumResult,
) (digests map[uint64]string, index uint64) {
	r := m.replica
	h := r.host
	retryTicker := time.NewTicker(retryTicks * tickInterval)
	defer retryTicker.Stop()
	digests = map[uint64]string{}
	startTime := time.Now()
	var graceEnd <-chan time.Time
	initialRuns := h.checks.listLiveRuns(descriptor)
	awaitedRuns := initialRuns
	for slices.ContainsFunc(awaitedRuns, func(run replicaRun) bool { return digests[run.replicaID] == "" }) {
		select {
		case result := <-results:
			digests[result.replicaID], index = result.digest, result.index
			if graceEnd == nil && election.HasQuorum(descriptor, func(member *pb.Replica) bool { return digests[member.ReplicaId] != "" }) {
				graceEnd = time.After(max(time.Since(startTime), minChecksumGrace))
			}
		case <-retryTicker.C:
			if graceEnd == nil {
				awaitedRuns = slices.DeleteFunc(h.checks.listLiveRuns(descriptor), func(run replicaRun) bool { return !slices.Contains(initialRuns, run) })
			}
			for _, member := range descriptor.Replicas {
				if digests[member.ReplicaId] == "" {
					h.inbox.postTask(func() {
						r.send(member.ReplicaId, &pb.Message{Kind: pb.MessageKind_KIND_CHECKSUM_REMINDER, Nonce: checkID})
					})
				}
			}
		case <-graceEnd:
			return digests, index
		case <-ctx.Done():
			return digests, index
		case <-h.ctx.Done():
			return digests, index
		}
	}
	return digests, index
}

// broadcastResult sends the majority's digest to every replica, also to one that is still computing its own.
// It runs outside the event loop.
func (m *comparer) broadcastResult(descriptor *Descriptor, digests map[uint64]string, expectedDigest string, checkID, index uint64) ConsistencyReport {
	r := m.replica
	report := ConsistencyReport{Index: index}
	for _, member := range descriptor.Replicas {
		switch digests[member.ReplicaId] {
		case expectedDigest:
			report.MatchingNodeIDs = append(report.MatchingNodeIDs, member.NodeId)
		case "":
			report.SilentNodeIDs = append(report.SilentNodeIDs, member.NodeId)
		default:
			report.DivergedNodeIDs = append(report.DivergedNodeIDs, member.NodeId)
		}
		message := makeMajorityDigestMessage(checkID, []byte(expectedDigest))
		r.host.inbox.postTask(func() { r.deliver(member.ReplicaId, message) })
	}
	return report
}

// deliver is send for a message whose recipient may be this replica.
func (r *replica) deliver(toReplicaID uint64, message *pb.Message) {
	if toReplicaID != r.id {
		r.send(toReplicaID, message)
	} else if r.may(canRespond) {
		message.FromReplicaId = r.id
		r.handleMessage(message)
	}
}

func (m *comparer) startChecksum(request *pb.ChecksumRequest) {
	r := m.replica
	h := r.host
	if h.checks.runningChecksumCount >= maxRunningChecksums {
		return
	}
	view, err := h.store.OpenView(r.descriptor)
	failStoreOnError(err)
	checksum := &localChecksum{checkID: request.CheckId, index: r.applied.Index, descriptor: r.descriptor}
	m.checksum = checksum
	h.checks.runningChecksumCount++
	changeDigest := r.changeDigests.getLatest().Value
	h.goroutines.Go(func() {
		defer view.Close()
		digest, err := h.checks.computeDigest(view, changeDigest)
		h.inbox.postTask(func() {
			h.checks.runningChecksumCount--
			if err == nil { // otherwise the store has failed or is closing
				checksum.digest = digest
				r.deliver(request.RequesterReplicaId, checksum.makeResult())
				m.applyComparison(checksum)
			}
		})
	})
}

func (m *comparer) reportChecksum(toReplicaID, checkID uint64) {
	if c := m.checksum; c != nil && c.checkID == checkID && !c.isRunning() {
		m.replica.send(toReplicaID, c.makeResult())
	}
}

func (m *comparer) handleMajorityDigest(message *pb.Message) {
	if c := m.checksum; c != nil && c.checkID == message.Nonce {
		c.majorityDigest = bytes.Clone(message.Context)
		m.applyComparison(c)
	}
}

// applyComparison waits for both digests. It also marks the children that have split off since the check.
func (m *comparer) applyComparison(checksum *localChecksum) {
	r := m.replica
	if checksum.isRunning() || checksum.majorityDigest == nil {
		return
	}
	position, _ := r.host.replicaTable.search(r.startKey)
	for _, owner := range r.host.replicaTable.ordered[position:] {
		switch {
		case !checksum.descriptor.ContainsKey(owner.startKey):
			return
		case !owner.may(canRespond):
		case bytes.Equal(checksum.digest, checksum.majorityDigest):
			owner.comparer.markCompared()
		default:
			owner.comparer.markDiverged()
		}
	}
}

func (s *checkScheduler) computeDigest(view *View, changeDigest uint64) ([]byte, error) {
	h := s.host
	hash := sha256.New()
	row, err := view.Descriptor().MarshalVT()
	if err != nil {
		return nil, err
	}
	if changeDigest != 0 { // Replicas of 0.3.0 have none.
		row = binary.BigEndian.AppendUint64(row, changeDigest)
	}
	hash.Write(row)
	err = h.config.scanDataRows(view, func(key, value []byte) error {
		row = logstore.AppendField(logstore.AppendField(row[:0], key), value)
		hash.Write(row)
		return h.ctx.Err()
	})
	return hash.Sum(nil), err
}

// requestMajorityDigest repeats a result that has no majority digest to one member, which depends on attemptNumber.
func (m *comparer) requestMajorityDigest(attemptNumber uint64) {
	r := m.replica
	if c := m.checksum; c != nil && !c.isRunning() && !c.hasMajorityDigest() && r.may(canRespond) {
		members := r.descriptor.Replicas
		r.send(members[attemptNumber%uint64(len(members))].ReplicaId, c.makeResult())
	}
}

func (m *comparer) handleChecksumResult(message *pb.Message) {
	if c := m.checksum; c.hasMajorityDigest() && c.checkID == message.Nonce {
		m.replica.send(message.FromReplicaId, makeMajorityDigestMessage(c.checkID, c.majorityDigest))
	}
	select {
	case m.checksumResults[message.Nonce] <- checksumResult{message.FromReplicaId, message.Index, string(message.Context)}:
	default: // the check has ended
	}
}

// markDiverged stops the replica from applying, leading and sending snapshots until a snapshot has
// replaced its rows. Its log is sound, so it continues to vote and to acknowledge entries.
// The mark is durable, and the snapshot deletes it atomically with the rows.
func (m *comparer) markDiverged() {
	r := m.replica
	if r.isDiverged {
		return
	}
	batch := r.host.store.NewBatch(nil)
	batch.Set(logstore.MakeStateKey(r.groupID, logstore.SuffixDiverged), nil)
	failStoreOnError(r.host.store.Commit(batch, pebble.Sync))
	r.isDiverged, r.nextRetryTick = true, 0
	r.host.metrics.divergedReplicas.Inc()
	r.getLogger().Error("replica differs from the majority of its group; replacing its rows")
	r.requests.failReads(&NotLeaderError{GroupID: r.groupID})
	r.publishStatus()
	r.wake()
}

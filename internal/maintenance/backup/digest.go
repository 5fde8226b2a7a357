package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/replication/replicationpb"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// minDigestTimeout is the least time that the verifiers get after the writer has finished.
	minDigestTimeout = 3 * time.Second
	// comparisonTimeout bounds the consistency check that follows a disagreement.
	comparisonTimeout = time.Minute
)

// agreement is a checkpoint that waits for a replica in another site to compute the same digest.
//
// The writer commits a marker that names one verifier in each other site. The writer and the verifiers open a view
// when they apply it, so all read the same state. A verifier that is behind or restarts never reports, and the next
// attempt draws others.
type agreement struct {
	request *backuppb.DigestRequest
	// views receives the writer's view, which stays open until done is closed.
	views   chan *replication.View
	done    chan struct{}
	digests chan []byte
}

// agreementTable holds the running agreements of a Service by request ID.
type agreementTable struct{ entries sync.Map }

func (t *agreementTable) find(requestID uint64) *agreement {
	value, _ := t.entries.Load(requestID)
	found, _ := value.(*agreement)
	return found
}

// scanRows visits the rows of view in the order of a checkpoint, and returns their digest.
func (s *Service) scanRows(ctx context.Context, view *replication.View, visit func(key, value []byte) error) ([]byte, error) {
	keys := GetKeySpan(view.Descriptor())
	hash := sha256.New()
	encoded := AppendChange(nil, replication.Change{Key: keys.Start, Value: keys.End})
	hash.Write(encoded)
	for _, span := range s.config.Schema.listSpans(keys) {
		err := view.ScanPortable(span, func(key, value []byte) error {
			encoded = AppendChange(encoded[:0], replication.Change{Kind: replication.ChangeSet, Key: key, Value: value})
			hash.Write(encoded)
			return errors.Join(visit(key, value), ctx.Err())
		})
		if err != nil {
			return nil, err
		}
	}
	return hash.Sum(nil), nil
}

// drawVerifiers returns one random reachable voter in each site but this node's.
func (s *Service) drawVerifiers(descriptor *replication.Descriptor) (nodeIDs []uint32) {
	members := descriptor.GetReplicas()
	ownIndex := slices.IndexFunc(members, func(member *replicationpb.Replica) bool { return member.NodeId == s.config.Transport.NodeID() })
	if ownIndex < 0 {
		return nil
	}
	isSiteUsed := map[uint32]bool{members[ownIndex].Site: true}
	for _, index := range rand.Perm(len(members)) {
		member := members[index]
		if !isSiteUsed[member.Site] && slices.Contains(descriptor.VoterNodeIDs(), member.NodeId) && s.config.Transport.IsReachable(member.NodeId) {
			isSiteUsed[member.Site] = true
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	return nodeIDs
}

// writeAgreedRows is writeRows for a current view of the group. It fails unless a verifier has the same rows.
func (s *Service) writeAgreedRows(ctx context.Context, host *replication.Host, groupID uint64, manifest *backuppb.Manifest) error {
	status, _ := host.Status(groupID)
	request := &backuppb.DigestRequest{Id: rand.Uint64(), WriterNodeId: s.config.Transport.NodeID(), VerifierNodeIds: s.drawVerifiers(status.Descriptor)}
	if !status.IsLeader {
		return &replication.NotLeaderError{GroupID: groupID}
	}
	if len(request.VerifierNodeIds) == 0 {
		return errors.New("no voter in another site is reachable")
	}
	a := &agreement{request: request, views: make(chan *replication.View), done: make(chan struct{}), digests: make(chan []byte, len(request.VerifierNodeIds))}
	s.agreements.entries.Store(request.Id, a)
	defer s.agreements.entries.Delete(request.Id)
	defer close(a.done)
	if err := host.CommitMarker(ctx, groupID, encodeMessage(request)); err != nil {
		return err
	}
	view := <-a.views
	if err := s.flushLog(ctx, view); err != nil {
		return err
	}
	manifest.HasDurableChanges = true
	startTime := time.Now()
	digest, err := s.writeRows(ctx, view, manifest)
	if err != nil {
		return err
	}
	err = a.waitForDigest(ctx, digest, max(minDigestTimeout, time.Since(startTime)))
	if errors.Is(err, replication.ErrReplicasDisagree) {
		s.config.Logger.Error("the digests of a checkpoint differ; comparing all replicas of the group", "store", s.config.Schema.Store, "group_id", groupID)
		checkContext, cancel := context.WithTimeout(ctx, comparisonTimeout)
		defer cancel()
		_, checkErr := host.CheckConsistency(checkContext, groupID)
		return errors.Join(err, checkErr)
	}
	return err
}

// waitForDigest returns nil once a verifier has reported expected.
func (a *agreement) waitForDigest(ctx context.Context, expected []byte, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := fmt.Errorf("nodes %v reported no digest within %v", a.request.VerifierNodeIds, timeout)
	for range a.request.VerifierNodeIds {
		select {
		case actual := <-a.digests:
			if bytes.Equal(actual, expected) {
				return nil
			}
			err = fmt.Errorf("a verifier has the digest %x, expected %x: %w", actual, expected, replication.ErrReplicasDisagree)
		case <-ctx.Done():
			return err
		}
	}
	return err
}

// HandleMarker implements replication.ChangeObserver.
func (s *Service) HandleMarker(ctx context.Context, payload []byte, view *replication.View) {
	request := &backuppb.DigestRequest{}
	if request.UnmarshalVT(payload) != nil {
		return
	}
	if a := s.agreements.find(request.Id); a != nil {
		select {
		case a.views <- view:
			<-a.done
		case <-a.done:
		}
	}
	if !slices.Contains(request.VerifierNodeIds, s.config.Transport.NodeID()) {
		return
	}
	digest, err := s.scanRows(ctx, view, func(_, _ []byte) error { return nil })
	if err != nil { // The store has failed or is closing.
		return
	}
	ctx, cancel := context.WithTimeout(ctx, minDigestTimeout)
	defer cancel()
	// The writer repeats the checkpoint if no report arrives.
	_, _ = s.config.Schema.digestMethod.Call(ctx, s.config.Transport, request.WriterNodeId, rpc.LaneRaft, &backuppb.DigestReport{RequestId: request.Id, Digest: digest})
}

func (s *Service) handleDigestReport(ctx context.Context, report *backuppb.DigestReport) (*rpc.Empty, error) {
	if a := s.agreements.find(report.RequestId); a != nil && slices.Contains(a.request.VerifierNodeIds, rpc.PeerFromContext(ctx)) {
		select {
		case a.digests <- bytes.Clone(report.Digest):
		default: // A verifier has applied the marker again after a restart.
		}
	}
	return &rpc.Empty{}, nil
}

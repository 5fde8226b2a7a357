package rangestate

import (
	"maps"
	"math"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

var firstAnchor = indexkey.Encode(testBucketID, "")

// configureFeed ends the feed if feedID is zero.
func (r *testReplica) configureFeed(version, feedID uint64) *indexpb.Result {
	configuration := &indexpb.BucketConfiguration{Version: version}
	if feedID != 0 {
		configuration.Feed = &clusterpb.Feed{Id: feedID, OutboxLimitBytes: 1 << 30}
	}
	return r.applyMutation(1, 0, &indexpb.Mutation{Kind: indexpb.Mutation_CONFIGURE_BUCKET, Key: firstAnchor, Arguments: &indexpb.Arguments{Configuration: configuration}})
}

func (r *testReplica) readOutbox(kind indexpb.Read_Kind, feedID uint64) *indexpb.Result {
	r.commitBatch()
	query := &indexpb.OutboxQuery{FeedId: feedID, ThroughSequence: math.MaxUint64, MaxBytes: math.MaxUint32}
	return r.executeRead(&indexpb.Read{Kind: kind, Key: getAnchor(r.descriptor, testBucketID), OutboxQuery: query})
}

func (r *testReplica) buildTrim(feedID uint64, position *indexpb.OutboxPosition) *indexpb.Mutation {
	arguments := &indexpb.Arguments{OutboxTrim: &indexpb.OutboxTrim{FeedId: feedID, Position: position}}
	return &indexpb.Mutation{Kind: indexpb.Mutation_TRIM_OUTBOX, Key: getAnchor(r.descriptor, testBucketID), Arguments: arguments}
}

func (s *testStore) countOutboxRows() (rowCount int) {
	for key := range s.readAllRows() {
		if strings.HasPrefix(key, string(prefixOutbox)) {
			rowCount++
		}
	}
	return rowCount
}

func TestOutboxDependsOnlyOnTheCommands(t *testing.T) {
	proposer, follower := newProposer(t), newTestStore(t, false).replicas[0]
	for _, r := range []*testReplica{proposer, follower} {
		r.configureFeed(1, 1)
		deletion := &indexpb.Mutation{Kind: indexpb.Mutation_DELETE, Key: lowKey, Sequence: 3, Epoch: 1}
		for _, mutation := range []*indexpb.Mutation{buildPut(lowKey, 1, 1), buildPut(lowKey, 2, 1), buildPut(lowKey, 1, 1), deletion, deletion} {
			if r.applyMutation(1, 0, mutation); r == follower {
				r.restart()
			}
		}
	}
	isOtherRow := func(key, _ string) bool { return key[0] != prefixOutbox }
	proposerRows, followerRows := proposer.readAllRows(), follower.readAllRows()
	maps.DeleteFunc(proposerRows, isOtherRow)
	maps.DeleteFunc(followerRows, isOtherRow)
	if len(proposerRows) != 3 || !maps.Equal(proposerRows, followerRows) {
		t.Errorf("the proposer has the rows %q and the follower %q, expected the same 3", proposerRows, followerRows)
	}
	for key := range proposerRows {
		if !IsUnarchivedRow([]byte(key)) {
			t.Errorf("recovery points have the outbox row %q", key)
		}
	}
}

func TestChildNamesTheUntrimmedRowOfItsParent(t *testing.T) {
	parent := newProposer(t)
	parent.configureFeed(1, 1)
	parent.requireStatus(indexpb.Status_OK, buildPut(highKey, 1, 1))
	position := parent.readOutbox(indexpb.Read_PENDING_OUTBOX, 1).Details.PendingOutbox.Position
	busy := parent.splitAt(indexkey.Encode(testBucketID, "x"))
	idle := parent.splitAt(indexkey.Encode(testBucketID, "m"))
	busy.requireStatus(indexpb.Status_OK, buildPut(highKey, 2, 1))
	for _, r := range parent.replicas {
		r.requireStatus(indexpb.Status_STALE_CONFIGURATION, r.buildTrim(2, position))
		r.requireStatus(indexpb.Status_OK, r.buildTrim(1, position))
		if pending := r.readOutbox(indexpb.Read_PENDING_OUTBOX, 1).Details.PendingOutbox; (pending != nil) != (r == busy) {
			t.Errorf("range %d has the pending outbox %v; the idle child is range %d", r.descriptor.GroupId, pending, idle.descriptor.GroupId)
		}
	}
	rows := busy.readOutbox(indexpb.Read_OUTBOX_ROWS, 1).Details.OutboxPage.Rows
	if len(rows) != 1 || !rows[0].Predecessor.EqualVT(position) || rows[0].Sequence != position.Sequence+1 || parent.countOutboxRows() != 1 {
		t.Errorf("the child has the rows %v, expected the only row of all ranges, after %v", rows, position)
	}
}

func TestLargeOutboxIsDeletedInBoundedSteps(t *testing.T) {
	marker := &indexpb.Arguments{Marker: &indexpb.BucketMarker{State: indexpb.BucketMarker_DELETED}}
	for name, deleteRows := range map[string]func(*testReplica, *indexpb.OutboxPosition) *indexpb.Result{
		"trim": func(r *testReplica, position *indexpb.OutboxPosition) *indexpb.Result {
			return r.applyMutation(1, 0, r.buildTrim(1, position))
		},
		"end": func(r *testReplica, _ *indexpb.OutboxPosition) *indexpb.Result { return r.configureFeed(2, 0) },
		"reset": func(r *testReplica, _ *indexpb.OutboxPosition) *indexpb.Result {
			result := r.configureFeed(2, 2)
			if page := r.readOutbox(indexpb.Read_OUTBOX_ROWS, 2).Details.OutboxPage; len(page.Rows) > 0 {
				t.Errorf("the new feed has %d rows of its predecessor", len(page.Rows))
			}
			return result
		},
		"bucket deletion": func(r *testReplica, _ *indexpb.OutboxPosition) *indexpb.Result {
			return r.applyMutation(1, 0, &indexpb.Mutation{Kind: indexpb.Mutation_FINISH_BUCKET_DELETION, Key: firstAnchor, Arguments: marker})
		},
	} {
		r := newProposer(t)
		r.configureFeed(1, 1)
		for sequence := range uint64(maxDeletedOutboxRows + 3) {
			r.applyMutation(1, sequence, buildPut(lowKey, sequence+1, 1))
		}
		position := r.readOutbox(indexpb.Read_PENDING_OUTBOX, 1).Details.PendingOutbox.Position
		for _, expectedCount := range []int{3, 0} {
			if result := deleteRows(r, position); result.Details.HasOutboxRows != (expectedCount > 0) || r.countOutboxRows() != expectedCount {
				t.Errorf("%s: %d rows remain with the result %v, expected %d", name, r.countOutboxRows(), result, expectedCount)
			}
		}
		if state := &r.machine.outboxes.byBucketID[testBucketID].state; state.Pending != nil || state.ByteCount != 0 {
			t.Errorf("%s: the empty outbox has the state %v", name, state)
		}
	}
}

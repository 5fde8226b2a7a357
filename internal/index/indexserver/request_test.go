package indexserver_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/rpc"
)

var lowKey, highKey = indexkey.Encode(1, "a"), indexkey.Encode(1, "z")

// fixture calls the stores of one cell directly, so that no retry of index.Client hides a response.
type fixture struct {
	*indextest.Cluster
	t         *testing.T
	transport *rpc.Transport
	// leaderID leads the only range.
	leaderID, followerID uint32
	sequence             uint64
}

func runWithCell(t *testing.T, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Cluster: indextest.New(t, indextest.Options{}), t: t}
		f.transport = f.NewTransport()
		time.Sleep(5 * time.Second) // Every replica learns of the leader.
		f.leaderID = f.findLeaderID(lowKey)
		f.followerID = f.leaderID%indextest.CellSize + 1
		test(f)
	})
}

func callStore[Request rpc.Message](f *fixture, nodeID uint32, method rpc.Method[Request, *indexpb.Response], request Request) *indexpb.Response {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), 400*time.Millisecond)
	defer cancel()
	response, err := method.Call(ctx, f.transport, nodeID, rpc.LaneMetadata, request)
	if err != nil {
		f.t.Fatal(err)
	}
	return response
}

func (f *fixture) findLeaderID(key []byte) uint32 {
	return callStore(f, 1, indexpb.LookupMethod, &indexpb.LookupRequest{Keys: [][]byte{key}}).Routes[0].LeaderNodeId
}

func (f *fixture) putKey(nodeID, relayToNodeID uint32, key []byte) *indexpb.Response {
	f.sequence++
	mutation := &indexpb.Mutation{Kind: indexpb.Mutation_PUT, Key: key, Sequence: f.sequence, Epoch: 1, Row: indexpb.EncodeRow(&indexpb.Object{})}
	return callStore(f, nodeID, indexpb.MutateMethod, &indexpb.WriterBatch{WriterId: 1, RelayToNodeId: relayToNodeID, Mutations: []*indexpb.Mutation{mutation}})
}

func (f *fixture) readBothKeys(nodeID uint32) *indexpb.Response {
	reads := []*indexpb.Read{{Kind: indexpb.Read_GET, Key: lowKey}, {Kind: indexpb.Read_GET, Key: highKey}}
	return callStore(f, nodeID, indexpb.ReadMethod, &indexpb.ReadBatch{Reads: reads})
}

func (f *fixture) requireStatuses(response *indexpb.Response, expected ...indexpb.Status) {
	f.t.Helper()
	if !slices.EqualFunc(response.Results, expected, func(result *indexpb.Result, status indexpb.Status) bool { return result.Status == status }) {
		f.t.Fatalf("the results are %v, expected the statuses %v", response.Results, expected)
	}
}

func TestFollowerRedirectsToTheLeader(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		f.requireStatuses(f.putKey(f.followerID, 0, lowKey), indexpb.Status_WRONG_OWNER)
		f.requireStatuses(f.putKey(f.leaderID, 0, highKey), indexpb.Status_OK)
		f.requireStatuses(f.readBothKeys(f.leaderID), indexpb.Status_NOT_FOUND, indexpb.Status_OK)
		response := f.readBothKeys(f.followerID)
		f.requireStatuses(response, indexpb.Status_WRONG_OWNER, indexpb.Status_WRONG_OWNER)
		if len(response.Routes) != 1 || response.Routes[0].LeaderNodeId != f.leaderID {
			f.t.Errorf("the routes are %v, expected one with leader %d", response.Routes, f.leaderID)
		}
	})
}

func TestFollowerRelaysOnlyToALivePeer(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		f.requireStatuses(f.putKey(f.followerID, f.leaderID, lowKey), indexpb.Status_OK)
		f.Network.Isolate(f.leaderID)
		time.Sleep(2 * time.Second)
		f.requireStatuses(f.putKey(f.followerID, f.leaderID, highKey), indexpb.Status_WRONG_OWNER)
	})
}

func TestLeaderWithoutQuorumReportsUnknownOutcomesBeforeTheDeadline(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		f.requireStatuses(f.putKey(f.leaderID, 0, lowKey), indexpb.Status_OK)
		followerIDs := slices.DeleteFunc(f.ListNodeIDs(), func(nodeID uint32) bool { return nodeID == f.leaderID })
		f.Network.Partition([]uint32{f.leaderID}, followerIDs)
		f.requireStatuses(f.putKey(f.leaderID, 0, highKey), indexpb.Status_UNKNOWN)
		f.requireStatuses(f.readBothKeys(f.leaderID), indexpb.Status_UNKNOWN, indexpb.Status_UNKNOWN)
	})
}

package client

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/identity"
	"github.com/tristore/tristore/internal/rpc/simnet"
)

func TestPeerCanRevokeKeysButNotAddOrRestoreThem(t *testing.T) {
	m, err := cluster.NewEmptyMap().Apply(&clusterpb.MapUpdate{Version: 1, AccessKeys: []*clusterpb.AccessKey{
		{Id: "dropped", ModifiedVersion: 1},
		{Id: "kept", ModifiedVersion: 1},
		{Id: "narrowed", ModifiedVersion: 1, Secret: "secret"},
		{Id: "restored", ModifiedVersion: 1, Revoked: true},
	}})
	if err != nil {
		t.Fatal(err)
	}
	peerMap, err := m.Apply(&clusterpb.MapUpdate{BaseVersion: 1, Version: 9, Header: &clusterpb.Header{TombstoneFloor: 5}, AccessKeys: []*clusterpb.AccessKey{
		{Id: "added", ModifiedVersion: 7},
		{Id: "kept", ModifiedVersion: 1},
		{Id: "narrowed", ModifiedVersion: 8, Admin: true, Scopes: []*clusterpb.Scope{{}}},
		{Id: "restored", ModifiedVersion: 9},
	}})
	if err != nil {
		t.Fatal(err)
	}
	changed := applyPeerRights(m, peerMap).AccessKeys
	narrowed := changed["narrowed"]
	if changed["added"] != nil || changed["kept"] != m.AccessKeys["kept"] || !changed["restored"].GetRevoked() || !changed["dropped"].GetRevoked() || narrowed.GetSecret() != "secret" || narrowed.GetAdmin() || len(narrowed.GetScopes()) != 1 {
		t.Fatalf("the changes are %v, expected one revocation and one new scope", changed)
	}
}

func TestOnlyNodesWithSecretsAreSourcesOfKeyChanges(t *testing.T) {
	m := &cluster.Map{Nodes: map[uint32]*clusterpb.Node{
		1: {Id: 1, Roles: &clusterpb.Roles{Gateway: true}},
		2: {Id: 2, Roles: &clusterpb.Roles{Control: true}, Down: true},
		3: {Id: 3, Roles: &clusterpb.Roles{Storage: true, Index: true}},
		4: {Id: 4, Roles: &clusterpb.Roles{Gateway: true}, State: clusterpb.Node_REMOVED},
	}}
	if actual := slices.Sorted(slices.Values((&peerGroup{hasSecrets: true}).listNodes(m))); !slices.Equal(actual, []uint32{1, 2}) {
		t.Errorf("the sources are nodes %v, expected 1 and 2", actual)
	}
}

func TestSlowFetchOfTheMapDelaysNoRevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const localID, slowID, promptID = 1, 2, 3
		_, transports := simnet.NewTransports(t, 1, localID, slowID, promptID)
		control.GetCachedMapMethod.Handle(transports[slowID], func(ctx context.Context, _ *controlpb.MapRequest) (*controlpb.MapResponse, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		control.GetCachedMapMethod.Handle(transports[promptID], func(context.Context, *controlpb.MapRequest) (*controlpb.MapResponse, error) {
			update := &clusterpb.MapUpdate{BaseVersion: 1, Version: 2, AccessKeys: []*clusterpb.AccessKey{{Id: "key", ModifiedVersion: 2, Revoked: true}}}
			encoded, err := update.MarshalVT()
			return &controlpb.MapResponse{Version: 2, MapUpdate: encoded}, err
		})
		roles := &clusterpb.Roles{Gateway: true}
		nodes := []*clusterpb.Node{{Id: localID, Roles: roles}, {Id: slowID, Roles: roles}, {Id: promptID, Roles: roles}}
		m, err := cluster.NewEmptyMap().Apply(&clusterpb.MapUpdate{Version: 1, Nodes: nodes, AccessKeys: []*clusterpb.AccessKey{{Id: "key", ModifiedVersion: 1}}})
		if err != nil {
			t.Fatal(err)
		}
		resolver := identity.NewResolver(identity.Config{NodeID: localID, FS: vfs.NewMem(), Directory: "/data", Logger: slog.New(slog.DiscardHandler)})
		client, err := New(Config{Node: nodes[0], Identity: resolver})
		if err != nil {
			t.Fatal(err)
		}
		client.currentMap.Store(m)
		client.requestPeerMap(slowID)
		client.Start(transports[localID])
		defer client.Close()
		time.Sleep(30 * time.Second)
		if !client.Map().AccessKeys["key"].Revoked {
			t.Fatal("the key is valid 30 s after a reachable peer has its revocation")
		}
	})
}

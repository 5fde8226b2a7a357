package client

import (
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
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
	changed := findKeyChanges(m, &clusterpb.MapUpdate{BaseVersion: 1, Version: 9, Header: &clusterpb.Header{TombstoneFloor: 5}, AccessKeys: []*clusterpb.AccessKey{
		{Id: "added", ModifiedVersion: 7},
		{Id: "kept", ModifiedVersion: 1},
		{Id: "narrowed", ModifiedVersion: 8, Admin: true, Scopes: []*clusterpb.Scope{{}}},
		{Id: "restored", ModifiedVersion: 9},
	}})
	narrowed := changed["narrowed"]
	if len(changed) != 2 || !changed["dropped"].GetRevoked() || narrowed.GetSecret() != "secret" || narrowed.GetAdmin() || len(narrowed.GetScopes()) != 1 {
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
	if actual := slices.Sorted(slices.Values(listKeySources(m))); !slices.Equal(actual, []uint32{1, 2}) {
		t.Errorf("the sources are nodes %v, expected 1 and 2", actual)
	}
}

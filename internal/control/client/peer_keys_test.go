package client

import (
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

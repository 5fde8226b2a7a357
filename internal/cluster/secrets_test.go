package cluster

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func TestRemoveSecretsRemovesTheWrappingKey(t *testing.T) {
	stored := &clusterpb.MasterKey{Id: 7, WrappingKey: []byte("key")}
	update := &clusterpb.MapUpdate{MasterKey: stored}
	RemoveSecrets(update)
	if !update.MasterKey.EqualVT(&clusterpb.MasterKey{Id: 7}) || stored.WrappingKey == nil {
		t.Errorf("the update has {%v} and the map {%v}, expected the wrapping key only in the map", update.MasterKey, stored)
	}
}

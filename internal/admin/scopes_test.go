package admin

import (
	"errors"
	"testing"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func TestScopeWithAWildcardIsRefused(t *testing.T) {
	for scope, expected := range map[adminapi.Scope]error{
		{Bucket: "photos", Prefix: "*/u1/", Read: true}: errInvalid,
		{Bucket: "photos*", Read: true}:                 errInvalid,
		{Bucket: "*", Prefix: "u1/", Read: true}:        nil,
	} {
		if err := setScopes(cluster.NewEmptyMap(), &clusterpb.AccessKey{}, []adminapi.Scope{scope}, false); !errors.Is(err, expected) {
			t.Errorf("scope %+v has the error %v, expected %v", scope, err, expected)
		}
	}
}

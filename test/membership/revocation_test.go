package membership

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

// Nodes whose maps lack the revocation still authenticate the key.
func TestRevocationByCreationTimeMissesNoConcurrentKey(t *testing.T) {
	runFixture(t, func(f *fixture) {
		start := time.Now()
		var requests sync.WaitGroup
		for nodeIndex := range 9 {
			requests.Go(func() {
				for time.Since(start) < time.Second+propagationTime {
					_, _ = callAdmin(f, nodeIndex, adminapi.CreateKey, adminapi.AccessKey{Owner: "root", Admin: true}) // The list shows the outcomes.
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		time.Sleep(time.Second)
		_, err := callWithCertificate(f, adminapi.RevokeKey, adminapi.KeyRequest{ID: f.RootKey.AccessKey, CreatedSince: start.Add(-time.Second)})
		f.requireNoError(err)
		requests.Wait()
		list, err := callWithCertificate(f, adminapi.ListKeys, adminapi.Empty{})
		f.requireNoError(err)
		if len(list.Keys) < 2 || slices.ContainsFunc(list.Keys, func(key adminapi.AccessKey) bool { return !key.Revoked }) {
			t.Errorf("the keys are %+v, expected several, all revoked", list.Keys)
		}
	})
}

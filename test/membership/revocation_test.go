package membership

import (
	"slices"
	"strings"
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

func TestRevocationByCreationTimeListsWhatItRemoved(t *testing.T) {
	runFixture(t, func(f *fixture) {
		createKeyAndDestination := func(name string) string {
			_, err := callWithCertificate(f, adminapi.AddDestination, adminapi.Destination{Name: name, WebhookURL: "http://worker/events"})
			f.requireNoError(err)
			key, err := callWithCertificate(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "root", Unrestricted: true})
			f.requireNoError(err)
			return key.ID
		}
		createKeyAndDestination("earlier")
		time.Sleep(time.Minute)
		createdSince := time.Now().Add(-30 * time.Second)
		namedKey, furtherKey := createKeyAndDestination("first"), createKeyAndDestination("second")
		request := adminapi.KeyRequest{ID: namedKey, CreatedSince: createdSince}
		revocation, err := callWithCertificate(f, adminapi.RevokeKey, request)
		f.requireNoError(err)
		if revocation.ID != namedKey || !slices.Equal(revocation.FurtherKeys, []string{furtherKey}) || !slices.Equal(revocation.Destinations, []string{"first", "second"}) {
			t.Errorf("the revocation is %+v, expected key %s, further key %s and the destinations first and second", revocation, namedKey, furtherKey)
		}
		repeated, err := callWithCertificate(f, adminapi.RevokeKey, request)
		if err != nil || len(repeated.FurtherKeys)+len(repeated.Destinations) > 0 {
			t.Errorf("the repeated revocation is %+v with error %v, expected no further key and no destination", repeated, err)
		}
	})
}

// A repeated request would list nothing, because the first one is in effect.
func TestUnarchivedRevocationListsWhatItRemoved(t *testing.T) {
	runFixture(t, func(f *fixture) {
		createdSince := time.Now().Add(-time.Second)
		requireAdmin(f, adminapi.AddDestination, adminapi.Destination{Name: "uploads", WebhookURL: "http://worker/events"})
		namedKey := requireAdmin(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "root", Unrestricted: true})
		furtherKey := requireAdmin(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "root", Unrestricted: true})
		for _, nodeIndex := range f.ListNodes() {
			for _, filesystem := range f.Disks(nodeIndex).Drives {
				filesystem.Fail()
			}
		}
		_, err := callWithCertificate(f, adminapi.RevokeKey, adminapi.KeyRequest{ID: namedKey.ID, CreatedSince: createdSince})
		for _, expected := range []string{"the change is in effect", furtherKey.ID, "uploads"} {
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("the error is %v, expected it to contain %q", err, expected)
			}
		}
	})
}

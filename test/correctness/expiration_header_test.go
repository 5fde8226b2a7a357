package correctness

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/knownissue"
)

func TestExpirationHeaderFollowsAnAcknowledgedRuleOnEveryGateway(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `x-amz-expiration follows the previous rules`})
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		f.requireSuccess(http.MethodPut, "key", "content")
		for range 5 {
			for _, hasRule := range []bool{true, false} {
				if hasRule {
					f.putRules("", "<Expiration><Days>3</Days></Expiration>")
				} else {
					f.requireSuccess(http.MethodDelete, "?lifecycle", "")
				}
				for _, gatewayIndex := range f.ListNodes() {
					result := f.sendRequest(gatewayIndex, http.MethodHead, "key", "")
					if result.status != http.StatusOK {
						t.Fatalf("HEAD returned %d", result.status)
					}
					if value := result.header.Get("X-Amz-Expiration"); (value != "") != hasRule {
						t.Fatalf("x-amz-expiration follows the previous rules on gateway %d: %q", gatewayIndex, value)
					}
				}
			}
		}
	})
}

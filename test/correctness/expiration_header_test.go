package correctness

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/testcluster"
)

func TestExpirationHeaderFollowsAnAcknowledgedRuleOnEveryGateway(t *testing.T) {
	t.Parallel()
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

// The gateway reaches the index, and no node with the control role.
func TestGatewayWithoutControlOmitsTheExpirationOfPreviousRules(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithSeparateRoles(t, nil)
		gatewayIndex := slices.Max(f.ListNodes())
		f.requireSuccess(http.MethodPut, "key", "")
		f.putRules("", "<Expiration><Days>3</Days></Expiration>")
		if value := f.sendRequest(gatewayIndex, http.MethodHead, "key", "").header.Get("X-Amz-Expiration"); value == "" {
			t.Fatal("x-amz-expiration is absent")
		}
		f.Network.Partition(f.ListNodeIDs(gatewayIndex), f.ListNodeIDs(f.ListNodes()[separateIndexNodeCount:gatewayIndex]...))
		f.requireSuccess(http.MethodDelete, "?lifecycle", "")
		start := time.Now()
		for range 10 {
			result := f.sendRequest(gatewayIndex, http.MethodHead, "key", "")
			if value := result.header.Get("X-Amz-Expiration"); result.status != http.StatusOK || value != "" {
				t.Fatalf("HEAD returned %d with x-amz-expiration %q, expected 200 without it", result.status, value)
			}
		}
		if duration := time.Since(start); duration > 3*time.Second {
			t.Errorf("10 requests took %v, expected that only one waits for control", duration)
		}
	})
}

func TestWritesReportTheExpirationOfAnAcknowledgedRuleOnEveryGateway(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		f.requireSuccess(http.MethodPut, "source", "")
		copyHeaders := []string{"X-Amz-Copy-Source", testcluster.Bucket + "/source", "X-Amz-Metadata-Directive", "REPLACE"}
		for round, gatewayIndex := range f.ListNodes() {
			hasRule := round%2 == 0
			if hasRule {
				f.putRules("", "<Expiration><Days>3</Days></Expiration>")
			} else {
				f.requireSuccess(http.MethodDelete, "?lifecycle", "")
			}
			write := []struct {
				key     string
				headers []string
			}{{"key", nil}, {"key", copyHeaders}, {"source", copyHeaders}}[round%3]
			result := f.sendRequest(gatewayIndex, http.MethodPut, write.key, "", write.headers...)
			if value := result.header.Get("X-Amz-Expiration"); result.status != http.StatusOK || (value != "") != hasRule {
				t.Errorf("write %+v returned %d with x-amz-expiration %q, while hasRule is %t", write, result.status, value, hasRule)
			}
		}
	})
}

package versions

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestExpirationHeaderFollowsAnAcknowledgedRuleOnEveryGateway(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.RequireSuccess(http.MethodPut, "key", "content")
		for range 5 {
			for _, hasRule := range []bool{true, false} {
				if hasRule {
					f.PutRules("", "<Expiration><Days>3</Days></Expiration>")
				} else {
					f.RequireSuccess(http.MethodDelete, "?lifecycle", "")
				}
				for _, gatewayIndex := range f.ListNodes() {
					result := f.SendRequest(gatewayIndex, http.MethodHead, "key", "")
					if result.Status != http.StatusOK {
						t.Fatalf("HEAD returned %d", result.Status)
					}
					if value := result.Header.Get("X-Amz-Expiration"); (value != "") != hasRule {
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
		f := fixture.NewWithSeparateRoles(t, nil)
		gatewayIndex := slices.Max(f.ListNodes())
		f.RequireSuccess(http.MethodPut, "key", "")
		f.PutRules("", "<Expiration><Days>3</Days></Expiration>")
		if value := f.SendRequest(gatewayIndex, http.MethodHead, "key", "").Header.Get("X-Amz-Expiration"); value == "" {
			t.Fatal("x-amz-expiration is absent")
		}
		f.Network.Partition(f.ListNodeIDs(gatewayIndex), f.ListNodeIDs(f.ListNodes()[fixture.SeparateIndexNodeCount:gatewayIndex]...))
		f.RequireSuccess(http.MethodDelete, "?lifecycle", "")
		start := time.Now()
		for range 10 {
			result := f.SendRequest(gatewayIndex, http.MethodHead, "key", "")
			if value := result.Header.Get("X-Amz-Expiration"); result.Status != http.StatusOK || value != "" {
				t.Fatalf("HEAD returned %d with x-amz-expiration %q, expected 200 without it", result.Status, value)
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
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.RequireSuccess(http.MethodPut, "source", "")
		copyHeaders := []string{"X-Amz-Copy-Source", testcluster.Bucket + "/source", "X-Amz-Metadata-Directive", "REPLACE"}
		for round, gatewayIndex := range f.ListNodes() {
			hasRule := round%2 == 0
			if hasRule {
				f.PutRules("", "<Expiration><Days>3</Days></Expiration>")
			} else {
				f.RequireSuccess(http.MethodDelete, "?lifecycle", "")
			}
			write := []struct {
				key     string
				headers []string
			}{{"key", nil}, {"key", copyHeaders}, {"source", copyHeaders}}[round%3]
			result := f.SendRequest(gatewayIndex, http.MethodPut, write.key, "", write.headers...)
			if value := result.Header.Get("X-Amz-Expiration"); result.Status != http.StatusOK || (value != "") != hasRule {
				t.Errorf("write %+v returned %d with x-amz-expiration %q, while hasRule is %t", write, result.Status, value, hasRule)
			}
		}
	})
}

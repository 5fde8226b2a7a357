package membership

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

// checkGuard requires that the root key is refused, and that the result with the certificate contains expected.
func checkGuard[Request, Response any](f *fixture, endpoint adminapi.Endpoint[Request, Response], request Request, expected string) {
	f.t.Helper()
	if _, err := callAdmin(f, 0, endpoint, request); err == nil || !strings.Contains(err.Error(), "needs the admin certificate") {
		f.t.Errorf("%s %+v with the root key returned error %v, expected a refusal", endpoint.Path, request, err)
	}
	if _, err := callWithCertificate(f, endpoint, request); !strings.Contains(fmt.Sprint(err), expected) {
		f.t.Errorf("%s %+v with the certificate returned error %v, expected %s", endpoint.Path, request, err, expected)
	}
}

func TestOnlyTheAdminCertificateWeakensProtection(t *testing.T) {
	const success = "<nil>"
	runFixture(t, func(f *fixture) {
		for name, value := range map[string]string{
			"quarantine_period": "23h", "erasure_period": "20d", "abandoned_upload_age": "1h", "node_down_timeout": "4500ms", "rebuild_delay": "14m",
		} {
			checkGuard(f, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{name: value}}, success)
		}
		checkGuard(f, adminapi.StartErasure, adminapi.Empty{}, success)
		checkGuard(f, adminapi.ResetTime, adminapi.ResetTimeRequest{ClientTime: time.Now()}, success)
		checkGuard(f, adminapi.Remove, adminapi.RemoveRequest{Targets: []string{"absent"}, AcceptDataLoss: true}, "not found")
		checkGuard(f, adminapi.DeclareLost, adminapi.SiteLostRequest{Site: "absent", AcceptDataLoss: true}, "not found")
		checkGuard(f, adminapi.Activate, adminapi.ActivateRequest{Targets: []string{"absent"}, RestoreCertificate: true}, "not found")

		bypassKey := requireAdmin(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "root", Unrestricted: true, BypassGovernance: true})
		plainKey := requireAdmin(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "root", Unrestricted: true})
		bypassScopes := []adminapi.Scope{{Bucket: "photos", DeleteVersions: true, BypassGovernance: true}}
		checkGuard(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "root", Unrestricted: true, BypassGovernance: true}, success)
		checkGuard(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "root", Scopes: bypassScopes}, success)
		checkGuard(f, adminapi.RotateKey, adminapi.KeyRequest{ID: bypassKey.ID}, success)
		checkGuard(f, adminapi.ScopeKey, adminapi.ScopeRequest{ID: plainKey.ID, Scopes: bypassScopes}, success)
		checkGuard(f, adminapi.RevokeKey, adminapi.KeyRequest{ID: plainKey.ID, CreatedSince: time.Now().Add(time.Hour)}, success)

		_, err := callAdmin(f, 0, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{"quarantine_period": "2d"}})
		f.requireNoError(err)
		member := f.Config.Nodes[1]
		if _, err := adminapi.ListKeys.Call(f.ctx, f.newCertificateClient(member.Name, member.ID()), adminapi.Empty{}); err == nil || !strings.Contains(err.Error(), "401") {
			f.t.Errorf("the certificate of a node returned error %v, expected status 401", err)
		}
	})
}

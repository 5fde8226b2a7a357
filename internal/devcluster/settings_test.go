package devcluster

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tristore/tristore/internal/config"
)

func TestSettingsAreSentToAControlNode(t *testing.T) {
	var client *http.Client // All test servers have one certificate.
	startNode := func(role config.Role, status int, body string) config.Node {
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			_, _ = io.WriteString(w, body)
		}))
		t.Cleanup(server.Close)
		client = server.Client()
		return config.Node{Roles: []config.Role{role}, AdminAddress: server.Listener.Addr().String()}
	}
	nodes := []config.Node{startNode(config.RoleGateway, http.StatusForbidden, `{"error": "no control role"}`), startNode(config.RoleControl, http.StatusOK, "{}")}
	c := &Cluster{Config: &config.Cluster{Nodes: nodes}, adminClient: client}
	c.options.Settings = map[string]string{"collection_interval": "2s"}
	if err := c.applySettings(t.Context()); err != nil {
		t.Error(err)
	}
}

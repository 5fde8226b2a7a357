package node

import (
	"bytes"
	"crypto/tls"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/pki"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func initializeOneNodeCluster(t *testing.T, adminAddress string) *config.Cluster {
	cluster := &config.Cluster{
		SecurityDirectory: t.TempDir(),
		Nodes:             []config.Node{{Name: "node", AdminAddress: adminAddress, Roles: config.AllRoles(), IndexDirectory: t.TempDir()}},
	}
	_, err := cluster.InitializeSecurity()
	requireSuccess(t, err)
	return cluster
}

// The S3 certificate has only a DNS name, and the admin address is an IP address.
func TestAdminListenerRequiresVerifiableTLSFromOtherHosts(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	defer server.Close()
	address := server.Listener.Addr().String()
	cluster := initializeOneNodeCluster(t, address)
	s3Directory := t.TempDir()
	s3Authority, err := pki.OpenAuthority(s3Directory)
	requireSuccess(t, err)
	_, err = s3Authority.IssueCertificate("s3", 1, nil, "s3.example")
	requireSuccess(t, err)
	cluster.S3 = config.S3{CertificateFile: filepath.Join(s3Directory, "s3.crt"), KeyFile: filepath.Join(s3Directory, "s3.key")}

	var log bytes.Buffer
	logger := slog.New(slog.NewTextHandler(&log, nil))
	environment, err := LoadEnvironment(cluster, &cluster.Nodes[0], logger)
	requireSuccess(t, err)
	s3Config, err := newServerTLSConfig(cluster.S3, logger)
	requireSuccess(t, err)
	server.Listener = optionalTLSListener{server.Listener, newAdminTLSConfig(s3Config, environment.Credentials, cluster.Nodes[0].AdminHost())}
	server.Config.ConnContext = addConnToContext
	server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.RemoteAddr = net.JoinHostPort(r.URL.Query().Get("client"), "1")
		requireEncryption(logger, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(w, r)
	})
	server.Start()

	newBrowserTransport := func(directory, serverName string) *http.Transport {
		roots, err := pki.LoadRoots(directory)
		requireSuccess(t, err)
		return &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: serverName}}
	}
	commandTransport, err := cluster.NewAdminTransport(time.Minute, nil)
	requireSuccess(t, err)
	foreignTransport, err := initializeOneNodeCluster(t, address).NewAdminTransport(time.Minute, nil)
	requireSuccess(t, err)
	for name, test := range map[string]struct {
		transport          *http.Transport
		scheme, clientHost string
		expectedStatus     int
	}{
		"admin command":                        {commandTransport, "https", "192.0.2.1", http.StatusOK},
		"admin command of another cluster":     {foreignTransport, "https", "192.0.2.1", 0},
		"browser with the cluster's authority": {newBrowserTransport(cluster.SecurityDirectory, ""), "https", "192.0.2.1", http.StatusOK},
		"browser with the S3 name":             {newBrowserTransport(s3Directory, "s3.example"), "https", "192.0.2.1", http.StatusOK},
		"clear text on loopback":               {commandTransport, "http", "127.0.0.1", http.StatusOK},
		"clear text from another host":         {commandTransport, "http", "192.0.2.1", http.StatusForbidden},
	} {
		actualStatus := 0
		response, err := (&http.Client{Transport: test.transport}).Get(test.scheme + "://access:secret@" + address + "/?client=" + test.clientHost)
		if err == nil {
			actualStatus = response.StatusCode
			requireSuccess(t, response.Body.Close())
		}
		if actualStatus != test.expectedStatus {
			t.Errorf("%s: status %d (%v), expected %d", name, actualStatus, err, test.expectedStatus)
		}
	}
	server.Close()
	if count := strings.Count(log.String(), "sent in clear text"); count != 1 {
		t.Errorf("the log has %d records of clear text, expected 1", count)
	}
}

func TestStartRestrictsExistingSecretsToTheirOwner(t *testing.T) {
	cluster := initializeOneNodeCluster(t, "")
	self := &cluster.Nodes[0]
	storeDirectory := filepath.Join(self.IndexDirectory, ControlStoreDirectory)
	requireSuccess(t, os.Mkdir(storeDirectory, 0o700))
	requireSuccess(t, os.WriteFile(filepath.Join(storeDirectory, "table"), nil, 0o600))
	paths := []string{storeDirectory, filepath.Join(storeDirectory, "table"), cluster.RootKeyPath(), filepath.Join(cluster.SecurityDirectory, "node.key")}
	for _, path := range paths {
		requireSuccess(t, os.Chmod(path, 0o755))
	}
	_, err := LoadEnvironment(cluster, self, slog.New(slog.DiscardHandler))
	requireSuccess(t, err)
	for _, path := range paths {
		info, err := os.Stat(path)
		requireSuccess(t, err)
		if expected := fs.FileMode(0o700); info.Mode().Perm() != expected {
			t.Errorf("%s has mode %v, expected %v", path, info.Mode().Perm(), expected)
		}
	}
}

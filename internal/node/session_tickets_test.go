package node

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"testing"
	"time"
)

func generateCertificate(t *testing.T) tls.Certificate {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		t.Fatal(err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey}
}

func TestSessionsResumeOnGatewaysWithTheSameKey(t *testing.T) {
	connectToNewGateway := func(clientConfig *tls.Config, certificate tls.Certificate) (didResume bool) {
		var tickets sessionTickets
		if err := tickets.setCertificate(&certificate); err != nil {
			t.Fatal(err)
		}
		clientSocket, serverSocket := net.Pipe()
		go func() {
			server := tls.Server(serverSocket, &tls.Config{
				Certificates: []tls.Certificate{certificate}, WrapSession: tickets.wrapSession, UnwrapSession: tickets.unwrapSession,
			})
			_ = server.Handshake() // The client reports a failure.
			server.Close()
		}()
		client := tls.Client(clientSocket, clientConfig)
		if _, err := io.ReadAll(client); err != nil {
			t.Fatal(err)
		}
		return client.ConnectionState().DidResume
	}
	certificate := generateCertificate(t)
	for version, expected := range map[uint16]bool{tls.VersionTLS13: true, tls.VersionTLS12: false} {
		config := &tls.Config{InsecureSkipVerify: true, MaxVersion: version, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
		connectToNewGateway(config, certificate)
		if actual := connectToNewGateway(config, certificate); actual != expected {
			t.Errorf("%s: resumed is %t, expected %t", tls.VersionName(version), actual, expected)
		}
		if connectToNewGateway(config, generateCertificate(t)) {
			t.Errorf("%s: a session resumed under another private key", tls.VersionName(version))
		}
	}
}

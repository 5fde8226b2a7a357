package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"

	"github.com/tristore/tristore/internal/textfile"
)

// Credentials are one identity's key pair and the authority that it trusts.
type Credentials struct {
	keyPair tls.Certificate
	roots   *x509.CertPool
}

// LoadRoots reads the certificate of the authority from a security directory.
func LoadRoots(directory string) (*x509.CertPool, error) {
	authorityPath, _ := buildPaths(directory, AuthorityName)
	authority, err := textfile.Read(authorityPath)
	if err != nil {
		return nil, fmt.Errorf("load certificate authority: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("%s holds no PEM certificate", authorityPath)
	}
	return roots, nil
}

// NewAnonymousClientConfig returns a TLS configuration without a client certificate that accepts only
// the server with the given node ID.
func NewAnonymousClientConfig(roots *x509.CertPool, serverNodeID uint32) *tls.Config {
	return &tls.Config{RootCAs: roots, ServerName: formatDNSName(serverNodeID)}
}

// LoadCredentials reads the files of name from a security directory, and checks that the
// directory's authority issued them for nodeID.
func LoadCredentials(directory, name string, nodeID uint32) (*Credentials, error) {
	authorityPath, _ := buildPaths(directory, AuthorityName)
	roots, err := LoadRoots(directory)
	if err != nil {
		return nil, err
	}
	keyPair, err := loadKeyPair(directory, name)
	if err != nil {
		return nil, err
	}
	if _, err := keyPair.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: formatDNSName(nodeID)}); err != nil {
		return nil, fmt.Errorf("verify certificate of %s against %s: %w", name, authorityPath, err)
	}
	return &Credentials{keyPair: keyPair, roots: roots}, nil
}

// Certificate returns the identity's certificate and key.
func (c *Credentials) Certificate() *tls.Certificate { return &c.keyPair }

// ClientConfig returns a TLS configuration that accepts only the server with the given node ID.
func (c *Credentials) ClientConfig(serverNodeID uint32) *tls.Config {
	config := c.newConfig()
	config.RootCAs, config.ServerName = c.roots, formatDNSName(serverNodeID)
	return config
}

// ServerConfig returns a TLS configuration that requires a client certificate of the cluster.
func (c *Credentials) ServerConfig() *tls.Config {
	config := c.newConfig()
	config.ClientCAs, config.ClientAuth = c.roots, tls.RequireAndVerifyClientCert
	return config
}

// SelectAdminListenerConfig returns, for a client that asks for the node by its ID, a configuration that accepts a client
// certificate of the cluster. It returns nil for any other client, because a browser would ask its user for one.
func (c *Credentials) SelectAdminListenerConfig(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if !strings.HasSuffix(hello.ServerName, dnsSuffix) {
		return nil, nil
	}
	config := c.ServerConfig()
	config.ClientAuth = tls.VerifyClientCertIfGiven
	return config, nil
}

func (c *Credentials) newConfig() *tls.Config {
	return &tls.Config{
		Certificates:                []tls.Certificate{c.keyPair},
		MinVersion:                  tls.VersionTLS13,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// VerifyPeer checks that the peer of a completed handshake holds the certificate of nodeID, and describes it.
func VerifyPeer(state tls.ConnectionState, nodeID uint32) (Certificate, error) {
	if len(state.VerifiedChains) == 0 {
		return Certificate{}, errors.New("peer presented no verified certificate")
	}
	if err := state.VerifiedChains[0][0].VerifyHostname(formatDNSName(nodeID)); err != nil {
		return Certificate{}, fmt.Errorf("peer claims to be node %d: %w", nodeID, err)
	}
	return describeCertificate(state.VerifiedChains[0][0]), nil
}

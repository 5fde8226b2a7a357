package config

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/textfile"
)

// AdminHost returns the host of the node's admin address, or "" if it has none.
func (n *Node) AdminHost() string {
	host, _, _ := net.SplitHostPort(n.AdminAddress) // validated with the cluster file
	return host
}

// LoadAdminCredentials reads the admin certificate and its key from the security directory.
func (c *Cluster) LoadAdminCredentials() (*pki.Credentials, error) {
	return pki.LoadCredentials(c.SecurityDirectory, pki.AdminName, pki.AdminNodeID)
}

// NewAdminTransport returns a transport that requires, at the admin address of a node, that node's
// certificate. At other addresses, or if the security directory has no ca.crt, it trusts what
// NewHTTPTransport does. It presents the certificate of credentials, which may be nil, to nodes.
func (c *Cluster) NewAdminTransport(connectTimeout time.Duration, credentials *pki.Credentials) (*http.Transport, error) {
	transport, err := c.S3.NewHTTPTransport()
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, os.ErrPermission) { // Only the nodes need s3.certificate_file.
		transport, err = S3{}.NewHTTPTransport()
	}
	if err != nil {
		return nil, err
	}
	roots, err := pki.LoadRoots(c.SecurityDirectory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	dialer := &net.Dialer{Timeout: connectTimeout}
	transport.DialContext = dialer.DialContext
	transport.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		tlsDialer := &tls.Dialer{NetDialer: dialer, Config: transport.TLSClientConfig}
		for _, node := range c.Nodes {
			switch {
			case node.AdminAddress != address:
			case credentials != nil:
				tlsDialer.Config = credentials.ClientConfig(node.ID())
			case roots != nil:
				tlsDialer.Config = pki.NewAnonymousClientConfig(roots, node.ID())
			}
		}
		return tlsDialer.DialContext(ctx, network, address)
	}
	return transport, nil
}

// NewHTTPTransport returns a transport for the S3 and admin listeners. It uses no proxy, and trusts
// the configured certificate in addition to the system's authorities.
func (s S3) NewHTTPTransport() (*http.Transport, error) {
	transport := &http.Transport{DisableKeepAlives: true}
	if s.CertificateFile == "" {
		return transport, nil
	}
	certificates, err := textfile.Read(s.CertificateFile)
	if err != nil {
		return nil, fmt.Errorf("read s3.certificate_file: %w", err)
	}
	authorities, err := x509.SystemCertPool()
	if err != nil {
		return nil, fmt.Errorf("load the system's certificate authorities: %w", err)
	}
	authorities.AppendCertsFromPEM(certificates)
	transport.TLSClientConfig = &tls.Config{RootCAs: authorities}
	return transport, nil
}

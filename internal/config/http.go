package config

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
)

// NewHTTPTransport returns a transport for the S3 and admin listeners. It uses no proxy, and trusts
// the configured certificate in addition to the system's authorities.
func (s S3) NewHTTPTransport() (*http.Transport, error) {
	transport := &http.Transport{DisableKeepAlives: true}
	if s.CertificateFile == "" {
		return transport, nil
	}
	certificates, err := os.ReadFile(s.CertificateFile)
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

package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/internal/worker"
)

// certificateReloadInterval is the longest time for which handshakes use a replaced certificate.
const certificateReloadInterval = 5 * time.Second

// certificateLoader serves the S3 certificate, and follows replacements of its files.
type certificateLoader struct {
	files   config.S3
	logger  *slog.Logger
	tickets sessionTickets

	mutex       sync.Mutex
	certificate *tls.Certificate
	loadTime    time.Time
}

// newServerTLSConfig returns nil if files names no certificate.
func newServerTLSConfig(files config.S3, logger *slog.Logger) (*tls.Config, error) {
	if files.CertificateFile == "" {
		return nil, nil
	}
	loader := &certificateLoader{files: files, logger: logger}
	if err := loader.load(); err != nil {
		return nil, err
	}
	return &tls.Config{
		GetCertificate: loader.getCertificate, MinVersion: tls.VersionTLS12,
		WrapSession: loader.tickets.wrapSession, UnwrapSession: loader.tickets.unwrapSession,
	}, nil
}

// newExpiryGauge follows the certificate of s3Config, which may be nil. Node certificates do not expire.
func newExpiryGauge(s3Config *tls.Config) prometheus.GaugeFunc {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tristore_s3_certificate_expiry_timestamp_seconds", Help: "Unix time at which the S3 certificate in use expires; +Inf without one.",
	}, func() float64 {
		if s3Config == nil {
			return math.Inf(1)
		}
		return float64(readCertificateValidity(s3Config).NotAfterMs / 1000)
	})
}

// followCertificateValidity keeps certificateValidity current, also on a gateway that no client connects to.
func (n *Node) followCertificateValidity() {
	if n.tlsConfig == nil || !n.self.HasRole(config.RoleGateway) {
		return
	}
	workers := worker.NewGroup()
	workers.Go(func(ctx context.Context) {
		for isRunning := true; isRunning; isRunning = timing.Sleep(ctx, certificateReloadInterval) {
			n.certificateValidity.Store(readCertificateValidity(n.tlsConfig))
		}
	})
	n.addCloser(workers.Close)
}

// readCertificateValidity covers the certificate in use and its issuer. Clients can replace the rest of a chain by their own roots.
func readCertificateValidity(s3Config *tls.Config) *controlpb.CertificateValidity {
	certificate, _ := s3Config.GetCertificate(nil) // never fails
	validity := &controlpb.CertificateValidity{NotBeforeMs: certificate.Leaf.NotBefore.UnixMilli(), NotAfterMs: certificate.Leaf.NotAfter.UnixMilli()}
	if len(certificate.Certificate) > 1 {
		if issuer, err := x509.ParseCertificate(certificate.Certificate[1]); err == nil && bytes.Equal(issuer.RawSubject, certificate.Leaf.RawIssuer) {
			validity.NotAfterMs = min(validity.NotAfterMs, issuer.NotAfter.UnixMilli())
		}
	}
	return validity
}

// newAdminTLSConfig presents the certificate of s3Config, which may be nil, if that is valid for the
// name that the client requests, and otherwise the node's own. A client that connects to an IP
// address requests no name, so adminHost stands in for it.
func newAdminTLSConfig(s3Config *tls.Config, credentials *pki.Credentials, adminHost string) *tls.Config {
	selectCertificate := func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if s3Config != nil {
			certificate, err := s3Config.GetCertificate(hello)
			if err == nil && certificate.Leaf.VerifyHostname(cmp.Or(hello.ServerName, adminHost)) == nil {
				return certificate, nil
			}
		}
		return credentials.Certificate(), nil
	}
	return &tls.Config{GetCertificate: selectCertificate, GetConfigForClient: credentials.SelectAdminListenerConfig, MinVersion: tls.VersionTLS12}
}

func (l *certificateLoader) load() error {
	l.loadTime = time.Now()
	certificate, err := pki.LoadKeyPair(l.files.CertificateFile, l.files.KeyFile)
	if err != nil {
		return fmt.Errorf("load s3.certificate_file %s and s3.key_file %s: %w", l.files.CertificateFile, l.files.KeyFile, err)
	}
	l.certificate = &certificate
	return l.tickets.setCertificate(&certificate)
}

func (l *certificateLoader) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.loadTime) >= certificateReloadInterval {
		if err := l.load(); err != nil {
			l.logger.Warn("certificate reload failed; the previous certificate stays in use", "error", err)
		}
	}
	return l.certificate, nil
}

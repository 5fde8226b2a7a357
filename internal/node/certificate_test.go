package node

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/pki"
)

func TestCertificateIsReloadedOnlyWhenItsKeyMatches(t *testing.T) {
	directory := t.TempDir()
	authority, err := pki.OpenAuthority(directory)
	for _, name := range []string{"old", "new"} {
		if err == nil {
			_, err = authority.IssueCertificate(name, 1, nil)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		files := config.S3{CertificateFile: filepath.Join(directory, "old.crt"), KeyFile: filepath.Join(directory, "old.key")}
		tlsConfig, err := newServerTLSConfig(files, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		var metric dto.Metric
		loaded, _ := tlsConfig.GetCertificate(nil)
		if err := newExpiryGauge(tlsConfig).Write(&metric); err != nil || int64(metric.Gauge.GetValue()) != loaded.Leaf.NotAfter.Unix() {
			t.Errorf("the expiry metric is %v with error %v, expected %v", metric.Gauge, err, loaded.Leaf.NotAfter)
		}
		for _, step := range []struct{ extension, expectedName string }{{".crt", "old"}, {".key", "new"}} {
			if err := os.Rename(filepath.Join(directory, "new"+step.extension), filepath.Join(directory, "old"+step.extension)); err != nil {
				t.Fatal(err)
			}
			time.Sleep(certificateReloadInterval)
			if certificate, _ := tlsConfig.GetCertificate(nil); certificate.Leaf.Subject.CommonName != step.expectedName {
				t.Fatalf("certificate %s after replacing the %s file, expected %s", certificate.Leaf.Subject, step.extension, step.expectedName)
			}
		}
	})
}

func TestGatewayFollowsTheValidityOfItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var served atomic.Pointer[tls.Certificate]
		n := &Node{
			self:      &config.Node{Roles: []config.Role{config.RoleGateway}},
			tlsConfig: &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return served.Load(), nil }},
		}
		served.Store(&tls.Certificate{Leaf: &x509.Certificate{}})
		n.followCertificateValidity()
		defer n.closers[0]()
		for _, expiry := range []time.Time{time.Now(), time.Now().Add(time.Hour)} {
			served.Store(&tls.Certificate{Leaf: &x509.Certificate{NotAfter: expiry}})
			time.Sleep(certificateReloadInterval + time.Millisecond)
			if validity := n.certificateValidity.Load(); validity.GetNotAfterMs() != expiry.UnixMilli() {
				t.Errorf("the validity is %v, expected an end at %v", validity, expiry)
			}
		}
	})
}

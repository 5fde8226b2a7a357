package node

import (
	"log/slog"
	"os"
	"path/filepath"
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

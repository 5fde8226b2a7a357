package harness

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/tristore/tristore/internal/devcluster"
)

// Options extends those of a development cluster. Without a DataDirectory, the cluster uses a temporary one, and
// without an Executable, a build of the working tree.
type Options struct {
	devcluster.Options
	// LowestPort, if set, is passed to ReservePorts to choose the BasePort.
	LowestPort int
	UsesHTTPS  bool
}

// Cluster is a running development cluster.
type Cluster struct {
	*devcluster.Cluster
	// Description is that of the start.
	devcluster.Description
	// Connection is set only by RunCluster.
	Connection
	Executable string
	// CertificateFile is the gateways' self-signed certificate, or empty without HTTPS.
	CertificateFile string

	temporaryDirectory string
	releasePorts       func()
	history            bytes.Buffer
}

// StartWithOptions starts a cluster. ctx bounds only the start.
func StartWithOptions(ctx context.Context, options Options) (*Cluster, error) {
	c := &Cluster{}
	if err := c.start(ctx, options); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context, options Options) (err error) {
	if c.temporaryDirectory, err = os.MkdirTemp("", "tristore-test-"); err != nil {
		return err
	}
	options.DataDirectory = cmp.Or(options.DataDirectory, filepath.Join(c.temporaryDirectory, "data"))
	if options.Executable == "" {
		if options.Executable, err = BuildExecutable(c.temporaryDirectory); err != nil {
			return err
		}
	}
	if options.UsesHTTPS {
		if err := EnableHTTPS(&options.Layout, c.temporaryDirectory); err != nil {
			return err
		}
	}
	if options.LowestPort != 0 {
		if options.BasePort, c.releasePorts, err = ReservePorts(options.LowestPort); err != nil {
			return err
		}
	}
	if c.Cluster, err = devcluster.Start(ctx, options.Options); err != nil {
		return err
	}
	c.Description = c.Describe()
	c.Executable = options.Executable
	c.CertificateFile = options.CertificateFile
	return nil
}

// Close stops the cluster, releases its ports and deletes its temporary files.
func (c *Cluster) Close() error {
	if c.Cluster != nil {
		c.Stop()
	}
	if c.releasePorts != nil {
		c.releasePorts()
	}
	return os.RemoveAll(c.temporaryDirectory)
}

// GenerateBytes returns size incompressible bytes that depend on seed.
func GenerateBytes(seed byte, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content) // Documented never to fail.
	return content
}

// NewTransport returns an HTTP transport that trusts certificateFile, if that is set, and neither
// uses a proxy nor decompresses responses.
func NewTransport(certificateFile string) (*http.Transport, error) {
	transport := &http.Transport{DisableCompression: true, ForceAttemptHTTP2: true, MaxIdleConnsPerHost: 32, ExpectContinueTimeout: time.Minute}
	if certificateFile == "" {
		return transport, nil
	}
	certificate, err := os.ReadFile(certificateFile)
	transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificate)
	return transport, err
}

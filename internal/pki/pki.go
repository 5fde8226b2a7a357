// Package pki issues and loads the certificates with which the nodes of a cluster authenticate
// each other.
//
// A security directory holds ca.crt and ca.key, and NAME.crt and NAME.key for each identity. A node
// needs only ca.crt and its own two files. A certificate binds a node ID through its DNS name.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/textfile"
)

// The identity of the command-line tools, which no node may have.
const (
	AdminName          = "admin"
	AdminNodeID uint32 = math.MaxUint32
)

// AuthorityName is the base name of the certificate authority's files, which no node may have.
const AuthorityName = "ca"

// Authority signs the certificates of one cluster.
type Authority struct {
	directory string
	keyPair   tls.Certificate
}

// OpenAuthority loads the authority of directory, and creates it if directory has never had one.
func OpenAuthority(directory string) (*Authority, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if certificatePath, keyPath := buildPaths(directory, AuthorityName); isAbsent(certificatePath) && (!isAbsent(keyPath) || HasCertificate(directory, AdminName)) {
		return nil, fmt.Errorf("%s is missing: copy it from any node or, for a new authority, delete every .crt and .key file beside it", certificatePath)
	}
	template := newTemplate("tristore cluster authority")
	template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
	if _, err := ensureKeyPair(directory, AuthorityName, template, nil); err != nil {
		return nil, err
	}
	keyPair, err := loadKeyPair(directory, AuthorityName)
	if err != nil {
		return nil, err
	}
	return &Authority{directory: directory, keyPair: keyPair}, nil
}

// HasCertificate reports whether directory holds a certificate of the identity name.
func HasCertificate(directory, name string) bool {
	certificatePath, _ := buildPaths(directory, name)
	return !isAbsent(certificatePath)
}

// HasAnyFile reports whether directory holds the certificate or the private key of one of the identities names.
func HasAnyFile(directory string, names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		certificatePath, keyPath := buildPaths(directory, name)
		return !isAbsent(certificatePath) || !isAbsent(keyPath)
	})
}

func isAbsent(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// IssueCertificate writes the certificate and key of an identity, unless the certificate exists.
// The certificate grants roles, and is also valid for hosts, which are DNS names or IP addresses.
func (a *Authority) IssueCertificate(name string, nodeID uint32, roles []string, hosts ...string) (created bool, err error) {
	return a.IssueCertificateInSite(name, nodeID, "", roles, hosts...)
}

// ReadSite returns the site that the certificate of the identity name records. It is empty if directory has no such
// certificate, or one of a release before 0.5.0.
func ReadSite(directory, name string) (string, error) {
	certificatePath, _ := buildPaths(directory, name)
	encoded, err := textfile.Read(certificatePath)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	if err != nil {
		return "", err
	}
	block, _ := pem.Decode(encoded)
	if block == nil {
		return "", fmt.Errorf("%s holds no PEM certificate", certificatePath)
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return "", fmt.Errorf("parse %s: %w", certificatePath, err)
	}
	return strings.Join(certificate.Subject.Locality, ""), nil
}

// IssueCertificateInSite is IssueCertificate for a node. It records site, unless that is empty, as the subject's locality.
func (a *Authority) IssueCertificateInSite(name string, nodeID uint32, site string, roles []string, hosts ...string) (created bool, err error) {
	template := newTemplate(name)
	if site != "" {
		template.Subject.Locality = []string{site}
	}
	template.Subject.OrganizationalUnit = roles
	template.Subject.SerialNumber = fmt.Sprint(time.Now().UnixMilli())
	template.DNSNames = []string{formatDNSName(nodeID)}
	for _, host := range hosts {
		if address, err := netip.ParseAddr(host); err == nil {
			template.IPAddresses = append(template.IPAddresses, address.AsSlice())
		} else if host != "" {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	return ensureKeyPair(a.directory, name, template, &a.keyPair)
}

// newTemplate returns a certificate that is valid at any time (RFC 5280, section 4.1.2.5), so that
// neither a wrong clock nor a forgotten renewal can partition the cluster.
func newTemplate(commonName string) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: commonName},
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
		BasicConstraintsValid: true,
	}
}

const dnsSuffix = ".tristore.internal"

func formatDNSName(nodeID uint32) string { return fmt.Sprint("node-", nodeID, dnsSuffix) }

// ensureKeyPair creates NAME.key and then NAME.crt, unless the latter exists. A nil issuer signs
// the certificate with its own key.
func ensureKeyPair(directory, name string, template *x509.Certificate, issuer *tls.Certificate) (created bool, err error) {
	certificatePath, keyPath := buildPaths(directory, name)
	if _, err := os.Stat(certificatePath); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return false, fmt.Errorf("generate key of %s: %w", name, err)
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return false, fmt.Errorf("sign certificate of %s: %w", name, err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return false, fmt.Errorf("encode key of %s: %w", name, err)
	}
	if err := WriteSecretFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})); err != nil {
		return false, err
	}
	return true, WriteSecretFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))
}

// WriteSecretFile atomically and durably writes a file that only its owner can read.
func WriteSecretFile(path string, contents []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".tmp-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(contents)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func buildPaths(directory, name string) (certificatePath, keyPath string) {
	return filepath.Join(directory, name+".crt"), filepath.Join(directory, name+".key")
}

func loadKeyPair(directory, name string) (tls.Certificate, error) {
	keyPair, err := LoadKeyPair(buildPaths(directory, name))
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("load certificate and key of %s: %w", name, err)
	}
	return keyPair, nil
}

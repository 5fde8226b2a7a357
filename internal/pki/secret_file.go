package pki

import (
	"crypto/tls"
	"fmt"
	"os"

	"github.com/tristore/tristore/internal/textfile"
)

// LoadKeyPair reads a PEM certificate and its key, and protects the key's file.
func LoadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificates, err := textfile.Read(certificatePath)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := textfile.Read(keyPath)
	if err != nil {
		return tls.Certificate{}, err
	}
	keyPair, err := tls.X509KeyPair(certificates, key)
	if err != nil {
		return tls.Certificate{}, err
	}
	return keyPair, ProtectSecretFile(keyPath)
}

// ProtectSecretFile restricts a file that all users can access to its owner, and fails if it cannot.
// A file that is shared only with its group, such as a key that root owns, keeps its mode.
func ProtectSecretFile(path string) error {
	info, err := os.Stat(path)
	if err != nil || info.Mode()&0o007 == 0 {
		return err
	}
	if err := os.Chmod(path, info.Mode()&0o700); err != nil {
		return fmt.Errorf("%s holds a secret and has mode %04o, expected no access for other users: %w", path, info.Mode().Perm(), err)
	}
	return nil
}

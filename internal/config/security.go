package config

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/pki"
)

// RootKey is the first access key of a cluster. It is an administrator's key.
type RootKey struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
}

// rootKeyFile is the contents of root-key.json.
type rootKeyFile struct {
	FormatVersion int `json:"format_version"`
	RootKey
}

// GenerateRootKey returns a random key with the lengths of an AWS key.
func GenerateRootKey() RootKey {
	return RootKey{AccessKey: "TS" + rand.Text()[:18], SecretKey: (rand.Text() + rand.Text())[:40]}
}

// RootKeyPath returns the file that holds the root key.
func (c *Cluster) RootKeyPath() string { return filepath.Join(c.SecurityDirectory, "root-key.json") }

// LoadRootKey reads the root key, which the control nodes need to create the cluster.
func (c *Cluster) LoadRootKey() (RootKey, error) {
	contents, err := readSecretFile(c.RootKeyPath())
	if err != nil {
		return RootKey{}, fmt.Errorf("load root key: %w", err)
	}
	key := rootKeyFile{FormatVersion: 1}
	err = json.Unmarshal(contents, &key)
	if err = cmp.Or(checkFormatVersion(key.FormatVersion), err); err != nil {
		return RootKey{}, fmt.Errorf("decode %s: %w", c.RootKeyPath(), err)
	}
	if key.AccessKey == "" || key.SecretKey == "" {
		return RootKey{}, fmt.Errorf("%s lacks access_key or secret_key", c.RootKeyPath())
	}
	return key.RootKey, nil
}

// MasterKeyPath returns the file that holds the master key.
func (c *Cluster) MasterKeyPath() string {
	return filepath.Join(c.SecurityDirectory, "master-key.json")
}

// LoadMasterKey reads the master key, which gateway and control nodes need.
func (c *Cluster) LoadMasterKey() (*encryption.MasterKey, error) {
	contents, err := readSecretFile(c.MasterKeyPath())
	if err != nil {
		return nil, fmt.Errorf("load master key: %w", err)
	}
	key, err := encryption.DecodeMasterKey(contents)
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w", c.MasterKeyPath(), err)
	}
	return key, nil
}

func readSecretFile(path string) ([]byte, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return contents, pki.ProtectSecretFile(path)
}

// GenerateMasterKey writes a new master key. It holds predecessor, which may be nil, and the root key, if there is one.
func (c *Cluster) GenerateMasterKey(predecessor *encryption.MasterKey) (*encryption.MasterKey, error) {
	rootKey, err := c.LoadRootKey()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	key := encryption.GenerateMasterKey(predecessor, rootKey.SecretKey)
	encoded, err := key.Encode()
	if err != nil {
		return nil, err
	}
	return key, pki.WriteSecretFile(c.MasterKeyPath(), encoded)
}

// initializeKeys creates a missing root key. It creates a master key only for a new cluster, whose security directory
// is empty: an existing cluster may have one elsewhere, and the new file would overwrite the copies on its nodes.
func (c *Cluster) initializeKeys() error {
	isNewCluster := true
	for _, path := range []string{c.RootKeyPath(), c.MasterKeyPath(), filepath.Join(c.SecurityDirectory, pki.AuthorityName+".crt")} {
		_, err := os.Stat(path)
		isNewCluster = isNewCluster && errors.Is(err, fs.ErrNotExist)
	}
	if _, err := c.LoadRootKey(); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	encoded, err := json.Marshal(rootKeyFile{FormatVersion, GenerateRootKey()})
	if err := cmp.Or(err, os.MkdirAll(c.SecurityDirectory, 0o700)); err != nil {
		return err
	}
	if err := pki.WriteSecretFile(c.RootKeyPath(), append(encoded, '\n')); err != nil || !isNewCluster {
		return err
	}
	_, err = c.GenerateMasterKey(nil)
	return err
}

// InitializeSecurity creates whatever the security directory lacks: the keys, the certificate
// authority, and the certificates of the nodes and of the command-line tools. It replaces nothing,
// and returns the names of the identities that received a certificate.
func (c *Cluster) InitializeSecurity() (issuedNames []string, err error) {
	if err := c.initializeKeys(); err != nil {
		return nil, err
	}
	authority, err := pki.OpenAuthority(c.SecurityDirectory)
	issue := func(name string, nodeID uint32, roles []string, hosts ...string) {
		if err != nil {
			return
		}
		var created bool
		if created, err = authority.IssueCertificate(name, nodeID, roles, hosts...); created {
			issuedNames = append(issuedNames, name)
		}
	}
	issue(pki.AdminName, pki.AdminNodeID, nil)
	for _, node := range c.Nodes {
		var roles []string
		for _, role := range node.Roles {
			roles = append(roles, string(role))
		}
		issue(node.Name, node.ID(), roles, node.AdminHost())
	}
	return issuedNames, err
}

package config

import (
	"fmt"
	"path/filepath"

	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/textfile"
)

// MasterKeyPath returns the file that holds the master key.
func (c *Cluster) MasterKeyPath() string {
	return filepath.Join(c.SecurityDirectory, "master-key.json")
}

// LoadMasterKey reads the master key, which gateway and control nodes need.
func (c *Cluster) LoadMasterKey() (*encryption.MasterKey, error) {
	return LoadMasterKey(c.MasterKeyPath())
}

// LoadMasterKey reads a master-key.json, or a copy of one.
func LoadMasterKey(path string) (*encryption.MasterKey, error) {
	contents, err := readSecretFile(path)
	if err != nil {
		return nil, fmt.Errorf("load master key: %w", err)
	}
	key, err := encryption.DecodeMasterKey(contents)
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	return key, nil
}

func readSecretFile(path string) ([]byte, error) {
	contents, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	return contents, pki.ProtectSecretFile(path)
}

// GenerateMasterKey writes a new master key that holds predecessor, which may be nil.
func (c *Cluster) GenerateMasterKey(predecessor *encryption.MasterKey) (*encryption.MasterKey, error) {
	key := encryption.GenerateMasterKey(predecessor)
	encoded, err := key.Encode()
	if err != nil {
		return nil, err
	}
	return key, pki.WriteSecretFile(c.MasterKeyPath(), encoded)
}

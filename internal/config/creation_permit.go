package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// CreationPermitName is the name of the empty file that permits the creation of a cluster on plain directories.
const CreationPermitName = "create-cluster"

// CreationPermit is the path of that file in a security directory.
type CreationPermit string

// GetCreationPermit returns the permit that InitializeSecurity writes with the first root key.
func (c *Cluster) GetCreationPermit() CreationPermit {
	return CreationPermit(filepath.Join(c.SecurityDirectory, CreationPermitName))
}

// Issue creates the file.
func (p CreationPermit) Issue() error { return os.WriteFile(string(p), nil, 0o600) }

// IsValid reports whether the file exists, and this process can remove it. Otherwise it could be used twice.
func (p CreationPermit) IsValid() bool {
	_, err := os.Stat(string(p))
	return err == nil && unix.Access(filepath.Dir(string(p)), unix.W_OK) == nil
}

// Consume durably removes a valid permit.
func (p CreationPermit) Consume() error {
	if !p.IsValid() {
		return nil
	}
	if err := os.Remove(string(p)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("consume the creation permit: %w", err)
	}
	directory, err := os.Open(filepath.Dir(string(p)))
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	return err
}

package config

import (
	"encoding/json"
	"path/filepath"

	"github.com/tristore/tristore/internal/pki"
)

// S3Key is the contents of s3-key.json: the first key for the S3 API, which has no administrative right.
type S3Key struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
}

// S3KeyPath returns the file that holds the S3Key. No node reads it.
func (c *Cluster) S3KeyPath() string { return filepath.Join(c.SecurityDirectory, "s3-key.json") }

// writeInitialKeys writes root-key.json last, so a repetition after a failure replaces both files.
// The root key of a development cluster serves the S3 API too.
func (c *Cluster) writeInitialKeys() error {
	rootKey := GenerateRootKey()
	if c.Development == nil {
		generated := GenerateRootKey()
		rootKey.S3Key = &S3Key{AccessKey: generated.AccessKey, SecretKey: generated.SecretKey}
		if err := writeSecretJSON(c.S3KeyPath(), rootKey.S3Key); err != nil {
			return err
		}
	}
	return writeSecretJSON(c.RootKeyPath(), rootKeyFile{FormatVersion, rootKey})
}

func writeSecretJSON(path string, contents any) error {
	encoded, err := json.Marshal(contents)
	if err != nil {
		return err
	}
	return pki.WriteSecretFile(path, append(encoded, '\n'))
}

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

	"github.com/tristore/tristore/internal/pki"
)

// RootKey is the first access key of a cluster. It is an administrator's key.
type RootKey struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	// S3Key, unless nil, is a second key of a new cluster, which has S3 access in place of the root key.
	S3Key *S3Key `json:"initial_s3_key,omitempty"`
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

// InitializeSecurity creates whatever the security directory lacks: the certificate authority, the
// root key with a CreationPermit and a master key, and the certificates of the nodes and of the command-line tools. It replaces nothing,
// and returns the names of the identities that received a certificate.
func (c *Cluster) InitializeSecurity() (issuedNames []string, err error) {
	if err := c.checkCertifiedSites(); err != nil {
		return nil, err
	}
	if _, err = c.LoadRootKey(); errors.Is(err, fs.ErrNotExist) {
		err = c.writeNewClusterKeys()
	}
	if err != nil {
		return nil, err
	}
	authority, err := pki.OpenAuthority(c.SecurityDirectory)
	issue := func(name string, nodeID uint32, site string, roles []string, hosts ...string) {
		if err != nil {
			return
		}
		var created bool
		if created, err = authority.IssueCertificateInSite(name, nodeID, site, roles, hosts...); created {
			issuedNames = append(issuedNames, name)
		}
	}
	issue(pki.AdminName, pki.AdminNodeID, "", nil)
	for _, node := range c.Nodes {
		var roles []string
		for _, role := range node.Roles {
			roles = append(roles, string(role))
		}
		issue(node.Name, node.ID(), node.Site, roles, node.AdminHost())
	}
	return issuedNames, err
}

// writeNewClusterKeys precedes the creation of the authority, so a directory with any certificate or private key of the cluster belongs to an existing cluster.
// A new master key would overwrite the copies on that cluster's nodes.
func (c *Cluster) writeNewClusterKeys() error {
	if pki.HasAnyFile(c.SecurityDirectory, c.listIdentityNames()...) {
		return fmt.Errorf("%s is missing: copy it and master-key.json from a node with the control role", c.RootKeyPath())
	}
	if err := c.checkInitialSettings(); err != nil {
		return err
	}
	if err := os.MkdirAll(c.SecurityDirectory, 0o700); err != nil {
		return err
	}
	if err := c.GetCreationPermit().Issue(); err != nil {
		return err
	}
	if _, err := c.LoadMasterKey(); errors.Is(err, fs.ErrNotExist) {
		if _, err := c.GenerateMasterKey(nil); err != nil {
			return err
		}
	}
	return c.writeInitialKeys()
}

func (c *Cluster) listIdentityNames() []string {
	names := []string{pki.AuthorityName, pki.AdminName}
	for _, node := range c.Nodes {
		names = append(names, node.Name)
	}
	return names
}

// checkCertifiedSites refuses a file that renames a site or moves a node to another one.
func (c *Cluster) checkCertifiedSites() error {
	for _, node := range c.Nodes {
		site, err := pki.ReadSite(c.SecurityDirectory, node.Name)
		if err != nil {
			return err
		}
		if site != "" && site != node.Site {
			return fmt.Errorf("node %q has the site %q, but its certificate was issued for %q. A cluster cannot rename a site or move a node: "+
				"restore the name or, if the node has never started, delete %s.crt in %s", node.Name, node.Site, site, node.Name, c.SecurityDirectory)
		}
	}
	return nil
}

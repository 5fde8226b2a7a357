package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOnlyANewClusterCreatesAMasterKey(t *testing.T) {
	cluster := &Cluster{SecurityDirectory: filepath.Join(t.TempDir(), "security")}
	initializeWithout := func(names ...string) {
		for _, name := range names {
			if err := os.Remove(filepath.Join(cluster.SecurityDirectory, name)); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := cluster.InitializeSecurity(); err != nil {
			t.Fatal(err)
		}
	}
	initializeWithout()
	expected, err := cluster.LoadMasterKey()
	if err != nil {
		t.Fatal(err)
	}
	initializeWithout("admin.crt", "admin.key", "ca.crt", "ca.key", "root-key.json")
	if actual, err := cluster.LoadMasterKey(); err != nil || actual.ID() != expected.ID() {
		t.Fatalf("master key %v was replaced, error %v", expected.ID(), err)
	}
	initializeWithout("master-key.json")
	if _, err := cluster.LoadMasterKey(); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("in an existing cluster, LoadMasterKey gave error %v, expected fs.ErrNotExist", err)
	}
}

func TestRestoredCertificateOrPrivateKeyGetsNoNewKeys(t *testing.T) {
	for _, name := range []string{"ca.crt", "ca.key", "admin.key", "node1.key"} {
		cluster := &Cluster{SecurityDirectory: t.TempDir(), Nodes: []Node{{Name: "node1"}}}
		if err := os.WriteFile(filepath.Join(cluster.SecurityDirectory, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := cluster.InitializeSecurity(); err == nil || !strings.Contains(err.Error(), "root-key.json is missing") {
			t.Errorf("%s: the error is %v, expected one that names root-key.json", name, err)
		}
		if _, err := cluster.LoadMasterKey(); !errors.Is(err, fs.ErrNotExist) || cluster.GetCreationPermit().IsValid() {
			t.Errorf("%s: LoadMasterKey gave error %v, expected neither a master key nor a creation permit", name, err)
		}
	}
}

package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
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
	initializeWithout("admin.crt", "root-key.json")
	if actual, err := cluster.LoadMasterKey(); err != nil || actual.ID() != expected.ID() {
		t.Fatalf("master key %v was replaced, error %v", expected.ID(), err)
	}
	initializeWithout("master-key.json")
	if _, err := cluster.LoadMasterKey(); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("in an existing cluster, LoadMasterKey gave error %v, expected fs.ErrNotExist", err)
	}
}

package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestInitReadsTheConfigVariableAndReportsANewAuthority(t *testing.T) {
	directory := t.TempDir()
	if err := os.CopyFS(directory, os.DirFS("../../deploy")); err != nil {
		t.Fatal(err)
	}
	t.Setenv("TRISTORE_CONFIG", filepath.Join(directory, "cluster.toml"))
	requireNotice := func(expected string) {
		t.Helper()
		if output, _, err := executeCommand("init"); err != nil || !strings.Contains(output, expected) {
			t.Fatalf("init returned the error %v and printed %q, expected %q", err, output, expected)
		}
	}
	requireNotice("A new cluster forms")
	requireNotice("certificates are unchanged")
	paths, _ := filepath.Glob(filepath.Join(directory, "security", "*.[ck][re][ty]")) // The pattern is valid.
	for _, path := range paths {
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
	}
	requireNotice("The authority is new")
}

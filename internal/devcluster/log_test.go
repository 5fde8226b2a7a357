package devcluster

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/config"
)

// TestMain lets the test binary act as a node that fills two logs and then panics.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "server" {
		_, _ = os.Stderr.Write(make([]byte, (2*maxLogMiB+1)<<20))
		panic("injected failure")
	}
	os.Exit(m.Run())
}

func TestNodeLogIsBoundedAndKeepsPanic(t *testing.T) {
	cluster := &Cluster{
		Config:    &config.Cluster{Nodes: make([]config.Node, 1)},
		options:   Options{Executable: os.Args[0]},
		directory: t.TempDir(),
		processes: map[string]*process{},
	}
	if err := cluster.StartNode("node"); err != nil {
		t.Fatal(err)
	}
	cluster.WaitForExit("node")
	path := cluster.LogPath("node")
	log, err := os.ReadFile(path)
	if err != nil || len(log) > maxLogMiB<<20 || !bytes.Contains(log, []byte("panic: injected failure")) {
		t.Fatalf("read %d bytes with error %v, expected at most %d MiB that include the panic", len(log), err, maxLogMiB)
	}
	// Rotated files are removed in the background.
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		files, err := os.ReadDir(filepath.Dir(path))
		if len(files) == 2 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("listed %v with error %v, expected the log and one rotated file", files, err)
		}
	}
}

func TestNodeLogDiscardsOutputWhileFileIsUnwritable(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "logs")
	path := filepath.Join(directory, "node.log")
	log, err := openLog(path)
	if err := errors.Join(err, log.Close(), os.RemoveAll(directory), os.WriteFile(directory, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	_, discardErr := io.WriteString(log, "discarded")
	removeErr := os.Remove(directory)
	_, storeErr := io.WriteString(log, "stored")
	actual, readErr := os.ReadFile(path)
	if err := errors.Join(discardErr, removeErr, storeErr, readErr, log.Close()); err != nil || string(actual) != "stored" {
		t.Errorf("the log is %q with error %v, expected %q", actual, err, "stored")
	}
}

package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
)

func TestMasterKeyCommandsRefuseAFileThatLacksAPendingOrLostKey(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	directory := t.TempDir()
	requireNoError(os.CopyFS(directory, os.DirFS("../../deploy")))
	configPath := filepath.Join(directory, "cluster.toml")
	_, _, err := executeCommand("init", "--config", configPath)
	requireNoError(err)
	cluster, err := config.Load(configPath)
	requireNoError(err)
	activeKey, err := cluster.LoadMasterKey()
	requireNoError(err)
	encoded, err := activeKey.Encode()
	requireNoError(err)
	backupPath := filepath.Join(directory, "backup.json")
	requireNoError(os.WriteFile(backupPath, encoded, 0o600))

	var status adminapi.Status
	status.Control.Reachable, status.Recovery.MasterKeyID = true, activeKey.ID().String()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(status) }))
	defer server.Close()
	executeMasterKeyCommand := func(arguments ...string) error {
		_, _, err := executeCommand(append([]string{"admin", "--config", configPath, "--endpoint", server.URL, "master-key"}, arguments...)...)
		return err
	}
	requireNoError(executeMasterKeyCommand("verify", backupPath))
	requireNoError(executeMasterKeyCommand("rotate"))
	requireNoError(executeMasterKeyCommand("verify", cluster.MasterKeyPath()))
	if err := executeMasterKeyCommand("verify", backupPath); err == nil || !strings.Contains(err.Error(), "rotation") {
		t.Errorf("the verification of the earlier file returned %v, expected an error that names the rotation", err)
	}

	status.Recovery.LostMasterKeys = []adminapi.LostMasterKey{{ID: "00000000000000ab", HolderName: "gateway1"}}
	if err := executeMasterKeyCommand("verify", cluster.MasterKeyPath()); !strings.Contains(fmt.Sprint(err), "no object of master key 00000000000000ab") {
		t.Errorf("the verification beside a lost key returned %v, expected an error that names it", err)
	}
	status.Recovery.MasterKeyID = ""
	requireNoError(os.Remove(cluster.MasterKeyPath()))
	if err := executeMasterKeyCommand("create"); !strings.Contains(fmt.Sprint(err), "gateway1 still has") {
		t.Errorf("the creation beside the last copy of a lost key returned %v, expected an error that names its node", err)
	}
}

package main

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

func TestPrintedAttestCommandNamesTheClusterFile(t *testing.T) {
	for _, path := range []string{defaultConfigPath, "dev/cluster.toml", "/srv/operator's $HOME/cluster file.toml"} {
		remedy := (&adminFlags{configPath: path}).completeAttestCommand(adminapi.FormatAttestationRemedy([]string{"node2", "node1"}))
		_, arguments, _ := strings.Cut(remedy, "run: tristore ")
		output, err := exec.CommandContext(t.Context(), "sh", "-c", "printf '%s|' "+arguments).Output()
		expected := "admin|attest|node1|node2|--confirm|"
		if path != defaultConfigPath {
			expected += "--config|" + path + "|"
		}
		if err != nil || string(output) != expected {
			t.Errorf("the shell reads %q as %q, error %v; expected %q", remedy, output, err, expected)
		}
	}
}

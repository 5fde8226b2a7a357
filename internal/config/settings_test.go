package config

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
)

func TestOnlyANewClusterRefusesSettingsThatCutTheRetentionOfFeeds(t *testing.T) {
	longQuarantine := map[string]any{"quarantine_period": "10d"}
	file := &Cluster{SecurityDirectory: filepath.Join(t.TempDir(), "security"), SettingValues: longQuarantine}
	if _, err := file.InitializeSecurity(); !strings.Contains(fmt.Sprint(err), "limit feed_retention to 5s") {
		t.Errorf("a new cluster got the error %v, expected a refusal", err)
	}
	for _, file.SettingValues = range []map[string]any{nil, longQuarantine} {
		if _, err := file.InitializeSecurity(); err != nil {
			t.Errorf("settings %v: %v", file.SettingValues, err)
		}
	}
}

package devcluster

import (
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/placement"
)

func TestExistingClusterKeepsOmittedValues(t *testing.T) {
	path, siteRTT := filepath.Join(t.TempDir(), "cluster.toml"), 20*time.Millisecond
	expected, err := Layout{
		BasePort: 10100, NodesPerSite: 5, DrivesPerNode: 2, SiteRTT: &siteRTT, Settings: map[string]string{"range_write_limit": "4000"},
	}.prepareConfig(path)
	if err != nil {
		t.Fatal(err)
	}
	if actual, err := (Layout{}).prepareConfig(path); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("reopened as %+v, error %v, expected %+v", actual, err, expected)
	}
	if moved, err := (Layout{BasePort: 10200}).prepareConfig(path); err != nil || moved.Nodes[0].S3Address != "127.0.0.1:10201" {
		t.Fatalf("moved to %+v, error %v", moved, err)
	}
	if _, err := (Layout{NodesPerSite: 4}).prepareConfig(path); err == nil || !strings.Contains(err.Error(), "5 per site have 2 drives") {
		t.Fatalf("error %v, expected it to describe the existing topology", err)
	}
}

func TestInvalidLayoutWritesNoClusterFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.toml")
	for expected, layout := range map[string]Layout{
		"2 nodes with the index role": {NodesPerSite: 2},
		"has 3 data drives":           {NodesPerSite: 3, DrivesPerNode: 1},
		"base port is 65530":          {BasePort: 65530},
		`unknown setting "absent"`:    {Settings: map[string]string{"absent": "1"}},
	} {
		if _, err := layout.prepareConfig(path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("layout %+v: error %v, expected %q", layout, err, expected)
		}
	}
	if created, err := (Layout{IndexCells: 3}).prepareConfig(path); err != nil {
		t.Fatal(err)
	} else if cellCount := len(placement.FormCells(created.BuildTopology().Nodes, 0)); cellCount != 3 {
		t.Fatalf("the cluster forms %d cells, expected 3", cellCount)
	}
}

package node_test

import (
	"encoding/json"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestScrapeTargetsListEveryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := testcluster.New(t, testcluster.Options{DrivesPerNode: 1})
		time.Sleep(3 * time.Second)
		status, text := sendAdminRequest(t, c, config.RootKey{}, "GET", node.ScrapeTargetsPath, "")
		var groups []struct {
			Targets []string
			Labels  map[string]string
		}
		if err := json.Unmarshal([]byte(text), &groups); err != nil {
			t.Fatalf("status %d with %q: %v", status, text, err)
		}
		actual, expected := map[string]string{}, map[string]string{}
		for _, group := range groups {
			actual[group.Targets[0]] = group.Labels["__meta_tristore_site"] + " " + group.Labels["__meta_tristore_node"]
		}
		for _, member := range c.Config.Nodes {
			expected[member.AdminAddress] = member.Site + " " + member.Name
		}
		if !maps.Equal(actual, expected) {
			t.Errorf("the targets are %v, expected %v", actual, expected)
		}
	})
}

//go:build browser

package dashboard_test

import (
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/test/harness"
)

// The browser accepts any certificate. The tests of package node verify the one that the listener presents.
func TestDenseLayoutOfRealProcessesOverHTTPS(t *testing.T) {
	c, err := harness.Start(devcluster.Layout{NodesPerSite: 17, DrivesPerNode: 1}, false)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Close(); err != nil {
			t.Error(err)
		}
	})
	b := startBrowser(t)
	b.call("Security.setIgnoreCertificateErrors", map[string]any{"ignore": true}, new(any))
	b.navigate(strings.Replace(c.Description.Nodes[0].AdminEndpoint, "http://", "https://", 1))
	b.submitSignIn(c.AccessKey, c.SecretKey)
	b.waitUntil(`location.protocol + $$(".dense .drive.ok").length`, "https:51")
	b.waitUntil(`$(".node-name").checkVisibility()`, false)

	lastName := c.Description.Nodes[50].Name
	b.clickElement("#node-filter", 0.5, 0.5)
	b.call("Input.insertText", map[string]any{"text": lastName}, new(any))
	b.waitUntil(`$$(".node").map((node) => node.innerText.trim()).join()`, lastName)
	b.clickElement(".node", 0.5, 0.5)
	b.waitForText("#node-details", "online")
}

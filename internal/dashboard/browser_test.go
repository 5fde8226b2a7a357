//go:build browser

package dashboard_test

import (
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/dashboard"
	"github.com/tristore/tristore/internal/testcluster"
)

const markup = `<img id=injected src=x><b>&amp;`

// TestLiveCluster runs the cluster in real time, behind a loopback proxy to its simulated network.
func TestLiveCluster(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Log: io.Discard, Settings: map[string]string{"extent_max_age": "2s"}})
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: c.Config.Nodes[0].AdminAddress})
	proxy.Transport, proxy.ErrorLog = &http.Transport{DialContext: c.Dial}, log.New(io.Discard, "", 0)
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)

	client := &adminapi.Client{HTTP: server.Client(), URLs: []string{server.URL}, AccessKey: c.RootKey.AccessKey, SecretKey: c.RootKey.SecretKey}
	if _, err := adminapi.SplitRanges.Call(t.Context(), client, adminapi.SplitRequest{Bucket: testcluster.Bucket, Keys: []string{markup}}); err != nil {
		t.Fatal(err)
	}
	writer := c.NewS3Client(0)
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	load.Go(func() {
		for index := uint64(0); t.Context().Err() == nil; index++ {
			writer.Put(fmt.Sprint("key-", index), index, 1000)
			time.Sleep(100 * time.Millisecond)
		}
	})

	b := startBrowser(t)
	b.navigate((&url.URL{Scheme: "http", User: url.UserPassword(client.AccessKey, client.SecretKey), Host: server.Listener.Addr().String()}).String())
	b.waitUntil(`$$(".drive.ok").length`, 36)
	b.waitForText("#summary", "6 drive losses")
	b.waitForText("#operations", "PutObject")
	b.waitUntil(`$("#rate-chart .blue").getBBox().y < 100 && $$("#histogram .ok").length`, 1)
	b.waitForText("#busiest-ranges", testcluster.Bucket+"/"+markup)
	b.waitForText("#heat-labels", markup)

	failedNode, failedDrive := c.Config.Nodes[4].Name, c.Disks(4).Drives[1]
	failedDrive.Fail()
	b.waitForText("#findings", "DRIVE_FAILED")
	b.waitUntil(`document.title`, "tristore: warning")
	b.waitUntil(`$$(".drive.critical").map((drive) => drive.closest(".node").value).join()`, failedNode)
	b.evaluate(`$(".drive.critical").click()`)
	b.waitForText("#node-details tr:has(.critical)", "failed")
	b.waitForText("#node-details tr:has(.critical)", failedDrive.Path())
	b.waitUntil(`$$("#injected").length + $("#errors").textContent`, "0")

	c.Kill(0)
	b.waitForText("#errors", "Cannot update status")
	b.waitUntil(`$("#health").textContent`, "unknown")
	c.Start(0)
	b.waitUntil(`$("#errors").textContent + document.body.className`, "")
}

// serveResponses serves the dashboard on top of an API whose response to each path comes from a function.
func serveResponses(t *testing.T, responses map[string]func() any) string {
	mux := http.NewServeMux()
	dashboard.Register(mux)
	for path, getResponse := range responses {
		mux.HandleFunc(adminapi.PathPrefix+path, func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(getResponse()) // fails only if the browser has gone
		})
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func TestNineThousandDrives(t *testing.T) {
	var list adminapi.NodeList
	for index := range 900 {
		node := adminapi.Node{Name: fmt.Sprint("node", index), Site: fmt.Sprint("site", index/300), State: "active", Up: true, Roles: []string{}}
		for drive := range 10 {
			node.Drives = append(node.Drives, adminapi.Drive{
				ID: adminapi.FormatID(uint64(index*10 + drive)), Path: fmt.Sprint("/mnt/", drive), State: "active", Online: true, CapacityBytes: 10, AvailableBytes: 4,
			})
		}
		list.Nodes = append(list.Nodes, node)
	}
	list.Nodes[777].Drives[3] = adminapi.Drive{Path: markup, State: "failed", Failure: markup}

	b := startBrowser(t)
	b.navigate(serveResponses(t, map[string]func() any{"nodes": func() any { return list }}))
	b.waitUntil(`$$(".dense .drive").length`, 9000)
	b.waitUntil(`$("#sites").offsetHeight < 500`, true)
	b.waitUntil(`$("#errors").children.length`, 3) // the layout is final
	b.clickElement("#problems-only", 0.5, 0.5)
	b.waitUntil(`$("#sites").innerText.match(/node\d+/g).join()`, "node777")
	b.clickElement(".node", 0.5, 0.5)
	b.waitForText("#node-details", markup+": "+markup)
	b.clickElement("#problems-only", 0.5, 0.5)
	b.clickElement("#node-filter", 0.5, 0.5)
	b.call("Input.insertText", map[string]any{"text": " NODE89"}, new(any))
	b.waitUntil(`$$(".node").length`, 11)

	backgrounds := map[string]bool{}
	for _, scheme := range []string{"light", "dark"} {
		b.call("Emulation.setEmulatedMedia", map[string]any{"features": []any{map[string]string{"name": "prefers-color-scheme", "value": scheme}}}, new(any))
		backgrounds[b.evaluate(`getComputedStyle(document.body).backgroundColor`)] = true
	}
	if len(backgrounds) != 2 {
		t.Errorf("the light and dark backgrounds are %v", backgrounds)
	}
}

func TestHeatMapKeepsHistoryAcrossASplit(t *testing.T) {
	var hasSplit atomic.Bool
	newRange := func(key string, writeRate float64) adminapi.Range {
		return adminapi.Range{Start: adminapi.Boundary{BucketID: 1, Bucket: "b", Key: key}, OfferedWritesPerSecond: writeRate}
	}
	b := startBrowser(t)
	b.navigate(serveResponses(t, map[string]func() any{"ranges": func() any {
		if hasSplit.Load() {
			return adminapi.RangeList{Ranges: []adminapi.Range{newRange("a", 0), newRange("m", 0), newRange("t\u202e", 500)}}
		}
		return adminapi.RangeList{Ranges: []adminapi.Range{newRange("a", 0), newRange("m", 1000)}}
	}}))
	b.waitForText("#heat-maximum", "1,000/s")
	hasSplit.Store(true)
	b.waitForText("#heat-labels", `b/t\u{202e}`)
	// For each of the three rows, whether its oldest and its newest pixel are opaque.
	b.waitUntil(`[25, 100, 175].map((y) => {
		const alphas = $("canvas").getContext("2d").getImageData(0, y, 900, 1).data.filter((alpha, index) => index % 4 === 3 && alpha > 0);
		return [alphas[0], alphas.at(-1)].map((alpha) => Number(alpha === 255)).join("");
	}).join()`, "00,10,11")
	b.clickElement("canvas", 0.995, 0.9)
	b.waitForText("#heat-details", `500 writes/s · 0 reads/s · b/t\u{202e} to (end)`)
}

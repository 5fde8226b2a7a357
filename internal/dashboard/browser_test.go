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
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/dashboard"
	"github.com/tristore/tristore/internal/testcluster"
)

const (
	markup = `<img id=injected src=x><b>&amp;`
	// hotPrefix has two right-to-left segments.
	hotPrefix = "صور/عطلة/" + markup + "/"
)

// startLiveCluster runs a cluster in real time, behind a loopback proxy to the admin listener of its first node.
func startLiveCluster(t *testing.T) (*testcluster.Cluster, *httptest.Server) {
	c := testcluster.New(t, testcluster.Options{Log: io.Discard, Settings: map[string]string{"extent_max_age": "2s"}})
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: c.Config.Nodes[0].AdminAddress})
	proxy.Transport, proxy.ErrorLog = &http.Transport{DialContext: c.Dial}, log.New(io.Discard, "", 0)
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return c, server
}

func TestSiteOutageAndLossOfControlQuorum(t *testing.T) {
	c, server := startLiveCluster(t)
	b := startBrowser(t)
	b.navigate(server.URL)
	b.submitSignIn(c.RootKey.AccessKey, c.RootKey.SecretKey)
	b.waitUntil(`document.title`, "tristore: ok")

	c.Kill(c.ListSite(2)...)
	b.waitUntil(`$$("#findings .badge").map((badge) => badge.textContent).join()`, "SITE_DARK")
	b.waitForText("#findings", "reads and writes continue")

	c.Kill(c.ListSite(1)...)
	b.waitForText("#findings", "CONTROL_UNAVAILABLE")
	b.waitUntil(`$$(".node.gray").length`, 12)
	b.waitUntil(`$("#sites").textContent.includes("free")`, false)
	b.waitForText("#capacity", "Unknown")
	b.waitForText("#summary", "no range has a leader")
	b.waitUntil(`$$(".drive.unknown").length`, 36)
	b.waitUntil(`$("#summary").textContent.includes("0 of 9")`, false)
	b.waitForText("#splits", "Unknown")
}

func TestLiveCluster(t *testing.T) {
	c, server := startLiveCluster(t)
	client := &adminapi.Client{HTTP: server.Client(), URLs: []string{server.URL}, AccessKey: c.RootKey.AccessKey, SecretKey: c.RootKey.SecretKey}
	if _, err := adminapi.SplitRanges.Call(t.Context(), client, adminapi.SplitRequest{Bucket: testcluster.Bucket, Keys: []string{markup}}); err != nil {
		t.Fatal(err)
	}
	writer := c.NewS3Client(0)
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	load.Go(func() {
		for index := uint64(0); t.Context().Err() == nil; index++ {
			writer.Put(fmt.Sprint(hotPrefix, index), index, 1000)
			time.Sleep(100 * time.Millisecond)
		}
	})

	b := startBrowser(t)
	b.navigate(server.URL)
	b.submitSignIn(client.AccessKey, "wrong \u20ac")
	b.waitForText("#sign-in-message", "the secret key is wrong")
	b.submitSignIn(client.AccessKey, client.SecretKey+" ")
	b.waitUntil(`$$(".drive.ok").length`, 36)
	b.waitForText("#summary", "4 drive losses")
	b.waitForText("#operations", "PutObject")
	b.waitUntil(`$("#rate-chart .blue").getBBox().y < 100 && $$("#histogram .ok").length`, 1)
	b.waitForText("#hot-prefixes", testcluster.Bucket+"/"+hotPrefix)
	b.waitUntil(`$$("#hot-prefixes td span")[0].querySelectorAll("bdi").values().take(3).map((segment) => segment.offsetLeft).toArray()
		.every((left, index, all) => index === 0 || left > all[index - 1])`, true)
	b.waitForText("#heat-labels", markup[:10])
	b.waitForText("#splits", "manual")
	b.waitForText("#progress", "Recovery point")
	b.waitUntil(`/photos\s+[1-9]\d*\s+[\d.]+ [kM]B/.test($("#buckets").innerText)`, true)
	b.waitUntil(`$("#capacity td + td").textContent === $("#buckets td:nth-child(3)").textContent && $("#capacity .bar .blue").offsetWidth`, 0)
	b.submitForm("#object-form", testcluster.Bucket, markup)
	b.waitForText("#object-result", `has no object "`+markup)
	b.submitForm("#object-form", testcluster.Bucket, hotPrefix+"0")
	b.waitUntil(`$$("#object-result .badge").length`, 12)

	failedNode, failedDrive := c.Config.Nodes[4].Name, c.Disks(4).Drives[1]
	failedDrive.Fail()
	b.waitForText("#findings", "DRIVE_FAILED")
	b.waitUntil(`document.title`, "tristore: warning")
	b.waitUntil(`$$(".drive.critical").map((drive) => drive.closest(".node").value).join()`, failedNode)
	b.evaluate(`$(".drive.critical").click()`)
	b.waitForText("#node-details tr:has(.critical)", "failed")
	b.waitForText("#node-details tr:has(.critical)", failedDrive.Path())
	b.waitUntil(`$$("#injected").length + $("#errors").textContent`, "0")

	c.Kill(5)
	b.waitForText("#object-result .critical", "offline")
	c.Start(5)

	c.Kill(0)
	b.waitForText("#errors", "Node "+c.Config.Nodes[0].Name+" does not respond")
	b.waitUntil(`$$("#errors a").at(-2).host`, c.Config.Nodes[c.ListSite(0)[1]].AdminAddress)
	b.waitUntil(`$("#health").textContent`, "unknown")
	c.Start(0)
	b.waitForText("#sign-in-message", "The session has ended")
	b.submitSignIn(client.AccessKey, client.SecretKey)
	b.waitForText("#findings", "DRIVE_FAILED")
	b.waitUntil(`$("#errors").textContent + document.body.className`, "")

	token := b.evaluate(`sessionStorage.token`)
	b.clickElement("#sign-out", 0.5, 0.5)
	b.waitUntil(`[$("#sign-in").hidden, $$(".drive").length, sessionStorage.length].join()`, "false,0,0")
	b.evaluate(fmt.Sprintf(`sessionStorage.token = %q, location.reload()`, token))
	b.waitForText("#sign-in-message", "The session has ended")
}

// submitForm enters values into the inputs of a form, in order, and submits it.
func (b *browser) submitForm(selector string, values ...string) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf(`$(%q).checkVisibility()`, selector+" button:enabled"), true)
	for index, value := range values {
		b.evaluate(fmt.Sprintf(`$$(%q)[%d].value = %q`, selector+" input", index, value))
	}
	b.evaluate(fmt.Sprintf(`$(%q).click()`, selector+" button"))
}

func (b *browser) submitSignIn(accessKey, secretKey string) {
	b.t.Helper()
	b.submitForm("#sign-in", accessKey, secretKey)
}

// openWithResponses signs in to a dashboard on top of an API whose response to each path comes from a function.
func openWithResponses(t *testing.T, responses map[string]func() any) *browser {
	if responses["session"] == nil {
		responses["session"] = getSession
	}
	mux := http.NewServeMux()
	dashboard.Register(mux)
	for path, getResponse := range responses {
		mux.HandleFunc(adminapi.PathPrefix+path, func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(getResponse()) // fails only if the browser has gone
		})
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	b := startBrowser(t)
	b.navigate(server.URL)
	b.submitSignIn("access", "secret")
	return b
}

func getSession() any { return map[string]string{"token": "token", "node": "node0"} }

func TestPausedNodeMakesThePageStale(t *testing.T) {
	var isPaused atomic.Bool
	b := openWithResponses(t, map[string]func() any{"session": func() any {
		if isPaused.Load() {
			<-t.Context().Done()
		}
		return getSession()
	}})
	b.waitForText("#serving-node", "node0")
	isPaused.Store(true)
	b.waitForText("#errors", "Node node0 does not respond")
	isPaused.Store(false)
	b.waitUntil(`$("#errors").textContent.includes("does not respond")`, false)
}

// lowContrastBadges lists the colors whose badge has a WCAG contrast below 4.5 on a card.
const lowContrastBadges = `["plain", "ok", "warning", "critical", "blue", "gray"].filter((color) => {
	const badge = $("section:not([hidden])").appendChild(Object.assign(document.createElement("span"), {className: "badge " + color}));
	const context = new OffscreenCanvas(1, 1).getContext("2d");
	const paintAndMeasure = (style) => {
		context.fillStyle = style;
		context.fillRect(0, 0, 1, 1);
		const [red, green, blue] = Array.from(context.getImageData(0, 0, 1, 1).data, (value) => (value <= 10 ? value / 3294.6 : ((value / 255 + 0.055) / 1.055) ** 2.4));
		return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
	};
	paintAndMeasure(getComputedStyle(badge.parentNode).backgroundColor);
	const ratio = paintAndMeasure(getComputedStyle(badge).backgroundColor) / paintAndMeasure(getComputedStyle(badge).color);
	badge.remove();
	return Math.max(ratio, 1 / ratio) < 4.5;
}).join()`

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

	b := openWithResponses(t, map[string]func() any{"nodes": func() any { return list }})
	b.waitUntil(`$$(".dense .drive").length`, 9000)
	b.waitUntil(`$("#sites").offsetHeight < 500`, true)
	b.waitUntil(`$("#errors").children.length`, 4) // the layout is final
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
		b.waitUntil(lowContrastBadges, "")
	}
	if len(backgrounds) != 2 {
		t.Errorf("the light and dark backgrounds are %v", backgrounds)
	}
}

func TestHeatMapKeepsHistoryAcrossASplitAndAReload(t *testing.T) {
	var hasSplit atomic.Bool
	newRange := func(key string, writeRate float64) adminapi.Range {
		return adminapi.Range{Start: adminapi.Boundary{BucketID: 1, Bucket: "b", Key: key}, OfferedWritesPerSecond: writeRate}
	}
	b := openWithResponses(t, map[string]func() any{"ranges": func() any {
		if hasSplit.Load() {
			return adminapi.RangeList{Ranges: []adminapi.Range{newRange("a", 0), newRange("m", 0), newRange("t\u202e", 500)}}
		}
		return adminapi.RangeList{Ranges: []adminapi.Range{newRange("a", 0), newRange("m", 1000)}}
	}})
	b.waitForText("#heat-maximum", "1,000/s")
	hasSplit.Store(true)
	b.waitForText("#heat-labels", `b/t\u{202e}`)
	b.evaluate(`window.isOldPage = true, location.reload()`)
	b.waitUntil(`"isOldPage" in window`, false)
	// For each of the three rows, whether its oldest and its newest pixel are opaque.
	b.waitUntil(`[25, 100, 175].map((y) => {
		const alphas = $("canvas").getContext("2d").getImageData(0, y, 900, 1).data.filter((alpha, index) => index % 4 === 3 && alpha > 0);
		return [alphas[0], alphas.at(-1)].map((alpha) => Number(alpha === 255)).join("");
	}).join()`, "00,10,11")
	b.clickElement("canvas", 0.995, 0.9)
	b.waitForText("#heat-details", `500 writes/s · 0 reads/s · b/t\u{202e} to (end)`)
	b.call("Input.dispatchKeyEvent", map[string]any{"type": "keyDown", "key": "ArrowUp"}, new(any))
	b.waitForText("#heat-details", `0 writes/s · 0 reads/s · b/m to b/t`)
}

func TestLabelsOfALongPrefixDifferAtPhoneWidth(t *testing.T) {
	var list adminapi.RangeList
	for index := range 8 {
		start := adminapi.Boundary{BucketID: 1, Bucket: "photos", Key: fmt.Sprint(strings.Repeat("long-prefix/", 20), index, "/image.jpg")}
		list.Ranges = append(list.Ranges, adminapi.Range{Start: start, HotPrefixes: []adminapi.HotPrefix{{Prefix: start, WritesPerSecond: 1}}})
	}
	b := openWithResponses(t, map[string]func() any{"ranges": func() any { return list }})
	b.waitUntil(`new Set($$("#heat-labels > *").map((label) => label.textContent)).size`, 8)
	b.call("Emulation.setDeviceMetricsOverride", map[string]any{"width": 375, "height": 800, "deviceScaleFactor": 1, "mobile": false}, new(any))
	b.waitUntil(`document.documentElement.scrollWidth <= 375 && $("#hot-prefixes").scrollWidth <= $("#hot-prefixes").clientWidth`, true)
}

func TestLowErrorRateAndRefusedUploads(t *testing.T) {
	refused := adminapi.OperationTraffic{Name: "PostObject", RequestsPerSecond: 0.2, ErrorsPerSecond: 0.2}
	b := openWithResponses(t, map[string]func() any{"traffic": func() any {
		return adminapi.Traffic{Operations: []adminapi.OperationTraffic{refused}, Uploads: &refused}
	}})
	b.waitUntil(`$$("#operations td").map((cell) => cell.textContent).join()`, "PostObject,0.2,0.2,–,–")
}

func TestHotPrefixAddsTheLoadOfItsRanges(t *testing.T) {
	var list adminapi.RangeList
	addRange := func(bucket, key string, writeRate float64) {
		start := adminapi.Boundary{BucketID: 1, Bucket: bucket, Key: key}
		list.Ranges = append(list.Ranges, adminapi.Range{Start: start, HotPrefixes: []adminapi.HotPrefix{{Prefix: start, WritesPerSecond: writeRate}}})
	}
	addRange("other", "counter", 30)
	addRange("photos", "2019/05/06/", 20)
	for index := range 16 {
		addRange("photos", fmt.Sprintf("2027/02/01/%x%s", index, []string{"", "3/image"}[index%2]), 12.5)
	}
	b := openWithResponses(t, map[string]func() any{"ranges": func() any { return list }})
	b.waitUntil(`$$("#hot-prefixes td").map((cell) => cell.textContent).join()`, "photos/2027/02/01/,200,0,other/counter,30,0,photos/2019/05/06/,20,0")
}

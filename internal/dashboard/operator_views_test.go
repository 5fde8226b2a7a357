//go:build browser

package dashboard_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/dashboard"
)

func newStatus() adminapi.Status {
	return adminapi.Status{
		Health: adminapi.SeverityOK, Control: adminapi.ControlStatus{Reachable: true}, Findings: []adminapi.Finding{}, Sites: []adminapi.SiteStatus{},
		Redundancy: adminapi.Redundancy{Codes: []string{}, Histogram: []adminapi.MarginCount{}},
	}
}

func TestSignOutClearsThePageOfAPausedNode(t *testing.T) {
	var isPaused atomic.Bool
	mux := http.NewServeMux()
	dashboard.Register(mux)
	mux.HandleFunc(adminapi.PathPrefix+"session", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"token": "token", "node": "node0"}`) })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if isPaused.Load() {
			<-t.Context().Done()
		}
		mux.ServeHTTP(w, request)
	}))
	t.Cleanup(server.Close)
	b := startBrowser(t)
	b.navigate(server.URL)
	b.submitSignIn("access", "secret")
	b.waitForText("#serving-node", "node0")
	isPaused.Store(true)
	// One expression, because Chromium evaluates none while the reload is pending.
	if text := b.evaluate(`$("#sign-out").click(), document.body.textContent`); text != "Signed out." {
		t.Errorf("after the sign-out, the page has the text %.100q", text)
	}
}

func TestBackgroundWorkShowsErasureAndTheTrendOfRepacking(t *testing.T) {
	var isBehind atomic.Bool
	b := openWithResponses(t, map[string]func() any{"status": func() any {
		status := newStatus()
		status.Capacity = adminapi.Capacity{RepackBacklogBytes: 1000, RepackBacklogExtents: 1}
		status.Erasure = &adminapi.ErasureStatus{Requested: true, RemainingCount: 7, RemovedCount: 2}
		if isBehind.Load() {
			status.Capacity.RepackBacklogBytes, status.Capacity.RepackOverdue = 6000, true
			status.Erasure.RemainingCount = 0
		}
		return status
	}})
	for _, text := range []string{"Erasurein progress", "7 locations left · 2 former drives to wipe", "none is overdue"} {
		b.waitForText("#progress", text)
	}
	isBehind.Store(true)
	for _, text := range []string{"Erasurecomplete", "missed their deadline · up 5 kB in"} {
		b.waitForText("#progress", text)
	}
}

func TestProblemsAreInViewAtPhoneWidth(t *testing.T) {
	status := newStatus()
	for index := range 20 {
		status.Jobs = append(status.Jobs, adminapi.Job{Bucket: fmt.Sprint("bucket", index), Phase: "copying the existing objects of the bucket", Failures: map[string]string{}})
	}
	status.Jobs[18].Overdue, status.Jobs[19].Error = true, "connection refused"
	finding := adminapi.Finding{ID: "JOB_FAILING", Severity: adminapi.SeverityWarning, Summary: "jobs fail", AffectedCount: 30}
	for index := range 20 {
		finding.Affected = append(finding.Affected, fmt.Sprint("node", index, ": timeout"))
	}
	status.Findings = []adminapi.Finding{finding}
	path := strings.Repeat("/directory", 8)
	nodes := adminapi.NodeList{Nodes: []adminapi.Node{{Name: "node0", Site: "site1", State: "active", Up: true, Roles: []string{}, Drives: []adminapi.Drive{{Path: path, State: "failed"}}}}}
	location := map[string]any{"modified": 0, "range": struct{}{}, "extents": []any{map[string]any{"shards": []any{map[string]any{"path": path, "state": "offline"}}}}}
	b := openWithResponses(t, map[string]func() any{"status": func() any { return status }, "nodes": func() any { return nodes }, "object": func() any { return location }})
	b.call("Emulation.setDeviceMetricsOverride", map[string]any{"width": 375, "height": 800, "deviceScaleFactor": 1, "mobile": false}, new(any))

	b.waitUntil(`$$("#jobs .badge").slice(0, 2).map((badge) => badge.textContent).join()`, "failing,overdue")
	b.waitUntil(`$$("#findings li").filter((item) => item.checkVisibility()).length + $("#findings summary").textContent`, "327 more")
	b.waitUntil(`$$(".node").length`, 1)
	b.evaluate(`$(".node").click()`)
	b.submitForm("#object-form", "photos", "key")
	for _, container := range []string{"#jobs", "#node-details", "#object-result"} {
		b.waitUntil(fmt.Sprintf(`$("%[1]s td .badge").getBoundingClientRect().right <= $("%[1]s").getBoundingClientRect().right`, container), true)
	}
}

func TestHotPrefixesOmitIdleAndSystemRows(t *testing.T) {
	var list adminapi.RangeList
	for bucket, writeRate := range map[string]float64{".system": 50, "idle": 0.01, "photos": 0.4} {
		start := adminapi.Boundary{BucketID: 1, Bucket: bucket, Key: "a"}
		list.Ranges = append(list.Ranges, adminapi.Range{Start: start, HotPrefixes: []adminapi.HotPrefix{{Prefix: start, WritesPerSecond: writeRate}}})
	}
	b := openWithResponses(t, map[string]func() any{"ranges": func() any { return list }})
	b.waitUntil(`$$("#hot-prefixes td").map((cell) => cell.textContent).join()`, "photos/a,0.4,0")
}

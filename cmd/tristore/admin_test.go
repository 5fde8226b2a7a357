package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

func executeCommand(arguments ...string) (output string, exitCode int, err error) {
	var buffer bytes.Buffer
	root := newRootCommand()
	root.SetOut(&buffer)
	root.SetArgs(arguments)
	if err = root.Execute(); err != nil {
		exitCode = 1
	}
	if coder, ok := errors.AsType[exitCoder](err); ok {
		exitCode = coder.ExitCode()
	}
	return buffer.String(), exitCode, err
}

func TestAdminOutputAndExitStatus(t *testing.T) {
	t.Setenv("TRISTORE_CONFIG", filepath.Join(t.TempDir(), "absent.toml"))
	t.Setenv("TRISTORE_ACCESS_KEY", "access")
	t.Setenv("TRISTORE_SECRET_KEY", "secret")
	startingNode := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "no map", http.StatusServiceUnavailable) }))
	defer startingNode.Close()
	for _, test := range []struct {
		arguments        string
		response         any
		expectedOutput   string
		expectedExitCode int
	}{
		{"status", adminapi.Status{Health: adminapi.SeverityOK, Control: adminapi.ControlStatus{Reachable: true}, Redundancy: adminapi.Redundancy{GroupCount: 1, MinimumMargin: 6, MinimumSiteMargin: 2}}, "survives 6 more drive failures, or a site and 2", 0},
		{"health", adminapi.Status{Health: adminapi.SeverityWarning, Findings: []adminapi.Finding{{Affected: []string{"a"}, AffectedCount: 3}}}, "a, and 2 more", exitWarning},
		{"health --json", adminapi.Status{Health: adminapi.SeverityCritical}, `"health": "critical"`, exitCritical},
		{"status", adminapi.Status{Health: adminapi.SeverityOK, Index: adminapi.IndexStatus{VotersUp: 9, RangeCount: 1}}, "1 serving ranges in 0 cells\n", 0},
		{"status", adminapi.Status{Health: adminapi.SeverityCritical}, "some keys have no leader", exitCritical},
		{"status", adminapi.Status{
			Health: adminapi.SeverityOK, Control: adminapi.ControlStatus{Reachable: true},
			Redundancy: adminapi.Redundancy{TwoSiteExtents: 2}, Capacity: adminapi.Capacity{RepackBacklogExtents: 3},
		}, "in 3 extents, of which 2 lack a site", 0},
		{"buckets", adminapi.BucketList{Buckets: []adminapi.Bucket{{Name: "photos"}}}, "unknown", 0},
		{"progress", adminapi.Status{}, "", 1},
		{"progress", adminapi.Status{
			Control: adminapi.ControlStatus{Reachable: true}, Redundancy: adminapi.Redundancy{TwoSiteExtents: 3, UnmeasuredTwoSiteExtents: 2},
		}, "2 of those wait until", 0},
		{"erase status", adminapi.Erasure{Remaining: []adminapi.ErasureLocation{{}}}, "No erasure is requested", exitWarning},
		{"erase status", adminapi.Erasure{Overdue: true, Remaining: []adminapi.ErasureLocation{{}}}, "may remain in", exitWarning},
		{"safe-to-stop a", adminapi.SafetyResult{Reasons: []string{"no gateway"}}, "no gateway", exitWarning},
		{"verify photos key", adminapi.ObjectLocation{}, "Object", exitCritical},
		{"ranges", adminapi.RangeList{Ranges: []adminapi.Range{{Start: adminapi.Boundary{BucketID: 1, Bucket: "b", Key: "\x1b[2J\n"}}}}, `"b/\x1b[2J\n"`, 0},
		{"trace --for 1ns", adminapi.TraceBatch{Requests: []adminapi.TracedRequest{{Bucket: "b", Key: "\x1b[2J\n"}}}, `"b/\x1b[2J\n"`, 0},
		{"site-lost a", adminapi.Change{Changed: []string{"node"}}, "", 1},
		{"keys scope ID", adminapi.AccessKey{}, "", 1},
		{"settings a=1 A=2", adminapi.Settings{}, "", 1},
		{"stauts", nil, "", 1},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			isAPIRequest := strings.HasPrefix(r.URL.Path, adminapi.PathPrefix)
			if _, secret, _ := r.BasicAuth(); (secret == "secret") != isAPIRequest || isAPIRequest && json.NewEncoder(w).Encode(test.response) != nil {
				t.Errorf("%s: the secret for %s is %q, or the response failed", test.arguments, r.URL.Path, secret)
			}
		}))
		output, exitCode, err := executeCommand(append([]string{"admin", "--endpoint", startingNode.URL + "," + server.URL}, strings.Fields(test.arguments)...)...)
		if server.Close(); exitCode != test.expectedExitCode || !strings.Contains(output, test.expectedOutput) {
			t.Errorf("%s: exit status %d (%v) and output %q, expected %d and %q", test.arguments, exitCode, err, output, test.expectedExitCode, test.expectedOutput)
		}
	}
}

func TestEndpointInClearTextIsAllowedOnlyOnLoopback(t *testing.T) {
	for endpoint, expected := range map[string]bool{
		"https://192.0.2.1:9100": true, "http://127.0.0.1:9100": true, "http://[::1]:9100": true, "http://localhost:9100": true,
		"http://192.0.2.1:9100": false, "HTTP://node.example:9100": false, "http://localhost.example": false, "192.0.2.1:9100": false,
	} {
		if err := checkEndpoint(endpoint); (err == nil) != expected {
			t.Errorf("checkEndpoint(%q) returned %v, expected acceptance: %t", endpoint, err, expected)
		}
	}
}

func TestCompletionOffersNamesFromTheClusterFile(t *testing.T) {
	t.Setenv("TRISTORE_CONFIG", "../../deploy/cluster.toml")
	for command, expected := range map[string]string{"drain": "\nwest4:/mnt/drive3\n", "site-lost": "east\nnorth\nwest\n:", "attest": "\nwest3\nwest4\n:", "settings": "\nscrub_period=\n"} {
		if output, _, err := executeCommand("__complete", "admin", command, ""); err != nil || !strings.Contains(output, expected) {
			t.Errorf("%s: completions are %q (%v), expected %q among them", command, output, err, expected)
		}
	}
}

func TestParseScopes(t *testing.T) {
	expected := []adminapi.Scope{{Bucket: "photos", Prefix: "2027/a:b", Read: true, Write: true}, {Bucket: adminapi.AllBuckets, Read: true}}
	if actual, err := parseScopes([]string{"RW:photos/2027/a:b", "r:*"}); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("scopes are %+v (%v), expected %+v", actual, err, expected)
	}
	for _, text := range []string{"photos", "x:photos", "r:", "r:/prefix"} {
		if _, err := parseScopes([]string{text}); err == nil {
			t.Errorf("scope %q was accepted", text)
		}
	}
}

func TestPlanReportsTheDaysOfWritesWithoutASite(t *testing.T) {
	// Half of 177 TB is stored. The other 60 TB of each site hold 50 TB in the code 10+2, and 86.4 TB arrive in 100 days.
	output, _, err := executeCommand(strings.Fields("plan --json --nodes-per-site 12 --drives-per-node 10 --drive-size 1TB --trials 1 --stored 88TB --put-rate 1 --object-size 10MB")...)
	var report planReport
	if err := errors.Join(err, json.Unmarshal([]byte(output), &report)); err != nil {
		t.Fatal(err)
	}
	if dayCount := report.TwoSiteWriteDays; dayCount == nil || *dayCount < 55 || *dayCount > 58 {
		t.Errorf("the plan is %s, expected 55 to 58 days", output)
	}
}

func TestPlan(t *testing.T) {
	output, _, err := executeCommand(strings.Fields("plan --json --nodes-per-site 12 --drives-per-node 10 --drive-size 1TB --failed-drives 200 --trials 100")...)
	var report planReport
	if err := errors.Join(err, json.Unmarshal([]byte(output), &report)); err != nil {
		t.Fatal(err)
	}
	if report.Code != "18+18" || report.GroupCount != 80 || report.UsableBytes < 175e12 || report.UsableBytes > 180e12 || report.SimulatedProbability != 1 {
		t.Errorf("the plan is %+v", report)
	}
	for arguments, expected := range map[string]string{"--stored 1PB": "usable capacity", "--nodes-per-site 2": "index role", "--group-width 7": "group width is 7", "--trials 0": "--trials", "--drives-per-node 0": "positive"} {
		if _, _, err := executeCommand(strings.Fields("plan " + arguments)...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("plan %s: error is %v, expected %q", arguments, err, expected)
		}
	}
}

func TestPlanSizesTheMetadataOf100BillionObjects(t *testing.T) {
	output, _, err := executeCommand(strings.Fields("plan --json --nodes-per-site 13 --drives-per-node 100 --drive-size 10TB --trials 1 --stored 16PB")...)
	var report planReport
	if err := errors.Join(err, json.Unmarshal([]byte(output), &report)); err != nil {
		t.Fatal(err)
	}
	if report.ObjectCount != 100e9 || report.IndexStoreBytes != 5.5e12 || report.RangeCount/10_000 != 8 || report.PassSeconds > 12*3600 {
		t.Errorf("the plan is %s, expected 100 billion objects in four cells, with 5.5 TB per store and over 80,000 ranges", output)
	}
}

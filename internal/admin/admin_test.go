package admin_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin"
	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/testcluster"
)

const objectCount = 12

type fixture struct {
	*testcluster.Cluster
	t      *testing.T
	client *adminapi.Client
}

// runCluster runs test on a cluster with objectCount objects in sealed extents. Requests go to the last node.
func runCluster(t *testing.T, options testcluster.Options, test func(*fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options.Settings, options.Log = map[string]string{"extent_max_age": "2s"}, cmp.Or(options.Log, io.Discard)
		f := &fixture{Cluster: testcluster.New(t, options), t: t}
		f.client = f.newClient(f.RootKey.AccessKey, f.RootKey.SecretKey)
		writer := f.NewS3Client(0, 1, 2)
		for index := range objectCount {
			if response := writer.Put(fmt.Sprint("key-", index), uint64(index), 50_000); response.Status != http.StatusOK {
				t.Fatalf("PUT %d: %+v", index, response)
			}
		}
		f.waitForStatus("sealed extents", func(status adminapi.Status) bool {
			return status.Converged && status.Capacity.LiveBytes >= objectCount*50_000
		})
		test(f)
	})
}

func (f *fixture) newClient(accessKey, secretKey string) *adminapi.Client {
	return &adminapi.Client{
		HTTP: &http.Client{Transport: &http.Transport{DialContext: f.Dial, DisableKeepAlives: true}},
		URLs: []string{"http://" + f.Config.Nodes[len(f.Config.Nodes)-1].AdminAddress}, AccessKey: accessKey, SecretKey: secretKey,
	}
}

func call[Request, Response any](f *fixture, endpoint adminapi.Endpoint[Request, Response], request Request) Response {
	f.t.Helper()
	response, err := endpoint.Call(f.t.Context(), f.client, request)
	if err != nil {
		f.t.Fatalf("%s %+v: %v", endpoint.Path, request, err)
	}
	return response
}

func expectError[Request, Response any](f *fixture, endpoint adminapi.Endpoint[Request, Response], request Request, expected string) {
	f.t.Helper()
	if _, err := endpoint.Call(f.t.Context(), f.client, request); err == nil || !strings.Contains(err.Error(), expected) {
		f.t.Errorf("%s %+v: error is %v, expected %q", endpoint.Path, request, err, expected)
	}
}

func (f *fixture) waitForStatus(description string, condition func(adminapi.Status) bool) (status adminapi.Status) {
	f.t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(500 * time.Millisecond) {
		if status = call(f, adminapi.GetStatus, adminapi.Empty{}); condition(status) {
			return status
		} else if time.Now().After(deadline) {
			f.t.Fatalf("timeout while waiting for %s; the status is %+v", description, status)
		}
	}
}

func (f *fixture) waitForFinding(id string) adminapi.Status {
	f.t.Helper()
	return f.waitForStatus(id, func(status adminapi.Status) bool {
		return slices.ContainsFunc(status.Findings, func(finding adminapi.Finding) bool { return finding.ID == id })
	})
}

func (f *fixture) listNames(indexes ...int) (names []string) {
	for _, index := range indexes {
		names = append(names, f.Config.Nodes[index].Name)
	}
	return names
}

func (f *fixture) verifyObjects() {
	f.t.Helper()
	for index := range objectCount {
		location := call(f, adminapi.LocateObject, adminapi.ObjectRequest{Bucket: testcluster.Bucket, Key: fmt.Sprint("key-", index), Verify: true})
		if !location.Readable || len(location.Problems) > 0 || location.Extents[0].Margin != 4 {
			f.t.Fatalf("object %d: %+v", index, location)
		}
	}
}

func TestStatusFollowsFailuresDownToUnreadableData(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		status, site := call(f, adminapi.GetStatus, adminapi.Empty{}), f.Config.Nodes[0].Site
		if status.Redundancy.MinimumMargin != 4 || status.Redundancy.MinimumSiteMargin != 2 || status.Index.VotersUp != 9 || status.Capacity.ParityBytes != status.Capacity.LiveBytes+status.Capacity.PaddingBytes {
			f.t.Errorf("the healthy status is %+v", status)
		}
		siteResult := call(f, adminapi.CheckStop, adminapi.TargetRequest{Targets: []string{site}})
		voterResult := call(f, adminapi.CheckStop, adminapi.TargetRequest{Targets: append(f.listNames(1), site)})
		if !siteResult.Safe || voterResult.Safe {
			f.t.Errorf("stopping a site: %+v; and a voter too: %+v", siteResult, voterResult)
		}
		expectError(f, adminapi.DeclareLost, adminapi.SiteLostRequest{Site: site}, "is down")

		f.Kill(f.ListSite(0)...)
		if status = f.waitForFinding("SITE_DARK"); status.Health != adminapi.SeverityWarning || status.Redundancy.MinimumMargin != 2 || status.Index.VotersUp != 6 {
			f.t.Errorf("the status without a site is %+v", status)
		}
		for _, index := range f.ListSite(1)[:3] {
			for _, drive := range f.Disks(index).Drives {
				drive.Fail()
			}
		}
		if status = f.waitForFinding("DATA_UNREADABLE"); status.Health != adminapi.SeverityCritical {
			f.t.Errorf("the status with unreadable data is %+v", status)
		}
		time.Sleep(5 * time.Second)
		if damage := call(f, adminapi.ListDamaged, adminapi.Empty{}); len(damage.Objects) != objectCount {
			f.t.Errorf("the damage report is %+v", damage)
		}
		expectError(f, adminapi.DeclareLost, adminapi.SiteLostRequest{Site: site}, "placement groups have objects that cannot be read")
	})
}

func TestNodesThatNewControlLeaderHasNotHeardAreNotHealthy(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		oldLeader := call(f, adminapi.GetStatus, adminapi.Empty{}).Control.Leader
		lostSite := slices.Index(f.listNames(f.ListNodes()...), oldLeader) % 3
		survivor := (lostSite + 1) % 3
		f.client.URLs = []string{"http://" + f.Config.Nodes[survivor].AdminAddress}
		f.Kill(f.ListSite(lostSite)...)
		status := f.waitForStatus("a new leader", func(status adminapi.Status) bool { return status.Control.Reachable })
		safety := call(f, adminapi.CheckStop, adminapi.TargetRequest{Targets: f.listNames(survivor)})
		if status.Health == adminapi.SeverityOK || safety.Safe {
			f.t.Errorf("health is %s without a site, and stopping one more voter gives %+v", status.Health, safety)
		}
	})
}

func TestDrainKeepsFullRedundancyUntilRemoval(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		targets := f.listNames(1)
		expectError(f, adminapi.Remove, adminapi.RemoveRequest{Targets: targets}, "drain the targets first")
		expectError(f, adminapi.Drain, adminapi.DrainRequest{Targets: []string{"unknown"}}, "is no site, node")
		if blocked := call(f, adminapi.Drain, adminapi.DrainRequest{Targets: f.listNames(1, 4)}); blocked.Started || len(blocked.BlockingReasons) != 2 {
			f.t.Errorf("a drain of two voters with one spare: %+v", blocked)
		}
		preview := call(f, adminapi.Drain, adminapi.DrainRequest{Targets: targets, DryRun: true})
		if preview.Started || preview.SlotCount != 24 || preview.VoterCount != 2 || preview.Bytes == 0 || !call(f, adminapi.GetStatus, adminapi.Empty{}).Converged {
			f.t.Fatalf("the dry run: %+v", preview)
		}
		call(f, adminapi.Drain, adminapi.DrainRequest{Targets: targets})
		f.waitForStatus("the drain", func(status adminapi.Status) bool {
			if status.Redundancy.MinimumMargin != 4 || status.Redundancy.WritableGroups < 12 || status.Index.VotersUp != 9 {
				f.t.Fatalf("during the drain, the status is %+v", status)
			}
			return call(f, adminapi.CheckRemove, adminapi.TargetRequest{Targets: targets}).Safe
		})
		call(f, adminapi.Remove, adminapi.RemoveRequest{Targets: targets})
		f.Kill(1)
		f.verifyObjects()

		f.Start(1)
		time.Sleep(5 * time.Second)
		call(f, adminapi.Activate, adminapi.ActivateRequest{Targets: targets})
		f.waitForStatus("rebalancing", func(status adminapi.Status) bool {
			return status.Converged && len(call(f, adminapi.CheckRemove, adminapi.TargetRequest{Targets: targets}).Reasons) == 3
		})
	})
}

func TestLostNodesOfASiteAreRebuiltOnTheOthers(t *testing.T) {
	runCluster(t, testcluster.Options{NodesPerSite: 6, DrivesPerNode: 2}, func(f *fixture) {
		lost := f.ListSite(0)[:3]
		call(f, adminapi.SetMaintenance, adminapi.MaintenanceRequest{Targets: f.listNames(lost...), Seconds: 3600})
		f.Kill(lost...)
		time.Sleep(25 * time.Second)
		if status := f.waitForFinding("VOTER_DOWN"); status.Control.VotersUp != 6 {
			f.t.Errorf("during maintenance, control is %+v", status.Control)
		}
		if change := call(f, adminapi.DeclareLost, adminapi.SiteLostRequest{Site: f.Config.Nodes[0].Site}); !slices.Equal(change.Changed, f.listNames(lost...)) {
			f.t.Errorf("removed %v", change.Changed)
		}
		if status := f.waitForStatus("the rebuild", func(status adminapi.Status) bool { return status.Converged }); status.Repair.CompletedBytes == 0 {
			f.t.Errorf("repair is %+v", status.Repair)
		}
		f.verifyObjects()
	})
}

func TestVerifyAndScrubFindCorruptShards(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		request := adminapi.ObjectRequest{Bucket: testcluster.Bucket, Key: "key-0"}
		location := call(f, adminapi.LocateObject, request)
		corruptShard := func(shard adminapi.Shard) {
			for _, drive := range f.Disks(slices.Index(f.listNames(f.ListNodes()...), shard.Node)).Drives {
				if name, found := strings.CutPrefix(shard.Path, drive.Path()+"/"); found && drive.FlipBit(name, 1000) == nil {
					return
				}
			}
			f.t.Fatalf("no drive has the file of %+v", shard)
		}
		corruptShard(location.Extents[0].Shards[9])
		request.Verify = true
		if location = call(f, adminapi.LocateObject, request); !location.Readable || len(location.Problems) != 1 || location.Extents[0].Shards[9].State != "corrupt" {
			f.t.Fatalf("the verification found %+v", location)
		}
		repaired := f.waitForStatus("the repair", func(status adminapi.Status) bool { return status.Repair.CompletedBytes > 0 }).Repair.CompletedBytes

		corruptShard(location.Extents[0].Shards[10])
		call(f, adminapi.StartScrub, adminapi.Empty{})
		f.waitForStatus("the scrub", func(status adminapi.Status) bool {
			return !status.Scrub.RequestPending && status.Converged && status.Repair.CompletedBytes > repaired
		})
		f.verifyObjects()
		if audit := call(f, adminapi.Audit, adminapi.Empty{}); audit.KeyCount != objectCount || audit.DanglingCount != 0 {
			f.t.Errorf("the audit found %+v", audit)
		}
		expectError(f, adminapi.LocateObject, adminapi.ObjectRequest{Bucket: testcluster.Bucket, Key: "absent"}, "not found")
	})
}

func TestSettingsKeysSplitsAndTraffic(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		call(f, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{"range_write_limit": "4000"}})
		expectError(f, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{"range_write_limit": "1", "writer_lease": "1s"}}, "writer_lease")
		if limit := call(f, adminapi.GetSettings, adminapi.Empty{}).Values["range_write_limit"]; limit != "4000" {
			f.t.Errorf("range_write_limit is %s", limit)
		}

		call(f, adminapi.SplitRanges, adminapi.SplitRequest{Bucket: testcluster.Bucket, Keys: []string{"m", "<b>"}})
		time.Sleep(time.Second)
		ranges := call(f, adminapi.ListRanges, adminapi.Empty{}).Ranges
		if len(ranges) != 3 || ranges[1].Start.Key != "<b>" || ranges[1].End.Bucket != testcluster.Bucket || ranges[0].Splits[0].Reason != "manual" || len(ranges[2].Splits) > 0 {
			f.t.Errorf("the ranges are %+v", ranges)
		}

		reader := f.NewS3Client(3)
		time.AfterFunc(200*time.Millisecond, func() { reader.Get("key-1") })
		traffic := call(f, adminapi.GetTraffic, adminapi.Empty{})
		if traffic.GatewayCount != 12 || len(traffic.Operations) != 1 || traffic.Operations[0].RequestsPerSecond != 2 || traffic.SentBytesPerSecond != 100_000 {
			f.t.Errorf("the traffic of one GET in half a second is %+v", traffic)
		}

		root := adminapi.KeyRequest{ID: f.RootKey.AccessKey}
		expectError(f, adminapi.RevokeKey, root, "last administrator")
		expectError(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "a b"}, "owner")
		expectError(f, adminapi.ScopeKey, adminapi.ScopeRequest{ID: root.ID, Scopes: []adminapi.Scope{{Read: true}}}, "takes no scopes")
		user := call(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "root", Scopes: []adminapi.Scope{{Bucket: "photos", Prefix: "2027/", Read: true}}})
		if rotated := call(f, adminapi.RotateKey, adminapi.KeyRequest{ID: user.ID}); rotated.Secret == user.Secret || rotated.Owner != "root" || !slices.Equal(rotated.Scopes, user.Scopes) {
			f.t.Errorf("key %+v was rotated to %+v", user, rotated)
		}
		successor := call(f, adminapi.RotateKey, root)
		call(f, adminapi.RevokeKey, root)
		expectError(f, adminapi.ListKeys, adminapi.Empty{}, "401")
		f.client = f.newClient(user.ID, user.Secret)
		expectError(f, adminapi.ListKeys, adminapi.Empty{}, "401")
		f.client = f.newClient(successor.ID, successor.Secret)
		if keys := call(f, adminapi.ListKeys, adminapi.Empty{}).Keys; len(keys) != 4 || slices.ContainsFunc(keys, func(key adminapi.AccessKey) bool { return key.Secret != "" }) {
			f.t.Errorf("the keys are %+v", keys)
		}
	})
}

func TestAttestationRestoresAQuorumOfFive(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		const restarted = 2
		f.Kill(append(f.ListSite(0), 1, 10, restarted)...)
		time.Sleep(time.Second)
		f.Start(restarted)
		time.Sleep(10 * time.Second)
		f.waitForFinding("CONTROL_UNAVAILABLE")
		f.waitForFinding("INDEX_UNAVAILABLE")
		f.waitForFinding("EVIDENCE_MISSING")
		if !call(f, adminapi.ListNodes, adminapi.Empty{}).Cached {
			f.t.Error("the list of nodes is not marked as cached")
		}

		nodeID := f.ListNodeIDs(restarted)[0]
		if _, err := admin.Attest(f.t.Context(), f.Node(5).Transport, nodeID, false); err == nil {
			f.t.Error("a node attested another node")
		}
		if named := f.FindAttestation(call(f, adminapi.GetStatus, adminapi.Empty{}), nil); !slices.Equal(named, []int{restarted}) {
			f.t.Errorf("the attest command names the nodes %v, expected only %d", named, restarted)
		}
		transport := rpc.New(rpc.Config{
			NodeID: pki.AdminNodeID, Resolve: f.Node(5).Control.ResolveAddress,
			Dial: func(ctx context.Context, address string) (net.Conn, error) {
				return f.Network.Dial(ctx, pki.AdminNodeID, address)
			},
		})
		defer transport.Close()
		if count, err := admin.Attest(f.t.Context(), transport, nodeID, false); count != 2 || err != nil {
			f.t.Fatalf("attested %d replicas, expected 2: %v", count, err)
		}
		reader := f.NewS3Client(11)
		f.waitForStatus("control and reads", func(status adminapi.Status) bool {
			return status.Control.Reachable && reader.Get("key-3").Status == http.StatusOK
		})
	})
}

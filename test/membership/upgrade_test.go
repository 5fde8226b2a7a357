package membership

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/timing"
)

var (
	currentVersion = release.SupportedVersions().Newest
	nextVersion    = currentVersion + 1
	nextRelease    = release.Range{Oldest: currentVersion, Newest: nextVersion}
)

// startLoad writes and reads new keys through one gateway, and fails the test if a request fails.
// The returned function ends the load, and reads every key again.
func (f *fixture) startLoad(gatewayIndex int, prefix string) (stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	client := f.NewS3Client(gatewayIndex)
	written := map[string]history.Version{}
	checkKey := func(key string) {
		if response := client.Get(key); response.Outcome != history.OK || response.Version != written[key] {
			f.t.Errorf("GET %s returned %+v, expected version %+v", key, response, written[key])
		}
	}
	var load sync.WaitGroup
	load.Go(func() {
		for seed := uint64(1); timing.Sleep(ctx, 200*time.Millisecond); seed++ {
			key := fmt.Sprint(prefix, seed)
			response := client.Put(key, seed, 1000)
			if response.Outcome != history.OK {
				f.t.Errorf("PUT %s returned %+v", key, response)
			}
			written[key] = response.Version
			checkKey(key)
		}
	})
	return func() {
		cancel()
		load.Wait()
		if len(written) == 0 {
			f.t.Errorf("no PUT to prefix %s completed", prefix)
		}
		f.t.Logf("%d keys in prefix %s", len(written), prefix)
		for key := range written {
			checkKey(key)
		}
	}
}

func (f *fixture) installBinary(nodeIndex int, versions release.Range) {
	f.versions[nodeIndex] = versions
	f.restartNode(nodeIndex)
}

func (f *fixture) expectClusterVersion(phase string, expected release.Version) {
	f.t.Helper()
	time.Sleep(propagationTime)
	for _, nodeIndex := range f.ListNodes() {
		if running := f.Node(nodeIndex); running != nil {
			if m := running.Control.Map(); !m.Supports(expected) || m.Supports(expected+1) {
				f.t.Errorf("%s, node %d has cluster version %d, expected %d", phase, nodeIndex, m.ClusterVersion(), expected)
			}
		}
	}
}

func (f *fixture) holdClusterVersion(isHeld bool) {
	requireAdmin(f, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{"hold_cluster_version": fmt.Sprint(isHeld)}})
}

// expectRefusedBinary checks that a node refuses to start with versions, or asks to be closed right afterwards.
func (f *fixture) expectRefusedBinary(nodeIndex int, versions release.Range) {
	f.t.Helper()
	f.Shutdown(nodeIndex)
	f.versions[nodeIndex] = versions
	err := f.TryStart(nodeIndex)
	if err == nil {
		ctx, cancel := context.WithTimeout(f.ctx, propagationTime)
		defer cancel()
		err = f.Node(nodeIndex).WaitForVersionError(ctx)
		if f.Node(nodeIndex).CheckReady() == nil {
			f.t.Errorf("node %d is ready with versions %v", nodeIndex, versions)
		}
		f.Kill(nodeIndex)
	}
	f.expectError(fmt.Sprintf("the start of node %d with versions %v", nodeIndex, versions), err, control.ErrUnsupportedVersion)
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	runFixture(t, func(f *fixture) {
		stopLoad := f.startLoad(gatewayOnly, "mixed/")
		for _, nodeIndex := range f.ListNodes() {
			if nodeIndex != gatewayOnly {
				f.installBinary(nodeIndex, nextRelease)
			}
		}
		f.expectClusterVersion("with one old node", currentVersion)
		stopLoad()

		stopLoad = f.startLoad(0, "advancing/")
		f.holdClusterVersion(true)
		f.installBinary(gatewayOnly, nextRelease)
		f.expectClusterVersion("while it is held", currentVersion)
		f.installBinary(1, release.SupportedVersions())
		f.requireNoError(f.Node(1).CheckReady())
		f.holdClusterVersion(false)
		f.expectClusterVersion("after the rollback of one node", currentVersion)
		f.installBinary(1, nextRelease)
		f.expectClusterVersion("after the upgrade", nextVersion)
		stopLoad()

		status := requireAdmin(f, adminapi.GetStatus, adminapi.Empty{}).Version
		if status.ClusterVersion != uint32(nextVersion) || status.NodeCounts[release.Name] != len(f.Config.Nodes) {
			f.t.Errorf("the status has version %+v, expected cluster version %d and every node", status, nextVersion)
		}
		f.expectRefusedBinary(storageOnly, release.SupportedVersions())
		f.Shutdown(f.ListNodes()...) // A control voter needs no peer to find that it is too old.
		f.expectRefusedBinary(0, release.SupportedVersions())
	})
}

func TestDownNodeHoldsTheClusterVersionUntilItsRemoval(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.expectRefusedBinary(gatewayOnly, release.Range{Oldest: currentVersion - 1, Newest: currentVersion - 1})
		f.Shutdown(f.ListNodes()...)
		for _, nodeIndex := range f.ListNodes() {
			if nodeIndex != gatewayOnly {
				f.versions[nodeIndex] = nextRelease
				f.Start(nodeIndex)
			}
		}
		time.Sleep(20 * time.Second)
		f.expectRefusedBinary(gatewayOnly, release.Range{Oldest: nextVersion, Newest: nextVersion + 1})
		f.expectClusterVersion("with an old node down", currentVersion)
		requireAdmin(f, adminapi.Remove, adminapi.RemoveRequest{Targets: []string{f.Config.Nodes[gatewayOnly].Name}})
		f.expectClusterVersion("after its removal", nextVersion)
	})
}

func TestLeadersRefuseCommandsWithUnknownFields(t *testing.T) {
	runFixture(t, func(f *fixture) {
		unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
		bucket := &clusterpb.Bucket{Name: "other"}
		bucket.ProtoReflect().SetUnknown(unknownField)
		_, err := f.executeCommand(0, buildMapChange(&clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{bucket}}))
		f.expectError("a control command with an unknown field", err, control.ErrInvalidRequest)

		object := &indexpb.Object{VersionId: 1}
		object.ProtoReflect().SetUnknown(unknownField)
		epoch := f.Node(0).Control.Map().Header.Epoch
		ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		if _, err := f.Node(0).Index.Put(ctx, index.Key{BucketID: f.BucketID, Name: "unknown"}, epoch, object, index.Conditions{}); err == nil {
			f.t.Error("the index accepted a row with an unknown field")
		}

		_, err = f.Node(0).Control.CreateBucket(ctx, "other", "root")
		f.requireNoError(err)
		if response := f.NewS3Client(0).Put("photo", 1, 100); response.Outcome != history.OK {
			f.t.Errorf("PUT after the refusals returned %+v", response)
		}
	})
}

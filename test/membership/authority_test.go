package membership

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/rpc"
)

func buildAdministratorKey() *controlpb.Command {
	return buildMapChange(&clusterpb.MapUpdate{AccessKeys: []*clusterpb.AccessKey{{Id: "extra", Secret: "secret", Admin: true}}})
}

func (f *fixture) callMethod(nodeIndex int, number uint16) error {
	method := rpc.NewMethod[rpc.Empty, rpc.Empty](number, fmt.Sprint("method ", number), rpc.AnyNode)
	_, err := method.Call(f.ctx, f.Node(nodeIndex).Transport, f.Config.Nodes[0].ID(), rpc.LaneMetadata, &rpc.Empty{})
	return err
}

// deleteCertificate makes the node's next start issue a new one. The returned function puts the old one back.
func (f *fixture) deleteCertificate(nodeIndex int) (restore func()) {
	path := filepath.Join(f.Config.SecurityDirectory, f.Config.Nodes[nodeIndex].Name)
	rename := func(from, to string) {
		f.requireNoError(errors.Join(os.Rename(from+".crt", to+".crt"), os.Rename(from+".key", to+".key")))
	}
	rename(path, path+"-old")
	return func() { rename(path+"-old", path) }
}

func TestRemovalWithdrawsTheCertificateOfARunningNode(t *testing.T) {
	runFixture(t, func(f *fixture) {
		targets := []string{f.Config.Nodes[gatewayOnly].Name}
		client := f.NewS3Client(gatewayOnly)
		if response := client.Put("photo", 1, 100); response.Outcome != history.OK {
			f.t.Fatalf("PUT before the removal returned %+v", response)
		}
		requireAdmin(f, adminapi.Remove, adminapi.RemoveRequest{Targets: targets})
		_, err := f.executeCommand(gatewayOnly, buildMapChange(&clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{{Name: "late"}}}))
		f.expectError("a command on an open connection", err, control.ErrWithdrawn)
		laterKey := requireAdmin(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "root", Unrestricted: true})
		time.Sleep(propagationTime)

		if f.Node(gatewayOnly).Control.Map().AccessKeys[laterKey.ID] != nil {
			f.t.Error("the removed node received a later access key")
		}
		f.expectError("a read of a peer's map", f.callMethod(gatewayOnly, 503), control.ErrWithdrawn)
		f.expectError("a read of a shard", f.callMethod(gatewayOnly, 402), control.ErrWithdrawn)
		_, err = getCachedMapMethod.Call(f.ctx, f.Node(0).Transport, f.Config.Nodes[gatewayOnly].ID(), rpc.LaneMetadata, &controlpb.MapRequest{})
		f.expectError("a request to the removed node", err, rpc.ErrUnreachable)
		startTime := time.Now()
		if response := client.Get("photo"); response.Status != http.StatusServiceUnavailable || time.Since(startTime) > time.Second {
			f.t.Errorf("GET through the removed node returned %+v after %v, expected 503 at once", response, time.Since(startTime))
		}
		if _, err := callAdmin(f, gatewayOnly, adminapi.ListNodes, adminapi.Empty{}); err == nil || !strings.Contains(err.Error(), "was removed") {
			f.t.Errorf("the admin API of the removed node returned error %v, expected it to name the removal", err)
		}

		requireAdmin(f, adminapi.Activate, adminapi.ActivateRequest{Targets: targets})
		time.Sleep(propagationTime)
		f.expectError("readiness with the old certificate", f.Node(gatewayOnly).CheckReady(), control.ErrWithdrawn)
		restoreOldCertificate := f.deleteCertificate(gatewayOnly)
		f.restartNode(gatewayOnly)
		if response := f.NewS3Client(gatewayOnly).Get("photo"); response.Outcome != history.OK {
			f.t.Errorf("GET with a new certificate returned %+v", response)
		}
		restoreOldCertificate()
		f.restartNode(gatewayOnly)
		f.expectError("readiness after a return to the old certificate", f.Node(gatewayOnly).CheckReady(), control.ErrWithdrawn)
	})
}

func TestActivationRestoresTheCertificateAndTheDrivesOnRequest(t *testing.T) {
	runFixture(t, func(f *fixture) {
		member := &f.Config.Nodes[storageOnly]
		f.Kill(storageOnly)
		time.Sleep(15 * time.Second)
		requireAdmin(f, adminapi.Remove, adminapi.RemoveRequest{Targets: []string{member.Name}})
		f.Start(storageOnly)
		time.Sleep(propagationTime)
		f.expectError("readiness of a removed node", f.Node(storageOnly).CheckReady(), control.ErrWithdrawn)
		requireAdmin(f, adminapi.Activate, adminapi.ActivateRequest{Targets: []string{member.Name}, RestoreCertificate: true})
		time.Sleep(15 * time.Second)
		f.requireNoError(f.Node(storageOnly).CheckReady())
		for _, drive := range f.Node(0).Control.Map().Drives {
			if drive.NodeId == member.ID() && drive.State != clusterpb.Drive_ACTIVE {
				f.t.Errorf("drive %s has state %v, expected ACTIVE", drive.Path, drive.State)
			}
		}
	})
}

func TestNodeHasOnlyTheRightsOfItsRoles(t *testing.T) {
	runFixture(t, func(f *fixture) {
		for nodeIndex, methodNumbers := range map[int][]uint16{
			gatewayOnly: {100, 102, 200, 202, 401, 405, 406, 407, 600, 801},
			indexOnly:   {200, 202, 400, 402, 407, 600, 801, 802},
			storageOnly: {100, 102, 200, 202, 306, 801, 802},
			1:           {801},
		} {
			for _, number := range methodNumbers {
				f.expectError(fmt.Sprintf("method %d from node %d", number, nodeIndex), f.callMethod(nodeIndex, number), control.ErrForbidden)
			}
		}
		header := f.Node(0).Control.Map().Header.CloneVT()
		header.Settings.QuarantinePeriodMs = 0
		settings := buildMapChange(&clusterpb.MapUpdate{Header: header})
		bucket := buildMapChange(&clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{{Name: "other"}}})
		deletion := &controlpb.Command{Operation: &controlpb.Command_DeleteExtentId{DeleteExtentId: 1}}
		for nodeIndex, commands := range map[int][]*controlpb.Command{
			gatewayOnly: {buildAdministratorKey(), settings, deletion},
			indexOnly:   {buildAdministratorKey(), settings, deletion, bucket},
			storageOnly: {buildAdministratorKey(), settings, bucket},
		} {
			for _, command := range commands {
				_, err := f.executeCommand(nodeIndex, command)
				f.expectError(fmt.Sprintf("command %v from node %d", command, nodeIndex), err, control.ErrForbidden)
			}
		}
		_, err := f.Node(gatewayOnly).Control.CreateBucket(f.ctx, "other", "root")
		f.requireNoError(err)

		client := f.NewS3Client(gatewayOnly)
		client.Put("photo", 1, 100)
		_, err = f.Node(storageOnly).Index.Delete(f.ctx, index.Key{BucketID: f.BucketID, Name: "photo"}, header.Epoch, index.Conditions{})
		if response := client.Get("photo"); err == nil || response.Status != http.StatusOK {
			f.t.Errorf("a storage node's deletion of a key returned error %v, and GET then returned %+v", err, response)
		}
	})
}

func TestOnlyGatewaysAndControlNodesReceiveSecrets(t *testing.T) {
	runFixture(t, func(f *fixture) {
		laterKey := requireAdmin(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "root", Unrestricted: true})
		time.Sleep(propagationTime)
		for nodeIndex, expected := range map[int]bool{1: true, gatewayOnly: true, indexOnly: false, storageOnly: false} {
			fromLeader, err := f.Node(nodeIndex).Control.Map().BuildUpdate(0).MarshalVT()
			f.requireNoError(err)
			fromPeer, err := getCachedMapMethod.Call(f.ctx, f.Node(nodeIndex).Transport, f.Config.Nodes[0].ID(), rpc.LaneMetadata, &controlpb.MapRequest{})
			f.requireNoError(err)
			m := f.Node(0).Control.Map()
			for _, secret := range [][]byte{
				m.AccessKeys[f.RootKey.AccessKey].WrappedSecret, m.AccessKeys[laterKey.ID].WrappedSecret, m.MasterKey.WrappingKey, m.KeyRing.Keys[0].WrappedKey,
			} {
				if bytes.Contains(fromLeader, secret) != expected || bytes.Contains(fromPeer.MapUpdate, secret) != expected {
					f.t.Errorf("node %d received a secret: %v, expected %v", nodeIndex, !expected, expected)
				}
			}
			_, err = callAdmin(f, nodeIndex, adminapi.GetSettings, adminapi.Empty{})
			f.requireNoError(err)
		}
		f.RootKey.SecretKey = ""
		if _, err := callAdmin(f, storageOnly, adminapi.GetSettings, adminapi.Empty{}); err == nil {
			f.t.Error("a node without secrets accepted an empty secret key")
		}
	})
}

func TestRolesComeFromTheCertificate(t *testing.T) {
	runFixture(t, func(f *fixture) {
		for _, nodeIndex := range []int{storageOnly, indexOnly} {
			member := &f.Config.Nodes[nodeIndex]
			f.Shutdown(nodeIndex)
			member.Roles = append(member.Roles, config.RoleGateway)
			member.S3Address = fmt.Sprint("127.0.0.1:", 15000+nodeIndex)
			f.restartNode(nodeIndex)
			f.expectError("a heartbeat of "+member.Name, f.Node(nodeIndex).Control.HeartbeatError(), control.ErrForbidden)
			_, err := f.Node(nodeIndex).Control.RefreshMap(f.ctx)
			f.expectError("a map refresh of "+member.Name, err, control.ErrForbidden)
			if f.Node(0).Control.Map().Nodes[member.ID()].Roles.Gateway {
				f.t.Fatalf("node %s registered the gateway role with its old certificate", member.Name)
			}

			f.deleteCertificate(nodeIndex)
			f.restartNode(nodeIndex)
			if response := f.NewS3Client(nodeIndex).Put("photo", 1, 100); response.Outcome != history.OK {
				f.t.Errorf("PUT through %s with a certificate for both roles returned %+v", member.Name, response)
			}
		}
	})
}

func TestNewCertificateWithdrawsThePreviousOne(t *testing.T) {
	runFixture(t, func(f *fixture) {
		restoreOldCertificate := f.deleteCertificate(gatewayOnly)
		f.restartNode(gatewayOnly)
		f.requireNoError(f.Node(gatewayOnly).CheckReady())
		restoreOldCertificate()
		f.restartNode(gatewayOnly)
		f.expectError("readiness with the previous certificate", f.Node(gatewayOnly).CheckReady(), control.ErrWithdrawn)

		member := &f.Config.Nodes[storageOnly]
		f.deleteCertificate(storageOnly)
		authority, err := pki.OpenAuthority(f.Config.SecurityDirectory)
		f.requireNoError(err)
		_, err = authority.IssueCertificate(member.Name, member.ID(), nil)
		f.requireNoError(err)
		f.restartNode(storageOnly)
		f.expectError("readiness with an earlier release's certificate that control never saw", f.Node(storageOnly).CheckReady(), control.ErrWithdrawn)
	})
}

func TestNewCertificateWithdrawsOneThatWasNeverUsed(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.deleteCertificate(gatewayOnly)
		_, err := f.Config.InitializeSecurity()
		f.requireNoError(err)
		time.Sleep(time.Second)
		restoreUnusedCertificate := f.deleteCertificate(gatewayOnly)
		f.restartNode(gatewayOnly)
		f.requireNoError(f.Node(gatewayOnly).CheckReady())
		restoreUnusedCertificate()
		f.restartNode(gatewayOnly)
		f.expectError("readiness with the unused certificate", f.Node(gatewayOnly).CheckReady(), control.ErrWithdrawn)
	})
}

func TestRemovalWithdrawsACertificateThatWasNeverUsed(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.deleteCertificate(gatewayOnly)
		_, err := f.Config.InitializeSecurity()
		f.requireNoError(err)
		time.Sleep(time.Second)
		targets := []string{f.Config.Nodes[gatewayOnly].Name}
		requireAdmin(f, adminapi.Remove, adminapi.RemoveRequest{Targets: targets})
		requireAdmin(f, adminapi.Activate, adminapi.ActivateRequest{Targets: targets})
		f.restartNode(gatewayOnly)
		f.expectError("readiness with the unused certificate", f.Node(gatewayOnly).CheckReady(), control.ErrWithdrawn)
	})
}

func TestNodeWithoutSecretsReportsNoKeyAsRevoked(t *testing.T) {
	runFixture(t, func(f *fixture) {
		key := requireAdmin(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "root", Unrestricted: true})
		for _, nodeIndex := range []int{indexOnly, storageOnly, gatewayOnly} {
			if _, err := callAdmin(f, nodeIndex, adminapi.RevokeKey, adminapi.KeyRequest{ID: key.ID}); err == nil {
				f.t.Errorf("node %d, which cannot change the map, reported a revocation", nodeIndex)
			}
			list, _ := callAdmin(f, nodeIndex, adminapi.ListKeys, adminapi.Empty{})
			if slices.ContainsFunc(list.Keys, func(listed adminapi.AccessKey) bool { return listed.Revoked }) {
				f.t.Errorf("node %d lists a valid key as revoked: %+v", nodeIndex, list.Keys)
			}
		}
	})
}

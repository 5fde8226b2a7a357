package membership

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/testcluster"
)

// The nodes with one role. The twelve before them have all roles.
const (
	gatewayOnly = 12 + iota
	indexOnly   // Its certificate names no role, like those of release 0.2.0.
	storageOnly
)

// propagationTime suffices for a map change to reach every node.
const propagationTime = 3 * time.Second

// These call a method directly, without the checks and retries of its client.
var (
	getCachedMapMethod = rpc.NewMethod[controlpb.MapRequest, controlpb.MapResponse](503, "control.GetCachedMap", rpc.AnyNode)
	executeMethod      = rpc.NewMethod[controlpb.Command, controlpb.Result](504, "control.Execute", rpc.AnyNode)
)

type fixture struct {
	*testcluster.Cluster
	t   *testing.T
	ctx context.Context
	// versions selects, by node index, the binary of the next start. The default is this release.
	versions map[int]release.Range
}

func runFixture(t *testing.T, test func(f *fixture)) {
	t.Parallel()
	securityDirectory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		f := &fixture{t: t, ctx: ctx, versions: map[int]release.Range{}}
		var clusterFile *config.Cluster
		f.Cluster = testcluster.New(t, testcluster.Options{
			Seed: 1, NodesPerSite: 5, DrivesPerNode: 2, LogLevel: slog.LevelWarn,
			ModifyConfig: func(file *config.Cluster) {
				clusterFile = file
				file.SecurityDirectory = securityDirectory
				restrictToRole(&file.Nodes[gatewayOnly], config.RoleGateway)
				restrictToRole(&file.Nodes[indexOnly], config.RoleIndex)
				restrictToRole(&file.Nodes[storageOnly], config.RoleStorage)
				_, err := (&config.Cluster{SecurityDirectory: securityDirectory}).InitializeSecurity()
				f.requireNoError(err)
				authority, err := pki.OpenAuthority(securityDirectory)
				f.requireNoError(err)
				upgraded := &file.Nodes[indexOnly]
				_, err = authority.IssueCertificate(upgraded.Name, upgraded.ID(), nil, upgraded.AdminHost())
				f.requireNoError(err)
			},
			ModifyEnvironment: func(nodeIndex int, environment *node.Environment) {
				_, err := clusterFile.InitializeSecurity()
				f.requireNoError(err)
				member := &clusterFile.Nodes[nodeIndex]
				environment.Credentials, err = pki.LoadCredentials(securityDirectory, member.Name, member.ID())
				f.requireNoError(err)
				environment.Versions = f.versions[nodeIndex]
			},
		})
		time.Sleep(propagationTime)
		test(f)
	})
}

func restrictToRole(member *config.Node, role config.Role) {
	member.Roles = []config.Role{role}
	if role != config.RoleGateway {
		member.S3Address = ""
	}
	if role != config.RoleIndex && role != config.RoleControl {
		member.IndexDirectory = ""
	}
	if role != config.RoleStorage {
		member.Drives = nil
	}
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) expectError(operation string, actual, expected error) {
	f.t.Helper()
	if !errors.Is(actual, expected) {
		f.t.Errorf("%s returned error %v, expected %v", operation, actual, expected)
	}
}

func callAdmin[Request, Response any](f *fixture, nodeIndex int, endpoint adminapi.Endpoint[Request, Response], request Request) (Response, error) {
	credentials, err := f.Config.LoadAdminCredentials()
	f.requireNoError(err)
	client := f.NewAdminClient()
	client.URLs = []string{"https://" + f.Config.Nodes[nodeIndex].AdminAddress}
	client.HTTP.Transport.(*http.Transport).TLSClientConfig = &tls.Config{RootCAs: credentials.ClientConfig(0).RootCAs}
	return endpoint.Call(f.ctx, client, request)
}

// newCertificateClient returns a client of node 0 that has the certificate of name, and no access key.
func (f *fixture) newCertificateClient(name string, nodeID uint32) *adminapi.Client {
	credentials, err := pki.LoadCredentials(f.Config.SecurityDirectory, name, nodeID)
	f.requireNoError(err)
	transport := &http.Transport{DialContext: f.Dial, DisableKeepAlives: true, TLSClientConfig: credentials.ClientConfig(f.Config.Nodes[0].ID())}
	return &adminapi.Client{HTTP: &http.Client{Transport: transport}, URLs: []string{"https://" + f.Config.Nodes[0].AdminAddress}}
}

func callWithCertificate[Request, Response any](f *fixture, endpoint adminapi.Endpoint[Request, Response], request Request) (Response, error) {
	return endpoint.Call(f.ctx, f.newCertificateClient(pki.AdminName, pki.AdminNodeID), request)
}

// requireAdmin calls node 0, which every test leaves running, with the admin certificate.
func requireAdmin[Request, Response any](f *fixture, endpoint adminapi.Endpoint[Request, Response], request Request) Response {
	f.t.Helper()
	response, err := callWithCertificate(f, endpoint, request)
	f.requireNoError(err)
	return response
}

func (f *fixture) findControlLeader() uint32 {
	f.t.Helper()
	status, err := f.Node(0).Control.GetStatus(f.ctx)
	f.requireNoError(err)
	return status.LeaderNodeId
}

func (f *fixture) executeCommand(nodeIndex int, command *controlpb.Command) (*controlpb.Result, error) {
	return executeMethod.Call(f.ctx, f.Node(nodeIndex).Transport, f.findControlLeader(), rpc.LaneMetadata, command)
}

func buildMapChange(change *clusterpb.MapUpdate) *controlpb.Command {
	return &controlpb.Command{Operation: &controlpb.Command_ChangeMap{ChangeMap: change}}
}

func (f *fixture) restartNode(nodeIndex int) {
	f.Shutdown(nodeIndex)
	f.Start(nodeIndex)
	time.Sleep(propagationTime)
}

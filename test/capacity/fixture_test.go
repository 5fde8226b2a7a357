// Package capacity_test checks a cluster in virtual time whose index drives, links or memory are exhausted.
package capacity_test

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/harness"
)

const bucketName = testcluster.Bucket

// client signs requests with one access key, and sends them to one gateway.
type client struct {
	*testcluster.Cluster
	t            *testing.T
	transport    *http.Transport
	signer       *sigv4.Signer
	gatewayIndex int
}

// runWithCluster calls test with a client of the root key and node 0, in a cluster that has nine nodes by default.
func runWithCluster(t *testing.T, options testcluster.Options, test func(t *testing.T, c client)) {
	synctest.Test(t, func(t *testing.T) {
		options.Seed, options.NodesPerSite, options.DrivesPerNode, options.Log = 1, cmp.Or(options.NodesPerSite, 3), 2, io.Discard
		cluster := testcluster.New(t, options)
		transport := &http.Transport{DialContext: cluster.Dial, MaxIdleConnsPerHost: 100}
		t.Cleanup(transport.CloseIdleConnections)
		signer := sigv4.NewSigner(cluster.RootKey.AccessKey, cluster.RootKey.SecretKey, cluster.Config.Region)
		test(t, client{Cluster: cluster, t: t, transport: transport, signer: signer})
	})
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// createKey returns a client with a new access key of owner.
func (c client) createKey(owner string) client {
	key, err := adminapi.CreateKey.Call(c.t.Context(), c.NewAdminClient(0), adminapi.AccessKey{Owner: owner, Unrestricted: true})
	requireNoError(c.t, err)
	c.signer = sigv4.NewSigner(key.ID, key.Secret, c.Config.Region)
	return c
}

func (c client) useGateway(gatewayIndex int) client {
	c.gatewayIndex = gatewayIndex
	return c
}

// listGatewaysWithoutReplica returns the gateways whose index reads all cross the network. Nine nodes have none.
func (c client) listGatewaysWithoutReplica() []int {
	return slices.DeleteFunc(c.ListNodes(), func(nodeIndex int) bool {
		server := c.Node(nodeIndex).IndexServer()
		return server != nil && server.Host().CountReplicas() > 0
	})
}

// listOtherNodes returns all nodes but the client's gateway.
func (c client) listOtherNodes() []int {
	return slices.Delete(c.ListNodes(), c.gatewayIndex, c.gatewayIndex+1)
}

func (c client) formatURL(target string) string {
	return "http://" + c.Config.Nodes[c.gatewayIndex].S3Address + "/" + target
}

// response has the status 0 if no header arrived, and an error if the body is incomplete.
type response struct {
	status int
	header http.Header
	body   string
	err    error
}

// send may be called from any goroutine. target starts with the bucket.
func (c client) send(method, target, body string) response {
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.formatURL(target), strings.NewReader(body))
	if err == nil {
		err = c.signer.Sign(request, fmt.Sprintf("%x", sha256.Sum256([]byte(body))), time.Now())
	}
	if err != nil {
		return response{err: err}
	}
	received, err := c.transport.RoundTrip(request)
	if err != nil {
		return response{err: err}
	}
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	return response{received.StatusCode, received.Header, string(content), err}
}

func (c client) requireSuccess(method, target, body string) response {
	c.t.Helper()
	received := c.send(method, target, body)
	if received.status/100 != 2 || received.err != nil {
		c.t.Fatalf("%s %.80s: status %d, error %v: %.300q", method, target, received.status, received.err, received.body)
	}
	return received
}

// sendConcurrently sends a request without a body for each target, 50 at a time, and returns the responses in that order.
func (c client) sendConcurrently(method string, targets []string) []response {
	const concurrency = 50
	responses := make([]response, len(targets))
	for first := 0; first < len(targets); first += concurrency {
		var requests sync.WaitGroup
		for index := first; index < min(first+concurrency, len(targets)); index++ {
			requests.Go(func() { responses[index] = c.send(method, targets[index], "") })
		}
		requests.Wait()
	}
	return responses
}

func (c client) requireSuccesses(method string, targets []string) {
	c.t.Helper()
	for index, received := range c.sendConcurrently(method, targets) {
		if received.status/100 != 2 {
			c.t.Fatalf("%s %d: status %d, error %v: %s", method, index, received.status, received.err, received.body)
		}
	}
}

// generateLongTargets returns targets in bucketName whose keys have 1,000 bytes that hardly compress.
func generateLongTargets(seed byte, count int) (targets []string) {
	for key := range slices.Chunk(harness.GenerateBytes(seed, 750*count), 750) {
		targets = append(targets, bucketName+"/"+base64.RawURLEncoding.EncodeToString(key))
	}
	return targets
}

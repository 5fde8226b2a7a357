package correctness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/internal/testcluster"
)

// firstGroupID is the ID of the control group and of the first index range.
const firstGroupID = 1

type fixture struct {
	*testcluster.Cluster
	t *testing.T
}

// newFixture starts a cluster with the default settings, unless options has others.
func newFixture(t *testing.T, options testcluster.Options) *fixture {
	options.SiteRTT, options.LogLevel = 20*time.Millisecond, slog.LevelError
	options.DrivesPerNode = max(options.DrivesPerNode, 1)
	return &fixture{testcluster.New(t, options), t}
}

type body struct{ io.Reader }

func (body) Finish() (checksum.Value, error) { return checksum.Value{}, nil }

func generateContent(key string) []byte {
	var seed [32]byte
	copy(seed[:], key)
	data := make([]byte, 2000)
	_, _ = rand.NewChaCha8(seed).Read(data)
	return data
}

func (f *fixture) toAddress(key string) object.Address {
	return object.Address{BucketID: f.BucketID, Key: key}
}

func (f *fixture) putObjects(gatewayIndex int, prefix string, count int) (keys []string) {
	f.t.Helper()
	for number := range count {
		key := fmt.Sprintf("%s%04d", prefix, number)
		data := generateContent(key)
		content := object.Content{Body: body{bytes.NewReader(data)}, Size: int64(len(data))}
		_, err := f.Node(gatewayIndex).Store.Put(f.t.Context(), f.toAddress(key), content, object.Metadata{}, object.Conditions{})
		requireNoError(f.t, err)
		keys = append(keys, key)
	}
	return keys
}

// readResult counts the outcomes of reading acknowledged objects.
type readResult struct {
	IntactCount, NoSuchKeyCount, ErrorCount int
	FirstError                              string
}

func (f *fixture) readObjects(gatewayIndex int, keys []string) (result readResult) {
	store := f.Node(gatewayIndex).Store
	for _, key := range keys {
		var actual bytes.Buffer
		current, err := store.Get(f.t.Context(), f.toAddress(key))
		if err == nil {
			err = store.WriteRange(f.t.Context(), &actual, current, 0, current.Size)
		}
		if err == nil && !bytes.Equal(actual.Bytes(), generateContent(key)) {
			err = errors.New("wrong content")
		}
		switch {
		case err == nil:
			result.IntactCount++
		case errors.Is(err, object.ErrNoSuchKey):
			result.NoSuchKeyCount++
		default:
			if result.ErrorCount++; result.FirstError == "" {
				result.FirstError = err.Error()
			}
		}
	}
	return result
}

// findHost returns the replication host of storeName on a node, or nil.
func (f *fixture) findHost(nodeIndex int, storeName string) *replication.Host {
	switch running := f.Node(nodeIndex); {
	case running == nil:
	case storeName == node.ControlStoreDirectory && running.ControlServer() != nil:
		return running.ControlServer().Host()
	case storeName == node.IndexStoreDirectory && running.IndexServer() != nil:
		return running.IndexServer().Host()
	}
	return nil
}

// listReplicaHolders returns the running nodes that have a replica of firstGroupID in storeName.
func (f *fixture) listReplicaHolders(storeName string) (nodeIndexes []int) {
	for _, nodeIndex := range f.ListNodes() {
		if host := f.findHost(nodeIndex, storeName); host != nil {
			if _, found := host.Status(firstGroupID); found {
				nodeIndexes = append(nodeIndexes, nodeIndex)
			}
		}
	}
	return nodeIndexes
}

func (f *fixture) findLeader(storeName string) (leaderIndex int, status replication.ReplicaStatus) {
	f.WaitUntil(func() error {
		for _, leaderIndex = range f.listReplicaHolders(storeName) {
			if status, _ = f.findHost(leaderIndex, storeName).Status(firstGroupID); status.IsLeader {
				return nil
			}
		}
		return fmt.Errorf("group %d of store %s has no leader", firstGroupID, storeName)
	})
	return leaderIndex, status
}

func (f *fixture) findNodeIndex(nodeID uint32) int {
	return slices.Index(f.ListNodeIDs(f.ListNodes()...), nodeID)
}

func (f *fixture) newHTTPClient() *http.Client {
	return &http.Client{Transport: &http.Transport{DialContext: f.Dial, DisableKeepAlives: true}}
}

func callAdmin[Request, Response any](f *fixture, nodeIndex int, endpoint adminapi.Endpoint[Request, Response], request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	return endpoint.Call(ctx, &adminapi.Client{
		HTTP: f.newHTTPClient(), URLs: []string{"http://" + f.Config.Nodes[nodeIndex].AdminAddress},
		AccessKey: f.RootKey.AccessKey, SecretKey: f.RootKey.SecretKey,
	}, request)
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type response struct {
	status int
	header http.Header
	body   string
}

// sendRequest sends one S3 request. headers holds names and values in turn.
func (f *fixture) sendRequest(gatewayIndex int, method, key, content string, headers ...string) response {
	return f.sendBucketRequest(gatewayIndex, method, testcluster.Bucket, key, content, headers...)
}

func (f *fixture) sendBucketRequest(gatewayIndex int, method, bucketName, key, content string, headers ...string) response {
	url := "http://" + f.Config.Nodes[gatewayIndex].S3Address + "/" + bucketName + "/" + key
	request, err := http.NewRequestWithContext(f.t.Context(), method, url, strings.NewReader(content))
	requireNoError(f.t, err)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	requireNoError(f.t, sigv4.NewSigner(f.RootKey.AccessKey, f.RootKey.SecretKey, f.Config.Region).Sign(request, sigv4.UnsignedPayload, time.Now()))
	received, err := f.newHTTPClient().Do(request)
	requireNoError(f.t, err)
	defer received.Body.Close()
	receivedBody, err := io.ReadAll(received.Body)
	requireNoError(f.t, err)
	return response{received.StatusCode, received.Header, string(receivedBody)}
}

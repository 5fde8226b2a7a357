// Package backup_test checks replication, restoration and inventories with the AWS SDK, on a cluster in virtual time.
// The target of a replication is another bucket of that cluster, behind a proxy that injects faults.
package backup_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/replicator"
	"github.com/tristore/tristore/internal/testcluster"
)

const (
	source, target = testcluster.Bucket, "target"
	proxyAddress   = "backup:9000"
	// Tests never stop this node, which serves their requests.
	stableNodeIndex = 8
)

// gatewayIndexes are few, because each gateway has a task of every replication job, and polls the feed.
var gatewayIndexes = []int{0, 3, 4, stableNodeIndex}

func limitGateways(file *config.Cluster) {
	for index := range file.Nodes {
		if !slices.Contains(gatewayIndexes, index) {
			file.Nodes[index].Roles, file.Nodes[index].S3Address = []config.Role{config.RoleControl, config.RoleIndex, config.RoleStorage}, ""
		}
	}
}

type fixture struct {
	*testcluster.Cluster
	t      *testing.T
	ctx    context.Context
	http   *http.Client
	client *s3.Client
	admin  *adminapi.Client
	// The proxy fails this share of requests: half before they take effect, and half afterwards.
	failurePercent   atomic.Int32
	interceptor      atomic.Pointer[interceptor]
	requestCount     atomic.Int64
	restoreCount     int
	journalDirectory string
}

// interceptor handles each request of the proxy. next forwards it to the cluster.
type interceptor func(w http.ResponseWriter, r *http.Request, next http.Handler)

func (f *fixture) setInterceptor(intercept interceptor) { f.interceptor.Store(&intercept) }

func runWithCluster(t *testing.T, test func(*fixture)) { runWithEnvironment(t, nil, test) }

func runWithEnvironment(t *testing.T, modifyEnvironment func(int, *node.Environment), test func(*fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, ctx: t.Context(), journalDirectory: t.TempDir()}
		t.Cleanup(func() { time.Sleep(time.Second) }) // An HTTP transport finishes a dial after its request has ended.
		f.Cluster = testcluster.New(t, testcluster.Options{
			NodesPerSite: 3, DrivesPerNode: 2, SiteRTT: 20 * time.Millisecond, LogLevel: slog.LevelError, ModifyConfig: limitGateways, ModifyEnvironment: modifyEnvironment,
		})
		f.http = &http.Client{Transport: &http.Transport{DialContext: f.Dial, DisableCompression: true}}
		t.Cleanup(f.http.CloseIdleConnections)
		f.client = s3.New(s3.Options{
			BaseEndpoint: new("http://" + f.Config.Nodes[stableNodeIndex].S3Address), Region: f.Config.Region, UsePathStyle: true, HTTPClient: f.http,
			Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
				return aws.Credentials{AccessKeyID: f.RootKey.AccessKey, SecretAccessKey: f.RootKey.SecretKey}, nil
			}),
		})
		f.admin = f.NewAdminClient(stableNodeIndex)
		f.startProxy()
		f.createBucket(target)
		test(f)
	})
}

// require returns a function that fails the test if err is not nil, and otherwise returns result.
func require[Result any](result Result, err error) func(*fixture) Result {
	return func(f *fixture) Result {
		f.t.Helper()
		if err != nil {
			f.t.Fatal(err)
		}
		return result
	}
}

func (f *fixture) expectError(err error, expected string) {
	f.t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		f.t.Errorf("the error is %v, expected %q", err, expected)
	}
}

func (f *fixture) startProxy() {
	listener := require(f.Network.Listen(testcluster.ClientHost, proxyAddress))(f)
	transport := &http.Transport{DisableCompression: true, DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return f.Dial(ctx, network, f.Config.Nodes[stableNodeIndex].S3Address)
	}}
	proxy := &httputil.ReverseProxy{Transport: transport, ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = "http", proxyAddress
	}}
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		f.requestCount.Add(1)
		// In virtual time, two goroutines must not wait for one body's mutex.
		body, err := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		switch intercept := f.interceptor.Load(); {
		case err == nil && intercept != nil:
			(*intercept)(w, r, proxy)
		case err == nil && rand.Int32N(100) >= f.failurePercent.Load():
			proxy.ServeHTTP(w, r)
		case err != nil || rand.IntN(2) == 0 || f.failurePercent.Load() == 100:
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			proxy.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
	})}
	go func() { _ = server.Serve(listener) }() // It returns once the server is closed.
	f.t.Cleanup(func() {
		server.Close()
		transport.CloseIdleConnections()
	})
}

func (f *fixture) createBucket(name string) {
	require(f.client.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: &name}))(f)
	f.setVersioning(name, types.BucketVersioningStatusEnabled)
}

func (f *fixture) setVersioning(bucket string, status types.BucketVersioningStatus) {
	require(f.client.PutBucketVersioning(f.ctx, &s3.PutBucketVersioningInput{Bucket: &bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status}}))(f)
}

func (f *fixture) putObject(bucket, key, content string) (versionID *string) {
	f.t.Helper()
	return require(f.client.PutObject(f.ctx, &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: strings.NewReader(content)}))(f).VersionId
}

func (f *fixture) deleteObject(bucket, key string, versionID *string) (markerID *string) {
	f.t.Helper()
	return require(f.client.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: &key, VersionId: versionID}))(f).VersionId
}

func (f *fixture) putTag(bucket, key string, versionID *string, value string) error {
	tagging := &types.Tagging{TagSet: []types.Tag{{Key: new("state"), Value: &value}}}
	_, err := f.client.PutObjectTagging(f.ctx, &s3.PutObjectTaggingInput{Bucket: &bucket, Key: &key, VersionId: versionID, Tagging: tagging})
	return err
}

func (f *fixture) addDestination(deletionDelay time.Duration, replicatesVersionDeletions bool) {
	require(adminapi.AddDestination.Call(f.ctx, f.admin, adminapi.Destination{
		Name: "backup", S3URL: "http://" + proxyAddress, AccessKey: f.RootKey.AccessKey, Secret: f.RootKey.SecretKey, Replace: true,
		DeletionDelaySeconds: new(deletionDelay.Seconds()), ReplicatesVersionDeletions: replicatesVersionDeletions,
	}))(f)
}

func buildReplication(markerStatus types.DeleteMarkerReplicationStatus) *types.ReplicationConfiguration {
	return &types.ReplicationConfiguration{Role: new("arn:aws:iam::000000000000:role/backup"), Rules: []types.ReplicationRule{{
		ID: new("all"), Priority: new(int32(1)), Status: types.ReplicationRuleStatusEnabled, Filter: &types.ReplicationRuleFilter{},
		Destination: &types.Destination{Bucket: new("arn:aws:s3:::" + target)}, DeleteMarkerReplication: &types.DeleteMarkerReplication{Status: markerStatus},
	}}}
}

func (f *fixture) putReplication(bucket string, configuration *types.ReplicationConfiguration) error {
	_, err := f.client.PutBucketReplication(f.ctx, &s3.PutBucketReplicationInput{Bucket: &bucket, ReplicationConfiguration: configuration})
	return err
}

func (f *fixture) startReplication(markerStatus types.DeleteMarkerReplicationStatus) {
	require(0, f.putReplication(source, buildReplication(markerStatus)))(f)
}

func (f *fixture) getStatus() adminapi.Status {
	return require(adminapi.GetStatus.Call(f.ctx, f.admin, adminapi.Empty{}))(f)
}

// findJob returns the zero value if no job has the kind.
func findJob(status adminapi.Status, kind string) adminapi.Job {
	for _, job := range status.Jobs {
		if job.Kind == kind {
			return job
		}
	}
	return adminapi.Job{}
}

func (f *fixture) waitForJob(kind, description string, condition func(adminapi.Job) bool) adminapi.Job {
	f.t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(time.Second) {
		status := f.getStatus()
		if job := findJob(status, kind); condition(job) {
			return job
		}
		if time.Now().After(deadline) {
			f.t.Fatalf("timeout while waiting for %s; the jobs are %+v", description, status.Jobs)
		}
	}
}

func (f *fixture) waitForRecoveryPoint() adminapi.Job {
	f.t.Helper()
	now := time.Now()
	return f.waitForJob("replication", "the recovery point", func(job adminapi.Job) bool { return job.CompleteUntil.After(now) })
}

func (f *fixture) startVerification() { f.startVerificationOf(source) }

func (f *fixture) startVerificationOf(bucket string) {
	require(adminapi.VerifyReplication.Call(f.ctx, f.admin, adminapi.BucketRequest{Bucket: bucket}))(f)
}

func (f *fixture) verify() adminapi.Job {
	f.t.Helper()
	return f.verifyBucket(source)
}

func (f *fixture) verifyBucket(bucket string) adminapi.Job {
	f.t.Helper()
	f.startVerificationOf(bucket)
	return f.waitForJob("verification", "the verification", func(job adminapi.Job) bool { return job.Finished })
}

func (f *fixture) expectFinding(id string) {
	f.t.Helper()
	if findings := f.getStatus().Findings; !slices.ContainsFunc(findings, func(finding adminapi.Finding) bool { return finding.ID == id }) {
		f.t.Errorf("the findings are %+v, expected %s", findings, id)
	}
}

// newRestoration reads and writes through the proxy.
func (f *fixture) newRestoration(bucket string) *replicator.Restoration {
	open := func(name string) *replicator.RemoteBucket {
		return replicator.NewRemoteBucket(f.http, replicator.Endpoint{
			URL: "http://" + proxyAddress, Region: f.Config.Region, AccessKey: f.RootKey.AccessKey, SecretKey: f.RootKey.SecretKey, Bucket: name,
		})
	}
	return &replicator.Restoration{Backup: open(target), Destination: open(bucket), Concurrency: 16, JournalDirectory: f.journalDirectory, OnFailure: func(key string, err error) {
		f.t.Logf("restore %q: %v", key, err)
	}}
}

func (f *fixture) restoreInto(bucket string) replicator.RestoreReport {
	f.t.Helper()
	restoration := f.newRestoration(bucket)
	require(0, restoration.Run(f.ctx))(f)
	return restoration.Report()
}

// restore returns the name of a new bucket.
func (f *fixture) restore() string {
	f.t.Helper()
	f.restoreCount++
	bucket := fmt.Sprint("restored-", f.restoreCount)
	f.createBucket(bucket)
	if report := f.restoreInto(bucket); report.Failures+report.Conflicts > 0 {
		f.t.Fatalf("the restoration reported %+v", report)
	}
	return bucket
}

const deleteMarker = "delete marker"

// readHistories returns the versions of each key, oldest first, and then its delete marker if that is current.
func (f *fixture) readHistories(bucket string, describe func(*s3.GetObjectOutput, []byte, []types.Tag) string) map[string][]string {
	f.t.Helper()
	histories := map[string][]string{}
	page := require(f.client.ListObjectVersions(f.ctx, &s3.ListObjectVersionsInput{Bucket: &bucket, EncodingType: types.EncodingTypeUrl}))(f)
	if *page.IsTruncated {
		f.t.Fatalf("bucket %s has more than one page of versions", bucket)
	}
	for _, version := range slices.Backward(page.Versions) {
		*version.Key = require(url.QueryUnescape(*version.Key))(f)
		output := require(f.client.GetObject(f.ctx, &s3.GetObjectInput{Bucket: &bucket, Key: version.Key, VersionId: version.VersionId}))(f)
		content := require(io.ReadAll(output.Body))(f)
		output.Body.Close()
		var tags []types.Tag
		if output.TagCount != nil {
			tags = require(f.client.GetObjectTagging(f.ctx, &s3.GetObjectTaggingInput{Bucket: &bucket, Key: version.Key, VersionId: version.VersionId}))(f).TagSet
		}
		histories[*version.Key] = append(histories[*version.Key], describe(output, content, tags))
	}
	for _, marker := range page.DeleteMarkers {
		*marker.Key = require(url.QueryUnescape(*marker.Key))(f)
		if *marker.IsLatest && len(histories[*marker.Key]) > 0 {
			histories[*marker.Key] = append(histories[*marker.Key], deleteMarker)
		}
	}
	return histories
}

func describeContent(_ *s3.GetObjectOutput, content []byte, _ []types.Tag) string {
	return string(content)
}

func describeVersion(output *s3.GetObjectOutput, content []byte, tags []types.Tag) string {
	description := fmt.Sprintf("%.8x %s %v", sha256.Sum256(content), *output.ETag, output.Metadata)
	for _, header := range []*string{output.ContentType, output.CacheControl, output.ContentEncoding, output.ContentDisposition, output.ContentLanguage, output.ExpiresString, output.WebsiteRedirectLocation} {
		description += "|" + aws.ToString(header)
	}
	for _, tag := range tags {
		description += "|" + *tag.Key + "=" + *tag.Value
	}
	return description
}

func (f *fixture) expectContents(bucket string, expected map[string][]string) {
	f.t.Helper()
	if actual := f.readHistories(bucket, describeContent); !reflect.DeepEqual(actual, expected) {
		f.t.Errorf("bucket %s has %q, expected %q", bucket, actual, expected)
	}
}

func (f *fixture) expectEqualToSource(bucket string) {
	f.t.Helper()
	expected, actual := f.readHistories(source, describeVersion), f.readHistories(bucket, describeVersion)
	for key := range expected {
		if !slices.Equal(actual[key], expected[key]) {
			f.t.Errorf("key %q of bucket %s has %q, expected %q", key, bucket, actual[key], expected[key])
		}
	}
	if len(actual) != len(expected) {
		f.t.Errorf("bucket %s has %d keys, expected %d", bucket, len(actual), len(expected))
	}
}

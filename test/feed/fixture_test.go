// Package feed_test checks change feeds and notifications through the S3 API of a cluster in virtual time.
package feed_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/notification"
	"github.com/tristore/tristore/internal/s3/feedclient"
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/internal/testcluster"
)

const (
	bucketName       = testcluster.Bucket
	enableVersioning = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
)

type fixture struct {
	*testcluster.Cluster
	t         *testing.T
	http      *http.Client
	signer    *sigv4.Signer
	endpoints []string
}

func runWithCluster(t *testing.T, options testcluster.Options, test func(t *testing.T, f *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options.DrivesPerNode, options.LogLevel, options.SiteRTT = max(options.DrivesPerNode, 1), slog.LevelError, 20*time.Millisecond
		f := &fixture{Cluster: testcluster.New(t, options), t: t}
		f.http = &http.Client{Transport: &http.Transport{DialContext: f.Dial, MaxIdleConnsPerHost: 16}}
		t.Cleanup(f.http.CloseIdleConnections)
		f.signer = sigv4.NewSigner(f.RootKey.AccessKey, f.RootKey.SecretKey, f.Config.Region)
		for _, node := range f.Config.Nodes {
			if node.S3Address != "" {
				f.endpoints = append(f.endpoints, "http://"+node.S3Address)
			}
		}
		test(t, f)
	})
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type response struct {
	status int // Zero after an error of the transport.
	header http.Header
	body   string
}

func (f *fixture) buildRequest(ctx context.Context, method, target, body string, headers ...string) *http.Request {
	request, err := http.NewRequestWithContext(ctx, method, f.endpoints[rand.IntN(len(f.endpoints))]+"/"+target, strings.NewReader(body))
	requireNoError(f.t, err)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	digest := sha256.Sum256([]byte(body))
	requireNoError(f.t, f.signer.Sign(request, hex.EncodeToString(digest[:]), time.Now()))
	return request
}

// send uses a random gateway. target starts with the bucket, and headers alternates names and values.
func (f *fixture) send(method, target, body string, headers ...string) response {
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
	defer cancel()
	received, err := f.http.Do(f.buildRequest(ctx, method, target, body, headers...))
	if err != nil {
		return response{body: err.Error()}
	}
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	if err != nil {
		return response{body: err.Error()}
	}
	return response{received.StatusCode, received.Header, string(content)}
}

func (f *fixture) requireSuccess(method, target, body string, headers ...string) response {
	f.t.Helper()
	received := f.send(method, target, body, headers...)
	if received.status/100 != 2 {
		f.t.Fatalf("%s %s: status %d: %s", method, target, received.status, received.body)
	}
	return received
}

func (f *fixture) requireFailure(status int, text, method, target, body string) {
	f.t.Helper()
	if received := f.send(method, target, body); received.status != status || !strings.Contains(received.body, text) {
		f.t.Fatalf("%s %s: status %d with %s, expected %d with %q", method, target, received.status, received.body, status, text)
	}
}

func (f *fixture) putKeys(keys ...string) {
	f.t.Helper()
	for _, key := range keys {
		f.requireSuccess("PUT", bucketName+"/"+key, key)
	}
}

// consumer reads a feed from a cursor.
type consumer struct {
	*fixture
	client     *feedclient.Client
	parameters url.Values
	notification.Message
	watermark time.Time
}

// startFeed returns a consumer at the end of the feed. parameters alternates names and values.
func (f *fixture) startFeed(bucket string, parameters ...string) *consumer {
	f.requireSuccess("PUT", bucket+"?feed", "")
	c := &consumer{fixture: f, parameters: url.Values{"cursor": {"newest"}}}
	for pair := range slices.Chunk(parameters, 2) {
		c.parameters.Set(pair[0], pair[1])
	}
	c.client = &feedclient.Client{HTTP: f.http, Signer: f.signer, Bucket: bucket, Endpoints: slices.Clone(f.endpoints)}
	requireNoError(f.t, c.readPage())
	c.parameters.Set("wait", "2")
	return c
}

// readPage uses a random gateway.
func (c *consumer) readPage() error {
	c.client.Endpoints = []string{c.endpoints[rand.IntN(len(c.endpoints))]}
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	page, err := c.client.Read(ctx, c.parameters)
	if err == nil {
		c.parameters.Set("cursor", page.Cursor)
		c.Records, c.Gaps = append(c.Records, page.Records...), append(c.Gaps, page.Gaps...)
		if !page.Watermark.IsZero() {
			c.watermark = page.Watermark
		}
	}
	return err
}

// readUntilNow reads until the watermark covers everything that was acknowledged before the call.
func (c *consumer) readUntilNow() {
	c.t.Helper()
	now := time.Now()
	c.WaitUntil(func() error {
		for {
			if err := c.readPage(); err != nil && !feedclient.IsTransient(err) {
				c.t.Fatal(err)
			} else if err != nil || c.watermark.After(now) {
				return err
			}
			if time.Since(now) > 5*time.Minute {
				c.t.Fatalf("the watermark is %v, expected one after %v", c.watermark, now)
			}
		}
	})
}

// requireEvents compares the events since its last call with expected, which has "NAME KEY" for each.
func (c *consumer) requireEvents(expected ...string) []notification.Record {
	c.t.Helper()
	c.readUntilNow()
	records := c.Records
	if c.Records = nil; !slices.Equal(describeRecords(records), expected) {
		c.t.Fatalf("the events are %q, expected %q", describeRecords(records), expected)
	}
	return records
}

func (c *consumer) waitForError(code string) {
	c.t.Helper()
	c.WaitUntil(func() error {
		err := c.readPage()
		if failure, isResponse := errors.AsType[*feedclient.ResponseError](err); isResponse && failure.Code == code {
			return nil
		}
		return errors.Join(err, fmt.Errorf("expected the error %s", code))
	})
}

func describeRecords(records []notification.Record) (descriptions []string) {
	for _, record := range records {
		descriptions = append(descriptions, record.EventName+" "+record.S3.Object.Key)
	}
	return descriptions
}

// receiver is a webhook that verifies signatures.
type receiver struct {
	name string
	// respond, if set, replaces the status 200. A request is recorded only with that status.
	respond atomic.Pointer[func(*http.Request, notification.Message) int]

	mutex    sync.Mutex
	received notification.Message
}

func (f *fixture) startReceiver(name string) *receiver {
	r, address := &receiver{name: name}, name+".test:80"
	controlIndex := slices.IndexFunc(f.Config.Nodes, func(member config.Node) bool { return member.HasRole(config.RoleControl) })
	added, err := adminapi.AddDestination.Call(f.t.Context(), f.NewAdminClient(controlIndex), adminapi.Destination{Name: name, WebhookURL: "http://" + address + "/events"})
	requireNoError(f.t, err)
	listener, err := f.Network.Listen(testcluster.ClientHost, address)
	requireNoError(f.t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return
		}
		var message notification.Message
		signature := notification.ComputeSignature(added.Secret, request.Header.Get(notification.TimestampHeader), body)
		if err := json.NewDecoder(bytes.NewReader(body)).Decode(&message); err != nil || signature != request.Header.Get(notification.SignatureHeader) {
			f.t.Errorf("the request has a wrong signature, or the error %v: %s", err, body)
		}
		if respond := r.respond.Load(); respond != nil {
			if status := (*respond)(request, message); status != http.StatusOK {
				writer.WriteHeader(status)
				return
			}
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.received.Records, r.received.Gaps = append(r.received.Records, message.Records...), append(r.received.Gaps, message.Gaps...)
	})}
	go func() { _ = server.Serve(listener) }() // It returns after Close.
	f.t.Cleanup(func() { server.Close() })
	return r
}

func (r *receiver) setResponse(respond func(*http.Request, notification.Message) int) {
	r.respond.Store(&respond)
}

func (r *receiver) setStatus(status int) {
	r.setResponse(func(*http.Request, notification.Message) int { return status })
}

// getReceived omits the records that were delivered before.
func (r *receiver) getReceived() notification.Message {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isSeen := map[string]bool{}
	return notification.Message{Gaps: slices.Clone(r.received.Gaps), Records: slices.DeleteFunc(slices.Clone(r.received.Records), func(record notification.Record) bool {
		identity := record.S3.Bucket.Name + "/" + record.S3.Object.Key + " " + record.S3.Object.Sequencer
		defer func() { isSeen[identity] = true }()
		return isSeen[identity]
	})}
}

// formatRule returns a QueueConfiguration. filter is the content of its S3Key.
func (r *receiver) formatRule(eventType, filter string) string {
	return fmt.Sprintf("<QueueConfiguration><Queue>arn:aws:sqs:us-east-1:000000000000:%s</Queue><Event>%s</Event><Filter><S3Key>%s</S3Key></Filter></QueueConfiguration>",
		r.name, eventType, filter)
}

func formatConfiguration(rules ...string) string {
	return "<NotificationConfiguration>" + strings.Join(rules, "") + "</NotificationConfiguration>"
}

func (f *fixture) putRules(bucket string, rules ...string) {
	f.t.Helper()
	f.requireSuccess("PUT", bucket+"?notification", formatConfiguration(rules...))
}

func (f *fixture) waitForDelivery(r *receiver, expected ...string) {
	f.t.Helper()
	f.WaitUntil(func() error {
		if actual := describeRecords(r.getReceived().Records); !slices.Equal(actual, expected) {
			return fmt.Errorf("receiver %s has %q, expected %q", r.name, actual, expected)
		}
		return nil
	})
}

func (f *fixture) waitForGap(r *receiver, reason string) {
	f.t.Helper()
	f.WaitUntil(func() error {
		if gaps := r.getReceived().Gaps; !slices.ContainsFunc(gaps, func(gap notification.Gap) bool { return gap.Reason == reason }) {
			return fmt.Errorf("receiver %s has the gaps %v, expected one with the reason %s", r.name, gaps, reason)
		}
		return nil
	})
}

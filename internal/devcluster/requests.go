package devcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/internal/timing"
)

const (
	requestTimeout     = 10 * time.Second
	concurrentRequests = 32
	pollInterval       = 50 * time.Millisecond
)

// newHTTPClient returns a client that uses no proxy and trusts the cluster's S3 certificate.
func newHTTPClient(s3 config.S3) (*http.Client, error) {
	transport, err := s3.NewHTTPTransport()
	if err != nil {
		return nil, err
	}
	return &http.Client{Transport: transport, Timeout: requestTimeout}, nil
}

// newAdminHTTPClient returns a client that presents the admin certificate to the admin listeners of cluster.
func newAdminHTTPClient(cluster *config.Cluster) (*http.Client, error) {
	credentials, err := cluster.LoadAdminCredentials()
	if err != nil {
		return nil, err
	}
	transport, err := cluster.NewAdminTransport(requestTimeout, credentials)
	return &http.Client{Transport: transport, Timeout: requestTimeout}, err
}

// waitUntilServing waits for every node, creates the bucket, and lists it through every gateway.
func (c *Cluster) waitUntilServing(ctx context.Context) error {
	var readinessChecks, listings []func() error
	for _, member := range c.Config.Nodes {
		if member.AdminAddress != "" {
			readinessChecks = append(readinessChecks, func() error { return c.CheckReady(ctx, member.Name) })
		}
	}
	endpoints := c.Describe().Endpoints
	createBucket := func() error {
		return c.sendS3Request(ctx, http.MethodPut, endpoints[0]+"/"+Bucket, http.StatusOK, http.StatusConflict)
	}
	for _, endpoint := range endpoints {
		listings = append(listings, func() error {
			return c.sendS3Request(ctx, http.MethodGet, endpoint+"/"+Bucket+"?max-keys=1", http.StatusOK)
		})
	}
	for _, steps := range [][]func() error{readinessChecks, {func() error { return c.applySettings(ctx) }}, {createBucket}, listings} {
		var running errgroup.Group
		running.SetLimit(concurrentRequests)
		for _, step := range steps {
			running.Go(func() error { return c.repeatUntilSuccess(ctx, step) })
		}
		if err := running.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// repeatUntilSuccess gives up when ctx ends or a node exits.
func (c *Cluster) repeatUntilSuccess(ctx context.Context, step func() error) error {
	for err := step(); err != nil; err = step() {
		for _, member := range c.Config.Nodes {
			if err := c.checkRunning(member.Name); err != nil {
				return err
			}
		}
		if !timing.Sleep(ctx, pollInterval) {
			return fmt.Errorf("wait for the cluster: %w; last answer: %w", ctx.Err(), err)
		}
	}
	return nil
}

// applySettings changes the settings of an existing cluster, which ignores those of its file.
func (c *Cluster) applySettings(ctx context.Context) error {
	if len(c.options.Settings) == 0 {
		return nil
	}
	_, err := adminapi.ChangeSettings.Call(ctx, c.NewAdminClient(), adminapi.Settings{Values: c.options.Settings})
	return err
}

// NewAdminClient returns a client of the control nodes' admin API with the admin certificate and the root key.
func (c *Cluster) NewAdminClient() *adminapi.Client {
	client := &adminapi.Client{HTTP: c.adminClient, AccessKey: c.RootKey.AccessKey, SecretKey: c.RootKey.SecretKey}
	for _, member := range c.Config.Nodes {
		if member.HasRole(config.RoleControl) {
			client.URLs = append(client.URLs, "https://"+member.AdminAddress)
		}
	}
	return client
}

// CheckReady returns nil if a node reports that it is ready.
func (c *Cluster) CheckReady(ctx context.Context, name string) error {
	return c.sendAdminRequest(ctx, name, http.MethodGet, node.ReadinessPath, nil)
}

// SetFaults replaces the injected faults of a node. A restart removes them.
func (c *Cluster) SetFaults(ctx context.Context, name string, faults node.Faults) error {
	body, err := json.Marshal(faults)
	if err != nil {
		return err
	}
	return c.sendAdminRequest(ctx, name, http.MethodPut, node.FaultsPath, body)
}

func (c *Cluster) sendAdminRequest(ctx context.Context, name, method, path string, body []byte) error {
	member, err := c.Config.FindNode(name)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, method, c.formatURL(member.AdminAddress)+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.SetBasicAuth(c.RootKey.AccessKey, c.RootKey.SecretKey)
	return c.sendRequest(request, http.StatusOK)
}

func (c *Cluster) sendS3Request(ctx context.Context, method, url string, expectedStatuses ...int) error {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return err
	}
	signer := sigv4.NewSigner(c.RootKey.AccessKey, c.RootKey.SecretKey, c.Config.Region)
	if err := signer.Sign(request, sigv4.UnsignedPayload, time.Now()); err != nil {
		return err
	}
	return c.sendRequest(request, expectedStatuses...)
}

func (c *Cluster) sendRequest(request *http.Request, expectedStatuses ...int) error {
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, 4096))
	if err == nil && !slices.Contains(expectedStatuses, response.StatusCode) {
		err = fmt.Errorf("%s %s: %s: %s", request.Method, request.URL, response.Status, bytes.TrimSpace(body))
	}
	return err
}

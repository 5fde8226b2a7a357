package adminapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"
)

const (
	maxErrorBytes = 64 << 10
	// LivenessPath is served by every running node.
	LivenessPath = "/healthz"
	probeTimeout = 3 * time.Second
)

// Client calls the admin API of a cluster.
type Client struct {
	HTTP *http.Client
	// URLs are the admin listeners of nodes, such as "https://host:9002". They are tried in order.
	URLs                 []string
	AccessKey, SecretKey string
}

// Call sends request to the first node that responds and has joined the cluster.
func (e Endpoint[Request, Response]) Call(ctx context.Context, client *Client, request Request) (response Response, err error) {
	var body []byte
	if e.Method != http.MethodGet {
		if body, err = json.Marshal(request); err != nil {
			return response, fmt.Errorf("encode the %s request: %w", e.Path, err)
		}
	}
	var failures []error
	for position, url := range client.URLs {
		url = strings.TrimSuffix(url, "/")
		var err error
		if position < len(client.URLs)-1 {
			err = client.probeListener(ctx, url)
		}
		if err == nil {
			err = client.checkMembership(ctx, position)
		}
		mayTryNext := true
		if err == nil {
			mayTryNext, err = client.send(ctx, e.Method, url+PathPrefix+e.Path, body, &response)
		}
		if !mayTryNext || ctx.Err() != nil {
			return response, err
		}
		if refusal, hasNoMap := errors.AsType[*noMapError](err); hasNoMap {
			refusal.url = url
		}
		failures = append(failures, err)
	}
	return response, client.summarizeFailures(ctx, failures)
}

// probeListener fails unless the node at url responds. A paused node accepts connections, and a change that
// was sent to it cannot be repeated on another node.
func (c *Client) probeListener(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	response, err := c.sendAnonymousRequest(ctx, url+LivenessPath)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

func (c *Client) sendAnonymousRequest(ctx context.Context, url string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, fmt.Errorf("build the request for %s: %w", url, err)
	}
	return c.HTTP.Do(request)
}

func (c *Client) executeRequest(ctx context.Context, method, url string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, fmt.Errorf("build the request for %s: %w", url, err)
	}
	request.SetBasicAuth(c.AccessKey, c.SecretKey)
	request.Header.Set("Content-Type", "application/json")
	return c.HTTP.Do(request)
}

// send reports mayTryNext if the request failed and certainly changed nothing.
func (c *Client) send(ctx context.Context, method, url string, body []byte, result any) (mayTryNext bool, err error) {
	response, err := c.executeRequest(ctx, method, url, body)
	if err != nil {
		networkErr, isNetworkErr := errors.AsType[*net.OpError](err)
		return method == http.MethodGet || isNetworkErr && networkErr.Op == "dial", err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		if err := json.NewDecoder(response.Body).Decode(result); err != nil {
			return false, fmt.Errorf("decode the response of %s: %w", url, err)
		}
		return false, nil
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // a partial message is still useful
	var failure ErrorResponse
	if json.Unmarshal(text, &failure) == nil && failure.Error != "" {
		return response.StatusCode == http.StatusMisdirectedRequest, errors.New(failure.Error)
	}
	err = fmt.Errorf("%s: %s: %s", url, response.Status, bytes.TrimSpace(text))
	if voterNames, hasNoMap := response.Header[WaitingVoterHeader]; hasNoMap {
		err = &noMapError{error: err, voterName: voterNames[0], isRolledBack: response.Header.Get(RolledBackHeader) != ""}
	}
	// The listener itself answers 503 while its node has no cluster map.
	return response.StatusCode == http.StatusServiceUnavailable, err
}

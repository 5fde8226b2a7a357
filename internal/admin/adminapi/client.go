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
)

const maxErrorBytes = 64 << 10

// Client calls the admin API of a cluster.
type Client struct {
	HTTP *http.Client
	// URLs are the admin listeners of nodes, such as "https://host:9002". They are tried in order.
	URLs                 []string
	AccessKey, SecretKey string
}

// Call sends request to the first node that accepts a connection and has joined the cluster.
func (e Endpoint[Request, Response]) Call(ctx context.Context, client *Client, request Request) (response Response, err error) {
	var body []byte
	if e.Method != http.MethodGet {
		if body, err = json.Marshal(request); err != nil {
			return response, fmt.Errorf("encode the %s request: %w", e.Path, err)
		}
	}
	var firstErr error
	for _, url := range client.URLs {
		mayTryNext, err := client.send(ctx, e.Method, strings.TrimSuffix(url, "/")+PathPrefix+e.Path, body, &response)
		if !mayTryNext || ctx.Err() != nil {
			return response, err
		}
		if firstErr == nil {
			firstErr = err
		}
	}
	return response, fmt.Errorf("none of %d admin listeners answered; the first: %w", len(client.URLs), firstErr)
}

// send reports mayTryNext if the request failed and certainly changed nothing.
func (c *Client) send(ctx context.Context, method, url string, body []byte, result any) (mayTryNext bool, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return false, fmt.Errorf("build the request for %s: %w", url, err)
	}
	request.SetBasicAuth(c.AccessKey, c.SecretKey)
	request.Header.Set("Content-Type", "application/json")
	response, err := c.HTTP.Do(request)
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
		return false, errors.New(failure.Error)
	}
	// The listener itself answers 503 while its node has no cluster map.
	return response.StatusCode == http.StatusServiceUnavailable, fmt.Errorf("%s: %s: %s", url, response.Status, bytes.TrimSpace(text))
}

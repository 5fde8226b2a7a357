// Package feedclient is a client of the feed operations of the S3 endpoint.
package feedclient

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/notification"
	"github.com/tristore/tristore/internal/s3/sigv4"
)

// requestTimeout exceeds the longest wait of a gateway.
const requestTimeout = time.Minute

// Client uses one endpoint until that fails, and then the next. It is not safe for concurrent use.
type Client struct {
	HTTP      *http.Client
	Signer    *sigv4.Signer
	Endpoints []string
	Bucket    string

	endpointIndex int
}

// Page is the response to a read.
type Page struct {
	notification.Message
	Cursor    string
	Watermark time.Time
}

// ResponseError is an S3 error response.
type ResponseError struct {
	Status        int
	Code, Message string
}

func (e *ResponseError) Error() string { return fmt.Sprintf("%d %s: %s", e.Status, e.Code, e.Message) }

// IsTransient reports whether a request that failed with err can succeed unchanged.
func IsTransient(err error) bool {
	response, isResponse := errors.AsType[*ResponseError](err)
	return !isResponse || response.Status >= http.StatusInternalServerError && response.Status != http.StatusNotImplemented
}

// Start starts the feed unless the bucket has one.
func (c *Client) Start(ctx context.Context) error {
	_, err := c.send(ctx, http.MethodPut, nil)
	return err
}

// Stop ends the feed.
func (c *Client) Stop(ctx context.Context) error {
	_, err := c.send(ctx, http.MethodDelete, nil)
	return err
}

// Read returns the page that parameters select.
func (c *Client) Read(ctx context.Context, parameters url.Values) (page Page, err error) {
	body, err := c.send(ctx, http.MethodGet, parameters)
	if err == nil {
		err = json.Unmarshal(body, &page)
	}
	return page, err
}

func (c *Client) send(ctx context.Context, method string, parameters url.Values) (body []byte, err error) {
	defer func() {
		if err != nil {
			c.endpointIndex = (c.endpointIndex + 1) % len(c.Endpoints)
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	query := strings.TrimSuffix("feed&"+strings.ReplaceAll(parameters.Encode(), "+", "%20"), "&")
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.Endpoints[c.endpointIndex], "/")+"/"+url.PathEscape(c.Bucket)+"?"+query, nil)
	if err != nil {
		return nil, err
	}
	emptyDigest := sha256.Sum256(nil)
	if err := c.Signer.Sign(request, hex.EncodeToString(emptyDigest[:]), time.Now()); err != nil {
		return nil, err
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil || response.StatusCode/100 == 2 {
		return body, err
	}
	failure := &ResponseError{Status: response.StatusCode}
	_ = xml.Unmarshal(body, failure) // The response of a proxy has only its status.
	return nil, failure
}

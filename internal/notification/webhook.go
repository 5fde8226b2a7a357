package notification

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/tristore/tristore/internal/destination"
)

// The headers with which a receiver authenticates a request.
const (
	TimestampHeader = "X-Tristore-Timestamp"
	SignatureHeader = "X-Tristore-Signature"
)

// ComputeSignature returns the HMAC-SHA256 of timestamp, a dot and body, in hexadecimal digits.
func ComputeSignature(secret, timestamp string, body []byte) string {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte(timestamp + "."))
	mac.Write(body)
	return hex.EncodeToString(mac.Sum(nil))
}

type webhookSender struct {
	target destination.Destination
	client *http.Client
	now    func() time.Time
}

func (w webhookSender) send(ctx context.Context, message Message) error {
	body, err := json.Marshal(message)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.target.WebhookUrl, bytes.NewReader(body))
	if err != nil {
		return err
	}
	timestamp := strconv.FormatInt(w.now().Unix(), 10)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(TimestampHeader, timestamp)
	request.Header.Set(SignatureHeader, ComputeSignature(w.target.Secret, timestamp, body))
	response, err := w.client.Do(request)
	if urlError, isURLError := errors.AsType[*url.Error](err); isURLError {
		return fmt.Errorf("POST to the webhook: %w", urlError.Err) // The URL may contain a token.
	}
	if err != nil {
		return err
	}
	defer response.Body.Close()
	const maxDrainedBytes = 64 << 10
	_, _ = io.CopyN(io.Discard, response.Body, maxDrainedBytes) // It only keeps the connection reusable.
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the webhook answered with status %d, expected 2xx", response.StatusCode)
	}
	return nil
}

func (w webhookSender) close() { w.client.CloseIdleConnections() }

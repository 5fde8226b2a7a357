package s3

import (
	"errors"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/trace/tracepb"
)

// record updates the metrics and the trace, and logs the request: server faults and aborted responses as warnings, all others at debug level.
func (r *request) record(err error, isAborted bool, duration time.Duration) {
	r.metrics.observeRequest(r, isAborted, duration)
	if r.recorder.IsActive() {
		r.addTraceRecords(err, duration)
	}
	level := slog.LevelDebug
	isClosedByClient := errors.Is(err, errClientWrite) && !errors.Is(err, os.ErrDeadlineExceeded)
	if r.status == http.StatusInternalServerError || isAborted && !isClosedByClient {
		level = slog.LevelWarn
	}
	if r.logger.Enabled(r.ctx, level) {
		r.logger.Log(r.ctx, level, "S3 request", "request_id", r.id, "operation", r.operation.name,
			"bucket", r.bucketName, "key", r.key, "access_key", r.accessKey.GetId(), r.describeSubject(), "client", r.http.RemoteAddr, r.describeForwardedClient(),
			"status", r.status, "received_bytes", r.payload.readBytes, "sent_bytes", r.sentBytes, "duration", duration, "error", err)
	}
}

// addTraceRecords traces the request, and DeleteObjects once for each of its keys.
func (r *request) addTraceRecords(err error, duration time.Duration) {
	if r.deleteEntries == nil {
		r.recorder.Add(r.buildTraceRecord(r.key, err, duration))
	}
	for index := range r.deleteEntries {
		entry := &r.deleteEntries[index]
		record := r.buildTraceRecord(entry.key, entry.err, duration)
		record.ReceivedBytes /= int64(len(r.deleteEntries))
		record.SentBytes /= int64(len(r.deleteEntries))
		r.recorder.Add(record)
	}
}

func (r *request) buildTraceRecord(key string, err error, duration time.Duration) *tracepb.Record {
	record := &tracepb.Record{
		EndTimeNs: r.now().UnixNano(), DurationNs: int64(duration), RequestId: r.id, Operation: r.operation.name,
		Bucket: r.bucketName, Key: key, AccessKeyId: r.accessKey.GetId(), Client: r.http.RemoteAddr,
		Status: uint32(r.status), ReceivedBytes: r.payload.readBytes, SentBytes: r.sentBytes,
	}
	if err != nil {
		record.Error = err.Error()
	}
	return record
}

// logDeletion logs the deletion of key, or of the bucket if key is empty, unless err shows that it had no effect.
func (r *request) logDeletion(key string, err error, versionAttributes ...slog.Attr) {
	if outcome, hasEffect := describeOutcome(err, "deleted"); hasEffect {
		r.logChange("S3 deletion", slog.String("key", key), outcome, versionAttributes...)
	}
}

// describeOutcome returns the logged outcome of a mutation of the index. hasEffect is false if err shows that it had none.
func describeOutcome(err error, success string) (outcome string, hasEffect bool) {
	if err == nil {
		return success, true
	}
	return "unknown", translateError(err).status == http.StatusInternalServerError
}

// logConfiguration logs a change of the bucket's configuration. One that has failed may apply later.
func (r *request) logConfiguration(configuration slog.Attr, err error) {
	outcome := "applied"
	if err != nil {
		outcome = "unknown"
	}
	r.logChange("S3 bucket configuration", configuration, outcome)
}

func (r *request) logChange(message string, subject slog.Attr, outcome string, details ...slog.Attr) {
	const maxAttributeCount = 11 // A constant capacity keeps the slice on the stack.
	attributes := append(make([]slog.Attr, 0, maxAttributeCount),
		slog.String("request_id", r.id), slog.String("operation", r.operation.name), slog.String("bucket", r.bucketName), subject,
		slog.String("access_key", r.accessKey.GetId()), r.describeSubject(),
		slog.String("client", r.http.RemoteAddr), r.describeForwardedClient(), slog.String("outcome", outcome))
	r.logger.LogAttrs(r.ctx, slog.LevelInfo, message, append(attributes, details...)...)
}

// describeSubject returns an empty attribute without a session.
func (r *request) describeSubject() slog.Attr {
	if r.principal.Subject == "" {
		return slog.Attr{}
	}
	return slog.String("subject", r.principal.Subject)
}

// describeForwardedClient returns the last address in X-Forwarded-For, which the nearest proxy has added, or an empty
// attribute. A direct client can send any address, so it accompanies the peer's and never replaces it.
func (r *request) describeForwardedClient() slog.Attr {
	addresses := strings.Join(r.http.Header["X-Forwarded-For"], ",")
	if addresses == "" {
		return slog.Attr{}
	}
	address, err := netip.ParseAddr(strings.TrimSpace(addresses[strings.LastIndexByte(addresses, ',')+1:]))
	if err != nil {
		return slog.Attr{}
	}
	return slog.String("forwarded_for", address.WithZone("").String())
}

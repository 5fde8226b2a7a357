package s3

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/feed"
	"github.com/tristore/tristore/internal/notification"
	"github.com/tristore/tristore/internal/policy"
	"github.com/tristore/tristore/internal/timing"
)

const (
	maxFeedEvents = 1000
	// maxFeedWaitSeconds is below the read timeouts of SDKs and load balancers.
	maxFeedWaitSeconds = 20
	// feedPollInterval bounds the time until a waiting request notices a shutdown or a revocation.
	feedPollInterval = time.Second
)

var (
	errNoSuchFeed    = &apiError{404, "NoSuchFeed", "The bucket has no feed. Start it with PUT /BUCKET?feed."}
	errFeedInUse     = &apiError{409, "FeedInUse", "The notifications or the replication of the bucket need its feed. Remove them first."}
	errFeedReset     = &apiError{409, "FeedReset", "The feed has started again, and changes may be missing. Take the newest cursor, and then list the bucket."}
	errCursorExpired = &apiError{410, "CursorExpired", "The cursor is older than feed_retention. Take the newest cursor, and then list the bucket."}
)

// feedParameters have no parameterRule, because the URL of an object may carry parameters with such common names.
var feedParameters = []string{"cursor", "limit", "wait", "partition", "suffix", "ping"}

// feedPage is the response to GET /BUCKET?feed.
type feedPage struct {
	notification.Message
	Cursor    feed.Cursor
	Watermark string `json:",omitempty"`
}

func (r *request) putBucketFeed() error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	if err := r.enableFeed(); err != nil {
		return err
	}
	return r.writeEmpty(http.StatusOK)
}

func (r *request) enableFeed() error {
	err := r.feeds.Enable(r.ctx, r.bucket.Id)
	if r.bucket.Feed == nil {
		r.logConfiguration(slog.Bool("feed", true), err)
	}
	return err
}

func (r *request) deleteBucketFeed() error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	if err := r.feeds.Disable(r.ctx, r.bucket.Id); err != nil {
		return err
	}
	r.logConfiguration(slog.Bool("feed", false), nil)
	return r.writeEmpty(http.StatusNoContent)
}

func (r *request) getBucketFeed() error {
	limit, err := parseCount("limit", r.query.Get("limit"), maxFeedEvents)
	if err != nil {
		return err
	}
	waitSeconds, err := parseCount("wait", r.query.Get("wait"), 0)
	if err != nil {
		return err
	}
	cursor, err := r.findFeedCursor()
	if err != nil {
		return err
	}
	deadline := time.Now().Add(time.Duration(min(waitSeconds, maxFeedWaitSeconds)) * time.Second)
	for limit = min(limit, maxFeedEvents); ; {
		page, err := r.feeds.Read(r.ctx, r.bucket.Id, cursor, limit, min(time.Until(deadline), feedPollInterval))
		if errors.Is(err, feed.ErrCursorExpired) && r.query.Get("cursor") == "oldest" { // It has expired during the request.
			return r.getBucketFeed()
		}
		if err != nil {
			return err
		}
		if page.Next == cursor && limit > 0 && time.Now().Before(deadline) && !r.isStopping() {
			continue
		}
		body, err := r.encodeFeedPage(page)
		if err != nil {
			return err
		}
		if isReserved, err := r.reserveEvents(len(body), &limit); isReserved {
			return r.writeDocument(http.StatusOK, "application/json", body)
		} else if err != nil {
			return err
		}
	}
}

func (r *request) encodeFeedPage(page feed.Page) ([]byte, error) {
	if err := r.confirmAccess(); err != nil {
		return nil, err
	}
	rule := &clusterpb.NotificationRule{Events: []string{notification.AllEvents}, Prefix: r.query.Get("prefix")}
	formatter := notification.Formatter{Bucket: r.bucket, Region: r.region, Rules: []*clusterpb.NotificationRule{rule}}
	response := feedPage{Message: formatter.FormatEvents(page.Events), Cursor: page.Next}
	if !page.Watermark.IsZero() {
		response.Watermark = page.Watermark.UTC().Format(notification.TimeFormat)
	}
	return json.Marshal(response)
}

// reserveEvents reserves size bytes for encoded events, in place of the request's previous ones. While slow clients
// hold the memory, it halves limit, with which the caller reads again.
func (r *request) reserveEvents(size int, limit *int) (isReserved bool, err error) {
	r.responseMemory.Release()
	if err := r.reserveResponseFrom(r.memory.listResponses, size); err == nil || *limit <= 1 {
		return err == nil, err
	}
	*limit /= 2
	return false, nil
}

// findFeedCursor returns the position that the parameters cursor and partition select.
func (r *request) findFeedCursor() (cursor feed.Cursor, err error) {
	text, partition := r.query.Get("cursor"), r.query.Get("partition")
	var index, count int
	if partition != "" {
		_, _ = fmt.Sscanf(partition, "%d/%d", &index, &count) // The comparison below covers its error.
		if partition != fmt.Sprintf("%d/%d", index, count) || index < 0 || index >= count || count > feed.MaxPartitionCount {
			return cursor, errInvalidArgument.withMessage("partition is %.64q, expected INDEX/COUNT with 0 <= INDEX < COUNT <= %d.", partition, feed.MaxPartitionCount)
		}
	}
	switch text {
	case "oldest":
		cursor, err = r.feeds.GetOldestCursor(r.ctx, r.bucket.Id)
	case "newest":
		cursor, err = r.feeds.GetNewestCursor(r.ctx, r.bucket.Id)
	case "":
		err = errInvalidArgument.withMessage("The parameter cursor is missing, expected oldest, newest or the Cursor of a response.")
	default:
		cursor, err = feed.ParseCursor(text)
	}
	if partition != "" {
		cursor = cursor.Partition(index, count)
	}
	return cursor, err
}

// listenBucketNotification is MinIO's extension. It sends a line of JSON for each batch of new events until the client disconnects,
// or its right or its session ends.
func (r *request) listenBucketNotification() error {
	const defaultPingSeconds = 10
	pingSeconds, err := parseCount("ping", r.query.Get("ping"), defaultPingSeconds)
	if err != nil {
		return err
	}
	// Clients also ask for events that never occur here, such as reads.
	rule, hasKnownType := &clusterpb.NotificationRule{Prefix: r.query.Get("prefix"), Suffix: r.query.Get("suffix")}, false
	for _, parameter := range r.query {
		if parameter.Name == "events" && notification.IsKnownEventType(parameter.Value) {
			rule.Events, hasKnownType = append(rule.Events, parameter.Value), true
		}
	}
	if !hasKnownType {
		return newEventTypeError(r.query.Get("events"))
	}
	if err := r.confirmOptionalRight(r.bucket.Feed != nil || r.allows(r.bucket, "", policy.PutBucketNotification)); err != nil {
		return err
	}
	if r.allows(r.bucket, "", policy.PutBucketNotification) { // A feed outlasts its listener, and keeps the names of deleted keys.
		if err := r.enableFeed(); err != nil {
			return err
		}
	}
	cursor, err := r.feeds.GetNewestCursor(r.ctx, r.bucket.Id)
	if err != nil {
		return err
	}
	formatter := &notification.Formatter{Bucket: r.bucket, Region: r.region, Rules: []*clusterpb.NotificationRule{rule}, UsesListenFormat: true}
	r.setHeader("Content-Type", "text/event-stream")
	r.setHeader("Transfer-Encoding", "chunked")
	r.setHeader("X-Accel-Buffering", "no")
	r.writeStatus(http.StatusOK)
	return r.streamEvents(formatter, cursor, time.Duration(min(pingSeconds, defaultPingSeconds))*time.Second)
}

// streamEvents starts with an empty message, and sends another after each pingInterval without events. That detects a disconnected client.
func (r *request) streamEvents(formatter *notification.Formatter, cursor feed.Cursor, pingInterval time.Duration) error {
	var line []byte // Of the events before cursor that are not sent yet.
	limit := maxFeedEvents
	for lastSendTime := (time.Time{}); !r.isStopping(); {
		if line != nil || time.Since(lastSendTime) >= pingInterval {
			if line == nil {
				line = encodeLine(notification.Message{})
			}
			if _, err := r.writeBody(line); err != nil {
				return err
			}
			r.responseMemory.Release()
			line, lastSendTime = nil, time.Now()
		}
		batch, err := notification.ReadBatch(r.ctx, r.feeds, formatter.Bucket.Id, cursor, limit, feedPollInterval, func() *notification.Formatter { return formatter })
		if err = cmp.Or(r.confirmAccess(), err); err == nil && !batch.IsEmpty() {
			var isReserved bool
			line = encodeLine(batch.Message)
			if isReserved, err = r.reserveEvents(len(line), &limit); isReserved {
				limit = min(2*limit, maxFeedEvents)
			} else {
				line, batch.Next = nil, cursor
			}
		}
		// After a failure of the cluster, a new connection would miss the events of the outage.
		if err == nil {
			cursor = batch.Next
		} else if translateError(err).status < http.StatusInternalServerError || !timing.Sleep(r.ctx, feedPollInterval) {
			return err
		}
		if r.claims != nil && r.now().UnixMilli() >= r.claims.ExpiresMs {
			break
		}
	}
	return nil
}

func encodeLine(message notification.Message) []byte {
	line, _ := json.Marshal(message) // It cannot fail for this type.
	return append(line, '\n')
}

// Package notification presents the events of a feed in S3's format, and delivers them to destinations.
//
// Each destination of a bucket has a job with its own cursor, which advances only after the destination has accepted
// the events. Delivery is therefore at least once and in order per key, and a destination delays only itself.
package notification

import (
	"fmt"
	"net/url"
	"strings"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/feed"
	"github.com/tristore/tristore/internal/keyspan"
	"github.com/tristore/tristore/internal/object"
)

// TimeFormat is that of Record.EventTime.
const TimeFormat = "2006-01-02T15:04:05.000Z"

// Message is the body of a notification.
type Message struct {
	Records []Record
	// Gaps follow Records.
	Gaps []Gap `json:",omitempty"`
}

// IsEmpty reports whether m has nothing for a receiver.
func (m *Message) IsEmpty() bool { return len(m.Records)+len(m.Gaps) == 0 }

// Record is an event in the structure of Amazon S3's version 2.1, without the client's identity.
type Record struct {
	EventVersion string `json:"eventVersion"`
	EventSource  string `json:"eventSource"`
	Region       string `json:"awsRegion"`
	EventTime    string `json:"eventTime"`
	EventName    string `json:"eventName"`
	// The next three have empty values. Libraries that validate the structure require them.
	UserIdentity      Identity `json:"userIdentity"`
	RequestParameters struct {
		SourceIPAddress string `json:"sourceIPAddress"`
	} `json:"requestParameters"`
	ResponseElements struct {
		RequestID string `json:"x-amz-request-id"`
		HostID    string `json:"x-amz-id-2"`
	} `json:"responseElements"`
	S3 struct {
		SchemaVersion   string `json:"s3SchemaVersion"`
		ConfigurationID string `json:"configurationId"`
		Bucket          Bucket `json:"bucket"`
		Object          Object `json:"object"`
	} `json:"s3"`
}

// Identity names an owner.
type Identity struct {
	PrincipalID string `json:"principalId"`
}

// Bucket is the bucket of a Record.
type Bucket struct {
	Name  string   `json:"name"`
	Owner Identity `json:"ownerIdentity"`
	ARN   string   `json:"arn"`
}

// Object is the version of a Record.
type Object struct {
	Key       string `json:"key"`
	Size      int64  `json:"size"`
	ETag      string `json:"eTag,omitempty"`
	VersionID string `json:"versionId,omitempty"`
	Sequencer string `json:"sequencer"`
	IsCurrent bool   `json:"isCurrent"`
}

// The reasons of a Gap.
const (
	ReasonOutboxFull    = "OutboxFull"
	ReasonCursorExpired = "CursorExpired"
	ReasonFeedReset     = "FeedReset"
)

// Gap states that earlier changes of the keys from StartKey to EndKey may be missing. EndKey is exclusive, and empty for the end of the bucket.
type Gap struct {
	Bucket   string `json:"bucket"`
	StartKey string `json:"startKey"`
	EndKey   string `json:"endKey"`
	Reason   string `json:"reason"`
}

// Formatter builds the messages of one bucket.
type Formatter struct {
	Bucket *clusterpb.Bucket
	Region string
	// Rules select the events. The first one that matches names the record's configuration.
	Rules []*clusterpb.NotificationRule
	// UsesListenFormat keeps keys unencoded and gives event names their prefix, as the clients of ListenBucketNotification expect.
	UsesListenFormat bool
}

// FormatEvents returns the events that the rules select.
func (f *Formatter) FormatEvents(events []feed.Event) Message {
	message := Message{Records: []Record{}}
	bucket := Bucket{Name: f.Bucket.Name, Owner: Identity{f.Bucket.Owner}, ARN: "arn:aws:s3:::" + f.Bucket.Name}
	for i := range events {
		event := &events[i]
		if event.Kind == feed.Gap {
			f.addGaps(&message, keyspan.Span{Start: []byte(event.Key), End: []byte(event.EndKey)}, ReasonOutboxFull)
			continue
		}
		name := getEventName(event)
		rule := findRule(f.Rules, name, event.Key)
		if rule == nil {
			continue
		}
		record := Record{EventVersion: "2.1", EventSource: "aws:s3", Region: f.Region, EventTime: event.Time.UTC().Format(TimeFormat), EventName: name}
		if !f.UsesListenFormat {
			record.EventName = strings.TrimPrefix(name, "s3:")
		}
		record.S3.SchemaVersion, record.S3.ConfigurationID, record.S3.Bucket = "1.0", rule.Id, bucket
		record.S3.Object = Object{Key: f.encodeKey(event.Key), Size: event.Size, ETag: event.ETag, Sequencer: fmt.Sprintf("%016X", event.Sequence), IsCurrent: event.IsCurrent}
		if event.VersionID != object.NullVersionID {
			record.S3.Object.VersionID = event.VersionID
		}
		message.Records = append(message.Records, record)
	}
	return message
}

// FormatGap returns the message that any changes may be missing.
func (f *Formatter) FormatGap(reason string) Message {
	message := Message{Records: []Record{}}
	f.addGaps(&message, keyspan.Span{}, reason)
	return message
}

// addGaps adds the part of span under each prefix of the rules, so that it reveals no other key.
func (f *Formatter) addGaps(message *Message, span keyspan.Span, reason string) {
	isAdded := map[string]bool{}
	for _, rule := range f.Rules {
		clipped := span.Intersect(keyspan.Span{Start: []byte(rule.Prefix), End: keyspan.PrefixEnd([]byte(rule.Prefix))})
		startKey, hasStart := roundUpToUTF8(string(clipped.Start))
		endKey, _ := roundUpToUTF8(string(clipped.End))
		if !isAdded[rule.Prefix] && hasStart && clipped.Contains([]byte(startKey)) {
			message.Gaps = append(message.Gaps, Gap{f.Bucket.Name, f.encodeKey(startKey), f.encodeKey(endKey), reason})
		}
		isAdded[rule.Prefix] = true
	}
}

// encodeKey encodes key as Amazon S3 does: like the value of a form, but with its slashes.
func (f *Formatter) encodeKey(key string) string {
	if f.UsesListenFormat {
		return key
	}
	segments := strings.Split(key, "/")
	for i, segment := range segments {
		segments[i] = url.QueryEscape(segment)
	}
	return strings.Join(segments, "/")
}

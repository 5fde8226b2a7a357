package notification

import (
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/feed"
)

// AllEvents is the event type that matches every event.
const AllEvents = "s3:*"

type eventCause struct {
	kind   feed.Kind
	origin feed.Origin
}

// eventNames has an entry with feed.OriginRequest for each kind, which also stands for the origins without an entry.
var eventNames = map[eventCause]string{
	{feed.Created, feed.OriginRequest}:          "s3:ObjectCreated:Put",
	{feed.Created, feed.OriginPost}:             "s3:ObjectCreated:Post",
	{feed.Created, feed.OriginCopy}:             "s3:ObjectCreated:Copy",
	{feed.Created, feed.OriginMultipart}:        "s3:ObjectCreated:CompleteMultipartUpload",
	{feed.Created, feed.OriginUndelete}:         "s3:ObjectCreated:Undelete",
	{feed.Deleted, feed.OriginRequest}:          "s3:ObjectRemoved:Delete",
	{feed.Deleted, feed.OriginLifecycle}:        "s3:LifecycleExpiration:Delete",
	{feed.MarkerCreated, feed.OriginRequest}:    "s3:ObjectRemoved:DeleteMarkerCreated",
	{feed.MarkerCreated, feed.OriginLifecycle}:  "s3:LifecycleExpiration:DeleteMarkerCreated",
	{feed.TagsChanged, feed.OriginRequest}:      "s3:ObjectTagging:Put",
	{feed.TagsDeleted, feed.OriginRequest}:      "s3:ObjectTagging:Delete",
	{feed.RetentionChanged, feed.OriginRequest}: "s3:ObjectRetention:Put",
	{feed.LegalHoldChanged, feed.OriginRequest}: "s3:ObjectLegalHold:Put",
}

func getEventName(event *feed.Event) string {
	if name, found := eventNames[eventCause{event.Kind, event.Origin}]; found {
		return name
	}
	return eventNames[eventCause{event.Kind, feed.OriginRequest}]
}

// ListEventNames returns the names that events can have, in order.
func ListEventNames() []string { return slices.Sorted(maps.Values(eventNames)) }

// IsKnownEventType reports whether some event can match eventType, which is a name, or has * as its last component.
func IsKnownEventType(eventType string) bool {
	return slices.ContainsFunc(ListEventNames(), func(name string) bool { return matchesEventType(name, eventType) })
}

func matchesEventType(name, eventType string) bool {
	return name == eventType || strings.HasSuffix(eventType, ":*") && strings.HasPrefix(name, eventType[:len(eventType)-1])
}

// ExpandRule returns a rule for each reading of the filters of a stored rule. Amazon S3 requires their special characters
// in the encoding of a form, and other servers take them literally, so a filter matches in both readings.
func ExpandRule(rule *clusterpb.NotificationRule) (expanded []*clusterpb.NotificationRule) {
	for _, prefix := range listFilterReadings(rule.Prefix) {
		for _, suffix := range listFilterReadings(rule.Suffix) {
			reading := rule.CloneVT()
			reading.Prefix, reading.Suffix = prefix, suffix
			expanded = append(expanded, reading)
		}
	}
	return expanded
}

func listFilterReadings(filter string) []string {
	if decoded, err := url.QueryUnescape(filter); err == nil && decoded != filter {
		return []string{filter, decoded}
	}
	return []string{filter}
}

// findRule returns the first of rules that selects the event name of key, or nil.
func findRule(rules []*clusterpb.NotificationRule, name, key string) *clusterpb.NotificationRule {
	for _, rule := range rules {
		if strings.HasPrefix(key, rule.Prefix) && strings.HasSuffix(key, rule.Suffix) &&
			slices.ContainsFunc(rule.Events, func(eventType string) bool { return matchesEventType(name, eventType) }) {
			return rule
		}
	}
	return nil
}

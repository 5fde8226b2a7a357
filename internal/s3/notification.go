package s3

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/destination"
	"github.com/tristore/tristore/internal/notification"
	"github.com/tristore/tristore/internal/policy"
)

const (
	maxNotificationRules   = 100
	maxNotificationIDBytes = 255
)

// notificationTargets has the element that holds the ARN in each kind of rule. The kinds differ in nothing else.
var notificationTargets = map[string]string{"QueueConfiguration": "Queue", "TopicConfiguration": "Topic", "CloudFunctionConfiguration": "CloudFunction"}

var notificationSchema = xmlSchema{
	"NotificationConfiguration":  "QueueConfiguration* TopicConfiguration* CloudFunctionConfiguration* EventBridgeConfiguration?",
	"QueueConfiguration":         "Id? Queue Event* Filter?",
	"TopicConfiguration":         "Id? Topic Event* Filter?",
	"CloudFunctionConfiguration": "Id? CloudFunction Event* Filter?",
	"Filter":                     "S3Key?",
	"S3Key":                      "FilterRule*",
	"FilterRule":                 "Name Value",
}

func (r *request) getBucketNotification() error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	document := newXMLDocument("NotificationConfiguration", 0)
	for _, rule := range r.bucket.NotificationRules {
		document.open(rule.Element)
		document.addText("Id", rule.Id)
		document.addText(notificationTargets[rule.Element], rule.Arn)
		for _, event := range rule.Events {
			document.addText("Event", event)
		}
		if rule.Prefix != "" || rule.Suffix != "" {
			document.open("Filter")
			document.open("S3Key")
			addFilterRule(document, "prefix", rule.Prefix)
			addFilterRule(document, "suffix", rule.Suffix)
			document.close("S3Key")
			document.close("Filter")
		}
		document.close(rule.Element)
	}
	return r.writeXML(http.StatusOK, document)
}

func addFilterRule(document *xmlDocument, name, value string) {
	if value != "" {
		document.open("FilterRule")
		document.addText("Name", name)
		document.addText("Value", value)
		document.close("FilterRule")
	}
}

func (r *request) putBucketNotification() error {
	root, err := r.readXMLTree("NotificationConfiguration", notificationSchema)
	if err != nil {
		return err
	}
	rules, err := parseNotificationRules(root)
	if err != nil {
		return err
	}
	if err := r.confirmBucket(); err != nil {
		return err
	}
	for _, rule := range rules {
		for _, reading := range notification.ExpandRule(rule) {
			if err := r.checkJobActions(r.bucket, reading.Prefix, policy.ListBucket); err != nil {
				return err
			}
		}
		target, err := destination.Find(r.clusterMap, destination.ParseARN(rule.Arn), r.bucket.Owner)
		if err == nil {
			err = notification.CheckDestination(target)
		}
		if err != nil {
			return errInvalidArgument.withMessage("Rule %q: %v.", rule.Id, err)
		}
	}
	if err := r.storeNotificationRules(rules); err != nil {
		return err
	}
	return r.writeEmpty(http.StatusOK)
}

// storeNotificationRules starts the delivery to each new destination at the end of the feed. The others keep their cursors.
func (r *request) storeNotificationRules(rules []*clusterpb.NotificationRule) error {
	var startCursor string
	if len(rules) > 0 {
		if err := r.enableFeed(); err != nil {
			return err
		}
		cursor, err := r.feeds.GetNewestCursor(r.ctx, r.bucket.Id)
		if err != nil {
			return err
		}
		startCursor = cursor.String()
	}
	ctx, cancel := context.WithTimeout(r.ctx, controlTimeout)
	defer cancel()
	_, err := r.buckets.ModifyBucket(ctx, r.bucket.Id, func(bucket *clusterpb.Bucket) {
		for i, rule := range rules {
			rule.DeliveryId, rule.StartCursor = rand.Uint64(), startCursor
			for _, other := range slices.Concat(bucket.NotificationRules, rules[:i]) {
				if destination.ParseARN(other.Arn) == destination.ParseARN(rule.Arn) {
					rule.DeliveryId, rule.StartCursor = other.DeliveryId, other.StartCursor
				}
			}
		}
		bucket.NotificationRules = rules
	})
	return r.finishConfiguration(slog.Int("notification_rules", len(rules)), err)
}

func parseNotificationRules(root *xmlElement) (rules []*clusterpb.NotificationRule, err error) {
	if root.hasChild("EventBridgeConfiguration") {
		return nil, errNotImplemented.withMessage("EventBridgeConfiguration is not supported. Name a destination in a QueueConfiguration.")
	}
	if len(root.Children) > maxNotificationRules {
		return nil, errInvalidArgument.withMessage("The configuration has %d rules; the limit is %d.", len(root.Children), maxNotificationRules)
	}
	for i, element := range root.Children {
		rule, err := parseNotificationRule(element, fmt.Sprint("notification-", i+1))
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(rules, func(other *clusterpb.NotificationRule) bool { return other.Id == rule.Id }) {
			return nil, errInvalidArgument.withMessage("Several rules have the ID %q.", rule.Id)
		}
		rules = append(rules, rule)
	}
	return rules, nil
}

func parseNotificationRule(element *xmlElement, defaultID string) (*clusterpb.NotificationRule, error) {
	rule := &clusterpb.NotificationRule{Id: cmp.Or(element.getText("Id"), defaultID), Element: element.Name, Arn: element.getText(notificationTargets[element.Name])}
	if len(rule.Id) > maxNotificationIDBytes || len(rule.Arn) > maxKeyBytes {
		return nil, errInvalidArgument.withMessage("Rule %.64q has an ID of more than %d bytes, or an ARN of more than %d.", rule.Id, maxNotificationIDBytes, maxKeyBytes)
	}
	for _, event := range element.listChildren("Event") {
		if !notification.IsKnownEventType(event.Text) {
			return nil, newEventTypeError(event.Text)
		}
		if !slices.Contains(rule.Events, event.Text) {
			rule.Events = append(rule.Events, event.Text)
		}
	}
	if len(rule.Events) == 0 {
		return nil, errInvalidArgument.withMessage("Rule %q has no Event element.", rule.Id)
	}
	filters := map[string]*string{"prefix": &rule.Prefix, "suffix": &rule.Suffix}
	for _, filter := range element.findChild("Filter").findChild("S3Key").listChildren("FilterRule") {
		name, value := strings.ToLower(filter.getText("Name")), filter.getText("Value")
		if filters[name] == nil || len(value) > maxKeyBytes {
			return nil, errInvalidArgument.withMessage("Rule %q has the filter %.64q, expected at most one prefix and one suffix of at most %d bytes.", rule.Id, name, maxKeyBytes)
		}
		*filters[name] = value
		delete(filters, name)
	}
	return rule, nil
}

func newEventTypeError(eventType string) error {
	return errInvalidArgument.withMessage("The event type is %.64q, expected one of these, or one with * as its last component: %s.",
		eventType, strings.Join(notification.ListEventNames(), ", "))
}

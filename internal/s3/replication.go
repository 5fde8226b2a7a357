package s3

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/policy"
)

const bucketARNPrefix = "arn:aws:s3:::"

var (
	errNoSuchReplication = &apiError{404, "ReplicationConfigurationNotFoundError", "The bucket has no replication configuration."}
	storageClassPattern  = regexp.MustCompile(`^[A-Z_]{0,32}$`)
)

// replicationSchema declares the elements that are not supported too, so that their refusal can name the cause.
var replicationSchema = xmlSchema{
	"ReplicationConfiguration": "Role Rule*",
	"Rule": "ID? Priority? Status Prefix? Filter? Destination DeleteMarkerReplication? ExistingObjectReplication? " +
		"DeleteReplication? SourceSelectionCriteria?",
	"Filter":                    "Prefix? Tag? And?",
	"And":                       "Prefix? Tag*",
	"Tag":                       "Key Value",
	"Destination":               "Bucket StorageClass? Account? AccessControlTranslation? EncryptionConfiguration? ReplicationTime? Metrics?",
	"DeleteMarkerReplication":   "Status?",
	"ExistingObjectReplication": "Status",
	"DeleteReplication":         "Status",
	"SourceSelectionCriteria":   "SseKmsEncryptedObjects? ReplicaModifications?",
	"SseKmsEncryptedObjects":    "Status",
	"ReplicaModifications":      "Status",
	"AccessControlTranslation":  "Owner",
	"EncryptionConfiguration":   "ReplicaKmsKeyID?",
	"ReplicationTime":           "Status Time?",
	"Metrics":                   "Status EventThreshold?",
	"Time":                      "Minutes?",
	"EventThreshold":            "Minutes?",
}

func (r *request) putBucketReplication() error {
	root, err := r.readXMLTree("ReplicationConfiguration", replicationSchema)
	if err != nil {
		return err
	}
	replication, err := parseReplication(root)
	if err != nil {
		return err
	}
	if err := r.confirmBucket(); err != nil {
		return err
	}
	for _, rule := range replication.Rules {
		if err := r.checkJobActions(r.bucket, rule.Filter.Prefix, append([]policy.Action{policy.ListBucket, policy.ListBucketVersions}, policy.ReplicatedReads...)...); err != nil {
			return err
		}
	}
	if err := r.replicator.Configure(r.ctx, r.bucket, replication); err != nil {
		return err
	}
	if err := r.finishConfiguration(slog.Any("replication", replication), nil); err != nil {
		return err
	}
	return r.writeEmpty(http.StatusOK)
}

func (r *request) deleteBucketReplication() error {
	return r.modifyBucket(http.StatusNoContent, slog.String("replication", ""), func(bucket *clusterpb.Bucket) { bucket.Replication = nil })
}

// modifyBucket changes a part of the bucket's configuration that the index ranges do not enforce.
func (r *request) modifyBucket(status int, description slog.Attr, modify func(*clusterpb.Bucket)) error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, controlTimeout)
	defer cancel()
	_, err := r.buckets.ModifyBucket(ctx, r.bucket.Id, modify)
	if err := r.finishConfiguration(description, err); err != nil {
		return err
	}
	return r.writeEmpty(status)
}

func parseBucketARN(arn string) (string, error) {
	name, hasPrefix := strings.CutPrefix(strings.TrimSpace(arn), bucketARNPrefix)
	if !hasPrefix || !isValidBucketName(name) {
		return "", errInvalidArgument.withMessage("The destination's Bucket is %.128q, expected %s and a bucket name.", arn, bucketARNPrefix)
	}
	return name, nil
}

func parseReplication(root *xmlElement) (*clusterpb.Replication, error) {
	elements := root.listChildren("Rule")
	if len(elements) == 0 {
		return nil, errMalformedXML.withMessage("The configuration has no Rule element.")
	}
	replication := &clusterpb.Replication{Role: strings.TrimSpace(root.getText("Role"))}
	isUsedID := map[string]bool{}
	for index, element := range elements {
		rule, err := parseReplicationRule(element, fmt.Sprint("rule-", index+1))
		if err != nil {
			return nil, err
		}
		if rule.TargetBucket, err = parseBucketARN(element.findChild("Destination").getText("Bucket")); err != nil {
			return nil, err
		}
		if replication.TargetBucket = cmp.Or(replication.TargetBucket, rule.TargetBucket); replication.TargetBucket != rule.TargetBucket {
			return nil, errNotImplemented.withMessage("The rules name the buckets %s and %s; all must have the same destination.", replication.TargetBucket, rule.TargetBucket)
		}
		if isUsedID[rule.Filter.Id] {
			return nil, errInvalidArgument.withMessage("The rule ID %q is repeated.", rule.Filter.Id)
		}
		isUsedID[rule.Filter.Id] = true
		replication.Rules = append(replication.Rules, rule)
	}
	return replication, nil
}

// parseStatus returns nil if element, which may be nil, has no Status.
func (p *ruleParser) parseStatus(element *xmlElement) *bool {
	if !element.hasChild("Status") {
		return nil
	}
	status := element.getText("Status")
	if status != "Enabled" && status != "Disabled" {
		p.recordError(errMalformedXML.withMessage("The Status of %s is %.64q, expected Enabled or Disabled.", element.Name, status))
	}
	return new(status == "Enabled")
}

func parseReplicationRule(element *xmlElement, defaultID string) (*clusterpb.ReplicationRule, error) {
	target := element.findChild("Destination")
	filter := &clusterpb.LifecycleRule{Id: cmp.Or(element.getText("ID"), defaultID)}
	parser := ruleParser{rule: filter}
	filter.Enabled = *parser.parseStatus(element)
	if element.hasChild("Filter") || element.hasChild("Prefix") {
		parser.parseFilter(element)
	}
	rule := &clusterpb.ReplicationRule{
		Filter: filter, Priority: parser.parseInteger(element, "Priority", 0, math.MaxInt32), StorageClass: target.getText("StorageClass"),
		ReplicatesDeleteMarkers:   parser.parseStatus(element.findChild("DeleteMarkerReplication")),
		ReplicatesExistingObjects: parser.parseStatus(element.findChild("ExistingObjectReplication")),
	}
	for _, name := range []string{"Account", "AccessControlTranslation", "EncryptionConfiguration", "ReplicationTime", "Metrics", "SourceSelectionCriteria"} {
		if target.hasChild(name) || element.hasChild(name) {
			parser.recordError(errNotImplemented.withMessage("The element %s of a replication rule is not supported.", name))
		}
	}
	switch {
	case parser.err != nil:
		return nil, parser.err
	case utf8.RuneCountInString(filter.Id) > maxRuleIDLength:
		return nil, errInvalidArgument.withMessage("A rule ID has more than %d characters.", maxRuleIDLength)
	case !storageClassPattern.MatchString(rule.StorageClass):
		return nil, errInvalidStorageClass.withMessage("StorageClass is %.64q, expected a name such as STANDARD.", rule.StorageClass)
	case rule.ReplicatesExistingObjects != nil && !*rule.ReplicatesExistingObjects:
		return nil, errNotImplemented.withMessage("A rule always copies the existing objects, so ExistingObjectReplication cannot be Disabled.")
	case element.findChild("DeleteReplication").getText("Status") == "Enabled":
		return nil, errInvalidRequest.withMessage("A rule cannot replicate permanent deletions. An administrator enables that with 'tristore admin destinations add --replicate-version-deletions'.")
	case rule.GetReplicatesDeleteMarkers() && len(filter.Tags) > 0:
		return nil, errInvalidRequest.withMessage("Rule %q filters by tag, so it cannot replicate delete markers, which have no tags.", filter.Id)
	}
	return rule, nil
}

func (d *xmlDocument) addStatus(isEnabled bool) {
	if isEnabled {
		d.addText("Status", "Enabled")
	} else {
		d.addText("Status", "Disabled")
	}
}

func (d *xmlDocument) addOptionalStatus(name string, isEnabled *bool) {
	if isEnabled != nil {
		d.open(name)
		d.addStatus(*isEnabled)
		d.close(name)
	}
}

func (r *request) getBucketReplication() error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	replication := r.bucket.Replication
	if replication == nil {
		return errNoSuchReplication
	}
	document := newXMLDocument("ReplicationConfiguration", len(replication.Rules)*ruleElementBytes)
	document.addText("Role", replication.Role)
	for _, rule := range replication.Rules {
		document.open("Rule")
		document.addText("ID", rule.Filter.Id)
		if rule.Priority != nil {
			document.addInteger("Priority", int64(*rule.Priority))
		}
		document.addRuleFilter(rule.Filter)
		document.addStatus(rule.Filter.Enabled)
		document.addOptionalStatus("ExistingObjectReplication", rule.ReplicatesExistingObjects)
		document.open("Destination")
		document.addText("Bucket", bucketARNPrefix+rule.TargetBucket)
		document.addOptionalText("StorageClass", rule.StorageClass)
		document.close("Destination")
		document.addOptionalStatus("DeleteMarkerReplication", rule.ReplicatesDeleteMarkers)
		document.close("Rule")
	}
	return r.writeXML(http.StatusOK, document)
}

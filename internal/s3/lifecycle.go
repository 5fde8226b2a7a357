package s3

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/lifecycle"
	"github.com/tristore/tristore/internal/object"
)

// ruleElementBytes estimates the size of a Rule element.
const ruleElementBytes = 512

// No rule has a transition, but Terraform's provider waits until it reads back the value that it sent.
const (
	transitionSizeHeader  = "X-Amz-Transition-Default-Minimum-Object-Size"
	defaultTransitionSize = "all_storage_classes_128K"
)

func (r *request) putBucketLifecycle() error {
	var rules []*clusterpb.LifecycleRule
	var memory *flow.Reservation
	err := r.readCheckedXML(maxLifecycleBytes, func(document []byte) (err error) {
		if len(document) > flow.ConnectionBufferBytes {
			if memory, err = r.memory.lifecycleChanges.Reserve(r.ctx, len(document), true); err != nil {
				return err
			}
		}
		root, err := parseXMLTree(document, "LifecycleConfiguration", lifecycleSchema)
		if err != nil {
			return err
		}
		rules, err = parseLifecycleRules(root)
		return err
	})
	defer memory.Release()
	if err != nil {
		return err
	}
	minimumSize := r.getHeader(transitionSizeHeader)
	r.setHeader(transitionSizeHeader, cmp.Or(minimumSize, defaultTransitionSize))
	return r.configureLifecycle(http.StatusOK, slog.Any("lifecycle_rules", rules), func(bucket *clusterpb.Bucket) {
		bucket.LifecycleRules = rules
		bucket.TransitionMinimumSize = minimumSize
		for _, rule := range rules {
			if rule.ExpirationDateMs != nil {
				rule.ClockOffsetMs = r.clusterMap.Header.ClockHistory.GetOffsetMs()
			}
		}
	})
}

func (r *request) deleteBucketLifecycle() error {
	return r.configureLifecycle(http.StatusNoContent, slog.String("lifecycle_rules", "[]"), func(bucket *clusterpb.Bucket) { bucket.LifecycleRules = nil })
}

// configureLifecycle waits for the recovery extents. configureBucket does not, because a recovery adopts the protection that the ranges enforce.
func (r *request) configureLifecycle(status int, description slog.Attr, modify func(*clusterpb.Bucket)) error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	if err := r.finishConfiguration(description, r.store.ConfigureBucket(r.ctx, r.bucket.Id, modify)); err != nil {
		return err
	}
	return r.writeEmpty(status)
}

func (r *request) getBucketLifecycle() error {
	if err := r.confirmConfiguration(); err != nil {
		return err
	}
	rules := r.bucket.LifecycleRules
	if len(rules) == 0 {
		return errNoSuchLifecycle
	}
	r.setHeader(transitionSizeHeader, cmp.Or(r.bucket.TransitionMinimumSize, defaultTransitionSize))
	document := newXMLDocument("LifecycleConfiguration", len(rules)*ruleElementBytes)
	for _, rule := range rules {
		status := "Disabled"
		if rule.Enabled {
			status = "Enabled"
		}
		document.open("Rule")
		document.addText("ID", rule.Id)
		document.addRuleFilter(rule)
		document.addText("Status", status)
		document.addRuleActions(rule)
		document.close("Rule")
	}
	return r.writeXML(http.StatusOK, document)
}

func (d *xmlDocument) addRuleFilter(rule *clusterpb.LifecycleRule) {
	if !rule.HasFilterElement {
		d.addText("Prefix", rule.Prefix)
		return
	}
	d.open("Filter")
	defer d.close("Filter")
	hasPrefix := rule.Prefix != "" || rule.HasEmptyPrefixElement
	conditionCount := len(rule.Tags)
	for _, isPresent := range []bool{hasPrefix, rule.SizeGreaterThan != nil, rule.SizeLessThan != nil} {
		if isPresent {
			conditionCount++
		}
	}
	if conditionCount > 1 {
		d.open("And")
		defer d.close("And")
	}
	if hasPrefix {
		d.addText("Prefix", rule.Prefix)
	}
	d.addTags(rule.Tags)
	if rule.SizeGreaterThan != nil {
		d.addInteger("ObjectSizeGreaterThan", int64(*rule.SizeGreaterThan))
	}
	if rule.SizeLessThan != nil {
		d.addInteger("ObjectSizeLessThan", int64(*rule.SizeLessThan))
	}
}

func (d *xmlDocument) addRuleActions(rule *clusterpb.LifecycleRule) {
	if lifecycle.ExpiresCurrent(rule) || rule.ExpiresDeleteMarkers != nil {
		d.open("Expiration")
		d.addOptionalCount("Days", rule.ExpirationDays)
		if rule.ExpirationDateMs != nil {
			d.addTime("Date", time.UnixMilli(*rule.ExpirationDateMs))
		}
		if rule.ExpiresDeleteMarkers != nil {
			d.addBool("ExpiredObjectDeleteMarker", *rule.ExpiresDeleteMarkers)
		}
		d.close("Expiration")
	}
	if rule.NoncurrentDays > 0 {
		d.open("NoncurrentVersionExpiration")
		d.addOptionalCount("NoncurrentDays", rule.NoncurrentDays)
		d.addOptionalCount("NewerNoncurrentVersions", rule.NewerNoncurrentVersions)
		d.close("NoncurrentVersionExpiration")
	}
	if rule.UploadDays > 0 {
		d.open("AbortIncompleteMultipartUpload")
		d.addOptionalCount("DaysAfterInitiation", rule.UploadDays)
		d.close("AbortIncompleteMultipartUpload")
	}
}

func (d *xmlDocument) addOptionalCount(name string, count uint32) {
	if count > 0 {
		d.addInteger(name, int64(count))
	}
}

// setExpirationHeader reports when the bucket's rules will expire the current version, unless those rules are unavailable.
func (r *request) setExpirationHeader(info *object.Info) {
	subject := lifecycle.Subject{Key: r.key, HasContent: true, Size: uint64(info.Size), Tags: info.Metadata.Tags}
	rule, expiryTime := lifecycle.Rules(r.findConfiguredBucket(info).GetLifecycleRules()).FindExpiration(subject, info.Modified)
	if rule != nil && !r.query.Has("versionId") {
		r.setHeader("x-amz-expiration", fmt.Sprintf(`expiry-date="%s", rule-id="%s"`, formatHTTPDate(expiryTime), url.PathEscape(rule.Id)))
	}
}

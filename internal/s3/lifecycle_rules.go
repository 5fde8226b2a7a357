package s3

import (
	"cmp"
	"crypto/rand"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/lifecycle"
)

// lifecycleSchema is strict, because an ignored element of a filter would expire more than the client asked for.
var lifecycleSchema = xmlSchema{
	"LifecycleConfiguration": "Rule*",
	"Rule": "ID? Status Prefix? Filter? Expiration? NoncurrentVersionExpiration? AbortIncompleteMultipartUpload? " +
		"Transition* NoncurrentVersionTransition*",
	"Filter":                         "Prefix? Tag? ObjectSizeGreaterThan? ObjectSizeLessThan? And?",
	"And":                            "Prefix? Tag* ObjectSizeGreaterThan? ObjectSizeLessThan?",
	"Tag":                            "Key Value",
	"Expiration":                     "Days? Date? ExpiredObjectDeleteMarker?",
	"NoncurrentVersionExpiration":    "NoncurrentDays NewerNoncurrentVersions?",
	"AbortIncompleteMultipartUpload": "DaysAfterInitiation",
	"Transition":                     "Days? Date? StorageClass?",
	"NoncurrentVersionTransition":    "NoncurrentDays? NewerNoncurrentVersions? StorageClass?",
}

func parseLifecycleRules(root *xmlElement) ([]*clusterpb.LifecycleRule, error) {
	if len(root.Children) == 0 {
		return nil, errMalformedXML.withMessage("The configuration has no Rule element.")
	}
	if len(root.Children) > maxLifecycleRules {
		return nil, errMalformedXML.withMessage("The configuration has %d rules; the limit is %d.", len(root.Children), maxLifecycleRules)
	}
	var rules []*clusterpb.LifecycleRule
	isUsedID := map[string]bool{}
	for _, element := range root.Children {
		rule, err := parseLifecycleRule(element)
		if err != nil {
			return nil, err
		}
		if isUsedID[rule.Id] {
			return nil, errInvalidArgument.withMessage("The rule ID %q is repeated.", rule.Id)
		}
		isUsedID[rule.Id] = true
		rules = append(rules, rule)
	}
	return rules, nil
}

func parseLifecycleRule(element *xmlElement) (*clusterpb.LifecycleRule, error) {
	status := element.getText("Status")
	rule := &clusterpb.LifecycleRule{Id: cmp.Or(element.getText("ID"), rand.Text()), Enabled: status == "Enabled"}
	switch {
	case !rule.Enabled && status != "Disabled":
		return nil, errMalformedXML.withMessage("Status is %.64q, expected Enabled or Disabled.", status)
	case utf8.RuneCountInString(rule.Id) > maxRuleIDLength:
		return nil, errInvalidArgument.withMessage("A rule ID has more than %d characters.", maxRuleIDLength)
	case element.findChild("Transition") != nil || element.findChild("NoncurrentVersionTransition") != nil:
		return nil, errNotImplemented.withMessage("Transitions are not supported, because the only storage class is %s.", storageClass)
	}
	parser := ruleParser{rule: rule}
	parser.parseFilter(element)
	parser.parseActions(element)
	switch {
	case parser.err != nil:
		return nil, parser.err
	case lifecycle.FiltersContent(rule) && (rule.GetExpiresDeleteMarkers() || lifecycle.ExpiresUploads(rule)):
		return nil, errInvalidRequest.withMessage("Rule %q filters by tag or size, which delete markers and incomplete uploads do not have.", rule.Id)
	}
	return rule, nil
}

// ruleParser fills in rule, and keeps the first error.
type ruleParser struct {
	rule *clusterpb.LifecycleRule
	err  error
}

func (p *ruleParser) recordError(err error) { p.err = cmp.Or(p.err, err) }

func (p *ruleParser) parseFilter(element *xmlElement) {
	rule := p.rule
	filter := element.findChild("Filter")
	rule.HasFilterElement = filter != nil
	if rule.HasFilterElement == (element.findChild("Prefix") != nil) {
		p.recordError(errMalformedXML.withMessage("A rule requires either Filter or Prefix. An empty Filter selects every key."))
	}
	if filter != nil && len(filter.Children) > 1 {
		p.recordError(errMalformedXML.withMessage("Filter has %d conditions; more than one must be inside And.", len(filter.Children)))
	}
	conjunction := filter.findChild("And")
	if conjunction != nil && len(conjunction.Children) < 2 {
		p.recordError(errMalformedXML.withMessage("And has %d conditions, expected at least 2.", len(conjunction.Children)))
	}
	conditions := cmp.Or(conjunction, filter, element)
	rule.Prefix = conditions.getText("Prefix")
	rule.HasEmptyPrefixElement = rule.HasFilterElement && rule.Prefix == "" && conditions.hasChild("Prefix")
	tags, err := parseTagElements(conditions, maxObjectTags)
	p.recordError(err)
	rule.Tags = tags
	rule.SizeGreaterThan = p.parseInteger(conditions, "ObjectSizeGreaterThan", 0, math.MaxInt64)
	rule.SizeLessThan = p.parseInteger(conditions, "ObjectSizeLessThan", rule.GetSizeGreaterThan()+1, math.MaxInt64)
}

func (p *ruleParser) parseActions(element *xmlElement) {
	rule := p.rule
	noncurrent := element.findChild("NoncurrentVersionExpiration")
	rule.NoncurrentDays = p.parseCount(noncurrent, "NoncurrentDays")
	if count := p.parseInteger(noncurrent, "NewerNoncurrentVersions", 1, lifecycle.MaxNewerNoncurrentVersions); count != nil {
		rule.NewerNoncurrentVersions = uint32(*count)
	}
	rule.UploadDays = p.parseCount(element.findChild("AbortIncompleteMultipartUpload"), "DaysAfterInitiation")
	if expiration := element.findChild("Expiration"); expiration != nil {
		p.parseExpiration(expiration)
	} else if rule.NoncurrentDays == 0 && rule.UploadDays == 0 {
		p.recordError(errInvalidRequest.withMessage("Rule %q has no action.", rule.Id))
	}
}

func (p *ruleParser) parseExpiration(expiration *xmlElement) {
	rule := p.rule
	rule.ExpirationDays = p.parseCount(expiration, "Days")
	if element := expiration.findChild("Date"); element != nil {
		date, err := time.Parse(time.RFC3339, strings.TrimSpace(element.Text))
		if err != nil || date.Unix() < 0 || !date.Truncate(lifecycle.Day).Equal(date) {
			p.recordError(errInvalidArgument.withMessage("Date is %.64q, expected a midnight in UTC, such as 2030-01-01T00:00:00Z.", element.Text))
		}
		rule.ExpirationDateMs = new(date.UnixMilli())
	}
	actionCount := len(expiration.Children)
	if element := expiration.findChild("ExpiredObjectDeleteMarker"); element != nil {
		isSet, err := strconv.ParseBool(strings.TrimSpace(element.Text))
		p.recordError(newMalformedXMLError(err))
		rule.ExpiresDeleteMarkers = &isSet
		if !isSet && actionCount > 1 {
			actionCount--
		}
	}
	if actionCount != 1 {
		p.recordError(errMalformedXML.withMessage("Expiration requires exactly one of Days, Date and ExpiredObjectDeleteMarker."))
	}
}

// parseInteger returns the value of the child name of parent, or nil if it is absent.
func (p *ruleParser) parseInteger(parent *xmlElement, name string, minValue, maxValue uint64) *uint64 {
	element := parent.findChild(name)
	if element == nil {
		return nil
	}
	value, err := strconv.ParseUint(strings.TrimSpace(element.Text), 10, 64)
	if err != nil || value < minValue || value > maxValue {
		p.recordError(errInvalidArgument.withMessage("%s is %.64q, expected an integer from %d to %d.", name, element.Text, minValue, maxValue))
	}
	return &value
}

// parseCount returns the positive value of the child name of parent, or 0 if it is absent.
func (p *ruleParser) parseCount(parent *xmlElement, name string) uint32 {
	if value := p.parseInteger(parent, name, 1, math.MaxInt32); value != nil {
		return uint32(*value)
	}
	return 0
}

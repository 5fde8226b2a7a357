// Package lifecycle decides what the lifecycle rules of a bucket expire. It does no I/O.
//
// A scan uses the earlier cluster time of two rounds of collection, so a brief jump of the time expires nothing.
// Every index replica checks an expiry against its own rows: the rules, the version's age, and the newer versions to
// retain. A version that is overwritten, tagged or restored after a scan has read it does not expire in that scan.
//
// Each index node applies the rules to the ranges that it leads, four at a time, and expires at most 1,000 versions
// per second in each. A restart repeats only the unfinished ranges. Rules for noncurrent versions and delete markers
// examine only the keys that have some.
//
// If a change of the rules or of versioning was stored but has not reached every range, a gateway tries to complete
// it in each collection_interval. A gateway that cannot get the new rules from control omits x-amz-expiration.
package lifecycle

import (
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// Day is the unit of a rule. Every expiry time is a midnight in UTC.
const Day = 24 * time.Hour

// MaxNewerNoncurrentVersions is the largest NewerNoncurrentVersions of a rule, as in Amazon S3.
const MaxNewerNoncurrentVersions = 100

// Rules is the lifecycle configuration of a bucket.
type Rules []*clusterpb.LifecycleRule

// Subject is what the filter of a rule examines.
type Subject struct {
	Key string
	// HasContent is false for a delete marker or an upload, which no filter on tags or size matches.
	HasContent bool
	Size       uint64
	Tags       []*clusterpb.Tag
}

// FiltersContent reports whether rule has a condition on tags or size.
func FiltersContent(rule *clusterpb.LifecycleRule) bool {
	return len(rule.Tags) > 0 || rule.SizeGreaterThan != nil || rule.SizeLessThan != nil
}

func (s Subject) matchesRule(rule *clusterpb.LifecycleRule) bool {
	switch {
	case !rule.Enabled || !strings.HasPrefix(s.Key, rule.Prefix):
		return false
	case !s.HasContent:
		return !FiltersContent(rule)
	case rule.SizeGreaterThan != nil && s.Size <= *rule.SizeGreaterThan, rule.SizeLessThan != nil && s.Size >= *rule.SizeLessThan:
		return false
	}
	return !slices.ContainsFunc(rule.Tags, func(tag *clusterpb.Tag) bool { return !slices.ContainsFunc(s.Tags, tag.EqualVT) })
}

// addDays returns the first midnight that is more than dayCount days after start.
func addDays(start time.Time, dayCount uint32) time.Time {
	return start.UTC().Truncate(Day).AddDate(0, 0, int(dayCount)+1)
}

// FindExpiration returns the rule that first expires a current object, and the time, or a nil rule.
func (r Rules) FindExpiration(subject Subject, modified time.Time) (first *clusterpb.LifecycleRule, firstTime time.Time) {
	for _, rule := range r {
		if !ExpiresCurrent(rule) || !subject.matchesRule(rule) {
			continue
		}
		expiryTime := addDays(modified, rule.ExpirationDays)
		if rule.ExpirationDateMs != nil {
			expiryTime = time.UnixMilli(*rule.ExpirationDateMs)
		}
		if first == nil || expiryTime.Before(firstTime) {
			first = rule
			firstTime = expiryTime
		}
	}
	return first, firstTime
}

// ExpiresVersion reports whether a rule expires a version with content at some age, while it stays current or noncurrent.
func (r Rules) ExpiresVersion(subject Subject, isNoncurrent bool) bool {
	if isNoncurrent {
		return r.findRule(subject, func(rule *clusterpb.LifecycleRule) bool { return rule.NoncurrentDays > 0 }) != nil
	}
	return r.findRule(subject, ExpiresCurrent) != nil
}

// AbortsUploads reports whether a rule aborts the incomplete uploads of key at some age.
func (r Rules) AbortsUploads(key string) bool {
	return r.findRule(Subject{Key: key}, ExpiresUploads) != nil
}

func (r Rules) findRule(subject Subject, isDue func(*clusterpb.LifecycleRule) bool) *clusterpb.LifecycleRule {
	for _, rule := range r {
		if subject.matchesRule(rule) && isDue(rule) {
			return rule
		}
	}
	return nil
}

// computeAgeCutoff returns the time before which everything is dayCount days old, or nil if dayCount is unset.
func (e *Evaluator) computeAgeCutoff(dayCount uint32) *int64 {
	if dayCount == 0 {
		return nil
	}
	return new(e.computeAgeTime(dayCount).Truncate(Day).UnixMilli() - int64(dayCount)*Day.Milliseconds())
}

// computeAgeTime returns Now without the steps that count toward no age of dayCount days.
func (e *Evaluator) computeAgeTime(dayCount uint32) time.Time {
	// The limit avoids an overflow. It exceeds the length of any history.
	return e.ClockHistory.DiscountSteps(e.Now, time.Duration(min(dayCount, maxHistoryDays))*Day)
}

// computeDateTime returns the time with which the date of rule is compared. The signature of the request that put the rule
// has confirmed the cluster time of that moment, so no later step forward counts.
func (e *Evaluator) computeDateTime(rule *clusterpb.LifecycleRule) time.Time {
	return time.UnixMilli(min(
		e.ClockHistory.RevertSteps(e.Now, rule.ClockOffsetMs).UnixMilli(), e.ClockHistory.DiscountSteps(e.Now, dateConfirmationPeriod).UnixMilli()))
}

// ListLags returns, for each age and date of the enabled rules, how long after each midnight it expires more.
// That is the sum of the outages and steps that do not count toward it.
func (e *Evaluator) ListLags() (lags []time.Duration) {
	now := e.Now.Truncate(time.Millisecond)
	for _, rule := range e.Rules {
		if !rule.Enabled {
			continue
		}
		for _, dayCount := range []uint32{rule.ExpirationDays, rule.NoncurrentDays, rule.UploadDays} {
			if dayCount != 0 {
				lags = append(lags, now.Sub(e.computeAgeTime(dayCount).Truncate(time.Millisecond)))
			}
		}
		if rule.ExpirationDateMs != nil {
			lags = append(lags, now.Sub(e.computeDateTime(rule)))
		}
	}
	return lags
}

// hasElapsed reports whether dayCount is set, and has passed since startMs.
func (e *Evaluator) hasElapsed(dayCount uint32, startMs int64) bool {
	cutoffMs := e.computeAgeCutoff(dayCount)
	return cutoffMs != nil && startMs < *cutoffMs
}

// hasReachedDate reports whether rule has a date that has passed.
func (e *Evaluator) hasReachedDate(rule *clusterpb.LifecycleRule) bool {
	return rule.ExpirationDateMs != nil && *rule.ExpirationDateMs <= e.computeDateTime(rule).UnixMilli()
}

const (
	// dateConfirmationPeriod is how long a step of the cluster time must last before a date follows it, even in a rule that is put after the step.
	dateConfirmationPeriod = 30 * Day
	maxHistoryDays         = 36_500
)

// Evaluator applies Rules at the time Now. Each expiry that it returns has the conditions under which its rule is due,
// which the range checks again. The caller adds the configuration.
type Evaluator struct {
	Rules Rules
	Now   time.Time
	// ClockHistory has the steps of the cluster time, which count toward no rule.
	ClockHistory *clusterpb.ClockHistory

	// noncurrentNumbers has the version numbers of the key's newest noncurrent objects, without delete markers.
	// It omits the expired ones, because the range refuses an expiry whose retained version is gone.
	noncurrentNumbers []uint64
}

// EvaluateUpload returns a rule that has expired upload, or nil.
func (e *Evaluator) EvaluateUpload(upload *indexpb.ListedUpload) (*clusterpb.LifecycleRule, *indexpb.Expiry) {
	rule := e.Rules.findRule(Subject{Key: upload.Key}, func(rule *clusterpb.LifecycleRule) bool {
		return e.hasElapsed(rule.UploadDays, upload.Upload.InitiatedMs)
	})
	if rule == nil {
		return nil, nil
	}
	return rule, &indexpb.Expiry{Action: indexpb.Expiry_UPLOAD, AgeCutoffMs: e.computeAgeCutoff(rule.UploadDays)}
}

// EvaluateNext returns a rule that has expired the next version of a listing that starts at a current one, or nil.
// It does not know whether a current delete marker is the only version of its key, as its action requires.
func (e *Evaluator) EvaluateNext(listed *indexpb.ListedVersion) (*clusterpb.LifecycleRule, *indexpb.Expiry) {
	version := listed.Object
	subject := Subject{Key: listed.Key, HasContent: !version.IsDeleteMarker, Size: version.Size, Tags: version.Tags}
	if !listed.IsLatest {
		return e.evaluateNoncurrent(listed, subject)
	}
	e.noncurrentNumbers = nil
	action := indexpb.Expiry_CURRENT_VERSION
	var rule *clusterpb.LifecycleRule
	if version.IsDeleteMarker {
		action = indexpb.Expiry_DELETE_MARKER
		rule = e.Rules.findRule(subject, func(rule *clusterpb.LifecycleRule) bool {
			return rule.GetExpiresDeleteMarkers() || e.hasElapsed(rule.ExpirationDays, version.ModifiedMs)
		})
	} else {
		rule = e.Rules.findRule(subject, func(rule *clusterpb.LifecycleRule) bool {
			return e.hasElapsed(rule.ExpirationDays, version.ModifiedMs) || e.hasReachedDate(rule)
		})
	}
	if rule == nil {
		return nil, nil
	}
	return rule, &indexpb.Expiry{Action: action, AgeCutoffMs: e.computeAgeCutoff(rule.ExpirationDays)}
}

func (e *Evaluator) evaluateNoncurrent(listed *indexpb.ListedVersion, subject Subject) (*clusterpb.LifecycleRule, *indexpb.Expiry) {
	rule := e.Rules.findRule(subject, func(rule *clusterpb.LifecycleRule) bool {
		return e.hasElapsed(rule.NoncurrentDays, listed.NoncurrentSinceMs) && len(e.noncurrentNumbers) >= int(rule.NewerNoncurrentVersions)
	})
	if rule == nil || !listed.Object.Lock.AllowsDeletion(indexpb.NewRecordedReading(e.Now, e.ClockHistory), false) {
		if subject.HasContent && len(e.noncurrentNumbers) < MaxNewerNoncurrentVersions {
			e.noncurrentNumbers = append(e.noncurrentNumbers, listed.Object.VersionNumber)
		}
		return nil, nil
	}
	return rule, &indexpb.Expiry{
		Action: indexpb.Expiry_NONCURRENT_VERSION, AgeCutoffMs: e.computeAgeCutoff(rule.NoncurrentDays),
		RetainedVersionNumbers: e.noncurrentNumbers[:rule.NewerNoncurrentVersions],
	}
}

// ListPrefixes returns the fewest prefixes, in ascending order, that cover the enabled rules that isSelected accepts.
func (r Rules) ListPrefixes(isSelected func(*clusterpb.LifecycleRule) bool) []string {
	var prefixes []string
	for _, rule := range r {
		if rule.Enabled && isSelected(rule) {
			prefixes = append(prefixes, rule.Prefix)
		}
	}
	slices.Sort(prefixes)
	var covering []string
	for _, prefix := range prefixes {
		if len(covering) == 0 || !strings.HasPrefix(prefix, covering[len(covering)-1]) {
			covering = append(covering, prefix)
		}
	}
	return covering
}

// ExpiresCurrent reports whether rule can expire a current object.
func ExpiresCurrent(rule *clusterpb.LifecycleRule) bool {
	return rule.ExpirationDays > 0 || rule.ExpirationDateMs != nil
}

// ExpiresHistory reports whether rule has an action for noncurrent versions or delete markers.
func ExpiresHistory(rule *clusterpb.LifecycleRule) bool {
	return rule.NoncurrentDays > 0 || rule.GetExpiresDeleteMarkers()
}

// ExpiresUploads reports whether rule can abort an upload.
func ExpiresUploads(rule *clusterpb.LifecycleRule) bool { return rule.UploadDays > 0 }

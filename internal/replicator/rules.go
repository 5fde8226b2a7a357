package replicator

import (
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

func matchesKey(rule *clusterpb.ReplicationRule, key string) bool {
	return rule.Filter.Enabled && strings.HasPrefix(key, rule.Filter.Prefix)
}

// selectsKey reports whether a rule may match a version of key.
func (r *replication) selectsKey(key string) bool {
	return slices.ContainsFunc(r.bucket.Replication.Rules, func(rule *clusterpb.ReplicationRule) bool { return matchesKey(rule, key) })
}

// findRule returns the matching rule with the highest priority, or nil. A delete marker has no tags.
func (r *replication) findRule(key string, tags []*clusterpb.Tag) (found *clusterpb.ReplicationRule) {
	isMissing := func(required *clusterpb.Tag) bool { return !slices.ContainsFunc(tags, required.EqualVT) }
	for _, rule := range r.bucket.Replication.Rules {
		if matchesKey(rule, key) && !slices.ContainsFunc(rule.Filter.Tags, isMissing) && (found == nil || rule.GetPriority() > found.GetPriority()) {
			found = rule
		}
	}
	return found
}

func (r *replication) hasMarkerRule() bool {
	return slices.ContainsFunc(r.bucket.Replication.Rules, (*clusterpb.ReplicationRule).GetReplicatesDeleteMarkers)
}

func (r *replication) replicatesMarker(key string) bool {
	return r.findRule(key, nil).GetReplicatesDeleteMarkers()
}

// findCommonPrefix returns a prefix of every key that a rule selects.
func (r *replication) findCommonPrefix() string {
	rules := r.bucket.Replication.Rules
	prefix := rules[0].Filter.Prefix
	for _, rule := range rules {
		for !strings.HasPrefix(rule.Filter.Prefix, prefix) {
			prefix = strings.ToValidUTF8(prefix[:len(prefix)-1], "")
		}
	}
	return prefix
}

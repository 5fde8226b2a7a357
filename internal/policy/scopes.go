package policy

import (
	"strings"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// scopeRights is a set of the rights of a scope.
type scopeRights uint8

const (
	rightRead scopeRights = 1 << iota
	rightWrite
	rightPut
	rightVersions
	rightLock
	rightBypass
	rightAny = rightRead | rightWrite | rightPut | rightVersions | rightLock
)

func getScopeRights(scope *clusterpb.Scope) (rights scopeRights) {
	for index, isGranted := range []bool{scope.Read, scope.Write, scope.Put || scope.Write, scope.DeleteVersions, scope.Lock, scope.BypassGovernance} {
		if isGranted {
			rights |= 1 << index
		}
	}
	return rights
}

// CompileScopes returns the policy of an access key with scopes.
func CompileScopes(scopes []*clusterpb.Scope) *Policy {
	anyText := token{kind: tokenAnyText}
	compiled := &Policy{statements: []statement{{
		actions: selectActions(func(action Action) bool { return action == ListAllMyBuckets }), resources: []pattern{{anyText}},
	}}}
	for _, scope := range scopes {
		if strings.Contains(scope.Bucket, "/") { // It names no bucket, but its pattern would match keys.
			continue
		}
		rights, bucket := getScopeRights(scope), token{literal: scope.Bucket}
		var bucketConditions []condition
		if scope.Bucket == "" { // Every bucket of the owner.
			bucket = token{kind: tokenVariable, variable: keyBucket}
			bucketConditions = []condition{{key: keyBucketOwner, patterns: []pattern{{{kind: tokenVariable, variable: keyPrincipalOwner}}}}}
		}
		addStatement := func(resource pattern, isSelected func(Action) bool, conditions ...condition) {
			actions := selectActions(func(action Action) bool { return definitions[action].rights&rights != 0 && isSelected(action) })
			compiled.statements = append(compiled.statements, statement{actions: actions, resources: []pattern{resource}, conditions: append(conditions, bucketConditions...)})
		}
		addStatement(pattern{bucket, {literal: "/" + scope.Prefix}, anyText}, func(action Action) bool { return action.hasFlag(flagObject) })
		addStatement(pattern{bucket}, Action.IsListing, condition{key: KeyPrefix, patterns: []pattern{{{literal: scope.Prefix}, anyText}}})
		addStatement(pattern{bucket}, func(action Action) bool {
			return action.hasFlag(flagAnyPrefix) || scope.Prefix == "" && !action.hasFlag(flagObject)
		})
	}
	return compiled
}

// CompileKey returns the restriction of an access key or a role, or nil if it has none.
func CompileKey(key *clusterpb.AccessKey) (*Policy, error) {
	switch {
	case key.Role != nil:
		return Parse(KindSession, key.Policy)
	case key.Policy != "":
		return Parse(KindKey, key.Policy)
	case len(key.Scopes) > 0:
		return CompileScopes(key.Scopes), nil
	}
	return nil, nil
}

// Package policy decides whether a principal may perform an action. It parses policy documents in Amazon's format,
// compiles the scopes of access keys into the same form, and does no I/O.
//
// Invariants:
//  1. A Deny in any policy wins. The one exception is that an unrestricted key can always repair its owner's bucket policy.
//  2. The key's policy and the session's policy must each allow a request. A bucket policy never widens them.
//  3. A request to another owner's bucket also needs an Allow in that bucket's policy.
//  4. Parsing refuses whatever evaluation would ignore.
//  5. The value of a variable is matched literally.
package policy

import "slices"

// Policy is an immutable list of statements.
type Policy struct {
	statements []statement
	// hasUnversionedVariable means that the document has ${ in a pattern, and not the Version that introduced variables.
	hasUnversionedVariable bool
	// bareOwners are the principals that are neither * nor an ARN.
	bareOwners []string
}

type statement struct {
	isDeny bool
	// principals is nil outside a bucket policy.
	principals        []string
	actions           actionSet
	resources         []pattern
	excludesResources bool
	conditions        []condition
}

// Principal is the sender of a request. The zero value is anonymous.
type Principal struct {
	Owner string
	// KeyID names the access key or the role that has signed the request or issued its session.
	KeyID string
	// Subject is empty without a session.
	Subject string
	// KeyPolicy and SessionPolicy are nil if they restrict nothing.
	KeyPolicy, SessionPolicy *Policy
	// MayBypassGovernance is required for that action in addition to any policy, because only the admin certificate grants it.
	MayBypassGovernance bool
}

// Bucket is the bucket of a request. One that is yet to be created has the principal's owner.
type Bucket struct {
	Name, Owner string
	// Policy may be nil.
	Policy *Policy
	// RestrictsPublicPolicy makes a public Policy grant nothing.
	RestrictsPublicPolicy bool
}

// Request is the input of Evaluate.
type Request struct {
	Principal Principal
	Action    Action
	Bucket    Bucket
	// Key is the object's key, or the prefix of a listing.
	Key string
	// IsAnyKey asks whether Action may be allowed on some key of Bucket. Each key must then be evaluated too.
	IsAnyKey bool
	// IsEveryKey asks whether Action is allowed on every key that starts with Key. One Allow must cover them all.
	IsEveryKey bool
	// IsAllowedByDefault means that only a Deny refuses the request.
	IsAllowedByDefault bool
	// InheritsACL means that the request continues a multipart upload, whose creation has met the conditions on the ACL.
	InheritsACL bool
	Context     Context

	matchStepCount int
}

// CountMatchSteps returns the cost of the last evaluation of r.
func (r *Request) CountMatchSteps() int { return r.matchStepCount }

// Decision is the result of Evaluate.
type Decision uint8

// The decisions.
const (
	// NotAllowedByBucket means that the bucket has another owner, whose policy does not allow the request.
	NotAllowedByBucket Decision = iota
	NotAllowedByKey
	NotAllowedBySession
	ExplicitlyDenied
	// TooComplex means that the wildcards of the policies need too many steps for the request's texts.
	TooComplex
	Allowed
)

// Evaluate decides request.
func Evaluate(request *Request) Decision {
	principal, bucket, action := &request.Principal, &request.Bucket, request.Action
	isOwner := principal.Owner != "" && principal.Owner == bucket.Owner
	if isOwner && principal.KeyPolicy == nil && principal.Subject == "" && action.hasFlag(flagPolicy) {
		return Allowed
	}
	request.matchStepCount = 0
	var resource string
	if principal.KeyPolicy != nil || principal.SessionPolicy != nil || bucket.Policy != nil {
		if resource = bucket.Name; action.hasFlag(flagObject) {
			resource += "/" + request.Key
		}
	}
	isAllowedByBucket, isDeniedByBucket := bucket.Policy.evaluate(request, resource)
	isAllowedByKey, isDeniedByKey := principal.KeyPolicy.evaluate(request, resource)
	isAllowedBySession, isDeniedBySession := principal.SessionPolicy.evaluate(request, resource)
	switch {
	case !isOwner && !request.IsAllowedByDefault && (!isAllowedByBucket || action.hasFlag(flagOwnerOnly) || principal.Owner == "" && !action.hasFlag(flagAnonymous) ||
		bucket.RestrictsPublicPolicy && bucket.Policy.IsPublic()):
		return NotAllowedByBucket
	case request.matchStepCount > maxMatchSteps:
		return TooComplex
	case isDeniedByBucket || isDeniedByKey || isDeniedBySession:
		return ExplicitlyDenied
	case request.IsAllowedByDefault:
	case principal.KeyPolicy != nil && !isAllowedByKey, action == BypassGovernanceRetention && !principal.MayBypassGovernance, action == 0:
		return NotAllowedByKey
	case principal.SessionPolicy != nil && !isAllowedBySession:
		return NotAllowedBySession
	}
	return Allowed
}

// evaluate accepts a nil p.
func (p *Policy) evaluate(request *Request, resource string) (isAllowed, isDenied bool) {
	if p == nil {
		return false, false
	}
	for index := range p.statements {
		switch s := &p.statements[index]; {
		case s.isDeny && request.IsAnyKey, !s.isDeny && isAllowed, !s.matches(request, resource):
		case s.isDeny:
			return isAllowed, true
		default:
			isAllowed = true
		}
	}
	return isAllowed, false
}

func (s *statement) matches(request *Request, resource string) bool {
	if !s.actions.contains(request.Action) || s.principals != nil && !slices.ContainsFunc(s.principals, request.Principal.hasName) {
		return false
	}
	if s.matchesResources(request, resource) == s.excludesResources {
		return false
	}
	for index := range s.conditions {
		switch c := &s.conditions[index]; {
		case c.key == KeyACL && request.InheritsACL:
			if s.isDeny {
				return false
			}
		case !c.holds(request, s.isDeny):
			return false
		}
	}
	return true
}

// matchesResources compares resource with s.resources. If request has a set of keys, resource is their common prefix. The
// statement must then apply to all of them if it is an Allow for IsEveryKey, and otherwise to one.
func (s *statement) matchesResources(request *Request, resource string) bool {
	if !request.IsAnyKey && !request.IsEveryKey {
		return matchesAny(s.resources, resource, false, request)
	}
	if needsEveryKey := request.IsEveryKey && !s.isDeny; needsEveryKey == s.excludesResources {
		return matchesAny(s.resources, resource, true, request)
	}
	return slices.ContainsFunc(s.resources, func(p pattern) bool { return p.coversPrefix(resource, request) })
}

// hasName compares a name from parsePrincipals, which is never empty.
func (p *Principal) hasName(name string) bool {
	return name == "*" || name == p.Owner || name == p.KeyID && isRoleARN(name)
}

package policy

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// MaxDocumentBytes is Amazon's limit for a bucket policy.
const MaxDocumentBytes = 20 << 10

const resourcePrefix = "arn:aws:s3:::"

// Kind is what a policy is attached to.
type Kind uint8

// The kinds of policies.
const (
	// KindKey restricts an access key.
	KindKey Kind = iota
	// KindSession restricts a role or a session. Only it has the variable ${sub}.
	KindSession
	kindBucket
)

type parser struct {
	kind       Kind
	bucketName string

	hasVariable bool
	bareOwners  []string
}

// Parse compiles the policy of an access key, a role or a session. Its error is for the document's author.
func Parse(kind Kind, document string) (*Policy, error) {
	return (&parser{kind: kind}).parsePolicy(document)
}

// ParseBucketPolicy is Parse for the policy of a bucket, whose statements name principals.
func ParseBucketPolicy(bucketName, document string) (*Policy, error) {
	return (&parser{kind: kindBucket, bucketName: bucketName}).parsePolicy(document)
}

func (p *parser) parsePolicy(document string) (*Policy, error) {
	if len(document) > MaxDocumentBytes || !utf8.ValidString(document) {
		return nil, fmt.Errorf("the policy is not UTF-8, or exceeds %d bytes", MaxDocumentBytes)
	}
	root, err := decodeDocument(document)
	if err != nil {
		return nil, err
	}
	members, err := parseObject("the policy", root, "Version", "Id", "Statement")
	if err != nil {
		return nil, err
	}
	if version, hasVersion := members["Version"]; hasVersion && version != "2012-10-17" && version != "2008-10-17" {
		return nil, fmt.Errorf("the Version is %.64v, expected 2012-10-17", version)
	}
	elements := listValues(members["Statement"])
	if len(elements) == 0 || members["Statement"] == nil {
		return nil, errors.New("the policy has no Statement")
	}
	parsed := &Policy{statements: make([]statement, len(elements))}
	for index, element := range elements {
		if err := p.parseStatement(element, &parsed.statements[index]); err != nil {
			return nil, fmt.Errorf("statement %d: %w", index+1, err)
		}
	}
	parsed.hasUnversionedVariable, parsed.bareOwners = p.hasVariable && members["Version"] != "2012-10-17", p.bareOwners
	return parsed, nil
}

// CheckAmbiguity refuses a new policy that may not mean what its author expects. Parsing accepts it, because earlier
// releases have stored such policies. isOwner is called only for a bucket policy. p may be nil.
func (p *Policy) CheckAmbiguity(isOwner func(name string) bool) error {
	if p == nil {
		return nil
	}
	if p.hasUnversionedVariable {
		return errors.New(`the policy has a variable, which is literal text for Amazon S3 without "Version": "2012-10-17"; add that element`)
	}
	for _, name := range p.bareOwners {
		if !isOwner(name) {
			return fmt.Errorf("the principal %q is no owner, expected *, arn:aws:iam::OWNER:root or %s", name, FormatRoleARN("OWNER", "NAME"))
		}
	}
	return nil
}

func (p *parser) parseStatement(element any, parsed *statement) error {
	members, err := parseObject("it", element, "Sid", "Effect", "Principal", "Action", "NotAction", "Resource", "NotResource", "Condition")
	if err != nil {
		return err
	}
	if parsed.isDeny = members["Effect"] == "Deny"; !parsed.isDeny && members["Effect"] != "Allow" {
		return fmt.Errorf("the Effect is %.64v, expected Allow or Deny", members["Effect"])
	}
	principal, hasPrincipal := members["Principal"]
	switch {
	case hasPrincipal != (p.kind == kindBucket):
		return errors.New("a bucket policy requires a Principal, and no other policy has one")
	case hasPrincipal:
		if parsed.principals, err = p.parsePrincipals(principal); err != nil {
			return err
		}
	}
	if parsed.actions, err = parseActions(members); err != nil {
		return err
	}
	if element, hasCondition := members["Condition"]; hasCondition {
		if parsed.conditions, err = p.parseConditions(element); err != nil {
			return err
		}
	}
	return p.parseResources(members, parsed)
}

// parseNegatable returns the strings of the member name, or of its negation.
func parseNegatable(members map[string]any, name string) (texts []string, isNegated bool, err error) {
	if _, isNegated = members["Not"+name]; isNegated {
		if _, hasBoth := members[name]; hasBoth {
			return nil, false, fmt.Errorf("it has both %s and Not%s", name, name)
		}
		name = "Not" + name
	}
	texts, err = parseStrings(name, members[name])
	return texts, isNegated, err
}

// lowerActionNames is indexed by Action.
var lowerActionNames []string

func init() {
	for _, definition := range definitions {
		lowerActionNames = append(lowerActionNames, strings.ToLower(definition.name))
	}
}

// parseActions refuses a name that matches no action, because a misspelled Deny would deny nothing.
func parseActions(members map[string]any) (actionSet, error) {
	names, isNegated, err := parseNegatable(members, "Action")
	var named actionSet
	for _, name := range names {
		var matched actionSet
		if parsed, err := new(parser).parsePattern(strings.ToLower(name), true); err == nil && !strings.Contains(name, "$") {
			matched = selectActions(func(action Action) bool { return parsed.matches(lowerActionNames[action], false, new(Request)) })
		}
		if matched == (actionSet{}) {
			return named, fmt.Errorf("the action %.64q is not supported", name)
		}
		for index := range named {
			named[index] |= matched[index]
		}
	}
	return selectActions(func(action Action) bool { return named.contains(action) != isNegated }), err
}

func (p *parser) parseResources(members map[string]any, parsed *statement) error {
	texts, isNegated, err := parseNegatable(members, "Resource")
	if err != nil {
		return err
	}
	parsed.excludesResources = isNegated
	hasObjects, hasBuckets := isNegated, isNegated
	for _, text := range texts {
		path, isARN := strings.CutPrefix(text, resourcePrefix)
		if text != "*" && (!isARN || path == "") {
			return fmt.Errorf("the resource is %.200q, expected * or %sBUCKET[/KEY]", text, resourcePrefix)
		}
		resource, err := p.parsePattern(path, true)
		if err != nil {
			return err
		}
		if request := new(Request); p.kind == kindBucket &&
			!resource.matches(p.bucketName, false, request) && !resource.matches(p.bucketName+"/", true, request) {
			return fmt.Errorf("the resource %.200q is not in bucket %s", text, p.bucketName)
		}
		hasObjects, hasBuckets = hasObjects || strings.ContainsAny(path, "/*"), hasBuckets || !strings.Contains(path, "/")
		parsed.resources = append(parsed.resources, resource)
	}
	isApplicable := func(action Action) bool {
		isObject := action.hasFlag(flagObject)
		return parsed.actions.contains(action) && (isObject && hasObjects || !isObject && hasBuckets)
	}
	if selectActions(isApplicable) == (actionSet{}) {
		return fmt.Errorf("no action applies to a resource; objects are %[1]sBUCKET/KEY, and buckets %[1]sBUCKET", resourcePrefix)
	}
	return nil
}

// OwnerPattern matches the name of an owner or a role.
const OwnerPattern = `[A-Za-z0-9][A-Za-z0-9._@-]{0,63}`

var principalPattern = regexp.MustCompile(`^(?:(\*|` + OwnerPattern + `)|arn:aws:iam::(` + OwnerPattern + `):(?:root|role/(` + OwnerPattern + `)))$`)

// FormatRoleARN returns the ARN of a role, which is also its ID among the access keys.
func FormatRoleARN(owner, name string) string { return "arn:aws:iam::" + owner + ":role/" + name }

func isRoleARN(name string) bool { return strings.HasPrefix(name, "arn:") }

// parsePrincipals returns *, owners, and the ARNs of roles.
func (p *parser) parsePrincipals(element any) ([]string, error) {
	if element == "*" {
		return []string{"*"}, nil
	}
	members, err := parseObject("the Principal", element, "AWS")
	if err != nil {
		return nil, err
	}
	names, err := parseStrings("the Principal", members["AWS"])
	for index, name := range names {
		switch match := principalPattern.FindStringSubmatch(name); {
		case match == nil:
			return nil, fmt.Errorf("the principal is %.200q, expected *, arn:aws:iam::OWNER:root or %s", name, FormatRoleARN("OWNER", "NAME"))
		case match[2] != "" && match[3] == "":
			names[index] = match[2]
		case match[1] != "" && name != "*":
			p.bareOwners = append(p.bareOwners, name)
		}
	}
	return names, err
}

// IsPublic reports whether a statement of a bucket policy allows something to every principal, under any conditions.
func (p *Policy) IsPublic() bool {
	return p != nil && slices.ContainsFunc(p.statements, func(s statement) bool { return !s.isDeny && slices.Contains(s.principals, "*") })
}

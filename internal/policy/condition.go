package policy

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
)

// Key is a condition key.
type Key uint8

// The keys that a Context supplies.
const (
	KeySourceIP Key = iota
	KeySecureTransport
	KeyReferer
	KeyUserAgent
	KeyDelimiter
	KeyEncryption
	KeyACL
	// KeyPrefix has the value Request.Key, so a Context reports only whether it is present.
	KeyPrefix

	keySubject
	keyPrincipalOwner
	keyBucketOwner
	// keyBucket occurs only in compiled scopes.
	keyBucket
)

var keyNames = []string{
	KeySourceIP: "aws:SourceIp", KeySecureTransport: "aws:SecureTransport", KeyReferer: "aws:Referer", KeyUserAgent: "aws:UserAgent",
	KeyDelimiter: "s3:delimiter", KeyEncryption: "s3:x-amz-server-side-encryption", KeyACL: "s3:x-amz-acl",
	KeyPrefix: "s3:prefix", keySubject: "sub", keyPrincipalOwner: "aws:PrincipalAccount", keyBucketOwner: "s3:ResourceAccount",
}

// Context supplies the properties of an HTTP request.
type Context interface {
	// GetConditionValue can report an empty value as present.
	GetConditionValue(key Key) (value string, isPresent bool)
}

func (r *Request) getValue(key Key) (value string, isPresent bool) {
	switch key {
	case KeyPrefix: // A listing without a prefix has the empty one, except for the operator Null.
		return r.Key, r.Action.IsListing()
	case keySubject:
		value = r.Principal.Subject
	case keyPrincipalOwner:
		value = r.Principal.Owner
	case keyBucketOwner:
		value = r.Bucket.Owner
	case keyBucket:
		value = r.Bucket.Name
	default:
		return r.Context.GetConditionValue(key)
	}
	return value, value != ""
}

type comparison uint8

const (
	compareString comparison = iota
	compareWildcards
	compareBoolean
	compareAddress
	compareAbsence
)

type operator struct {
	comparison comparison
	isNegated  bool
}

var operators = map[string]operator{
	"StringEquals": {compareString, false}, "StringNotEquals": {compareString, true},
	"StringLike": {compareWildcards, false}, "StringNotLike": {compareWildcards, true},
	"IpAddress": {compareAddress, false}, "NotIpAddress": {compareAddress, true},
	"Bool": {compareBoolean, false}, "Null": {compareAbsence, false},
}

// condition holds if the value of key matches any of patterns or networks.
type condition struct {
	operator
	key           Key
	holdsIfAbsent bool
	patterns      []pattern
	networks      []netip.Prefix
}

func (c *condition) holds(request *Request, isDeny bool) bool {
	value, isPresent := request.getValue(c.key)
	switch {
	case c.comparison == compareAbsence:
		if isDeny && value == "" && matchesAny(c.patterns, "true", false, request) { // An empty parameter has the effect of an absent one.
			return true
		}
		if c.key == KeyPrefix && isPresent && value == "" {
			_, isPresent = request.Context.GetConditionValue(KeyPrefix)
		}
		return matchesAny(c.patterns, fmt.Sprint(!isPresent), false, request)
	case !isPresent:
		return c.holdsIfAbsent || c.isNegated
	case c.comparison == compareAddress:
		address, _ := netip.ParseAddr(value) // No network contains the zero address.
		address = address.Unmap().WithZone("")
		return slices.ContainsFunc(c.networks, func(network netip.Prefix) bool { return network.Contains(address) }) != c.isNegated
	}
	return matchesAny(c.patterns, value, false, request) != c.isNegated
}

func (p *parser) parseKey(name string) (Key, error) {
	index := slices.IndexFunc(keyNames, func(known string) bool { return strings.EqualFold(known, name) })
	switch {
	case index < 0:
		return 0, fmt.Errorf("the key %.64q is not supported; expected one of %s", name, strings.Join(keyNames, ", "))
	case Key(index) == keySubject && p.kind != KindSession:
		// The holder of a key chooses the subject of its sessions, which would then have more rights than the key.
		return 0, fmt.Errorf("%s exists only in the policy of a role or a session", name)
	}
	return Key(index), nil
}

func (p *parser) parseConditions(element any) (conditions []condition, err error) {
	blocks, isObject := element.(map[string]any)
	if !isObject {
		return nil, fmt.Errorf("the Condition is %.64v, expected an object", element)
	}
	for operatorName, block := range blocks {
		valuesByKey, isObject := block.(map[string]any)
		if !isObject || len(valuesByKey) == 0 {
			return nil, fmt.Errorf("the condition %.64q is no object with a key", operatorName)
		}
		for keyName, values := range valuesByKey {
			parsed, err := p.parseCondition(operatorName, keyName, values)
			if err != nil {
				return nil, fmt.Errorf("condition %.64s: %w", operatorName, err)
			}
			conditions = append(conditions, parsed)
		}
	}
	return conditions, nil
}

func (p *parser) parseCondition(operatorName, keyName string, element any) (parsed condition, err error) {
	var isKnown bool
	operatorName, parsed.holdsIfAbsent = strings.CutSuffix(operatorName, "IfExists")
	if parsed.operator, isKnown = operators[operatorName]; !isKnown || parsed.holdsIfAbsent && parsed.comparison == compareAbsence {
		return parsed, fmt.Errorf("the operator is not supported; expected one of %s", strings.Join(slices.Sorted(maps.Keys(operators)), ", "))
	}
	if parsed.key, err = p.parseKey(keyName); err != nil {
		return parsed, err
	}
	if parsed.comparison != compareAbsence &&
		((parsed.key == KeySourceIP) != (parsed.comparison == compareAddress) || (parsed.key == KeySecureTransport) != (parsed.comparison == compareBoolean)) {
		return parsed, fmt.Errorf("the operator does not apply to the type of %s", keyName)
	}
	values, err := parseStrings(keyName, element)
	for _, value := range values {
		if err := p.addConditionValue(&parsed, value); err != nil {
			return parsed, err
		}
	}
	return parsed, err
}

func (p *parser) addConditionValue(c *condition, value string) error {
	switch c.comparison {
	case compareAddress:
		network, err := netip.ParsePrefix(value)
		if address, addressErr := netip.ParseAddr(value); addressErr == nil {
			network, err = address.Prefix(address.BitLen())
		}
		if err != nil || network.Addr().Is4In6() {
			return fmt.Errorf("the value %.64q is no IPv4 or IPv6 address or CIDR block", value)
		}
		c.networks = append(c.networks, network)
		return nil
	case compareBoolean, compareAbsence:
		if value = strings.ToLower(value); value != "true" && value != "false" {
			return fmt.Errorf("the value is %.64q, expected true or false", value)
		}
	default:
	}
	parsed, err := p.parsePattern(value, c.comparison == compareWildcards)
	c.patterns = append(c.patterns, parsed)
	return err
}

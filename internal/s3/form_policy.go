package s3

import (
	"encoding/base64"
	"encoding/json"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/object"
)

// formPolicy is the signed policy of a POST form.
type formPolicy struct {
	expiration time.Time
	conditions []fieldCondition
	// minBytes and maxBytes are inclusive bounds on the file.
	minBytes, maxBytes int64
}

// fieldCondition requires a field, named in lower case, to equal value or to start with it.
type fieldCondition struct {
	field, value string
	isPrefix     bool
}

func parseFormPolicy(encodedPolicy string) (*formPolicy, error) {
	text, err := base64.StdEncoding.DecodeString(encodedPolicy)
	var document struct {
		Expiration time.Time
		Conditions []json.RawMessage
	}
	if err == nil {
		err = json.Unmarshal(text, &document)
	}
	if err != nil {
		return nil, errInvalidPolicy.withMessage("The policy is not base64-encoded JSON: %.200s.", err.Error())
	}
	if document.Expiration.IsZero() || len(document.Conditions) == 0 {
		return nil, errInvalidPolicy.withMessage("The policy requires expiration and conditions.")
	}
	policy := &formPolicy{expiration: document.Expiration, maxBytes: object.MaxPutSize}
	for _, condition := range document.Conditions {
		if !policy.addCondition(condition) {
			return nil, errInvalidPolicy.withMessage("The policy condition %.200s is not valid.", condition)
		}
	}
	return policy, nil
}

// addCondition accepts {"field": "value"}, ["eq" or "starts-with", "$field", "value"] and
// ["content-length-range", minimum, maximum].
func (p *formPolicy) addCondition(condition json.RawMessage) (isValid bool) {
	var equalities map[string]string
	if json.Unmarshal(condition, &equalities) == nil {
		for field, value := range equalities {
			p.conditions = append(p.conditions, fieldCondition{field: strings.ToLower(field), value: value})
		}
		return len(equalities) > 0
	}
	var operands []json.RawMessage
	var operator string
	if json.Unmarshal(condition, &operands) != nil || len(operands) != 3 || json.Unmarshal(operands[0], &operator) != nil {
		return false
	}
	switch operator = strings.ToLower(operator); operator {
	case "content-length-range":
		minBytes, maxBytes := parseJSONSize(operands[1]), parseJSONSize(operands[2])
		p.minBytes, p.maxBytes = max(p.minBytes, minBytes), min(p.maxBytes, maxBytes)
		return 0 <= minBytes && minBytes <= maxBytes
	case "eq", "starts-with":
		var variable, value string
		if json.Unmarshal(operands[1], &variable) != nil || json.Unmarshal(operands[2], &value) != nil {
			return false
		}
		field, isVariable := strings.CutPrefix(strings.ToLower(variable), "$")
		p.conditions = append(p.conditions, fieldCondition{field, value, operator == "starts-with"})
		return isVariable
	}
	return false
}

// parseJSONSize returns an integer that is written as a number or as a string, or -1.
func parseJSONSize(operand json.RawMessage) int64 {
	var number json.Number
	if json.Unmarshal(operand, &number) != nil {
		return -1
	}
	size, err := number.Int64()
	if err != nil {
		return -1
	}
	return size
}

// check requires that every condition holds, and that every field has a condition.
func (p *formPolicy) check(fields map[string]string, now time.Time) error {
	if now.After(p.expiration) {
		return errAccessDenied.withMessage("The policy expired at %s.", p.expiration.Format(time.RFC3339))
	}
	hasCondition := map[string]bool{"policy": true, "x-amz-signature": true}
	for _, condition := range p.conditions {
		if !condition.holds(fields[condition.field]) {
			return errAccessDenied.withMessage("The field %.64q does not meet its policy condition.", condition.field)
		}
		hasCondition[condition.field] = true
	}
	for field := range fields {
		if !hasCondition[field] && !strings.HasPrefix(field, "x-ignore-") {
			return errAccessDenied.withMessage("The policy has no condition for the field %.64q.", field)
		}
	}
	return nil
}

func (c fieldCondition) holds(actual string) bool {
	if !c.isPrefix {
		return actual == c.value
	}
	if c.field != "content-type" {
		return strings.HasPrefix(actual, c.value)
	}
	// Browsers use the last of several types, so "image/png, text/html" must not pass for "image/".
	for contentType := range strings.SplitSeq(actual, ",") {
		if !strings.HasPrefix(strings.TrimSpace(contentType), c.value) {
			return false
		}
	}
	return true
}

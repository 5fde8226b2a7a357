package sigv4

import (
	"fmt"
	"net/url"
	"strings"
)

// Parameter is one decoded query parameter.
type Parameter struct{ Name, Value string }

// Query is a decoded query string, in request order. The verifier and the
// request handler share one Query, so they cannot disagree about its content.
type Query []Parameter

// ParseQuery decodes rawQuery. It rejects an invalid percent escape.
func ParseQuery(rawQuery string) (Query, error) {
	if rawQuery == "" {
		return nil, nil
	}
	query := make(Query, 0, strings.Count(rawQuery, "&")+1)
	for pair := range strings.SplitSeq(rawQuery, "&") {
		if pair == "" {
			continue
		}
		rawName, rawValue, _ := strings.Cut(pair, "=")
		name, err := url.QueryUnescape(rawName)
		if err != nil {
			return nil, fmt.Errorf("decode query parameter name %q: %w", rawName, err)
		}
		value, err := url.QueryUnescape(rawValue)
		if err != nil {
			return nil, fmt.Errorf("decode query parameter %q: %w", name, err)
		}
		query = append(query, Parameter{name, value})
	}
	return query, nil
}

// Lookup returns the first value of the parameter name.
func (q Query) Lookup(name string) (value string, present bool) {
	for _, parameter := range q {
		if parameter.Name == name {
			return parameter.Value, true
		}
	}
	return "", false
}

// Get returns the first value of the parameter name, or "".
func (q Query) Get(name string) string {
	value, _ := q.Lookup(name)
	return value
}

// Has reports whether the parameter name is present.
func (q Query) Has(name string) bool {
	_, present := q.Lookup(name)
	return present
}

// IsHoistedHeader reports whether a parameter is a header that a presigner moved into the query.
// All SDKs can move x-amz-* headers; the JavaScript SDK v2 also moves three standard ones.
func IsHoistedHeader(name string) bool {
	const prefix = "x-amz-"
	return len(name) >= len(prefix) && strings.EqualFold(name[:len(prefix)], prefix) ||
		strings.EqualFold(name, "Content-Type") || strings.EqualFold(name, "Content-MD5") || strings.EqualFold(name, "Cache-Control")
}

// getHoistedHeader returns the value that the query has for the header name, or "".
func (q Query) getHoistedHeader(name string) string {
	for _, parameter := range q {
		if len(parameter.Name) == len(name) && strings.EqualFold(parameter.Name, name) && IsHoistedHeader(name) {
			return parameter.Value
		}
	}
	return ""
}

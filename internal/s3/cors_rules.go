package s3

import (
	"net/http"
	"slices"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

const maxCachedCORSBuckets = 4096

// corsRule is a CORSRule element.
type corsRule struct {
	ID             string
	AllowedOrigins []string `xml:"AllowedOrigin"`
	AllowedMethods []string `xml:"AllowedMethod"`
	AllowedHeaders []string `xml:"AllowedHeader"`
	ExposeHeaders  []string `xml:"ExposeHeader"`
	MaxAgeSeconds  *uint32
}

func parseCORSRules(document []byte) (rules []corsRule, err error) {
	err = visitXMLChildren(document, "CORSConfiguration", func(name string, decode func(any) error) error {
		if name != "CORSRule" {
			return nil
		}
		if len(rules) == maxCORSRules {
			return errMalformedXML.withMessage("The configuration has more than %d rules.", maxCORSRules)
		}
		var rule corsRule
		if err := decode(&rule); err != nil {
			return err
		}
		for _, values := range [...][]string{rule.AllowedOrigins, rule.AllowedMethods, rule.AllowedHeaders, rule.ExposeHeaders} {
			for index := range values {
				values[index] = strings.TrimSpace(values[index])
			}
		}
		rules = append(rules, rule)
		return rule.validate()
	})
	if err == nil && len(rules) == 0 {
		err = errMalformedXML.withMessage("The configuration has no CORSRule element.")
	}
	return rules, err
}

// corsSchema applies to a new configuration. parseCORSRules skips unknown elements, because earlier releases
// stored such documents.
var corsSchema = xmlSchema{
	"CORSConfiguration": "CORSRule*",
	"CORSRule":          "ID? AllowedOrigin* AllowedMethod* AllowedHeader* ExposeHeader* MaxAgeSeconds?",
}

func (c *corsRule) validate() error {
	if len(c.AllowedOrigins) == 0 || len(c.AllowedMethods) == 0 {
		return errMalformedXML.withMessage("A CORSRule requires AllowedOrigin and AllowedMethod.")
	}
	for _, method := range c.AllowedMethods {
		switch method {
		case http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete:
		default:
			return errInvalidRequest.withMessage("AllowedMethod is %.32q, expected GET, HEAD, PUT, POST or DELETE.", method)
		}
	}
	for _, pattern := range slices.Concat(c.AllowedOrigins, c.AllowedHeaders) {
		if strings.Count(pattern, "*") > 1 {
			return errInvalidRequest.withMessage("The pattern %.64q has more than one wildcard.", pattern)
		}
	}
	for _, name := range c.ExposeHeaders {
		if !httpguts.ValidHeaderFieldName(name) {
			return errInvalidRequest.withMessage("ExposeHeader %.64q is not a valid header name.", name)
		}
	}
	return nil
}

// findCORSRule returns the first rule that permits the request, or nil. requestHeaders is a comma-separated list.
func findCORSRule(rules []corsRule, origin, method, requestHeaders string) *corsRule {
	for index := range rules {
		rule := &rules[index]
		if slices.Contains(rule.AllowedMethods, method) && matchesAnyPattern(rule.AllowedOrigins, origin) && rule.allowsHeaders(requestHeaders) {
			return rule
		}
	}
	return nil
}

func (c *corsRule) allowsHeaders(requestHeaders string) bool {
	for name := range strings.SplitSeq(requestHeaders, ",") {
		if name = strings.TrimSpace(name); name != "" && !matchesAnyPattern(c.AllowedHeaders, name) {
			return false
		}
	}
	return true
}

// matchesAnyPattern ignores letter case. A pattern has at most one "*".
func matchesAnyPattern(patterns []string, text string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, suffix, hasWildcard := strings.Cut(pattern, "*")
		if !hasWildcard {
			return strings.EqualFold(pattern, text)
		}
		return len(text) >= len(prefix)+len(suffix) && hasPrefixFold(text, prefix) && strings.EqualFold(text[len(text)-len(suffix):], suffix)
	})
}

// corsCache holds the parsed rules of recently used versions of buckets.
type corsCache struct {
	mutex sync.Mutex
	rules map[corsCacheKey][]corsRule
}

type corsCacheKey struct{ bucketID, modifiedVersion uint64 }

// getRules returns no rules for a nil bucket.
func (c *corsCache) getRules(bucket *clusterpb.Bucket) []corsRule {
	if len(bucket.GetCorsXml()) == 0 {
		return nil
	}
	key := corsCacheKey{bucket.Id, bucket.ModifiedVersion}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	rules, isCached := c.rules[key]
	if !isCached {
		var err error
		if rules, err = parseCORSRules(bucket.CorsXml); err != nil {
			// PutBucketCors validated the document. One that no longer parses permits nothing.
			rules = nil
		}
		if c.rules == nil || len(c.rules) >= maxCachedCORSBuckets {
			c.rules = make(map[corsCacheKey][]corsRule)
		}
		c.rules[key] = rules
	}
	return rules
}

package sigv4

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
)

// canonicalRequestCapacity is the stack space for a canonical request; a longer one allocates.
const canonicalRequestCapacity = 1024

// AppendEscapedPath appends path with every byte percent-encoded except '/'
// and the unreserved characters of RFC 3986.
func AppendEscapedPath(output []byte, path string) []byte {
	return appendEscaped(output, path, true)
}

func appendEscaped(output []byte, text string, keepSlash bool) []byte {
	const hexDigits = "0123456789ABCDEF"
	start := 0
	for index := range len(text) {
		character := text[index]
		if character|0x20-'a' < 26 || character-'0' < 10 || character == '-' || character == '.' ||
			character == '_' || character == '~' || character == '/' && keepSlash {
			continue
		}
		output = append(output, text[start:index]...)
		output = append(output, '%', hexDigits[character>>4], hexDigits[character&15])
		start = index + 1
	}
	return append(output, text[start:]...)
}

// canonicalRequest is the input of a request signature.
type canonicalRequest struct {
	// keepsValueOrder leaves the values of a repeated parameter unsorted.
	keepsValueOrder bool

	request       *http.Request
	query         Query
	signedHeaders string
	payloadHash   string
	// escapedPath, if set, replaces the canonical encoding of the request's path.
	escapedPath string
	// foldsTabs treats a tab in a header value as a space.
	foldsTabs bool
}

func (c *canonicalRequest) appendTo(output []byte) []byte {
	output = append(append(output, c.request.Method...), '\n')
	if c.escapedPath != "" {
		output = append(output, c.escapedPath...)
	} else {
		output = AppendEscapedPath(output, cmp.Or(c.request.URL.Path, "/"))
	}
	output = appendCanonicalQuery(append(output, '\n'), c.query, c.keepsValueOrder)
	output = append(output, '\n')
	for name := range strings.SplitSeq(c.signedHeaders, ";") {
		output = append(append(output, name...), ':')
		output = append(c.appendHeaderValue(output, name), '\n')
	}
	output = append(append(output, '\n'), c.signedHeaders...)
	return append(append(output, '\n'), c.payloadHash...)
}

func appendCanonicalQuery(output []byte, query Query, keepsValueOrder bool) []byte {
	if len(query) == 0 {
		return output
	}
	escaped := make(Query, 0, 16)
	for _, parameter := range query {
		if parameter.Name != "X-Amz-Signature" {
			escaped = append(escaped, Parameter{escapeComponent(parameter.Name), escapeComponent(parameter.Value)})
		}
	}
	slices.SortStableFunc(escaped, func(left, right Parameter) int {
		if keepsValueOrder {
			return strings.Compare(left.Name, right.Name)
		}
		return cmp.Or(strings.Compare(left.Name, right.Name), strings.Compare(left.Value, right.Value))
	})
	for index, parameter := range escaped {
		if index > 0 {
			output = append(output, '&')
		}
		output = append(append(append(output, parameter.Name...), '='), parameter.Value...)
	}
	return output
}

func escapeComponent(text string) string {
	var storage [256]byte
	if escaped := appendEscaped(storage[:0], text, false); len(escaped) != len(text) {
		return string(escaped)
	}
	return text
}

// appendHeaderValue appends the canonical value of the header lowerName.
func (c *canonicalRequest) appendHeaderValue(output []byte, lowerName string) []byte {
	if lowerName == "host" {
		return append(output, cmp.Or(c.request.Host, c.request.URL.Host)...)
	}
	values := getHeaderValues(c.request.Header, lowerName)
	if values == nil {
		// The JavaScript SDK v2 signs a header whose value it puts only into the query.
		values = []string{c.query.getHoistedHeader(lowerName)}
		if lowerName == "expect" && values[0] == "" {
			// A proxy such as nginx answers this header itself, and removes it. It has one defined value, which changes no operation.
			values[0] = "100-continue"
		}
	}
	for index, value := range values {
		if index > 0 {
			output = append(output, ',')
		}
		if c.foldsTabs {
			value = strings.ReplaceAll(value, "\t", " ")
		}
		output = appendTrimmed(output, value)
	}
	return output
}

// getHeaderValues is header.Values without its allocation for a lower-case name.
func getHeaderValues(header http.Header, lowerName string) []string {
	var storage [64]byte
	name := append(storage[:0], lowerName...)
	for index, character := range name {
		if character-'a' < 26 && (index == 0 || name[index-1] == '-') {
			name[index] -= 'a' - 'A'
		}
	}
	return header[string(name)]
}

// appendTrimmed appends value without outer spaces and with each run of spaces reduced to one.
func appendTrimmed(output []byte, value string) []byte {
	value = strings.Trim(value, " \t")
	for {
		before, after, found := strings.Cut(value, "  ")
		output = append(output, before...)
		if !found {
			return output
		}
		output = append(output, ' ')
		value = strings.TrimLeft(after, " ")
	}
}

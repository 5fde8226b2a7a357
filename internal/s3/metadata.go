package s3

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replicator"
)

const (
	userMetadataPrefix = "X-Amz-Meta-"
	defaultContentType = "binary/octet-stream"
	storageClass       = "STANDARD"
)

// parseNewObject returns everything in header that is stored with a new object.
func (r *request) parseNewObject(header http.Header) (object.Metadata, error) {
	metadata, err := parseMetadata(header)
	if header[replicator.RestoredHeader] != nil && !r.clusterMap.Supports(release.ExplicitOrigins) {
		metadata.Headers = omitRestoredHeader(metadata.Headers)
	}
	if r.bucket.GetReplication() != nil && header[replicator.CopyHeader] == nil && header[replicator.RestoredHeader] == nil {
		metadata.Headers = replicator.MarkClientOrigin(metadata.Headers)
	}
	if err == nil {
		metadata.Tags, err = r.parseTaggingHeader(header)
	}
	if err == nil {
		err = r.requireTaggingRight(metadata.Tags)
	}
	if err == nil {
		metadata.Lock, err = r.parseLockHeaders(header)
	}
	return metadata, err
}

// parseMetadata selects the headers that are stored with an object. Names and values are
// validated, because those of a form or a presigned URL did not pass an HTTP parser.
func parseMetadata(header http.Header) (object.Metadata, error) {
	var metadata object.Metadata
	var userBytes, totalBytes int
	for name, values := range header {
		isUserMetadata := hasPrefixFold(name, userMetadataPrefix)
		if !isUserMetadata && !isStoredHeader(name) && name != replicator.RestoredHeader {
			continue
		}
		value := strings.Join(values, ",")
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return metadata, errInvalidArgument.withMessage("The metadata entry %.64q has a character that is not valid in an HTTP header.", name)
		}
		if name == "Content-Encoding" {
			value = removeChunkedEncoding(value)
		}
		totalBytes += len(name) + len(value)
		switch {
		case isUserMetadata:
			userBytes += len(name) - len(userMetadataPrefix) + len(value)
			metadata.Headers = append(metadata.Headers, object.Header{Name: strings.ToLower(name), Value: value})
		case name == "Content-Type":
			metadata.ContentType = value
		case value != "":
			metadata.Headers = append(metadata.Headers, object.Header{Name: name, Value: value})
		}
	}
	if userBytes > maxUserMetadataBytes {
		return metadata, errMetadataTooLarge.withMessage("User metadata has %d bytes; the limit is %d.", userBytes, maxUserMetadataBytes)
	}
	if totalBytes > maxStoredHeaderBytes {
		return metadata, errMetadataTooLarge.withMessage("The stored headers have %d bytes; the limit is %d.", totalBytes, maxStoredHeaderBytes)
	}
	slices.SortFunc(metadata.Headers, func(left, right object.Header) int { return strings.Compare(left.Name, right.Name) })
	return metadata, nil
}

func omitRestoredHeader(headers []object.Header) []object.Header {
	return slices.DeleteFunc(slices.Clone(headers), func(header object.Header) bool { return header.Name == replicator.RestoredHeader })
}

func isStoredHeader(canonicalName string) bool {
	switch canonicalName {
	case "Content-Type", "Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Expires",
		"X-Amz-Website-Redirect-Location":
		return true
	}
	return false
}

// removeChunkedEncoding drops aws-chunked, which describes the request and not the object.
func removeChunkedEncoding(contentEncoding string) string {
	codings := slices.DeleteFunc(strings.Split(contentEncoding, ","), func(coding string) bool {
		return strings.EqualFold(strings.TrimSpace(coding), "aws-chunked")
	})
	return strings.TrimSpace(strings.Join(codings, ","))
}

// parseHeaderOverrides returns the headers that the response-* parameters of a GET replace.
func (r *request) parseHeaderOverrides() ([]object.Header, error) {
	var overrides []object.Header
	for _, parameter := range r.query {
		name, isOverride := strings.CutPrefix(parameter.Name, "response-")
		if name = http.CanonicalHeaderKey(name); !isOverride || !isStoredHeader(name) || parameter.Value == "" {
			continue
		}
		if !httpguts.ValidHeaderFieldValue(parameter.Value) {
			return nil, errInvalidArgument.withMessage("%s has a character that is not valid in an HTTP header.", parameter.Name)
		}
		overrides = append(overrides, object.Header{Name: name, Value: parameter.Value})
	}
	return overrides, nil
}

// setCachingHeaders gives a 304 the Cache-Control and Expires of setMetadataHeaders, because a cache
// replaces its stored headers with them (RFC 9110, section 15.4.5).
func (r *request) setCachingHeaders(metadata object.Metadata, overrides []object.Header) {
	for _, header := range slices.Concat(metadata.Headers, overrides) {
		if header.Name == "Cache-Control" || header.Name == "Expires" {
			r.setHeader(header.Name, header.Value)
		}
	}
}

func (r *request) setMetadataHeaders(metadata object.Metadata, overrides []object.Header) {
	r.setHeader("Content-Type", cmp.Or(metadata.ContentType, defaultContentType))
	for _, headers := range [...][]object.Header{metadata.Headers, overrides} {
		for _, header := range headers {
			r.setHeader(header.Name, header.Value)
		}
	}
}

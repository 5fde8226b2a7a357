package replicator

import (
	"cmp"
	"encoding/base64"
	"maps"
	"mime"
	"net/http"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tristore/tristore/internal/object"
)

const (
	defaultContentType = "binary/octet-stream"
	userMetadataPrefix = "X-Amz-Meta-"
	// packedHeader has all headers of the source version in base64, for a target that may not return them as they were sent.
	packedHeader         = "X-Amz-Meta-Tristore-Headers"
	redirectHeader       = "X-Amz-Website-Redirect-Location"
	maxUserMetadataBytes = 2 << 10
)

// standardHeaders are stored with an object, beside its user metadata.
var standardHeaders = []string{"Content-Type", "Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Expires", redirectHeader}

// getSourceHeaders returns the headers that a restoration must give the version.
func getSourceHeaders(version *object.Object) http.Header {
	header := http.Header{"Content-Type": {cmp.Or(version.Metadata.ContentType, defaultContentType)}}
	for _, stored := range version.Metadata.Headers {
		if stored.Name != RestoredHeader {
			header.Set(stored.Name, stored.Value)
		}
	}
	return header
}

func serializeHeaders(header http.Header) string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(header)) {
		text.WriteString(name + ":" + strings.Join(header[name], ",") + "\n")
	}
	return text.String()
}

func computeHeaderDigest(header http.Header) string { return computeDigest(serializeHeaders(header)) }

// isAccepted reports whether every endpoint accepts the header. Signers and verifiers differ in the white space that they collapse.
func isAccepted(name, value string) bool {
	if name == "Expires" {
		date, err := http.ParseTime(value)
		return err == nil && date.Format(http.TimeFormat) == value
	}
	return name != redirectHeader && utf8.ValidString(value) && !strings.ContainsFunc(value, func(r rune) bool { return r != ' ' && unicode.IsSpace(r) })
}

// isPreserved reports whether any endpoint that stores an origin can be expected to return the header as it was sent.
func isPreserved(name, value string) bool {
	return (name == "Content-Type" || strings.HasPrefix(name, userMetadataPrefix)) && isPlain(name, value)
}

// isPlain reports whether no endpoint has a reason to encode or to normalize the value.
func isPlain(name, value string) bool {
	return isAccepted(name, value) && value != "" && !strings.Contains(value, "  ") && !strings.Contains(value, "=?") &&
		!strings.ContainsFunc(value, func(r rune) bool { return r >= utf8.RuneSelf })
}

func areAllHeaders(header http.Header, condition func(name, value string) bool) bool {
	for name := range header {
		if !condition(name, header.Get(name)) {
			return false
		}
	}
	return true
}

// countUserMetadataBytes includes the prefix of each name, as MinIO does. Amazon S3 and a gateway omit it.
func countUserMetadataBytes(header http.Header) (byteCount int) {
	for name := range header {
		if strings.HasPrefix(name, userMetadataPrefix) {
			byteCount += len(name) + len(header.Get(name))
		}
	}
	return byteCount
}

// addOrigin changes and returns header.
func addOrigin(header http.Header, source *origin) http.Header {
	header.Set(originHeader, strings.Join(append([]string{source.String()}, header[originHeader]...), ","))
	return header
}

// encodeHeaders returns the headers of a copy. mustPack means that the target has altered those of an earlier copy.
func encodeHeaders(stored http.Header, source *origin, mustPack bool) http.Header {
	native := addOrigin(stored.Clone(), source)
	if !source.isExplicit() || !mustPack && areAllHeaders(stored, isPreserved) {
		return native
	}
	packed := stored.Clone()
	maps.DeleteFunc(packed, func(name string, values []string) bool {
		return !isAccepted(name, values[0]) || (mustPack || name == originHeader) && !isPlain(name, values[0])
	})
	packed.Set("Content-Type", cmp.Or(packed.Get("Content-Type"), defaultContentType))
	packed.Set(packedHeader, base64.RawURLEncoding.EncodeToString([]byte(serializeHeaders(stored))))
	if countUserMetadataBytes(addOrigin(packed, source)) <= maxUserMetadataBytes {
		return packed
	}
	maps.DeleteFunc(packed, func(name string, _ []string) bool {
		return strings.HasPrefix(name, userMetadataPrefix) && name != originHeader && name != packedHeader
	})
	if countUserMetadataBytes(packed) > maxUserMetadataBytes || !mustPack && areAllHeaders(stored, isAccepted) {
		return native
	}
	return packed
}

// decodeHeaders returns the headers of the source version of v, a copy whose header was read. isExact is false if its origin
// shows that the target has altered them.
func (v *remoteVersion) decodeHeaders() (_ http.Header, isExact bool) {
	native := http.Header{}
	for name, values := range v.header {
		if name != originHeader && (strings.HasPrefix(name, userMetadataPrefix) || slices.Contains(standardHeaders, name)) {
			native.Set(name, strings.Join(values, ","))
		}
	}
	removeKeyTail(native, v.key)
	if _, formerOrigins := parseOrigin(v.header.Get(originHeader)); formerOrigins != "" {
		native.Set(originHeader, formerOrigins)
	}
	if !v.origin.isExplicit() {
		// Without a digest, only the kind of endpoint or an excess of the limit tells the target's encoding from a client's.
		if v.header.Get("Server") == "AmazonS3" || countUserMetadataBytes(native)-len(native)*len(userMetadataPrefix) > maxUserMetadataBytes {
			return decodeWords(native), true
		}
		return native, true
	}
	for _, candidate := range []http.Header{unpackHeaders(native.Get(packedHeader)), native, decodeWords(native)} {
		if computeHeaderDigest(candidate) == v.origin.headerDigest {
			return candidate, true
		}
	}
	native.Del(packedHeader)
	return native, false
}

func unpackHeaders(value string) http.Header {
	header := http.Header{}
	text, _ := base64.RawURLEncoding.DecodeString(value) // The caller checks the digest.
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), ":")
		header.Set(name, value)
	}
	return header
}

// decodeWords undoes the RFC 2047 encoding in which Amazon S3 returns non-ASCII values. It takes their bytes for Latin-1 before it encodes them.
func decodeWords(encoded http.Header) http.Header {
	header := encoded.Clone()
	for name := range header {
		if value, err := new(mime.WordDecoder).DecodeHeader(header.Get(name)); err == nil && !strings.ContainsFunc(value, isASCIIControl) {
			header.Set(name, undoLatin1Decoding(value))
		}
	}
	return header
}

func isASCIIControl(r rune) bool { return r < ' ' && r != '\t' || r == 0x7f }

// undoLatin1Decoding returns the UTF-8 text whose bytes are the code points of value, or value if there is none.
func undoLatin1Decoding(value string) string {
	var original []byte
	for _, r := range value {
		if r > unicode.MaxLatin1 {
			return value
		}
		original = append(original, byte(r))
	}
	if !utf8.Valid(original) {
		return value
	}
	return string(original)
}

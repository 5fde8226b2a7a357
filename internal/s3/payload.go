package s3

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/s3/sigv4"
)

// payload is a request body without its framing. It implements object.Body, and all its errors
// except io.EOF are client errors.
type payload struct {
	request *request
	source  io.Reader
	chunked *sigv4.ChunkedReader
	// declaredBytes is -1 if the client declared no length.
	declaredBytes, readBytes int64
	minBytes, maxBytes       int64
	errTooLarge              *apiError
	isAtEOF                  bool

	// signedHash is nil unless x-amz-content-sha256 is a digest.
	signedHash   hash.Hash
	signedDigest [sha256.Size]byte
	checksum     checksumRequest
	checksumHash hash.Hash
}

// openBody prepares r.payload from the request body. It reads nothing, so that a request that is
// refused before its first Read sends no "100 Continue".
func (r *request) openBody(expected checksumRequest) (object.Content, error) {
	content, err := r.openPayload(r.http.Body, r.http.Header, expected)
	if err != nil {
		return content, err
	}
	p := &r.payload
	p.declaredBytes = r.http.ContentLength
	payloadHash := r.authorization.PayloadHash
	if declared := r.getHeader("X-Amz-Content-Sha256"); payloadHash == sigv4.UnsignedPayload && len(declared) == 2*sha256.Size {
		payloadHash = declared // The sender of a presigned request has added a digest.
	}
	switch {
	case payloadHash == sigv4.UnsignedPayload:
	case r.authorization.IsStreaming():
		p.chunked = sigv4.NewChunkedReader(r.http.Body, &r.authorization)
		p.source = p.chunked
		if p.declaredBytes, err = r.parseSizeHeader("X-Amz-Decoded-Content-Length"); err != nil {
			return content, err
		}
	default:
		if digest, err := hex.AppendDecode(p.signedDigest[:0], []byte(payloadHash)); err != nil || len(digest) != sha256.Size {
			return content, errInvalidArgument.withMessage("x-amz-content-sha256 is %.80q, expected a SHA-256 digest, %s or a streaming mode.",
				payloadHash, sigv4.UnsignedPayload)
		}
		p.signedHash = sha256.New()
	}
	if p.chunked == nil && r.declaresChunkFraming() {
		return content, errInvalidRequest.withMessage("An aws-chunked body requires a streaming mode in x-amz-content-sha256.")
	}
	if expected.isInTrailer && p.chunked == nil {
		return content, errMalformedTrailer.withMessage("x-amz-trailer requires a streaming mode in x-amz-content-sha256.")
	}
	if p.declaredBytes > p.maxBytes {
		return content, p.errTooLarge
	}
	content.Size = p.declaredBytes
	return content, nil
}

// declaresChunkFraming reports whether a header other than the signed payload hash says that the body is aws-chunked.
func (r *request) declaresChunkFraming() bool {
	if length := r.getHeader("X-Amz-Decoded-Content-Length"); length != "" && length != r.getHeader("Content-Length") {
		return true
	}
	return r.http.ContentLength != 0 && (strings.HasPrefix(r.getHeader("X-Amz-Content-Sha256"), "STREAMING-") ||
		httpguts.HeaderValuesContainsToken(r.http.Header["Content-Encoding"], "aws-chunked"))
}

// openObjectBody is openBody for the content of an object or a part. requiredAlgorithm is as in parseChecksumRequest.
func (r *request) openObjectBody(requiredAlgorithm checksum.Algorithm) (object.Content, error) {
	// HTTP gives such a request an empty body, whatever the client sends after the headers.
	if r.http.ContentLength == 0 && r.getHeader("Content-Length") == "" {
		return object.Content{}, errMissingContentLength
	}
	expected, err := parseChecksumRequest(r.http.Header, requiredAlgorithm)
	if err != nil {
		return object.Content{}, err
	}
	return r.openBody(expected)
}

// openPayload prepares r.payload from source, whose length is not declared.
func (r *request) openPayload(source io.Reader, header http.Header, expected checksumRequest) (object.Content, error) {
	r.isBodyOpened = true
	r.payload = payload{request: r, source: source, declaredBytes: -1, maxBytes: object.MaxPutSize, errTooLarge: errEntityTooLarge,
		checksum: expected, checksumHash: expected.algorithm.New()}
	content := object.Content{Client: r.identifyClient(), Body: &r.payload, Size: -1, SizeHint: r.http.ContentLength}
	if values, present := header["Content-Md5"]; present {
		var err error
		if content.MD5, err = base64.StdEncoding.DecodeString(values[0]); err != nil || len(content.MD5) != md5.Size {
			return content, errInvalidDigest
		}
	}
	return content, nil
}

// parseSizeHeader returns the byte count in a header, or -1 if it is absent.
func (r *request) parseSizeHeader(canonicalName string) (int64, error) {
	text := r.getHeader(canonicalName)
	if text == "" {
		return -1, nil
	}
	size, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, errInvalidArgument.withMessage("%s is %.32q, expected a non-negative integer.", canonicalName, text)
	}
	return int64(size), nil
}

// Read implements io.Reader. It returns no bytes together with a failure, which io.ReadFull could drop.
func (p *payload) Read(output []byte) (int, error) {
	if p.isAtEOF {
		return 0, io.EOF
	}
	byteCount, err := p.source.Read(output)
	p.readBytes += int64(byteCount)
	p.isAtEOF = errors.Is(err, io.EOF)
	switch {
	case err != nil && !p.isAtEOF:
		return 0, translateBodyError(err)
	case p.readBytes > p.maxBytes:
		return 0, p.errTooLarge
	case p.declaredBytes >= 0 && (p.readBytes > p.declaredBytes || p.isAtEOF && p.readBytes < p.declaredBytes):
		return 0, errIncompleteBody
	}
	if p.signedHash != nil {
		p.signedHash.Write(output[:byteCount])
	}
	if p.checksumHash != nil {
		p.checksumHash.Write(output[:byteCount])
	}
	return byteCount, err
}

// Finish implements object.Body.
func (p *payload) Finish() (checksum.Value, error) {
	if err := p.readToEOF(); err != nil {
		return checksum.Value{}, err
	}
	if p.readBytes < p.minBytes {
		return checksum.Value{}, errEntityTooSmall.withMessage("The file has %d bytes; the policy requires at least %d.", p.readBytes, p.minBytes)
	}
	if p.signedHash != nil && !bytes.Equal(p.signedHash.Sum(nil), p.signedDigest[:]) {
		return checksum.Value{}, errPayloadHashMismatch
	}
	if err := p.request.confirmAccess(); err != nil {
		return checksum.Value{}, err
	}
	return p.verifyChecksum()
}

// readToEOF consumes the framing that follows the last byte of data.
func (p *payload) readToEOF() error {
	for !p.isAtEOF {
		byteCount, err := p.Read(make([]byte, 1))
		if byteCount > 0 {
			return errIncompleteBody
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
	}
	return nil
}

func (p *payload) verifyChecksum() (checksum.Value, error) {
	algorithm, expected := p.checksum.algorithm, p.checksum.encodedDigest
	if p.chunked != nil {
		name, value := p.chunked.Trailer()
		switch {
		case !p.checksum.isInTrailer && name != "":
			return checksum.Value{}, errMalformedTrailer.withMessage("The trailer %.64q is not declared in x-amz-trailer.", name)
		case p.checksum.isInTrailer && (name != getChecksumHeaderName(algorithm) || value == ""):
			return checksum.Value{}, errMalformedTrailer.withMessage("The declared trailer %s is missing.", getChecksumHeaderName(algorithm))
		case p.checksum.isInTrailer:
			expected = value
		}
	}
	if p.checksumHash == nil {
		return checksum.Value{}, nil
	}
	actual := checksum.Value{Algorithm: algorithm, Digest: p.checksumHash.Sum(nil)}
	if expected != "" && expected != actual.Base64() {
		return checksum.Value{}, errBadDigest.withMessage("The %s checksum of the body is %s; the request declared %.64q.", algorithm, actual.Base64(), expected)
	}
	return actual, nil
}

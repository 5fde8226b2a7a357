package sigv4

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"strconv"
	"strings"
)

const (
	// maxLineBytes bounds a chunk header or a trailer line.
	maxLineBytes = 512
	// maxTrailerLines bounds the lines after the last chunk, blank ones included.
	maxTrailerLines = 8
)

// Errors of ChunkedReader, besides ErrSignatureMismatch, io.ErrUnexpectedEOF
// and the errors of the underlying reader.
var (
	ErrMalformedChunk   = errors.New("malformed aws-chunked framing")
	ErrMalformedTrailer = errors.New("malformed aws-chunked trailer")
)

// IsStreaming reports whether the body of the request is aws-chunked.
func (a *Authorization) IsStreaming() bool {
	return a.PayloadHash == StreamingPayload || a.PayloadHash == StreamingPayloadTrailer || a.PayloadHash == StreamingUnsignedTrailer
}

// ChunkedReader decodes an aws-chunked body in constant memory. It returns the
// bytes of a chunk before that chunk's signature is checked, so the caller
// must not act on any byte until Read has returned io.EOF.
type ChunkedReader struct {
	source         *bufio.Reader
	remainingBytes int64
	inChunk        bool
	err            error

	// chunkHash is nil if chunks are not signed.
	chunkHash         hash.Hash
	key               *signingKey
	timestamp         string
	previousSignature signature
	chunkSignature    signature
	hasSignedTrailer  bool

	trailerName, trailerValue string
}

// NewChunkedReader returns a decoder of body. authorization is verified and streaming.
func NewChunkedReader(body io.Reader, authorization *Authorization) *ChunkedReader {
	reader := &ChunkedReader{source: bufio.NewReaderSize(body, maxLineBytes)}
	if authorization.PayloadHash != StreamingUnsignedTrailer {
		reader.chunkHash = sha256.New()
		reader.key, reader.timestamp, reader.previousSignature = authorization.key, authorization.timestamp, authorization.signature
		reader.hasSignedTrailer = authorization.PayloadHash == StreamingPayloadTrailer
	}
	return reader
}

// Trailer returns the lower-case name and the value of the trailing header,
// or empty strings. It is valid after Read has returned io.EOF.
func (r *ChunkedReader) Trailer() (name, value string) { return r.trailerName, r.trailerValue }

// Read implements io.Reader. Errors are permanent.
func (r *ChunkedReader) Read(output []byte) (int, error) {
	if r.err == nil && r.remainingBytes == 0 {
		r.err = r.advanceChunk()
	}
	if r.err != nil {
		return 0, r.err
	}
	byteCount, err := r.source.Read(output[:min(int64(len(output)), r.remainingBytes)])
	r.remainingBytes -= int64(byteCount)
	if r.chunkHash != nil {
		r.chunkHash.Write(output[:byteCount])
	}
	r.err = replaceEOF(err)
	return byteCount, r.err
}

// advanceChunk ends the current chunk and starts the next. It returns io.EOF after the trailer.
func (r *ChunkedReader) advanceChunk() error {
	if r.inChunk {
		line, err := r.readLine()
		if err != nil {
			return replaceEOF(err)
		}
		if len(line) != 0 {
			return fmt.Errorf("%w: a chunk is longer than its declared size", ErrMalformedChunk)
		}
		if err := r.verifyChunk(); err != nil {
			return err
		}
	}
	line, err := r.readLine()
	if err != nil {
		return replaceEOF(err)
	}
	sizeText, extension, _ := bytes.Cut(line, []byte(";"))
	size, err := strconv.ParseUint(string(sizeText), 16, 63)
	if err != nil {
		return fmt.Errorf("%w: chunk size %.32q is not hexadecimal", ErrMalformedChunk, sizeText)
	}
	if r.chunkHash != nil {
		signatureText, hasPrefix := bytes.CutPrefix(extension, []byte("chunk-signature="))
		var valid bool
		if r.chunkSignature, valid = parseSignature(string(signatureText)); !hasPrefix || !valid {
			return fmt.Errorf("%w: a chunk has no valid chunk-signature", ErrMalformedChunk)
		}
	}
	r.remainingBytes, r.inChunk = int64(size), true
	if size > 0 {
		return nil
	}
	if err := r.verifyChunk(); err != nil {
		return err
	}
	return r.readTrailer()
}

func (r *ChunkedReader) verifyChunk() error {
	if r.chunkHash == nil {
		return nil
	}
	var digest [sha256.Size]byte
	r.chunkHash.Sum(digest[:0])
	r.chunkHash.Reset()
	expected := r.key.signDigests(Algorithm+"-PAYLOAD", r.timestamp, r.previousSignature, sha256.Sum256(nil), digest)
	if !expected.equal(r.chunkSignature) {
		return fmt.Errorf("chunk: %w", ErrSignatureMismatch)
	}
	r.previousSignature = expected
	return nil
}

// readTrailer reads to the end of the body. Clients differ in the blank lines
// and line endings that they put around the trailer, so both are ignored.
func (r *ChunkedReader) readTrailer() error {
	var trailerSignature signature
	for range maxTrailerLines {
		line, err := r.readLine()
		if errors.Is(err, io.EOF) {
			return r.verifyTrailer(trailerSignature)
		}
		if err != nil {
			return err
		}
		if len(line) == 0 {
			continue
		}
		name, value, found := strings.Cut(string(line), ":")
		name, value = strings.ToLower(name), strings.TrimSpace(value)
		switch {
		case name == "x-amz-trailer-signature":
			trailerSignature, _ = parseSignature(value)
		case !found || name == "" || r.trailerName != "" || r.chunkHash != nil && !r.hasSignedTrailer:
			return fmt.Errorf("%w: unexpected line %.64q", ErrMalformedTrailer, line)
		default:
			r.trailerName, r.trailerValue = name, value
		}
	}
	return fmt.Errorf("%w: more than %d lines follow the last chunk", ErrMalformedTrailer, maxTrailerLines)
}

func (r *ChunkedReader) verifyTrailer(actual signature) error {
	if r.hasSignedTrailer && r.trailerName != "" {
		digest := sha256.Sum256([]byte(r.trailerName + ":" + r.trailerValue + "\n"))
		if !r.key.signDigests(Algorithm+"-TRAILER", r.timestamp, r.previousSignature, digest).equal(actual) {
			return fmt.Errorf("trailer: %w", ErrSignatureMismatch)
		}
	}
	return io.EOF
}

// readLine returns the next line without its ending, or io.EOF at a line boundary.
func (r *ChunkedReader) readLine() ([]byte, error) {
	line, err := r.source.ReadSlice('\n')
	switch {
	case errors.Is(err, bufio.ErrBufferFull):
		return nil, fmt.Errorf("%w: a line is longer than %d bytes", ErrMalformedChunk, maxLineBytes)
	case err != nil && len(line) > 0:
		return nil, replaceEOF(err)
	case err != nil:
		return nil, err
	}
	return bytes.TrimSuffix(line[:len(line)-1], []byte("\r")), nil
}

func replaceEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

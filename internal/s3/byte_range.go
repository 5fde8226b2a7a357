package s3

import (
	"errors"
	"math"
	"strconv"
	"strings"
)

// byteRange is a span of an object's bytes.
type byteRange struct{ offset, length int64 }

// parseRange applies a Range header to an object of size bytes. As in S3, a header that is
// malformed or has several ranges selects the whole object, with isPartial false.
func parseRange(header string, size int64) (selected byteRange, isPartial bool, err error) {
	first, last, isValid := parseRangeBounds(header)
	switch {
	case !isValid:
		return byteRange{0, size}, false, nil
	case first < 0:
		first, last = max(0, size-last), size-1
	case last < 0 || last >= size:
		last = size - 1
	}
	if first >= size {
		return byteRange{}, false, errInvalidRange
	}
	return byteRange{first, last - first + 1}, true, nil
}

// parseCopySourceRange applies x-amz-copy-source-range, which requires both bounds within the source.
func parseCopySourceRange(header string, size int64) (byteRange, error) {
	if header == "" {
		return byteRange{0, size}, nil
	}
	first, last, isValid := parseRangeBounds(header)
	if !isValid || first < 0 || last < 0 {
		return byteRange{}, errInvalidArgument.withMessage("x-amz-copy-source-range is %.64q, expected bytes=FIRST-LAST.", header)
	}
	if last >= size {
		return byteRange{}, errInvalidRange.withMessage("The range ends at byte %d; the source has %d bytes.", last, size)
	}
	return byteRange{first, last - first + 1}, nil
}

// parseRangeBounds parses "bytes=FIRST-LAST". At most one bound is omitted, and is returned as -1.
func parseRangeBounds(header string) (first, last int64, isValid bool) {
	const unit = "bytes="
	if !hasPrefixFold(header, unit) {
		return 0, 0, false
	}
	firstText, lastText, hasHyphen := strings.Cut(header[len(unit):], "-")
	first, isFirstValid := parseRangeBound(firstText)
	last, isLastValid := parseRangeBound(lastText)
	return first, last, hasHyphen && isFirstValid && isLastValid && max(first, last) >= 0 && (last < 0 || first <= last)
}

func parseRangeBound(text string) (bound int64, isValid bool) {
	if text == "" {
		return -1, true
	}
	value, err := strconv.ParseUint(text, 10, 63)
	if errors.Is(err, strconv.ErrRange) {
		return math.MaxInt64, true
	}
	return int64(value), err == nil
}

func (b byteRange) formatContentRange(size int64) string {
	return "bytes " + strconv.FormatInt(b.offset, 10) + "-" + strconv.FormatInt(b.offset+b.length-1, 10) + "/" + strconv.FormatInt(size, 10)
}

package s3

import (
	"encoding/base64"
	"net/http"
	"strconv"
	"strings"

	"github.com/tristore/tristore/internal/checksum"
)

const checksumHeaderPrefix = "X-Amz-Checksum-"

// checksumRequest is the checksum that a client asks to verify or compute.
type checksumRequest struct {
	algorithm checksum.Algorithm
	// encodedDigest is the base64 digest of a header, or empty.
	encodedDigest string
	isInTrailer   bool
}

// parseChecksumRequest reads the checksum headers. required, unless None, is the algorithm that
// the client must use if it names one, and is otherwise the default.
func parseChecksumRequest(header http.Header, required checksum.Algorithm) (checksumRequest, error) {
	var result checksumRequest
	var declaredName, valueName string
	for name, values := range header {
		algorithmName, isChecksum := strings.CutPrefix(name, checksumHeaderPrefix)
		switch {
		case values[0] == "":
			continue
		case name == "X-Amz-Sdk-Checksum-Algorithm" || name == "X-Amz-Checksum-Algorithm":
			if declaredName != "" && !strings.EqualFold(declaredName, values[0]) {
				return result, errInvalidRequest.withMessage("The request names more than one checksum algorithm.")
			}
			declaredName = values[0]
			continue
		case name == "X-Amz-Trailer":
			algorithmName = strings.TrimPrefix(strings.ToLower(values[0]), "x-amz-checksum-")
			result.isInTrailer = true
		case !isChecksum || algorithmName == "Mode" || algorithmName == "Type":
			continue
		default:
			result.encodedDigest = values[0]
		}
		if valueName != "" {
			return result, errInvalidRequest.withMessage("The request has more than one checksum.")
		}
		valueName = algorithmName
	}
	// The algorithm of a supplied value takes precedence over the declared one, as in S3.
	if valueName == "" {
		valueName = declaredName
	}
	if valueName == "" {
		return checksumRequest{algorithm: required}, nil
	}
	var isKnown bool
	if result.algorithm, isKnown = checksum.ParseAlgorithm(valueName); !isKnown {
		return result, errInvalidRequest.withMessage("The checksum algorithm is %.64q, expected one of %v.", valueName, checksum.Algorithms())
	}
	if required != checksum.None && result.algorithm != required {
		return result, errInvalidRequest.withMessage("The checksum algorithm is %s; the multipart upload declared %s.", result.algorithm, required)
	}
	return result, nil
}

// decodeChecksum decodes a base64 digest.
func decodeChecksum(algorithm checksum.Algorithm, encoded string) (checksum.Value, error) {
	digest, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || len(digest) != algorithm.Size() {
		return checksum.Value{}, errBadDigest.withMessage("The %s checksum %.64q is not the base64 encoding of %d bytes.", algorithm, encoded, algorithm.Size())
	}
	return checksum.Value{Algorithm: algorithm, Digest: digest}, nil
}

// isEmptyBodyChecksum reports whether a header holds the checksum of no bytes. The JavaScript SDK
// puts that value into presigned URLs, whatever body they will carry.
func isEmptyBodyChecksum(canonicalName, value string) bool {
	algorithmName, isChecksum := strings.CutPrefix(canonicalName, checksumHeaderPrefix)
	algorithm, isKnown := checksum.ParseAlgorithm(algorithmName)
	return isChecksum && isKnown && value == base64.StdEncoding.EncodeToString(algorithm.New().Sum(nil))
}

func getChecksumHeaderName(algorithm checksum.Algorithm) string {
	return "x-amz-checksum-" + strings.ToLower(algorithm.String())
}

// formatChecksum returns the digest in base64, followed by partCount for a composite checksum.
func formatChecksum(value checksum.Value, partCount int) string {
	if value.Type == checksum.Composite {
		return value.Base64() + "-" + strconv.Itoa(partCount)
	}
	return value.Base64()
}

// setChecksumHeader sends the digest of value, if it has one.
func (r *request) setChecksumHeader(value checksum.Value, partCount int) {
	if len(value.Digest) > 0 {
		r.setHeader(getChecksumHeaderName(value.Algorithm), formatChecksum(value, partCount))
	}
}

// setChecksumTypeHeader sends the type of an object's checksum, if it has one.
func (r *request) setChecksumTypeHeader(value checksum.Value) {
	if value.Algorithm != checksum.None {
		r.setHeader("x-amz-checksum-type", value.Type.String())
	}
}

func (d *xmlDocument) addPartChecksum(value checksum.Value) {
	if len(value.Digest) > 0 {
		d.addText("Checksum"+value.Algorithm.String(), value.Base64())
	}
}

func (d *xmlDocument) addObjectChecksum(value checksum.Value, partCount int) {
	if len(value.Digest) > 0 {
		d.addText("Checksum"+value.Algorithm.String(), formatChecksum(value, partCount))
		d.addText("ChecksumType", value.Type.String())
	}
}

func (d *xmlDocument) addChecksumAlgorithm(value checksum.Value) {
	if value.Algorithm != checksum.None {
		d.addText("ChecksumAlgorithm", value.Algorithm.String())
		d.addText("ChecksumType", value.Type.String())
	}
}

package s3

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/s3/sigv4"
)

func (r *request) createUpload() error {
	metadata, err := r.parseNewObject(r.http.Header)
	if err != nil {
		return err
	}
	declared, err := r.parseUploadChecksum()
	if err != nil {
		return err
	}
	isEncrypted := r.store.CanEncrypt()
	uploadID, err := r.store.CreateUpload(r.ctx, r.address(), object.Upload{Metadata: metadata, Checksum: declared})
	if err != nil {
		return err
	}
	r.setEncryptionHeader(isEncrypted)
	if declared.Algorithm != checksum.None {
		r.setHeader("x-amz-checksum-algorithm", declared.Algorithm.String())
		r.setChecksumTypeHeader(declared)
	}
	document := r.newUploadDocument("InitiateMultipartUploadResult", 0)
	document.addText("UploadId", uploadID)
	return r.writeXML(http.StatusOK, document)
}

func (r *request) parseUploadChecksum() (checksum.Value, error) {
	requested, err := parseChecksumRequest(r.http.Header, checksum.None)
	if err != nil {
		return checksum.Value{}, err
	}
	declared := checksum.Value{Algorithm: requested.algorithm, Type: requested.algorithm.DefaultMultipartType()}
	if typeName := r.getHeader("X-Amz-Checksum-Type"); typeName != "" {
		var isKnown bool
		if declared.Type, isKnown = checksum.ParseType(typeName); !isKnown || !declared.Algorithm.Supports(declared.Type) {
			return declared, errInvalidRequest.withMessage("The checksum algorithm %s has no type %.32q.", declared.Algorithm, typeName)
		}
	}
	return declared, nil
}

func (r *request) newUploadDocument(root string, extraBytes int) *xmlDocument {
	document := newXMLDocument(root, extraBytes)
	document.addText("Bucket", r.bucketName)
	document.addText("Key", r.key)
	return document
}

func (r *request) parsePartNumber() (int, error) {
	text := r.query.Get("partNumber")
	number, err := strconv.Atoi(text)
	if err != nil || number < 1 || number > object.MaxPartCount {
		return 0, errInvalidArgument.withMessage("partNumber is %.32q, expected an integer from 1 to %d.", text, object.MaxPartCount)
	}
	return number, nil
}

// parsePartTarget returns the part number and the upload's checksum algorithm of a request that writes a part.
func (r *request) parsePartTarget() (number int, algorithm checksum.Algorithm, err error) {
	if number, err = r.parsePartNumber(); err == nil {
		algorithm, err = object.ParseUploadAlgorithm(r.query.Get("uploadId"))
	}
	return number, algorithm, err
}

func (r *request) uploadPart() error {
	number, algorithm, err := r.parsePartTarget()
	if err != nil {
		return err
	}
	content, err := r.openObjectBody(algorithm)
	if err != nil {
		return err
	}
	part, err := r.store.PutPart(r.ctx, r.address(), r.query.Get("uploadId"), number, content)
	if err != nil {
		return err
	}
	r.setETag(part.ETag)
	r.setEncryptionHeader(part.IsEncrypted)
	r.setChecksumHeader(part.Checksum, 0)
	return r.writeEmpty(http.StatusOK)
}

func (r *request) abortUpload() error {
	if err := r.store.AbortUpload(r.ctx, r.address(), r.query.Get("uploadId")); err != nil {
		return err
	}
	return r.writeEmpty(http.StatusNoContent)
}

func (r *request) completeUpload() (err error) {
	var completion object.Completion
	if completion.Size, err = r.parseSizeHeader("X-Amz-Mp-Object-Size"); err != nil {
		return err
	}
	// Here the checksum headers describe the object, and not the XML body.
	declared, err := parseChecksumRequest(r.http.Header, checksum.None)
	encodedDigest, partCountText, hasPartCount := strings.Cut(declared.encodedDigest, "-")
	if err == nil && declared.encodedDigest != "" {
		completion.Checksum, err = decodeChecksum(declared.algorithm, encodedDigest)
	}
	if err != nil {
		return err
	}
	completion.Checksum.Type, completion.HasChecksumType = checksum.ParseType(r.getHeader("X-Amz-Checksum-Type"))
	var info object.Info
	err = r.readXML(maxXMLBytes, checksumRequest{}, func(body []byte) (err error) {
		if completion.Parts, err = parseCompletedParts(body); err != nil {
			return err
		}
		if hasPartCount && partCountText != strconv.Itoa(len(completion.Parts)) {
			return errBadDigest.withMessage("The checksum's suffix is %.32q, expected the part count %d.", partCountText, len(completion.Parts))
		}
		memory, err := r.reserveParts(completion.CountReadParts())
		if err != nil {
			return err
		}
		defer memory.Release()
		return r.writeConditionally(func(conditions object.Conditions) (err error) {
			completion.Conditions = conditions
			info, err = r.store.CompleteUpload(r.ctx, r.address(), r.query.Get("uploadId"), completion)
			return err
		})
	})
	if err != nil {
		return err
	}
	r.setCreatedVersionHeaders(&info)
	document := r.newUploadDocument("CompleteMultipartUploadResult", 0)
	document.addText("Location", r.buildURL(r.http.URL.Path))
	document.addETag(info.ETag)
	document.addObjectChecksum(info.Checksum, len(info.Parts))
	return r.writeXML(http.StatusOK, document)
}

// buildURL returns the URL of path on the host of the request.
func (r *request) buildURL(path string) string {
	scheme := "http://"
	if r.http.TLS != nil || hasPrefixFold(r.getHeader("X-Forwarded-Proto"), "https") {
		scheme = "https://"
	}
	return scheme + r.http.Host + string(sigv4.AppendEscapedPath(nil, path))
}

// completedPartSchema describes a Part element of CompleteMultipartUpload.
var completedPartSchema = func() xmlSchema {
	children := "PartNumber? ETag?"
	for _, algorithm := range checksum.Algorithms() {
		children += " Checksum" + algorithm.String() + "?"
	}
	return xmlSchema{"Part": children}
}()

func parseCompletedPart(decode func(any) error) (object.Part, error) {
	fields, err := completedPartSchema.decodeElement("Part", decode)
	if err != nil {
		return object.Part{}, err
	}
	part := object.Part{ETag: unquoteETag(fields.getText("ETag"))}
	part.Number, err = strconv.Atoi(strings.TrimSpace(fields.getText("PartNumber")))
	if err != nil || part.Number < 1 || part.Number > object.MaxPartCount {
		return part, errInvalidPart.withMessage("PartNumber is %.32q, expected 1 to %d.", fields.getText("PartNumber"), object.MaxPartCount)
	}
	for _, field := range fields.Children {
		algorithm, isChecksum := checksum.ParseAlgorithm(strings.TrimPrefix(field.Name, "Checksum"))
		if !isChecksum || field.Text == "" {
			continue
		}
		if part.Checksum.Algorithm != checksum.None {
			return part, errInvalidPart.withMessage("Part %d has more than one checksum.", part.Number)
		}
		part.Checksum, err = decodeChecksum(algorithm, field.Text)
		if err != nil {
			return part, err
		}
	}
	return part, nil
}

// parseCompletedParts returns the listed parts in ascending order of number. A client that sent
// a part again with other bytes may list both attempts in sequence; the last one counts.
func parseCompletedParts(document []byte) (parts []object.Part, err error) {
	err = visitXMLChildren(document, "CompleteMultipartUpload", func(name string, decode func(any) error) error {
		if !strings.EqualFold(name, "Part") {
			return newUnknownElementError(name, "CompleteMultipartUpload")
		}
		part, err := parseCompletedPart(decode)
		if err != nil {
			return err
		}
		if len(parts) > 0 {
			switch previous := &parts[len(parts)-1]; {
			case part.Number == previous.Number && part.ETag != previous.ETag:
				*previous = part
				return nil
			case part.Number <= previous.Number:
				return errInvalidPartOrder
			}
		}
		parts = append(parts, part)
		return nil
	})
	if err == nil && len(parts) == 0 {
		err = errMalformedXML.withMessage("The request has no Part element.")
	}
	return parts, err
}

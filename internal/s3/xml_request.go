package s3

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"errors"
	"fmt"
	"io"

	"github.com/tristore/tristore/internal/checksum"
)

// readXML reads and verifies a body of at most maxBytes, and calls parse with it. expected is the
// checksum that the body must have.
func (r *request) readXML(maxBytes int64, expected checksumRequest, parse func(document []byte) error) error {
	content, err := r.openBody(expected)
	if err != nil {
		return err
	}
	r.payload.maxBytes = maxBytes
	r.payload.errTooLarge = errMessageTooLong.withMessage("The body exceeds %d bytes.", maxBytes)
	if content.Size > maxBytes {
		return r.payload.errTooLarge
	}
	if content.Size >= 0 {
		maxBytes = content.Size
	}
	body := r.meterBody(content.Body, int(maxBytes))
	defer body.release()
	document, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	if _, err := content.Body.Finish(); err != nil {
		return err
	}
	if content.MD5 != nil && md5.Sum(document) != [md5.Size]byte(content.MD5) {
		return errBadDigest
	}
	return parse(document)
}

// readCheckedXML is readXML for an operation whose checksum headers describe the XML body.
func (r *request) readCheckedXML(maxBytes int64, parse func(document []byte) error) error {
	expected, err := parseChecksumRequest(r.http.Header, checksum.None)
	if err != nil {
		return err
	}
	return r.readXML(maxBytes, expected, parse)
}

// findXMLRoot returns a decoder that has read the start of the root element, whose name must be rootName.
func findXMLRoot(document []byte, rootName string) (*xml.Decoder, xml.StartElement, error) {
	// The decoder builds all attributes of a tag before it returns any. Each has a "=", and no tag contains a "<".
	for segment := range bytes.SplitSeq(document, []byte("<")) {
		if bytes.Count(segment, []byte("=")) > maxXMLEqualsSigns {
			return nil, xml.StartElement{}, errMalformedXML.withMessage("A tag and its text have more than %d equals signs.", maxXMLEqualsSigns)
		}
	}
	decoder := xml.NewTokenDecoder(&depthLimiter{source: xml.NewDecoder(bytes.NewReader(document))})
	for {
		token, err := decoder.Token()
		start, isStart := token.(xml.StartElement)
		switch {
		case errors.Is(err, io.EOF):
			return nil, start, errMalformedXML.withMessage("The body has no %s element.", rootName)
		case err != nil:
			return nil, start, newMalformedXMLError(err)
		case isStart && start.Name.Local != rootName:
			return nil, start, errMalformedXML.withMessage("The root element is %.64q, expected %s.", start.Name.Local, rootName)
		case isStart:
			return decoder, start, nil
		}
	}
}

// visitXMLChildren calls visit for each child of the root element, so that a caller can stop at
// its limit on their number. decode reads the child's content; a child that is not decoded is skipped.
func visitXMLChildren(document []byte, rootName string, visit func(name string, decode func(target any) error) error) error {
	decoder, _, err := findXMLRoot(document, rootName)
	if err != nil {
		return err
	}
	for {
		token, err := decoder.Token()
		if err != nil {
			return newMalformedXMLError(err)
		}
		switch element := token.(type) {
		case xml.EndElement:
			return nil
		case xml.StartElement:
			isDecoded := false
			err := visit(element.Name.Local, func(target any) error {
				isDecoded = true
				return newMalformedXMLError(decoder.DecodeElement(target, &element))
			})
			if err == nil && !isDecoded {
				err = newMalformedXMLError(decoder.Skip())
			}
			if err != nil {
				return err
			}
		}
	}
}

func newUnknownElementError(name, parent string) error {
	return errMalformedXML.withMessage("The element %.64q of %s is unknown.", name, parent)
}

// depthLimiter enforces maxXMLDepth and maxXMLAttributes. xml.Decoder.Skip has no limit, and holds memory for each open element.
type depthLimiter struct {
	source *xml.Decoder
	depth  int
}

// Token implements xml.TokenReader.
func (l *depthLimiter) Token() (xml.Token, error) {
	token, err := l.source.RawToken()
	switch element := token.(type) {
	case xml.StartElement:
		if len(element.Attr) > maxXMLAttributes {
			return nil, fmt.Errorf("an element has more than %d attributes", maxXMLAttributes)
		}
		if l.depth++; l.depth > maxXMLDepth {
			return nil, fmt.Errorf("elements are nested more than %d deep", maxXMLDepth)
		}
	case xml.EndElement:
		l.depth--
	}
	return token, err
}

func newMalformedXMLError(cause error) error {
	if _, isAPIError := errors.AsType[*apiError](cause); isAPIError || cause == nil {
		return cause
	}
	return errMalformedXML.withMessage("The XML is not valid: %.200s.", cause.Error())
}

package s3

import (
	"net/http"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/s3/sigv4"
)

const (
	xmlDeclaration = `<?xml version="1.0" encoding="UTF-8"?>` + "\n"
	xmlNamespace   = ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/"`
	// smallDocumentBytes holds every document that has no repeated element.
	smallDocumentBytes = 4 << 10
)

// xmlDocument builds a response by appending, because encoding/xml would take most of the CPU
// time of a listing. Element names are constants; all text is escaped.
type xmlDocument struct {
	root    string
	storage *buffer.Buffer
	bytes   []byte
	// encodesKeys selects encoding-type=url for addKey.
	encodesKeys bool
}

// newXMLDocument opens the root element. extraBytes estimates the size of the repeated elements.
func newXMLDocument(root string, extraBytes int) *xmlDocument {
	return startXMLDocument(root, xmlNamespace, extraBytes)
}

func newXMLDocumentWithoutNamespace(root string) *xmlDocument { return startXMLDocument(root, "", 0) }

func startXMLDocument(root, attributes string, extraBytes int) *xmlDocument {
	storage := buffer.Get(smallDocumentBytes + extraBytes)
	output := append(append(storage.Bytes[:0], xmlDeclaration+"<"...), root...)
	return &xmlDocument{root: root, storage: storage, bytes: append(append(output, attributes...), '>')}
}

func (d *xmlDocument) open(name string) {
	d.bytes = append(append(append(d.bytes, '<'), name...), '>')
}

func (d *xmlDocument) close(name string) {
	d.bytes = append(append(append(d.bytes, '<', '/'), name...), '>')
}

func (d *xmlDocument) addText(name, text string) {
	d.open(name)
	d.bytes = appendXMLText(d.bytes, text)
	d.close(name)
}

func (d *xmlDocument) addOptionalText(name, text string) {
	if text != "" {
		d.addText(name, text)
	}
}

// addKey adds a key, prefix, delimiter or marker in the encoding that the client asked for.
func (d *xmlDocument) addKey(name, key string) {
	if !d.encodesKeys {
		d.addText(name, key)
		return
	}
	d.open(name)
	d.bytes = sigv4.AppendEscapedPath(d.bytes, key)
	d.close(name)
}

func (d *xmlDocument) addInteger(name string, value int64) {
	d.open(name)
	d.bytes = strconv.AppendInt(d.bytes, value, 10)
	d.close(name)
}

func (d *xmlDocument) addBool(name string, value bool) { d.addText(name, strconv.FormatBool(value)) }

// addTime writes RFC 3339 with milliseconds. Package time has a fast path only for whole seconds.
func (d *xmlDocument) addTime(name string, value time.Time) {
	d.open(name)
	output := value.UTC().AppendFormat(d.bytes, time.RFC3339)
	milliseconds := value.Nanosecond() / int(time.Millisecond)
	d.bytes = append(output[:len(output)-len("Z")], '.',
		byte('0'+milliseconds/100), byte('0'+milliseconds/10%10), byte('0'+milliseconds%10), 'Z')
	d.close(name)
}

// addLastModified writes an object's time in whole seconds, because only those follow the order of its versions.
func (d *xmlDocument) addLastModified(modified time.Time) {
	d.addTime("LastModified", modified.Truncate(time.Second))
}

// addETag adds a quoted ETag, which consists of hexadecimal digits and a hyphen.
func (d *xmlDocument) addETag(etag string) {
	d.bytes = append(append(append(d.bytes, `<ETag>"`...), etag...), `"</ETag>`...)
}

func (d *xmlDocument) addOwner(name, owner string) {
	d.open(name)
	d.addText("ID", owner)
	d.addText("DisplayName", owner)
	d.close(name)
}

// appendXMLText escapes markup and control characters, and replaces invalid UTF-8. Unlike
// xml.EscapeText it keeps control characters, as S3 does: a replaced one would name another key.
func appendXMLText(output []byte, text string) []byte {
	start := 0
	for index := 0; index < len(text); {
		character, width := rune(text[index]), 1
		if character >= ' ' && character < utf8.RuneSelf && character != '<' && character != '>' && character != '&' {
			index++
			continue
		}
		if character >= utf8.RuneSelf {
			if character, width = utf8.DecodeRuneInString(text[index:]); width > 1 {
				index += width
				continue
			}
		}
		output = append(output, text[start:index]...)
		switch character {
		case '<':
			output = append(output, "&lt;"...)
		case '>':
			output = append(output, "&gt;"...)
		case '&':
			output = append(output, "&amp;"...)
		default:
			output = append(strconv.AppendInt(append(output, "&#x"...), int64(character), 16), ';')
		}
		index += width
		start = index
	}
	return append(output, text[start:]...)
}

// writeXML closes the root element, sends the document and releases it.
func (r *request) writeXML(status int, document *xmlDocument) error {
	defer document.storage.Release()
	document.close(document.root)
	return r.writeXMLBytes(status, document.bytes)
}

func (r *request) writeXMLBytes(status int, document []byte) error {
	if r.hasSentKeepalive() {
		r.status = status // For the metrics and the log; the client has received 200.
		_, err := r.writeBody(document[len(xmlDeclaration):])
		return err
	}
	return r.writeDocument(status, "application/xml", document)
}

// writeDocument sends a whole response. It reserves the memory of a successful read whose handler has not done so. A
// change must reserve before it takes effect, because only then can it be refused.
func (r *request) writeDocument(status int, contentType string, document []byte) error {
	if r.http.Method == http.MethodGet && status == http.StatusOK && !r.hasResponseMemory {
		if err := r.reserveResponse(len(document)); err != nil {
			return err
		}
	}
	r.setHeader("Content-Type", contentType)
	r.setHeader("Content-Length", strconv.Itoa(len(document)))
	r.writeStatus(status)
	if r.http.Method == http.MethodHead {
		return nil
	}
	_, err := r.writeBody(document)
	return err
}

package s3

import (
	"cmp"
	"errors"
	"io"
	"math"
	"mime"
	"mime/multipart"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/feed"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/s3/sigv4"
)

// postObject stores the file of a browser form that carries a signed policy.
func (r *request) postObject() error {
	fields, file, err := r.readForm()
	if err != nil {
		return err
	}
	policy, err := r.admitForm(fields)
	if err != nil {
		return err
	}
	header, err := r.buildFormHeader(fields)
	if err != nil {
		return err
	}
	if err := r.checkRequest(header); err != nil {
		return err
	}
	metadata, err := r.parseNewObject(header)
	if err != nil {
		return err
	}
	expected, err := parseChecksumRequest(header, checksum.None)
	if err != nil {
		return err
	}
	content, err := r.openPayload(file, header, expected)
	if err != nil {
		return err
	}
	r.payload.minBytes, r.payload.maxBytes = policy.minBytes, policy.maxBytes
	r.payload.errTooLarge = errEntityTooLarge.withMessage("The file exceeds the policy's limit of %d bytes.", policy.maxBytes)
	content.Origin = feed.OriginPost
	info, err := r.storeObject(content, metadata)
	if err != nil {
		return err
	}
	return r.writeFormResponse(fields, &info)
}

// buildFormHeader returns the fields as the headers of an equivalent PUT. Of the request's own
// headers, which no signature covers, only preconditions apply.
func (r *request) buildFormHeader(fields map[string]string) (http.Header, error) {
	header := make(http.Header, len(fields))
	for name, value := range fields {
		if name == "tagging" {
			converted, err := convertFormTagging(value)
			if err != nil {
				return nil, err
			}
			value = converted
		}
		if name == "acl" || name == "tagging" {
			name = "x-amz-" + name
		}
		if name == "x-amz-content-sha256" && value != sigv4.UnsignedPayload {
			return nil, errNotImplemented.withMessage("A form does not support the field %s; use x-amz-checksum-sha256.", name)
		}
		header.Add(name, value)
	}
	hasSignedCondition := parseConditions(header) != preconditions{}
	r.moveQueryToHeaders()
	for name, values := range r.http.Header {
		switch {
		case strings.HasPrefix(name, "If-") && hasSignedCondition && !slices.Equal(header[name], values):
			return nil, errInvalidArgument.withMessage("The form has a condition, so %.64s must be a field too.", strings.ToLower(name))
		case strings.HasPrefix(name, "If-") || name == "Content-Range":
			header[name] = append(header[name], values...)
		case !isNeutralHeader(name) || name == "Content-Md5":
			return nil, errInvalidArgument.withMessage("In a POST form, %.64s must be a field.", strings.ToLower(name))
		}
	}
	return header, nil
}

// readForm returns the fields before the file, by lower-case name, and the unread file.
// As in S3, fields after the file are ignored.
func (r *request) readForm() (fields map[string]string, file io.Reader, err error) {
	mediaType, parameters, err := mime.ParseMediaType(r.getHeader("Content-Type"))
	if err != nil || mediaType != "multipart/form-data" {
		return nil, nil, errMalformedForm.withMessage("A POST to a bucket requires the content type multipart/form-data.")
	}
	// The limit applies to the bytes before the file, and to what the parser reads ahead.
	body := &io.LimitedReader{R: r.http.Body, N: maxFormFieldBytes}
	reader := multipart.NewReader(body, parameters["boundary"])
	fields = make(map[string]string)
	for {
		part, err := reader.NextRawPart()
		var value []byte
		if err == nil && !strings.EqualFold(part.FormName(), "file") {
			value, err = io.ReadAll(part)
		}
		switch {
		case err != nil && body.N == 0:
			return nil, nil, errFormFieldsTooLarge.withMessage("The fields before the file exceed %d bytes.", maxFormFieldBytes)
		case errors.Is(err, io.EOF):
			return nil, nil, errInvalidArgument.withMessage("The form has no file field.")
		case err != nil:
			return nil, nil, errMalformedForm.withMessage("The form is not valid: %.200s.", err.Error())
		}
		name := strings.ToLower(part.FormName())
		if name == "file" {
			body.N = math.MaxInt64
			return fields, &formFile{part: part, form: reader, body: body}, substituteFileName(fields, parseFileName(part))
		}
		if _, isRepeated := fields[name]; isRepeated {
			return nil, nil, errInvalidArgument.withMessage("The form has the field %.64q twice.", name)
		}
		fields[name] = string(value)
	}
}

// pathSeparators turns the backslashes in a Content-Disposition into slashes, except those that escape a quotation mark.
// Browsers escape no backslash, so mime.ParseMediaType would drop the one in C:\photos\(1).jpg.
var pathSeparators = strings.NewReplacer(`\\`, "/", `\"`, `\"`, `\`, "/")

// parseFileName returns the text after the last slash or backslash in the filename parameter of part, as Amazon S3 does.
func parseFileName(part *multipart.Part) string {
	// The caller has read the name parameter, so the header is valid.
	_, parameters, _ := mime.ParseMediaType(pathSeparators.Replace(part.Header.Get("Content-Disposition")))
	path := parameters["filename"]
	return path[strings.LastIndexAny(path, `/\`)+1:]
}

// substituteFileName expands ${filename} in every field, within the limit of the unexpanded fields.
func substituteFileName(fields map[string]string, fileName string) error {
	const variable = "${filename}"
	addedBytes := 0
	for name, value := range fields {
		addedBytes += strings.Count(value, variable) * len(fileName)
		if addedBytes > maxFormFieldBytes {
			return errFormFieldsTooLarge.withMessage("The substitutions of %s exceed %d bytes.", variable, maxFormFieldBytes)
		}
		fields[name] = strings.ReplaceAll(value, variable, fileName)
	}
	return nil
}

// formFile is the file of a form. It ends only if the whole form has arrived, because multipart.Part takes
// bytes that resemble the boundary for its end if a read error follows them.
type formFile struct {
	part *multipart.Part
	form *multipart.Reader
	body *io.LimitedReader
}

// Read implements io.Reader.
func (f *formFile) Read(output []byte) (int, error) {
	byteCount, err := f.part.Read(output)
	if !errors.Is(err, io.EOF) {
		return byteCount, err
	}
	if err := f.discardRemainder(); err != nil {
		return 0, translateBodyError(err)
	}
	return byteCount, io.EOF
}

func (f *formFile) discardRemainder() (err error) {
	f.body.N = object.MaxPutSize
	for err == nil {
		var part *multipart.Part
		// A browser sends an input without a selected file with an empty file name.
		if part, err = f.form.NextRawPart(); err == nil && strings.EqualFold(part.FormName(), "file") && part.FileName() != "" {
			return errInvalidArgument.withMessage("The form has more than one file.")
		}
	}
	if err != io.EOF { //nolint:errorlint // A wrapped io.EOF means that the closing boundary is missing.
		return err
	}
	_, err = io.Copy(io.Discard, f.body)
	return err
}

// admitForm authenticates and authorizes a form, and returns its policy.
func (r *request) admitForm(fields map[string]string) (policy *formPolicy, err error) {
	if err := r.requireClusterTime(); err != nil {
		return nil, err
	}
	if r.authorization, err = sigv4.ParseForm(fields); err != nil {
		return nil, err
	}
	if err := validateKey(fields["key"]); err != nil {
		return nil, err
	}
	r.key, fields["bucket"], r.formFields = fields["key"], r.bucketName, fields
	err = r.checkAccess(func(secretKey string) error {
		return r.verifier.VerifyPolicy(&r.authorization, fields["policy"], secretKey)
	})
	if err != nil {
		return nil, err
	}
	if policy, err = parseFormPolicy(fields["policy"]); err != nil {
		return nil, err
	}
	return policy, r.checkExpiry(func(now time.Time) error { return policy.check(fields, now) })
}

func (r *request) writeFormResponse(fields map[string]string, info *object.Info) error {
	r.setStoredObjectHeaders(info)
	if redirect, err := url.Parse(cmp.Or(fields["success_action_redirect"], fields["redirect"])); err == nil && redirect.Host != "" {
		result := url.Values{"bucket": {r.bucketName}, "key": {r.key}, "etag": {`"` + info.ETag + `"`}}.Encode()
		redirect.RawQuery = strings.TrimPrefix(redirect.RawQuery+"&"+result, "&")
		r.setHeader("Location", redirect.String())
		return r.writeEmpty(http.StatusSeeOther)
	}
	location := r.buildURL(strings.TrimSuffix(r.http.URL.Path, "/") + "/" + r.key)
	r.setHeader("Location", location)
	switch fields["success_action_status"] {
	case "200":
		return r.writeEmpty(http.StatusOK)
	case "201":
		document := r.newUploadDocument("PostResponse", 0)
		document.addText("Location", location)
		document.addETag(info.ETag)
		return r.writeXML(http.StatusCreated, document)
	}
	return r.writeEmpty(http.StatusNoContent)
}

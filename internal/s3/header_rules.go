package s3

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/checksum"
)

// headerRule states where a request header is honored, and with which values.
type headerRule struct {
	// operations names the operations that honor the header. Nil means all of them.
	operations []string
	// values lists the supported values. If it is nil, the operation validates the value.
	values []string
	// errValue is the response to any other value. The default is errNotImplemented.
	errValue *apiError
	// isList means that repeated lines are one comma-separated value. Otherwise they must be equal.
	isList bool
	// isDate means that an operation that writes requires an HTTP date. A read ignores any other value (RFC 9110).
	isDate bool
	// allowsEmpty means that an empty value selects the default. Otherwise only a read accepts it.
	allowsEmpty bool
	// errOperation, if set, is the response of any other operation.
	errOperation *apiError
	// errEmpty, if set, is every operation's response to an empty value.
	errEmpty *apiError
}

var (
	objectReads = []string{"GetObject", "HeadObject", "GetObjectAttributes"}
	copies      = []string{"CopyObject", "UploadPartCopy"}
	bodyWrites  = []string{
		"PutObject", "UploadPart", "CompleteMultipartUpload", "DeleteObjects", "PutObjectTagging",
		"CreateBucket", "PutBucketCors", "PutBucketVersioning", "PutBucketLifecycle", "PutBucketTagging",
		"PutBucketReplication", "PutBucketInventoryConfiguration",
		"PutObjectLockConfiguration", "PutObjectRetention", "PutObjectLegalHold", "PutBucketEncryption",
		"PutBucketPolicy", "PutPublicAccessBlock", "PutBucketOwnershipControls", "PutBucketAcl", "PutObjectAcl",
	}
	creations    = []string{"PutObject", "PostObject", "CopyObject", "CreateMultipartUpload"}
	conditionals = slices.Concat(objectReads, []string{"PutObject", "PostObject", "CopyObject", "CompleteMultipartUpload", "DeleteObject"})
)

// headerRules has every header that can change the meaning of a request, except user metadata.
var headerRules = addChecksumRules(map[string]headerRule{
	"If-Match":            {operations: conditionals, isList: true, errEmpty: errPreconditionFailed},
	"If-None-Match":       {operations: conditionals, isList: true},
	"If-Unmodified-Since": {operations: conditionals, isDate: true},
	"If-Modified-Since":   {operations: objectReads},
	"If-Range":            {operations: objectReads},
	"Range":               {operations: objectReads},

	"Content-Md5":  {errEmpty: errInvalidDigest},
	"Content-Type": {allowsEmpty: true},
	// RFC 9110, section 14.5: the fragment must not become the object.
	"Content-Range": {values: []string{}, errValue: errInvalidRequest},

	"X-Amz-Decoded-Content-Length": {operations: bodyWrites},
	"X-Amz-Trailer":                {operations: bodyWrites},
	"X-Amz-Sdk-Checksum-Algorithm": {allowsEmpty: true},
	"X-Amz-Checksum-Algorithm":     {allowsEmpty: true},
	"X-Amz-Checksum-Mode":          {values: []string{"ENABLED"}, errValue: errInvalidArgument, allowsEmpty: true},
	"X-Amz-Checksum-Type": {
		operations: []string{"PutObject", "CreateMultipartUpload", "UploadPart", "CompleteMultipartUpload"},
		values:     []string{"FULL_OBJECT", "COMPOSITE"}, errValue: errInvalidRequest, allowsEmpty: true,
	},
	"X-Amz-Mp-Object-Size": {operations: []string{"CompleteMultipartUpload"}},

	"X-Amz-Copy-Source":                     {operations: copies},
	"X-Amz-Copy-Source-If-Match":            {operations: copies, isList: true, errEmpty: errPreconditionFailed},
	"X-Amz-Copy-Source-If-None-Match":       {operations: copies, isList: true},
	"X-Amz-Copy-Source-If-Modified-Since":   {operations: copies, isDate: true},
	"X-Amz-Copy-Source-If-Unmodified-Since": {operations: copies, isDate: true},
	"X-Amz-Copy-Source-Range":               {operations: []string{"UploadPartCopy"}},
	"X-Amz-Source-Expected-Bucket-Owner":    {operations: copies},
	"X-Amz-Metadata-Directive":              {values: []string{"COPY", "REPLACE"}, errValue: errInvalidArgument, allowsEmpty: true},

	"X-Amz-Tagging":           {operations: creations, allowsEmpty: true},
	"X-Amz-Tagging-Directive": {values: []string{"COPY", "REPLACE"}, errValue: errInvalidArgument, allowsEmpty: true},

	lockModeHeader:    {operations: creations, allowsEmpty: true},
	retainUntilHeader: {operations: creations, allowsEmpty: true},
	legalHoldHeader:   {operations: creations, allowsEmpty: true},
	bypassHeader:      {values: []string{"true", "false"}, errValue: errInvalidArgument, allowsEmpty: true},
	bucketLockHeader:  {operations: []string{"CreateBucket"}, values: []string{"true", "false"}, errValue: errInvalidArgument, allowsEmpty: true},

	"X-Amz-Confirm-Remove-Self-Bucket-Access": {operations: []string{"PutBucketPolicy"}, values: []string{"false"}, allowsEmpty: true},

	"X-Amz-Expected-Bucket-Owner":     {},
	"X-Amz-Website-Redirect-Location": {allowsEmpty: true},
	"X-Amz-Object-Attributes":         {operations: []string{"GetObjectAttributes"}, isList: true},
	"X-Amz-Max-Parts":                 {operations: []string{"GetObjectAttributes"}},
	"X-Amz-Part-Number-Marker":        {operations: []string{"GetObjectAttributes"}},

	transitionSizeHeader: {values: []string{defaultTransitionSize, "varies_by_storage_class"}, errValue: errInvalidRequest, allowsEmpty: true},

	// These values ask for what every bucket and object already has, except that public-read grants nothing.
	"X-Amz-Acl":                         {values: []string{"private", "public-read", "bucket-owner-read", "bucket-owner-full-control"}, allowsEmpty: true},
	"X-Amz-Storage-Class":               {values: []string{storageClass}, errValue: errInvalidStorageClass, allowsEmpty: true},
	"X-Amz-Bucket-Namespace":            {values: []string{"global"}, allowsEmpty: true},
	"X-Amz-Object-Ownership":            {values: ownershipValues, allowsEmpty: true},
	"X-Amz-Object-Annotation-Directive": {allowsEmpty: true},

	// minio-go repeats the header in the completion of a multipart upload.
	encryptionHeader: {
		operations:   slices.Concat(creations, []string{"UploadPart", "UploadPartCopy", "CompleteMultipartUpload"}),
		errOperation: errInvalidArgument, allowsEmpty: true,
	},
	"X-Amz-Server-Side-Encryption-Bucket-Key-Enabled": {values: []string{"false"}, allowsEmpty: true},
})

func addChecksumRules(rules map[string]headerRule) map[string]headerRule {
	for _, algorithm := range checksum.Algorithms() {
		rules[http.CanonicalHeaderKey(getChecksumHeaderName(algorithm))] = headerRule{operations: slices.Concat(bodyWrites, []string{"PostObject"})}
	}
	return rules
}

// isNeutralHeader reports whether a header that has no rule cannot change what a request does.
func isNeutralHeader(canonicalName string) bool {
	feature, isAmzHeader := strings.CutPrefix(canonicalName, "X-Amz-")
	switch feature {
	case "Algorithm", "Content-Sha256", "Credential", "Date", "Expires", "Security-Token", "Signature", "Signedheaders": // The signature.
	case "Api-Version", "Cf-Id", "Sdk-Invocation-Id", "Sdk-Request", "Te", "User-Agent": // The client or a proxy.
	case "Mfa", "Optional-Object-Attributes", "Request-Payer": // States that no object has.
	default:
		return !isAmzHeader
	}
	return true
}

// isOptimizationHeader reports whether HTTP allows a read to ignore the header and send the whole response.
func isOptimizationHeader(canonicalName string) bool {
	return canonicalName == "If-None-Match" || canonicalName == "If-Modified-Since" || canonicalName == "If-Range" || canonicalName == "Range"
}

// checkHeaders refuses every header that the operation would not honor. Afterwards, each header
// that has a rule has one value, and an empty value is equivalent to an absent header.
func (r *request) checkHeaders(header http.Header) error {
	for name, values := range header {
		rule, hasRule := headerRules[name]
		if !hasRule {
			if isNeutralHeader(name) || strings.HasPrefix(name, userMetadataPrefix) {
				continue
			}
			return errNotImplemented.withMessage("The header %.64s is not supported.", strings.ToLower(name))
		}
		if len(values) > 1 {
			values = slices.Compact(values)
			if len(values) > 1 && !rule.isList {
				return errInvalidArgument.withMessage("The header %s has more than one value.", strings.ToLower(name))
			}
			values = []string{strings.Join(values, ",")}
			header[name] = values
		}
		if err := r.checkHeaderValue(name, values[0], &rule); err != nil {
			return err
		}
	}
	return nil
}

func (r *request) checkHeaderValue(name, value string, rule *headerRule) error {
	isRead := isReadMethod(r.http.Method)
	switch {
	case value == "" && rule.errEmpty != nil:
		return rule.errEmpty
	case value == "" && (rule.allowsEmpty || isRead), isRead && isOptimizationHeader(name):
		return nil
	case isRead && name == "X-Amz-Tagging-Directive" && value == "ACCESS": // mc asks MinIO for the tags, and works without them.
		return nil
	case value == "":
		return errInvalidArgument.withMessage("The header %s is empty.", strings.ToLower(name))
	case rule.operations != nil && !slices.Contains(rule.operations, r.operation.name):
		return cmp.Or(rule.errOperation, errNotImplemented).withMessage("%s does not support the header %s.", r.operation.name, strings.ToLower(name))
	case rule.values != nil && !slices.ContainsFunc(rule.values, func(supported string) bool { return strings.EqualFold(supported, value) }):
		return cmp.Or(rule.errValue, errNotImplemented).withMessage("The header %s is not supported with the value %.64q.", strings.ToLower(name), value)
	case rule.isDate && !isRead:
		if _, isValid := parseHTTPDate(value); !isValid {
			return errInvalidArgument.withMessage("The header %s is %.64q, expected an HTTP date.", strings.ToLower(name), value)
		}
	}
	return nil
}

package s3

import (
	"net/http"
	"slices"

	"github.com/tristore/tristore/internal/s3/sigv4"
)

// parameterRule states where a query parameter is honored, and with which values.
type parameterRule struct {
	operations []string
	// values lists the supported values. If it is nil, the operation validates the value.
	values []string
	// errEmpty is the response to an empty value. It is set for a parameter that names a version, an
	// upload or a part. Any other empty parameter selects the default.
	errEmpty *apiError
}

var (
	objectListings    = []string{"ListObjects", "ListObjectsV2", "ListObjectVersions"}
	keyListings       = slices.Concat(objectListings, []string{"ListMultipartUploads"})
	versionOperations = slices.Concat(objectReads, []string{
		"DeleteObject", "GetObjectAcl", "PutObjectAcl", "GetObjectTagging", "PutObjectTagging", "DeleteObjectTagging",
		"GetObjectRetention", "PutObjectRetention", "GetObjectLegalHold", "PutObjectLegalHold",
	})
)

// parameterRules has every query parameter except sub-resources, response overrides and presigned headers.
var parameterRules = map[string]parameterRule{
	"versionId":  {operations: versionOperations, errEmpty: errInvalidArgument},
	"partNumber": {operations: []string{"GetObject", "HeadObject", "UploadPart", "UploadPartCopy"}, errEmpty: errInvalidArgument},
	"uploadId":   {operations: []string{"UploadPart", "UploadPartCopy", "CompleteMultipartUpload", "AbortMultipartUpload", "ListParts"}, errEmpty: errNoSuchUpload},

	"prefix":             {operations: slices.Concat(keyListings, []string{"ListBuckets", "GetBucketFeed", "ListenBucketNotification"})},
	"delimiter":          {operations: keyListings},
	"encoding-type":      {operations: slices.Concat(keyListings, []string{"ListParts"}), values: []string{"url"}},
	"max-keys":           {operations: objectListings},
	"list-type":          {operations: []string{"ListObjects", "ListObjectsV2"}, values: []string{"1", "2"}},
	"marker":             {operations: []string{"ListObjects"}},
	"start-after":        {operations: []string{"ListObjectsV2"}},
	"fetch-owner":        {operations: []string{"ListObjectsV2"}, values: []string{"true", "false"}},
	"continuation-token": {operations: []string{"ListObjectsV2", "ListBuckets"}},
	"key-marker":         {operations: []string{"ListObjectVersions", "ListMultipartUploads"}},
	"version-id-marker":  {operations: []string{"ListObjectVersions"}},
	"upload-id-marker":   {operations: []string{"ListMultipartUploads"}},
	"max-uploads":        {operations: []string{"ListMultipartUploads"}},
	"part-number-marker": {operations: []string{"ListParts"}},
	"max-parts":          {operations: []string{"ListParts"}},
	"bucket-region":      {operations: []string{"ListBuckets"}},
	"max-buckets":        {operations: []string{"ListBuckets"}},
}

// operationsWithoutSelector holds what a request becomes if its SDK omits an empty upload ID or copy source.
// The key is the intended operation, which such an SDK sends as x-id.
var operationsWithoutSelector = map[string][]string{
	"AbortMultipartUpload": {"DeleteObject"},
	"CopyObject":           {"PutObject"},
	"UploadPart":           {"PutObject"},
	"UploadPartCopy":       {"PutObject", "CopyObject", "UploadPart"},
}

// checkParameters refuses every known query parameter that the operation would not honor.
func (r *request) checkParameters() error {
	for _, parameter := range r.query {
		name, value := parameter.Name, parameter.Value
		switch rule, hasRule := parameterRules[name]; {
		case !hasRule:
		case value != r.query.Get(name):
			return errInvalidArgument.withMessage("The parameter %s has more than one value.", name)
		case value == "" && rule.errEmpty != nil:
			return rule.errEmpty.withMessage("The parameter %s is empty.", name)
		case value == "":
		case !slices.Contains(rule.operations, r.operation.name):
			return errInvalidArgument.withMessage("%s has no parameter %s.", r.operation.name, name)
		case rule.values != nil && !slices.Contains(rule.values, value):
			return errInvalidArgument.withMessage("The parameter %s is %.64q, expected one of %q.", name, value, rule.values)
		}
	}
	if declared := r.query.Get("x-id"); slices.Contains(operationsWithoutSelector[declared], r.operation.name) {
		return errInvalidArgument.withMessage("x-id is %s, but without its uploadId or x-amz-copy-source the request is %s.", declared, r.operation.name)
	}
	return validateVersionID(r.query.Get("versionId"), r.query.Has("versionId"))
}

// moveQueryToHeaders turns the parameters of a verified query back into the headers that a presigner moved there.
func (r *request) moveQueryToHeaders() {
	header := r.http.Header
	for _, parameter := range r.query {
		if !sigv4.IsHoistedHeader(parameter.Name) {
			continue
		}
		switch name := http.CanonicalHeaderKey(parameter.Name); {
		case !hasPrefixFold(name, "x-amz-"):
			// The header may be unsigned, such as the default Content-Type of an HTTP library.
			header[name] = []string{parameter.Value}
		case !slices.Contains(header[name], parameter.Value) && !isEmptyBodyChecksum(name, parameter.Value):
			header[name] = append(header[name], parameter.Value)
		}
	}
}

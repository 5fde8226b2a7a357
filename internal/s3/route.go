package s3

import (
	"net"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tristore/tristore/internal/s3/sigv4"
)

// operation is an S3 action and the access that it requires.
type operation struct {
	name   string
	handle func(*request) error
	target target
	// permissions is the set of which a scope must grant at least one.
	permissions permission
}

// route sets the bucket name, key, query and operation of the request.
func (r *request) route() error {
	var err error
	if r.query, err = sigv4.ParseQuery(r.http.URL.RawQuery); err != nil {
		return errInvalidURI.withMessage("%v.", err)
	}
	r.bucketName, r.key = parseAddress(r.http.Host, r.http.URL.Path, r.domains)
	if r.bucketName == "" && r.key != "" {
		return errInvalidURI.withMessage("The path has a key and no bucket.")
	}
	if r.key != "" {
		if err := validateKey(r.key); err != nil {
			return err
		}
	}
	if r.http.Method == http.MethodOptions {
		r.operation = operation{"Preflight", (*request).handlePreflight, targetUnauthenticated, 0}
		return nil
	}
	// The parameters of this signature would count as sub-resources.
	if r.query.Has("AWSAccessKeyId") {
		return sigv4.ErrVersion2
	}
	subresource := findSubresource(r.http.Method, r.query)
	switch selected := r.selectOperation(routeKey{r.http.Method, subresource}); {
	case selected.handle != nil:
		r.operation = selected
		return nil
	case subresource != "" && r.bucketName != "":
		return errNotImplemented.withMessage("%s with the sub-resource %.64q is not supported.", r.http.Method, subresource)
	}
	r.setHeader("Allow", strings.Join(r.listAllowedMethods(), ", "))
	return errMethodNotAllowed
}

// selectOperation returns the zero operation if the request's resource has none for route.
func (r *request) selectOperation(route routeKey) operation {
	switch {
	case r.key != "":
		return r.selectObjectOperation(route)
	case r.bucketName != "":
		return r.selectBucketOperation(route)
	case route == routeKey{http.MethodGet, ""}:
		return operation{"ListBuckets", (*request).listBuckets, targetService, 0}
	}
	return operation{}
}

func (r *request) listAllowedMethods() (methods []string) {
	for _, method := range [...]string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete} {
		if r.selectOperation(routeKey{method, findSubresource(method, r.query)}).handle != nil {
			methods = append(methods, method)
		}
	}
	return append(methods, http.MethodOptions)
}

// parseAddress splits a request into bucket and key. The path is never normalized.
func parseAddress(host, path string, domains []string) (bucketName, key string) {
	path = strings.TrimPrefix(path, "/")
	if len(domains) > 0 {
		if hostname, _, err := net.SplitHostPort(host); err == nil {
			host = hostname
		}
		host = strings.ToLower(host)
		// The longest domain decides, so that s3.example.com is not a bucket of example.com.
		matchedDomain := ""
		for _, domain := range domains {
			name, found := strings.CutSuffix(host, strings.ToLower(domain))
			if found && len(domain) > len(matchedDomain) && (name == "" || strings.HasSuffix(name, ".")) {
				matchedDomain, bucketName = domain, strings.TrimSuffix(name, ".")
			}
		}
		if bucketName != "" {
			return bucketName, path
		}
	}
	bucketName, key, _ = strings.Cut(path, "/")
	return bucketName, key
}

func validateKey(key string) error {
	switch {
	case len(key) > maxKeyBytes:
		return errKeyTooLong.withMessage("The key has %d bytes; the limit is %d.", len(key), maxKeyBytes)
	case key == "":
		return errInvalidArgument.withMessage("The key is empty.")
	case !utf8.ValidString(key) || strings.IndexByte(key, 0) >= 0:
		return errInvalidURI.withMessage("The key is not valid UTF-8 or contains a NUL byte.")
	}
	return nil
}

// findSubresource returns the names of the query's sub-resources, joined by "&". Any unknown
// parameter is one, except that a read may carry unknown parameters that have a value.
func findSubresource(method string, query sigv4.Query) string {
	isRead := isReadMethod(method)
	var names []string
	for _, parameter := range query {
		name := parameter.Name
		rule, hasRule := parameterRules[name]
		switch {
		case name == "x-id" || rule.errEmpty != nil || sigv4.IsHoistedHeader(name):
		case !isRead || slices.Contains(readSubresources, name):
			names = append(names, name)
		case !hasRule && parameter.Value == "" && !strings.HasPrefix(name, "response-"):
			names = append(names, name)
		}
	}
	return strings.Join(names, "&")
}

// readSubresources are sub-resources even if they have a value.
var readSubresources = []string{"attributes", "cors", "encryption", "lifecycle", "location", "tagging", "uploads", "versioning", "versions", "acl", "policy", "object-lock", "retention", "legal-hold"}

func isReadMethod(method string) bool { return method == http.MethodGet || method == http.MethodHead }

func hasPrefixFold(name, prefix string) bool {
	return len(name) >= len(prefix) && strings.EqualFold(name[:len(prefix)], prefix)
}

type routeKey struct{ method, subresource string }

func (r *request) selectBucketOperation(route routeKey) operation {
	if r.query.Has("uploadId") || r.query.Has("partNumber") {
		return operation{}
	}
	switch route {
	case routeKey{http.MethodGet, ""}:
		if r.query.Get("list-type") == "2" {
			return operation{"ListObjectsV2", (*request).listObjectsV2, targetPrefix, permissionRead}
		}
		return operation{"ListObjects", (*request).listObjectsV1, targetPrefix, permissionRead}
	case routeKey{http.MethodGet, "versions"}:
		return operation{"ListObjectVersions", (*request).listObjectVersions, targetPrefix, permissionRead}
	case routeKey{http.MethodGet, "uploads"}:
		return operation{"ListMultipartUploads", (*request).listUploads, targetPrefix, permissionAny}
	case routeKey{http.MethodGet, "location"}:
		return operation{"GetBucketLocation", (*request).getBucketLocation, targetAnyKey, permissionAny}
	case routeKey{http.MethodGet, "versioning"}:
		return operation{"GetBucketVersioning", (*request).getBucketVersioning, targetAnyKey, permissionAny}
	case routeKey{http.MethodHead, ""}:
		return operation{"HeadBucket", (*request).headBucket, targetAnyKey, permissionAny}
	case routeKey{http.MethodPut, ""}:
		return operation{"CreateBucket", (*request).createBucket, targetService, 0}
	case routeKey{http.MethodDelete, ""}:
		return operation{"DeleteBucket", (*request).deleteBucket, targetBucket, permissionWrite}
	case routeKey{http.MethodGet, "cors"}:
		return operation{"GetBucketCors", (*request).getBucketCORS, targetBucket, permissionAny}
	case routeKey{http.MethodPut, "cors"}:
		return operation{"PutBucketCors", (*request).putBucketCORS, targetBucket, permissionWrite}
	case routeKey{http.MethodDelete, "cors"}:
		return operation{"DeleteBucketCors", (*request).deleteBucketCORS, targetBucket, permissionWrite}
	case routeKey{http.MethodPut, "versioning"}:
		return operation{"PutBucketVersioning", (*request).putBucketVersioning, targetRetention, permissionWrite}
	case routeKey{http.MethodGet, "encryption"}:
		return operation{"GetBucketEncryption", (*request).getBucketEncryption, targetAnyKey, permissionAny}
	case routeKey{http.MethodPut, "encryption"}:
		return operation{"PutBucketEncryption", (*request).putBucketEncryption, targetBucket, permissionWrite}
	case routeKey{http.MethodDelete, "encryption"}:
		return operation{"DeleteBucketEncryption", (*request).deleteBucketEncryption, targetBucket, permissionWrite}
	case routeKey{http.MethodGet, "lifecycle"}:
		return operation{"GetBucketLifecycle", (*request).getBucketLifecycle, targetBucket, permissionAny}
	case routeKey{http.MethodPut, "lifecycle"}:
		return operation{"PutBucketLifecycle", (*request).putBucketLifecycle, targetRetention, permissionWrite}
	case routeKey{http.MethodDelete, "lifecycle"}:
		return operation{"DeleteBucketLifecycle", (*request).deleteBucketLifecycle, targetRetention, permissionWrite}
	case routeKey{http.MethodGet, "object-lock"}:
		return operation{"GetObjectLockConfiguration", (*request).getObjectLockConfiguration, targetAnyKey, permissionAny}
	case routeKey{http.MethodPut, "object-lock"}:
		return operation{"PutObjectLockConfiguration", (*request).putObjectLockConfiguration, targetRetention, permissionWrite}
	case routeKey{http.MethodGet, "tagging"}:
		return operation{"GetBucketTagging", (*request).getBucketTagging, targetBucket, permissionAny}
	case routeKey{http.MethodPut, "tagging"}:
		return operation{"PutBucketTagging", (*request).putBucketTagging, targetBucket, permissionWrite}
	case routeKey{http.MethodDelete, "tagging"}:
		return operation{"DeleteBucketTagging", (*request).deleteBucketTagging, targetBucket, permissionWrite}
	case routeKey{http.MethodPost, "delete"}:
		return operation{"DeleteObjects", (*request).deleteObjects, targetAnyKey, permissionWrite | permissionVersions}
	case routeKey{http.MethodPost, ""}:
		return operation{"PostObject", (*request).postObject, targetForm, permissionPut}
	}
	return operation{}
}

func (r *request) selectObjectOperation(route routeKey) operation {
	if r.query.Has("uploadId") {
		return r.selectUploadOperation(route)
	}
	switch route {
	case routeKey{http.MethodGet, ""}:
		return operation{"GetObject", (*request).getObject, targetKey, permissionRead}
	case routeKey{http.MethodHead, ""}:
		return operation{"HeadObject", (*request).getObject, targetKey, permissionRead}
	case routeKey{http.MethodGet, "attributes"}:
		return operation{"GetObjectAttributes", (*request).getObjectAttributes, targetKey, permissionRead}
	case routeKey{http.MethodGet, "tagging"}:
		return operation{"GetObjectTagging", (*request).getObjectTagging, targetKey, permissionRead}
	case routeKey{http.MethodGet, "retention"}:
		return operation{"GetObjectRetention", (*request).getObjectRetention, targetKey, permissionRead | permissionLock}
	case routeKey{http.MethodGet, "legal-hold"}:
		return operation{"GetObjectLegalHold", (*request).getObjectLegalHold, targetKey, permissionRead | permissionLock}
	}
	if r.query.Has("partNumber") {
		return operation{}
	}
	switch route {
	case routeKey{http.MethodPut, ""}:
		if r.isCopy() {
			return operation{"CopyObject", (*request).copyObject, targetKey, permissionPut}
		}
		return operation{"PutObject", (*request).putObject, targetKey, permissionPut}
	case routeKey{http.MethodDelete, ""}:
		return operation{"DeleteObject", (*request).deleteObject, targetKey, permissionWrite | permissionVersions}
	case routeKey{http.MethodPut, "tagging"}:
		return operation{"PutObjectTagging", (*request).putObjectTagging, targetKey, permissionWrite}
	case routeKey{http.MethodDelete, "tagging"}:
		return operation{"DeleteObjectTagging", (*request).deleteObjectTagging, targetKey, permissionWrite}
	case routeKey{http.MethodPut, "retention"}:
		return operation{"PutObjectRetention", (*request).putObjectRetention, targetKey, permissionLock}
	case routeKey{http.MethodPut, "legal-hold"}:
		return operation{"PutObjectLegalHold", (*request).putObjectLegalHold, targetKey, permissionLock}
	case routeKey{http.MethodPost, "uploads"}:
		return operation{"CreateMultipartUpload", (*request).createUpload, targetKey, permissionPut}
	}
	return operation{}
}

func (r *request) selectUploadOperation(route routeKey) operation {
	switch route {
	case routeKey{http.MethodPut, ""}:
		if r.isCopy() {
			return operation{"UploadPartCopy", (*request).copyPart, targetKey, permissionPut}
		}
		return operation{"UploadPart", (*request).uploadPart, targetKey, permissionPut}
	case routeKey{http.MethodPost, ""}:
		return operation{"CompleteMultipartUpload", (*request).completeUpload, targetKey, permissionPut}
	case routeKey{http.MethodDelete, ""}:
		return operation{"AbortMultipartUpload", (*request).abortUpload, targetKey, permissionPut}
	case routeKey{http.MethodGet, ""}:
		return operation{"ListParts", (*request).listParts, targetKey, permissionAny}
	}
	return operation{}
}

func (r *request) isCopy() bool {
	_, hasHeader := r.http.Header["X-Amz-Copy-Source"]
	for _, parameter := range r.query {
		hasHeader = hasHeader || strings.EqualFold(parameter.Name, "x-amz-copy-source")
	}
	return hasHeader
}

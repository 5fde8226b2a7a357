package s3

import (
	"net"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tristore/tristore/internal/policy"
	"github.com/tristore/tristore/internal/s3/sigv4"
)

// operation is an S3 action and the access that it requires.
type operation struct {
	name   string
	handle func(*request) error
	target target
	// action is the right that a request without a version ID needs. See selectAction.
	action policy.Action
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
	if r.isSTSRequest() {
		r.operation = operation{"STS", (*request).handleSTS, targetUnauthenticated, 0}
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
		return operation{"ListBuckets", (*request).listBuckets, targetService, policy.ListAllMyBuckets}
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
		case name == "id" && query.Has("inventory"):
		case !isRead || slices.Contains(readSubresources, name):
			names = append(names, name)
		case slices.Contains(feedParameters, name) && (query.Has("events") || query.Has("feed")):
		case !hasRule && parameter.Value == "" && !strings.HasPrefix(name, "response-"):
			names = append(names, name)
		}
	}
	// Only the sub-resource events may be repeated.
	return strings.Join(slices.CompactFunc(names, func(a, b string) bool { return a == "events" && a == b }), "&")
}

// readSubresources are sub-resources even if they have a value.
var readSubresources = []string{"attributes", "cors", "encryption", "inventory", "replication", "lifecycle", "location", "tagging", "uploads", "versioning", "versions", "acl", "policy", "policyStatus", "publicAccessBlock", "ownershipControls", "object-lock", "retention", "legal-hold", "notification", "feed", "events"}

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
			return operation{"ListObjectsV2", (*request).listObjectsV2, targetAddress, policy.ListBucket}
		}
		return operation{"ListObjects", (*request).listObjectsV1, targetAddress, policy.ListBucket}
	case routeKey{http.MethodGet, "versions"}:
		return operation{"ListObjectVersions", (*request).listObjectVersions, targetAddress, policy.ListBucketVersions}
	case routeKey{http.MethodGet, "uploads"}:
		return operation{"ListMultipartUploads", (*request).listUploads, targetAddress, policy.ListBucketMultipartUploads}
	case routeKey{http.MethodGet, "location"}:
		return operation{"GetBucketLocation", (*request).getBucketLocation, targetAddress, policy.GetBucketLocation}
	case routeKey{http.MethodGet, "versioning"}:
		return operation{"GetBucketVersioning", (*request).getBucketVersioning, targetAddress, policy.GetBucketVersioning}
	case routeKey{http.MethodHead, ""}:
		return operation{"HeadBucket", (*request).headBucket, targetAddress, policy.HeadBucket}
	case routeKey{http.MethodPut, ""}:
		return operation{"CreateBucket", (*request).createBucket, targetService, policy.CreateBucket}
	case routeKey{http.MethodDelete, ""}:
		return operation{"DeleteBucket", (*request).deleteBucket, targetAddress, policy.DeleteBucket}
	case routeKey{http.MethodGet, "cors"}:
		return operation{"GetBucketCors", (*request).getBucketCORS, targetAddress, policy.GetBucketCORS}
	case routeKey{http.MethodPut, "cors"}:
		return operation{"PutBucketCors", (*request).putBucketCORS, targetAddress, policy.PutBucketCORS}
	case routeKey{http.MethodDelete, "cors"}:
		return operation{"DeleteBucketCors", (*request).deleteBucketCORS, targetAddress, policy.PutBucketCORS}
	case routeKey{http.MethodPut, "versioning"}:
		return operation{"PutBucketVersioning", (*request).putBucketVersioning, targetAddress, policy.PutBucketVersioning}
	case routeKey{http.MethodGet, "encryption"}:
		return operation{"GetBucketEncryption", (*request).getBucketEncryption, targetAddress, policy.GetEncryptionConfiguration}
	case routeKey{http.MethodPut, "encryption"}:
		return operation{"PutBucketEncryption", (*request).putBucketEncryption, targetAddress, policy.PutEncryptionConfiguration}
	case routeKey{http.MethodDelete, "encryption"}:
		return operation{"DeleteBucketEncryption", (*request).deleteBucketEncryption, targetAddress, policy.PutEncryptionConfiguration}
	case routeKey{http.MethodGet, "lifecycle"}:
		return operation{"GetBucketLifecycle", (*request).getBucketLifecycle, targetAddress, policy.GetLifecycleConfiguration}
	case routeKey{http.MethodPut, "lifecycle"}:
		return operation{"PutBucketLifecycle", (*request).putBucketLifecycle, targetAddress, policy.PutLifecycleConfiguration}
	case routeKey{http.MethodDelete, "lifecycle"}:
		return operation{"DeleteBucketLifecycle", (*request).deleteBucketLifecycle, targetAddress, policy.PutLifecycleConfiguration}
	case routeKey{http.MethodGet, "replication"}:
		return operation{"GetBucketReplication", (*request).getBucketReplication, targetAddress, policy.GetReplicationConfiguration}
	case routeKey{http.MethodPut, "replication"}:
		return operation{"PutBucketReplication", (*request).putBucketReplication, targetAddress, policy.PutReplicationConfiguration}
	case routeKey{http.MethodDelete, "replication"}:
		return operation{"DeleteBucketReplication", (*request).deleteBucketReplication, targetAddress, policy.PutReplicationConfiguration}
	case routeKey{http.MethodGet, "inventory"}:
		if r.query.Has("id") {
			return operation{"GetBucketInventoryConfiguration", (*request).getBucketInventory, targetAddress, policy.GetInventoryConfiguration}
		}
		return operation{"ListBucketInventoryConfigurations", (*request).listBucketInventories, targetAddress, policy.GetInventoryConfiguration}
	case routeKey{http.MethodPut, "inventory"}:
		return operation{"PutBucketInventoryConfiguration", (*request).putBucketInventory, targetAddress, policy.PutInventoryConfiguration}
	case routeKey{http.MethodDelete, "inventory"}:
		return operation{"DeleteBucketInventoryConfiguration", (*request).deleteBucketInventory, targetAddress, policy.PutInventoryConfiguration}
	case routeKey{http.MethodGet, "object-lock"}:
		return operation{"GetObjectLockConfiguration", (*request).getObjectLockConfiguration, targetAddress, policy.GetBucketObjectLockConfiguration}
	case routeKey{http.MethodPut, "object-lock"}:
		return operation{"PutObjectLockConfiguration", (*request).putObjectLockConfiguration, targetAddress, policy.PutBucketObjectLockConfiguration}
	case routeKey{http.MethodGet, "tagging"}:
		return operation{"GetBucketTagging", (*request).getBucketTagging, targetAddress, policy.GetBucketTagging}
	case routeKey{http.MethodPut, "tagging"}:
		return operation{"PutBucketTagging", (*request).putBucketTagging, targetAddress, policy.PutBucketTagging}
	case routeKey{http.MethodDelete, "tagging"}:
		return operation{"DeleteBucketTagging", (*request).deleteBucketTagging, targetAddress, policy.PutBucketTagging}
	case routeKey{http.MethodGet, "policy"}:
		return operation{"GetBucketPolicy", (*request).getBucketPolicy, targetAddress, policy.GetBucketPolicy}
	case routeKey{http.MethodPut, "policy"}:
		return operation{"PutBucketPolicy", (*request).putBucketPolicy, targetAddress, policy.PutBucketPolicy}
	case routeKey{http.MethodDelete, "policy"}:
		return operation{"DeleteBucketPolicy", (*request).deleteBucketPolicy, targetAddress, policy.DeleteBucketPolicy}
	case routeKey{http.MethodGet, "policyStatus"}:
		return operation{"GetBucketPolicyStatus", (*request).getBucketPolicyStatus, targetAddress, policy.GetBucketPolicyStatus}
	case routeKey{http.MethodGet, "publicAccessBlock"}:
		return operation{"GetPublicAccessBlock", (*request).getPublicAccessBlock, targetAddress, policy.GetBucketPublicAccessBlock}
	case routeKey{http.MethodPut, "publicAccessBlock"}:
		return operation{"PutPublicAccessBlock", (*request).putPublicAccessBlock, targetAddress, policy.PutBucketPublicAccessBlock}
	case routeKey{http.MethodDelete, "publicAccessBlock"}:
		return operation{"DeletePublicAccessBlock", (*request).deletePublicAccessBlock, targetAddress, policy.PutBucketPublicAccessBlock}
	case routeKey{http.MethodGet, "ownershipControls"}:
		return operation{"GetBucketOwnershipControls", (*request).getOwnershipControls, targetAddress, policy.GetBucketOwnershipControls}
	case routeKey{http.MethodPut, "ownershipControls"}:
		return operation{"PutBucketOwnershipControls", (*request).putOwnershipControls, targetAddress, policy.PutBucketOwnershipControls}
	case routeKey{http.MethodDelete, "ownershipControls"}:
		return operation{"DeleteBucketOwnershipControls", (*request).deleteOwnershipControls, targetAddress, policy.PutBucketOwnershipControls}
	case routeKey{http.MethodGet, "acl"}:
		return operation{"GetBucketAcl", (*request).getBucketACL, targetAddress, policy.GetBucketACL}
	case routeKey{http.MethodPut, "acl"}:
		return operation{"PutBucketAcl", (*request).putBucketACL, targetAddress, policy.PutBucketACL}
	case routeKey{http.MethodGet, "notification"}:
		return operation{"GetBucketNotification", (*request).getBucketNotification, targetAddress, policy.GetBucketNotification}
	case routeKey{http.MethodPut, "notification"}:
		return operation{"PutBucketNotification", (*request).putBucketNotification, targetAddress, policy.PutBucketNotification}
	case routeKey{http.MethodGet, "events"}:
		return operation{"ListenBucketNotification", (*request).listenBucketNotification, targetAddress, policy.ListenBucketNotification}
	case routeKey{http.MethodGet, "feed"}:
		return operation{"GetBucketFeed", (*request).getBucketFeed, targetAddress, policy.ListenBucketNotification}
	case routeKey{http.MethodPut, "feed"}:
		return operation{"PutBucketFeed", (*request).putBucketFeed, targetAddress, policy.PutBucketNotification}
	case routeKey{http.MethodDelete, "feed"}:
		return operation{"DeleteBucketFeed", (*request).deleteBucketFeed, targetAddress, policy.PutBucketNotification}
	case routeKey{http.MethodPost, "delete"}:
		return operation{"DeleteObjects", (*request).deleteObjects, targetListedKeys, policy.DeleteObject}
	case routeKey{http.MethodPost, ""}:
		return operation{"PostObject", (*request).postObject, targetForm, policy.PutObject}
	}
	return operation{}
}

func (r *request) selectObjectOperation(route routeKey) operation {
	if r.query.Has("uploadId") {
		return r.selectUploadOperation(route)
	}
	switch route {
	case routeKey{http.MethodGet, ""}:
		return operation{"GetObject", (*request).getObject, targetAddress, policy.GetObject}
	case routeKey{http.MethodHead, ""}:
		return operation{"HeadObject", (*request).getObject, targetAddress, policy.GetObject}
	case routeKey{http.MethodGet, "attributes"}:
		return operation{"GetObjectAttributes", (*request).getObjectAttributes, targetAddress, policy.GetObjectAttributes}
	case routeKey{http.MethodGet, "tagging"}:
		return operation{"GetObjectTagging", (*request).getObjectTagging, targetAddress, policy.GetObjectTagging}
	case routeKey{http.MethodGet, "acl"}:
		return operation{"GetObjectAcl", (*request).getObjectACL, targetAddress, policy.GetObjectACL}
	case routeKey{http.MethodGet, "retention"}:
		return operation{"GetObjectRetention", (*request).getObjectRetention, targetAddress, policy.GetObjectRetention}
	case routeKey{http.MethodGet, "legal-hold"}:
		return operation{"GetObjectLegalHold", (*request).getObjectLegalHold, targetAddress, policy.GetObjectLegalHold}
	}
	if r.query.Has("partNumber") {
		return operation{}
	}
	switch route {
	case routeKey{http.MethodPut, ""}:
		if r.isCopy() {
			return operation{"CopyObject", (*request).copyObject, targetAddress, policy.PutObject}
		}
		return operation{"PutObject", (*request).putObject, targetAddress, policy.PutObject}
	case routeKey{http.MethodDelete, ""}:
		return operation{"DeleteObject", (*request).deleteObject, targetAddress, policy.DeleteObject}
	case routeKey{http.MethodPut, "tagging"}:
		return operation{"PutObjectTagging", (*request).putObjectTagging, targetAddress, policy.PutObjectTagging}
	case routeKey{http.MethodDelete, "tagging"}:
		return operation{"DeleteObjectTagging", (*request).deleteObjectTagging, targetAddress, policy.DeleteObjectTagging}
	case routeKey{http.MethodPut, "acl"}:
		return operation{"PutObjectAcl", (*request).putObjectACL, targetAddress, policy.PutObjectACL}
	case routeKey{http.MethodPut, "retention"}:
		return operation{"PutObjectRetention", (*request).putObjectRetention, targetAddress, policy.PutObjectRetention}
	case routeKey{http.MethodPut, "legal-hold"}:
		return operation{"PutObjectLegalHold", (*request).putObjectLegalHold, targetAddress, policy.PutObjectLegalHold}
	case routeKey{http.MethodPost, "uploads"}:
		return operation{"CreateMultipartUpload", (*request).createUpload, targetAddress, policy.PutObject}
	}
	return operation{}
}

func (r *request) selectUploadOperation(route routeKey) operation {
	switch route {
	case routeKey{http.MethodPut, ""}:
		if r.isCopy() {
			return operation{"UploadPartCopy", (*request).copyPart, targetAddress, policy.PutObject}
		}
		return operation{"UploadPart", (*request).uploadPart, targetAddress, policy.PutObject}
	case routeKey{http.MethodPost, ""}:
		return operation{"CompleteMultipartUpload", (*request).completeUpload, targetAddress, policy.PutObject}
	case routeKey{http.MethodDelete, ""}:
		return operation{"AbortMultipartUpload", (*request).abortUpload, targetAddress, policy.AbortMultipartUpload}
	case routeKey{http.MethodGet, ""}:
		return operation{"ListParts", (*request).listParts, targetAddress, policy.ListMultipartUploadParts}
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

package s3

import (
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/s3/sigv4"
)

// permission is a set of the rights of a scope.
type permission uint8

const (
	permissionRead permission = 1 << iota
	// permissionWrite allows deletions and bucket changes.
	permissionWrite
	// permissionPut allows uploads. A scope that can write has it too.
	permissionPut
	// permissionVersions allows deleting and tagging a version by its ID.
	permissionVersions
	// permissionLock allows setting retentions and legal holds.
	permissionLock
	// permissionBypass allows bypassing governance retention. A key without scopes does not imply it.
	permissionBypass
	permissionAny = permissionRead | permissionWrite | permissionPut | permissionVersions | permissionLock
)

// target is the set of keys on which an operation requires its permission.
type target uint8

const (
	// targetKey is the key of the request.
	targetKey target = iota
	// targetPrefix is every key that starts with the prefix parameter.
	targetPrefix
	// targetBucket is every key of the bucket.
	targetBucket
	// targetRetention is the settings that decide which versions the bucket keeps. No scope grants it.
	targetRetention
	// targetAnyKey is at least one key of the bucket.
	targetAnyKey
	// targetForm is the key of a POST form. The operation authenticates the form and authorizes it.
	targetForm
	// targetService is no existing bucket. The operation applies the scopes.
	targetService
	// targetUnauthenticated requires no signature.
	targetUnauthenticated
)

// admit authenticates and authorizes the request.
func (r *request) admit() error {
	if r.operation.target == targetUnauthenticated || r.operation.target == targetForm {
		return nil
	}
	err := r.parseAuthorization()
	if err != nil {
		return err
	}
	// A signature must not verify a length that chunked coding overrides, unless the signed decoded length bounds the body.
	hasDecodedLength := r.authorization.IsStreaming() && r.getHeader("X-Amz-Decoded-Content-Length") != ""
	if r.http.ContentLength < 0 && !hasDecodedLength {
		delete(r.http.Header, "Content-Length")
	}
	err = r.checkAccess(func(secretKey string) error {
		return r.verifier.Verify(&r.authorization, r.http, r.query, secretKey)
	})
	if err != nil {
		return err
	}
	r.moveQueryToHeaders()
	return r.checkRequest(r.http.Header)
}

// parseAuthorization sets r.authorization. While the sites disagree about the time, any of them may be right: a signed
// header must be recent for one, and a presigned URL must be unexpired for all.
func (r *request) parseAuthorization() (err error) {
	var siteTimes []time.Time
	timeErr, isPresigned := r.requireClusterTime(), r.query.Has("X-Amz-Signature")
	if timeErr != nil {
		siteTimes = r.listSiteTimes()
	}
	if timeErr == nil || len(siteTimes) == 0 && !isPresigned {
		r.authorization, err = sigv4.Parse(r.http, r.query, r.now())
		return err
	}
	if isPresigned {
		siteTimes = siteTimes[max(0, len(siteTimes)-1):]
	}
	for _, now := range siteTimes {
		r.authorization, err = sigv4.Parse(r.http, r.query, now)
		if _, isSkewed := errors.AsType[*sigv4.ClockSkewError](err); !isSkewed && !errors.Is(err, sigv4.ErrExpired) {
			return err
		}
	}
	return timeErr
}

// requireClusterTime precedes the check of an expiry, which the local clock alone could postpone.
func (r *request) requireClusterTime() error {
	if r.isTimeKnown != nil && !r.isTimeKnown() {
		return errSlowDown.withMessage("This gateway cannot check the expiry of the request, because it does not know the cluster time yet.")
	}
	return nil
}

// checkRequest validates the query and header of an authorized request, and sets r.conditions.
func (r *request) checkRequest(header http.Header) error {
	if err := r.checkParameters(); err != nil {
		return err
	}
	if err := r.checkHeaders(header); err != nil {
		return err
	}
	if algorithm := header.Get(encryptionHeader); algorithm != "" {
		if err := r.confirmEncryption(algorithm, errInvalidArgument); err != nil {
			return err
		}
	}
	r.conditions = parseConditions(header)
	if r.conditions.ifMatch != "" {
		if err := r.checkOverride("if-match", "if-unmodified-since"); err != nil {
			return err
		}
	}
	if r.conditions.revealsObject() && !isReadMethod(r.http.Method) {
		if err := r.requirePermission(r.bucketName, r.key, permissionRead, errConditionOutOfScope); err != nil {
			return err
		}
	}
	return r.checkExpectedOwner(header.Get("X-Amz-Expected-Bucket-Owner"))
}

// checkOverride refuses a request in which the header name cancels the header overriddenName, and only the latter is signed.
func (r *request) checkOverride(name, overriddenName string) error {
	if r.authorization.SignsHeader(overriddenName) && !r.authorization.SignsHeader(name) {
		return errAccessDenied.withMessage("The unsigned header %s cannot cancel the signed header %s.", name, overriddenName)
	}
	return nil
}

// checkExpectedOwner compares owner, unless it is empty, with the owner of every bucket that the request can reach.
func (r *request) checkExpectedOwner(owner string) error {
	if owner != "" && owner != r.accessKey.Owner {
		return errAccessDenied.withMessage("The bucket's owner is not %.64q.", owner)
	}
	return nil
}

// checkAccess sets r.accessKey and r.bucket if verifySignature accepts the secret of the
// request's access key, and that key may perform the operation.
func (r *request) checkAccess(verifySignature func(secretKey string) error) error {
	return r.checkWithFreshMap(func() error {
		r.accessKey = r.clusterMap.AccessKeys[r.authorization.AccessKeyID]
		if r.accessKey == nil || r.accessKey.Revoked {
			return errInvalidAccessKeyID
		}
		secret, err := r.keys.DecryptSecret(r.accessKey)
		if err != nil {
			return err
		}
		if err := verifySignature(secret); err != nil {
			return err
		}
		if r.accessKey.ReadOnlyAdmin {
			return errAccessDenied.withMessage("A read-only administrator's key has no access to the S3 API.")
		}
		if r.accessKey.AdminOnly {
			return errAccessDenied.withMessage("This administrator's key has no access to the S3 API. Use the key in s3-key.json, or create one with 'tristore admin keys create'.")
		}
		return r.authorize()
	})
}

// authorize sets r.bucket if the authenticated key may perform the operation.
func (r *request) authorize() (err error) {
	if r.operation.target != targetService {
		if r.bucket, err = r.findOwnedBucket(r.bucketName); err != nil {
			return err
		}
	}
	return r.checkScopes()
}

// confirmAccess applies the changes of the access key that the gateway has received since it admitted the
// request. It follows the end of a body, which a client can delay for hours.
func (r *request) confirmAccess() error {
	current := r.source.Map().AccessKeys[r.accessKey.Id]
	switch {
	case current == r.accessKey:
		return nil
	case current == nil || current.Revoked:
		return errInvalidAccessKeyID
	}
	r.accessKey = current
	for _, checkPermission := range r.permissionChecks {
		if err := checkPermission(); err != nil {
			return err
		}
	}
	return r.checkScopes()
}

// requirePermission returns refusal unless the access key has required on key. confirmAccess repeats the check.
func (r *request) requirePermission(bucketName, key string, required permission, refusal error) error {
	checkPermission := func() error {
		if !allowsPrefix(r.accessKey, bucketName, key, required) {
			return refusal
		}
		return nil
	}
	r.permissionChecks = append(r.permissionChecks, checkPermission)
	return checkPermission()
}

func (r *request) checkScopes() error {
	keyPrefix := r.key
	switch r.operation.target {
	case targetService:
		return nil
	case targetPrefix:
		keyPrefix = r.query.Get("prefix")
	}
	if r.operation.target == targetRetention && isScoped(r.accessKey) {
		return errScopedKey
	}
	if r.operation.target == targetAnyKey && allowsAnyKey(r.accessKey, r.bucketName, r.operation.permissions) ||
		allowsPrefix(r.accessKey, r.bucketName, keyPrefix, r.operation.permissions) {
		return nil
	}
	return errOutOfScope
}

func (r *request) findOwnedBucket(name string) (*clusterpb.Bucket, error) {
	bucket := r.clusterMap.FindBucket(name)
	switch {
	case bucket == nil:
		return nil, errNoSuchBucket
	case bucket.Owner != r.accessKey.Owner:
		return nil, errAccessDenied
	}
	return bucket, nil
}

func isScoped(accessKey *clusterpb.AccessKey) bool { return len(accessKey.Scopes) > 0 }

// allowsPrefix reports whether accessKey has one of permissions on every key that starts with keyPrefix.
func allowsPrefix(accessKey *clusterpb.AccessKey, bucketName, keyPrefix string, permissions permission) bool {
	for _, scope := range accessKey.Scopes {
		if coversBucket(scope, bucketName, permissions) && strings.HasPrefix(keyPrefix, scope.Prefix) {
			return true
		}
	}
	return len(accessKey.Scopes) == 0 && (permissions != permissionBypass || accessKey.BypassGovernance)
}

// allowsAnyKey reports whether accessKey has one of permissions on some key of the bucket.
func allowsAnyKey(accessKey *clusterpb.AccessKey, bucketName string, permissions permission) bool {
	for _, scope := range accessKey.Scopes {
		if coversBucket(scope, bucketName, permissions) {
			return true
		}
	}
	return len(accessKey.Scopes) == 0
}

func coversBucket(scope *clusterpb.Scope, bucketName string, permissions permission) bool {
	return (scope.Bucket == "" || scope.Bucket == bucketName) &&
		(scope.Read && permissions&permissionRead != 0 || scope.Write && permissions&permissionWrite != 0 ||
			(scope.Write || scope.Put) && permissions&permissionPut != 0 || scope.DeleteVersions && permissions&permissionVersions != 0 ||
			scope.Lock && permissions&permissionLock != 0 || scope.BypassGovernance && permissions&permissionBypass != 0)
}

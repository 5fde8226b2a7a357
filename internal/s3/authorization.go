package s3

import (
	"cmp"
	"errors"
	"net"
	"strconv"
	"strings"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/policy"
)

// versionActions holds the actions that a request with a version ID needs instead.
var versionActions = map[policy.Action]policy.Action{
	policy.GetObject:           policy.GetObjectVersion,
	policy.GetObjectAttributes: policy.GetObjectVersionAttributes,
	policy.GetObjectTagging:    policy.GetObjectVersionTagging,
	policy.GetObjectACL:        policy.GetObjectVersionACL,
	policy.PutObjectTagging:    policy.PutObjectVersionTagging,
	policy.DeleteObjectTagging: policy.DeleteObjectVersionTagging,
}

func selectAction(action policy.Action, versionID string) policy.Action {
	if versionID == "" {
		return action
	}
	return cmp.Or(versionActions[action], action)
}

// authorize sets r.bucket if the principal may perform the operation.
func (r *request) authorize() error {
	if r.operation.target == targetService || r.operation.target == targetUnauthenticated {
		return nil
	}
	bucket := r.clusterMap.FindBucket(r.bucketName)
	if bucket == nil {
		return errNoSuchBucket
	}
	r.bucket = bucket
	return r.checkOperation()
}

func (r *request) checkOperation() error {
	action, key, versionID := r.operation.action, r.key, r.query.Get("versionId")
	switch {
	case r.operation.target == targetListedKeys:
		if r.evaluate(r.bucket, policy.Request{Action: policy.DeleteObjectVersion, IsAnyKey: true}) == nil {
			return nil
		}
		return r.evaluate(r.bucket, policy.Request{Action: action, IsAnyKey: true})
	case action == policy.DeleteObject:
		return r.checkDeletion(key, versionID)
	case action == policy.GetObjectAttributes:
		if err := r.checkVersionAction(r.bucket, key, policy.GetObject, versionID); err != nil {
			return err
		}
	case action == policy.ListenBucketNotification: // Events reveal names, and policies for Amazon S3 withhold those as s3:ListBucket.
		key = r.query.Get("prefix")
		if err := r.checkAction(r.bucket, key, policy.ListBucket); err != nil {
			return err
		}
	case action.IsListing():
		key = r.query.Get("prefix")
	}
	return r.checkVersionAction(r.bucket, key, action, versionID)
}

// checkVersionAction checks the counterpart of action for versionID. A Deny of action itself also applies to the null
// version of a bucket without versioning, which is the object.
func (r *request) checkVersionAction(bucket *clusterpb.Bucket, key string, action policy.Action, versionID string) error {
	if isUnversionedObject(bucket, versionID) {
		if err := r.checkNotDenied(bucket, key, action); err != nil {
			return err
		}
	}
	return r.checkAction(bucket, key, selectAction(action, versionID))
}

// checkNotDenied is checkAction for an action that needs no Allow.
func (r *request) checkNotDenied(bucket *clusterpb.Bucket, key string, action policy.Action) error {
	return r.evaluate(bucket, policy.Request{Action: action, Key: key, IsAllowedByDefault: true})
}

// isUnversionedObject may be outdated only if it is true, because versioning is never turned off again.
func isUnversionedObject(bucket *clusterpb.Bucket, versionID string) bool {
	return versionID == object.NullVersionID && bucket.Versioning == clusterpb.Versioning_VERSIONING_OFF
}

// requireAction requires action on the request's bucket and key. refusal, unless it is nil, replaces the error.
func (r *request) requireAction(action policy.Action, refusal error) error {
	return r.requireCheck(func() error {
		if err := r.checkAction(r.bucket, r.key, action); err != nil {
			return cmp.Or(refusal, err)
		}
		return nil
	})
}

func (r *request) allows(bucket *clusterpb.Bucket, key string, action policy.Action) bool {
	return r.checkAction(bucket, key, action) == nil
}

// checkAction takes a nil bucket for one that the principal would own, under the request's bucket name.
func (r *request) checkAction(bucket *clusterpb.Bucket, key string, action policy.Action) error {
	return r.evaluate(bucket, policy.Request{Action: action, Key: key})
}

// checkJobActions returns nil if the principal may perform actions on every key of bucket that starts with prefix.
// A background job ignores the policies of keys, so the principal that configures it needs the rights that it uses.
func (r *request) checkJobActions(bucket *clusterpb.Bucket, prefix string, actions ...policy.Action) error {
	for _, action := range actions {
		err := r.evaluate(bucket, policy.Request{Action: action, Key: prefix, IsEveryKey: !action.IsListing()})
		if refusal, isRefusal := errors.AsType[*apiError](err); isRefusal {
			return refusal.withMessage("%s needs %v on every key of %s with the prefix %.200q. %s", r.operation.name, action, bucket.Name, prefix, refusal.message)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// evaluate completes partial, and returns nil if it is allowed.
func (r *request) evaluate(bucket *clusterpb.Bucket, partial policy.Request) (err error) {
	partial.Principal, partial.Context = r.principal, r
	partial.InheritsACL = partial.Action == policy.PutObject && r.query.Has("uploadId") && r.getRequestedACL() == ""
	partial.Bucket = policy.Bucket{Name: r.bucketName, Owner: r.principal.Owner}
	if bucket != nil {
		if r.clusterMap.IsBucketAccessOutdated(bucket) {
			return errOutdatedRights
		}
		partial.Bucket = policy.Bucket{Name: bucket.Name, Owner: bucket.Owner, RestrictsPublicPolicy: bucket.Access.GetPublicAccessBlock().GetRestrictPublicBuckets()}
		if partial.Bucket.Policy, err = r.getCompiledPolicy(bucket); err != nil {
			return err
		}
	}
	decision := policy.Evaluate(&partial)
	if r.principal.SessionPolicy != nil {
		r.sessionMatchStepCount.Add(int64(partial.CountMatchSteps()))
	}
	switch decision {
	case policy.Allowed:
		return nil
	case policy.ExplicitlyDenied:
		return errAccessDenied.withMessage("A policy denies %v.", partial.Action)
	case policy.TooComplex:
		return errAccessDenied.withMessage("The policies have too many wildcards for a key or a header of this length.")
	case policy.NotAllowedByKey:
		if len(r.accessKey.Scopes) > 0 && !partial.Action.IsScopeable() {
			return errAccessDenied.withMessage("%v requires an access key without scopes.", partial.Action)
		}
		return errAccessDenied.withMessage("No scope or policy of the access key or role allows %v here.", partial.Action)
	case policy.NotAllowedBySession:
		return errAccessDenied.withMessage("The session policy does not allow %v here.", partial.Action)
	default:
		return errAccessDenied
	}
}

// getCompiledPolicy returns nil if bucket has no policy.
func (r *request) getCompiledPolicy(bucket *clusterpb.Bucket) (*policy.Policy, error) {
	if bucket.Access.GetPolicy() == "" {
		return nil, nil
	}
	return r.bucketPolicies.getPolicy(bucket.Access, func() (*policy.Policy, error) { return policy.ParseBucketPolicy(bucket.Name, bucket.Access.Policy) })
}

// isBucketInScope reports whether the access key has no scopes, or one in bucket, which its owner owns.
func (r *request) isBucketInScope(bucket *clusterpb.Bucket) bool {
	principal := policy.Principal{Owner: r.principal.Owner, KeyPolicy: r.principal.KeyPolicy}
	request := policy.Request{Principal: principal, Action: policy.HeadBucket, Bucket: policy.Bucket{Name: bucket.Name, Owner: bucket.Owner}}
	return len(r.accessKey.Scopes) == 0 || policy.Evaluate(&request) == policy.Allowed
}

// hideAbsence returns err, unless that would tell a principal that cannot list key that it does not exist.
func (r *request) hideAbsence(bucketName, key string, err error) error {
	if !errors.Is(err, object.ErrNoSuchKey) {
		return err
	}
	mayList := func() bool {
		bucket := r.clusterMap.FindBucket(bucketName) // Each map of the request has it.
		isOwnScope := len(r.accessKey.GetScopes()) > 0 && r.claims == nil && bucket.Access.GetPolicy() == ""
		return isOwnScope || r.allows(bucket, key, policy.ListBucket)
	}
	if refreshErr := r.confirmOptionalRight(mayList()); refreshErr != nil || mayList() {
		return cmp.Or(refreshErr, err)
	}
	return errAccessDenied.withMessage("Access denied. Without s3:ListBucket, an absent key has this answer too.")
}

// GetConditionValue implements policy.Context. An empty header is absent, because the operations treat it so.
func (r *request) GetConditionValue(key policy.Key) (value string, isPresent bool) {
	switch key {
	case policy.KeyPrefix:
		return r.query.Lookup("prefix")
	case policy.KeyDelimiter:
		return r.query.Lookup("delimiter")
	case policy.KeySourceIP:
		value, _, _ = net.SplitHostPort(r.http.RemoteAddr) // No address matches the empty host of an error.
	case policy.KeySecureTransport:
		value = strconv.FormatBool(r.http.TLS != nil)
	case policy.KeyReferer:
		value = r.getHeader("Referer")
	case policy.KeyUserAgent:
		value = r.getHeader("User-Agent")
	case policy.KeyACL:
		value = r.getRequestedACL()
	case policy.KeyEncryption:
		if r.query.Has("uploadId") && r.store.CanEncrypt() { // Only the creation of an upload carries the header.
			return encryptionAlgorithm, true
		}
		value = r.getRequestValue(encryptionHeader, "x-amz-server-side-encryption")
	default:
	}
	return value, value != ""
}

// getRequestValue returns a header, also if a form or a presigner has moved it. checkHeaders refuses differing values.
func (r *request) getRequestValue(canonicalName, lowerName string) string {
	if r.formFields != nil {
		return r.formFields[lowerName]
	}
	for _, parameter := range r.query {
		if strings.EqualFold(parameter.Name, lowerName) {
			return parameter.Value
		}
	}
	return r.getHeader(canonicalName)
}

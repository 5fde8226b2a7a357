package s3

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/policy"
)

const (
	defaultRegion = "us-east-1"
	// bucketElementBytes estimates the size of a Bucket element.
	bucketElementBytes = 192
)

var bucketNamePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]*[a-z0-9])?(\.[a-z0-9]([a-z0-9-]*[a-z0-9])?)*$`)

func isValidBucketName(name string) bool {
	_, err := netip.ParseAddr(name)
	return len(name) >= 3 && len(name) <= 63 && err != nil && bucketNamePattern.MatchString(name)
}

func (r *request) createBucket() error {
	if !isValidBucketName(r.bucketName) {
		return errInvalidBucketName
	}
	requested := &clusterpb.Bucket{Name: r.bucketName, Owner: r.accessKey.Owner}
	err := r.readCheckedXML(maxConfigurationBytes, func(document []byte) (err error) {
		requested.Tags, err = r.parseBucketConfiguration(document)
		return err
	})
	if err != nil {
		return err
	}
	if err := r.requireAction(policy.CreateBucket, nil); err != nil {
		return err
	}
	if len(requested.Tags) > 0 {
		if err := r.requireAction(policy.PutBucketTagging, nil); err != nil {
			return err
		}
	}
	if err := r.addRequestedObjectLock(requested); err != nil {
		return err
	}
	if err := r.confirmBucket(); err != nil { // Unlike a failure of the creation, that of the refresh is a refusal.
		return err
	}
	bucket, err := r.claimBucketName(requested)
	if err != nil {
		return err
	}
	if requested.ObjectLock != nil {
		if err := r.store.ApplyConfiguration(r.ctx, bucket); err != nil { // It must not become a refusal.
			return fmt.Errorf("the bucket exists, but the index does not have its object lock yet: %s", err.Error())
		}
	}
	r.setHeader("Location", "/"+r.bucketName)
	return r.writeEmpty(http.StatusOK)
}

// claimBucketName creates the bucket. Creating one's own bucket again succeeds and changes nothing, as in
// S3's us-east-1, unless the request has tags or object lock that the bucket lacks.
func (r *request) claimBucketName(requested *clusterpb.Bucket) (*clusterpb.Bucket, error) {
	ctx, cancel := context.WithTimeout(r.ctx, controlTimeout)
	defer cancel()
	for {
		if bucket, err := r.buckets.AddBucket(ctx, requested); !errors.Is(err, cluster.ErrBucketExists) {
			return bucket, err
		}
		if err := r.refreshMap(); err != nil {
			return nil, err
		}
		switch existing := r.clusterMap.FindBucket(r.bucketName); {
		case existing == nil: // It was deleted after the refusal.
		case existing.Owner != r.accessKey.Owner:
			return nil, errBucketAlreadyExists
		case len(requested.Tags) > 0 && !slices.EqualFunc(requested.Tags, existing.Tags, isSameTag):
			return nil, errBucketAlreadyOwned
		case requested.ObjectLock != nil && existing.ObjectLock == nil:
			return nil, errBucketAlreadyOwned.withMessage("You already own this bucket, and it has no object lock. Add it with PutObjectLockConfiguration.")
		default:
			return existing, nil
		}
	}
}

func isSameTag(left, right *clusterpb.Tag) bool {
	return left.Key == right.Key && left.Value == right.Value
}

var bucketTagsSchema = xmlSchema{"Tags": "Tag*", "Tag": "Key Value"}

// parseBucketConfiguration validates the body of CreateBucket, and returns its tags.
func (r *request) parseBucketConfiguration(document []byte) ([]*clusterpb.Tag, error) {
	if len(document) == 0 {
		return nil, nil
	}
	var tagsElement *xmlElement
	err := visitXMLChildren(document, "CreateBucketConfiguration", func(name string, decode func(any) error) (err error) {
		if name == "Tags" {
			if tagsElement != nil {
				return errMalformedXML.withMessage("The element CreateBucketConfiguration has several Tags elements, expected 1.")
			}
			tagsElement, err = bucketTagsSchema.decodeElement(name, decode)
			return err
		}
		if name != "LocationConstraint" {
			return errNotImplemented.withMessage("The element %.64q of CreateBucketConfiguration is not supported.", name)
		}
		var location string
		if err := decode(&location); err != nil {
			return err
		}
		// The AWS CLI sends "aws-global" when no region is configured.
		if location != "" && location != "aws-global" && location != r.region {
			return errInvalidLocation.withMessage("The location constraint is %.64q; this cluster's region is %q.", location, r.region)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return parseTagElements(tagsElement, maxBucketTags)
}

// confirmBucket authorizes the request again on a refreshed map. Operations that do not reach
// the index use it, because nothing else would reveal a deleted or changed bucket to them.
func (r *request) confirmBucket() error {
	if r.isMapFresh {
		return nil
	}
	return r.refreshMap()
}

func (r *request) headBucket() error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	r.setHeader("x-amz-bucket-region", r.region)
	return r.writeEmpty(http.StatusOK)
}

func (r *request) deleteBucket() error {
	if err := r.checkRestrictedBucketDeletion(); err != nil {
		return err
	}
	err := r.store.DeleteBucketIf(r.ctx, r.bucket.Id, r.checkRestrictedBucketDeletion)
	r.logDeletion("", err)
	if err != nil {
		return err
	}
	return r.writeEmpty(http.StatusNoContent)
}

// listProtectedSettings returns, by the action that changes it, whether bucket has each setting that protects or follows its objects.
func listProtectedSettings(bucket *clusterpb.Bucket) map[policy.Action]bool {
	return map[policy.Action]bool{
		policy.PutBucketVersioning:              bucket.Versioning != clusterpb.Versioning_VERSIONING_OFF,
		policy.PutLifecycleConfiguration:        len(bucket.LifecycleRules) > 0,
		policy.PutBucketObjectLockConfiguration: bucket.ObjectLock != nil,
		policy.DeleteBucketPolicy:               bucket.Access.GetPolicy() != "",
		policy.PutBucketPublicAccessBlock:       bucket.Access.GetPublicAccessBlock() != nil,
		policy.PutBucketNotification:            bucket.Feed != nil || len(bucket.NotificationRules) > 0,
		policy.PutReplicationConfiguration:      bucket.Replication != nil,
		policy.PutInventoryConfiguration:        len(bucket.Inventories) > 0,
	}
}

// checkRestrictedBucketDeletion repeats the request's checks on a current map. It also keeps a principal from removing,
// with the bucket, settings that it cannot change.
func (r *request) checkRestrictedBucketDeletion() error {
	if err := r.refreshMap(); err != nil {
		return err
	}
	for action, isConfigured := range listProtectedSettings(r.bucket) {
		if isConfigured && !r.allows(r.bucket, "", action) {
			return errAccessDenied.withMessage("Deleting this bucket would remove a configuration that only %v can change. No scope has that right.", action)
		}
	}
	return nil
}

// getBucketLocation answers from the cached map: clients send it before object requests, which
// must not depend on the control group.
func (r *request) getBucketLocation() error {
	document := newXMLDocument("LocationConstraint", 0)
	document.bytes = appendXMLText(document.bytes, r.region)
	return r.writeXML(http.StatusOK, document)
}

func (r *request) listBuckets() error {
	limit, err := parseCount("max-buckets", r.query.Get("max-buckets"), maxBucketPageEntries)
	if err != nil {
		return err
	}
	if limit < 1 || limit > maxBucketPageEntries {
		return errInvalidArgument.withMessage("max-buckets is %d, expected 1 to %d.", limit, maxBucketPageEntries)
	}
	var startAfter string
	if token := r.query.Get("continuation-token"); token != "" {
		if startAfter, err = decodeContinuationToken(token); err != nil {
			return err
		}
	}
	if err := r.confirmBucket(); err != nil {
		return err
	}
	if err := r.checkAction(nil, "", policy.ListAllMyBuckets); err != nil {
		return err
	}
	prefix := r.query.Get("prefix")
	buckets := r.findVisibleBuckets(prefix, startAfter)
	page := buckets[:min(limit, len(buckets))]
	size := len(page) * bucketElementBytes
	if err := r.reserveResponse(size); err != nil {
		return err
	}
	document := newXMLDocument("ListAllMyBucketsResult", size)
	document.addOwner("Owner", r.accessKey.Owner)
	document.open("Buckets")
	for _, bucket := range page {
		document.open("Bucket")
		document.addText("Name", bucket.Name)
		document.addTime("CreationDate", time.UnixMilli(bucket.CreatedMs))
		document.addText("BucketRegion", r.region)
		document.close("Bucket")
	}
	document.close("Buckets")
	document.addOptionalText("Prefix", prefix)
	if len(page) < len(buckets) {
		document.addText("ContinuationToken", encodeContinuationToken(page[len(page)-1].Name))
	}
	return r.writeXML(http.StatusOK, document)
}

// findVisibleBuckets returns, in name order, the owner's buckets, without those that no scope of the access key covers.
func (r *request) findVisibleBuckets(prefix, startAfter string) []*clusterpb.Bucket {
	if region := r.query.Get("bucket-region"); region != "" && region != r.region {
		return nil
	}
	var buckets []*clusterpb.Bucket
	for _, bucket := range r.clusterMap.Buckets {
		if bucket.State != clusterpb.Bucket_DELETED && bucket.Owner == r.accessKey.Owner && bucket.Name > startAfter &&
			strings.HasPrefix(bucket.Name, prefix) && r.isBucketInScope(bucket) {
			buckets = append(buckets, bucket)
		}
	}
	slices.SortFunc(buckets, func(left, right *clusterpb.Bucket) int { return strings.Compare(left.Name, right.Name) })
	return buckets
}

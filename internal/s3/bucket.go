package s3

import (
	"context"
	"errors"
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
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
	if !allowsPrefix(r.accessKey, r.bucketName, "", permissionWrite) {
		return errOutOfScope
	}
	requested, err := r.parseNewBucket()
	if err != nil {
		return err
	}
	bucket, err := r.claimBucketName(requested)
	if err != nil {
		return err
	}
	if requested.ObjectLock != nil {
		if bucket.ObjectLock == nil {
			return errBucketAlreadyOwned
		}
		if err := r.store.ApplyConfiguration(r.ctx, bucket); err != nil {
			return err
		}
	}
	r.setHeader("Location", "/"+r.bucketName)
	return r.writeEmpty(http.StatusOK)
}

// parseNewBucket returns the bucket that CreateBucket asks for.
func (r *request) parseNewBucket() (*clusterpb.Bucket, error) {
	bucket := &clusterpb.Bucket{Name: r.bucketName, Owner: r.accessKey.Owner}
	err := r.readCheckedXML(maxConfigurationBytes, func(document []byte) (err error) {
		bucket.Tags, err = r.parseBucketConfiguration(document)
		return err
	})
	if err != nil || !strings.EqualFold(r.getHeader("X-Amz-Bucket-Object-Lock-Enabled"), "true") {
		return bucket, err
	}
	if isScoped(r.accessKey) {
		return nil, errScopedKey
	}
	bucket.Versioning = clusterpb.Versioning_VERSIONING_ENABLED
	bucket.ObjectLock = new(clusterpb.ObjectLockConfiguration)
	bucket.ConfigurationVersion = 1
	return bucket, r.checkObjectLockSupport()
}

// claimBucketName creates the bucket. Creating one's own bucket again returns it unchanged, as in S3's us-east-1.
func (r *request) claimBucketName(requested *clusterpb.Bucket) (*clusterpb.Bucket, error) {
	ctx, cancel := context.WithTimeout(r.ctx, controlTimeout)
	defer cancel()
	for {
		bucket, err := r.buckets.AddBucket(ctx, requested)
		if !errors.Is(err, cluster.ErrBucketExists) {
			return bucket, err
		}
		if err := r.refreshMap(); err != nil {
			return nil, err
		}
		switch existing := r.clusterMap.FindBucket(r.bucketName); {
		case existing == nil: // It was deleted after the refusal.
		case existing.Owner == r.accessKey.Owner:
			return existing, nil
		default:
			return nil, errBucketAlreadyExists
		}
	}
}

// parseBucketConfiguration validates the location, and returns the tags.
func (r *request) parseBucketConfiguration(document []byte) (tags []*clusterpb.Tag, err error) {
	if len(document) == 0 {
		return nil, nil
	}
	err = visitXMLChildren(document, "CreateBucketConfiguration", func(name string, decode func(any) error) error {
		if name != "LocationConstraint" && name != "Tags" {
			return errNotImplemented.withMessage("The element %.64q of CreateBucketConfiguration is not supported.", name)
		}
		element, err := xmlSchema{"Tags": "Tag*", "Tag": "Key Value"}.decodeElement(name, decode)
		switch location := element.Text; {
		case err != nil:
		case name == "Tags":
			tags, err = parseTagElements(element, maxBucketTags)
		// The AWS CLI sends "aws-global" when no region is configured.
		case location != "" && location != "aws-global" && location != r.region:
			err = errInvalidLocation.withMessage("The location constraint is %.64q; this cluster's region is %q.", location, r.region)
		}
		return err
	})
	return tags, err
}

// confirmBucket authorizes the request again on a refreshed map. Operations that do not reach
// the index use it, because nothing else would reveal a deleted or changed bucket to them.
func (r *request) confirmBucket() error {
	if r.isMapFresh {
		return nil
	}
	if err := r.refreshMap(); err != nil {
		return err
	}
	return r.authorize()
}

func (r *request) headBucket() error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	r.setHeader("x-amz-bucket-region", r.region)
	return r.writeEmpty(http.StatusOK)
}

func (r *request) deleteBucket() error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	err := r.store.DeleteBucket(r.ctx, r.bucket.Id)
	r.logDeletion("", err)
	if err != nil {
		return err
	}
	return r.writeEmpty(http.StatusNoContent)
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

// findVisibleBuckets returns, in name order, the owner's buckets that a scope of the access key covers.
func (r *request) findVisibleBuckets(prefix, startAfter string) []*clusterpb.Bucket {
	if region := r.query.Get("bucket-region"); region != "" && region != r.region {
		return nil
	}
	var buckets []*clusterpb.Bucket
	for _, bucket := range r.clusterMap.Buckets {
		if bucket.State != clusterpb.Bucket_DELETED && bucket.Owner == r.accessKey.Owner && bucket.Name > startAfter &&
			strings.HasPrefix(bucket.Name, prefix) && allowsAnyKey(r.accessKey, bucket.Name, permissionAny) {
			buckets = append(buckets, bucket)
		}
	}
	slices.SortFunc(buckets, func(left, right *clusterpb.Bucket) int { return strings.Compare(left.Name, right.Name) })
	return buckets
}

package policy

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// ErrDeniedToJob reports that a bucket policy denies the bucket's owner what one of its jobs does.
var ErrDeniedToJob = errors.New("the bucket policy has a Deny")

// ReplicatedReads are the actions with which a replication reads an object.
var ReplicatedReads = []Action{GetObject, GetObjectVersion, GetObjectTagging, GetObjectVersionTagging}

// JobChecker applies the policy of a bucket to a background job, which acts for the bucket's owner. It ignores
// the statements with a condition on the HTTP request, because a job has none. It is safe for concurrent use.
type JobChecker struct {
	cached atomic.Pointer[jobPolicy]
}

type jobPolicy struct {
	access *clusterpb.BucketAccess
	policy *Policy
}

// CheckActions returns ErrDeniedToJob if the policy of bucket, which may be nil, denies one of actions on key.
func (c *JobChecker) CheckActions(bucket *clusterpb.Bucket, key string, actions ...Action) error {
	if bucket.GetAccess().GetPolicy() == "" {
		return nil
	}
	cached := c.cached.Load()
	if cached == nil || cached.access != bucket.Access {
		parsed, err := ParseBucketPolicy(bucket.Name, bucket.Access.Policy)
		if err != nil {
			return err
		}
		parsed.statements = slices.DeleteFunc(parsed.statements, func(s statement) bool {
			return !s.isDeny || slices.ContainsFunc(s.conditions, func(c condition) bool { return c.key < KeyPrefix })
		})
		cached = &jobPolicy{bucket.Access, parsed}
		c.cached.Store(cached)
	}
	for _, action := range actions {
		request := Request{Principal: Principal{Owner: bucket.Owner}, Action: action, Bucket: Bucket{Name: bucket.Name, Owner: bucket.Owner, Policy: cached.policy}, Key: key}
		if Evaluate(&request) != Allowed {
			return fmt.Errorf("%w of %v in %s", ErrDeniedToJob, action, bucket.Name)
		}
	}
	return nil
}

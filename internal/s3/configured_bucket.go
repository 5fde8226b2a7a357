package s3

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/object"
)

const (
	// An object request waits for control for at most configurationTimeout, and none does for
	// configurationBackoff after a failure.
	configurationTimeout = time.Second
	configurationBackoff = 5 * time.Second
)

// findConfiguredBucket returns the request's bucket with every change of its configuration that was acknowledged before
// the request, or nil if control cannot supply that. The ranges have such a change, so info shows whether the cached map lacks it.
func (r *request) findConfiguredBucket(info *object.Info) *clusterpb.Bucket {
	if r.bucket.ConfigurationVersion >= info.ConfigurationVersion {
		return r.bucket
	}
	if bucket := r.source.Map().Buckets[r.bucket.Id]; bucket.GetConfigurationVersion() >= info.ConfigurationVersion {
		return bucket
	}
	if failureTime := r.lastConfigurationFailure.Load(); failureTime != nil && time.Since(*failureTime) < configurationBackoff {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.ctx), configurationTimeout)
	defer cancel()
	if clusterMap, err := r.source.RefreshMap(ctx); err == nil {
		if bucket := clusterMap.Buckets[r.bucket.Id]; bucket.GetConfigurationVersion() >= info.ConfigurationVersion {
			return bucket
		}
	}
	r.lastConfigurationFailure.Store(new(time.Now()))
	return nil
}

var errChangeNotArchived = errInternal.withMessage("The change is in effect, but a metadata recovery would undo it, because the change log is stalled. " +
	"Send the request again until it succeeds.")

// finishConfiguration follows a change of the bucket's rules or access settings whose result is changeErr, and logs it. It succeeds
// once a metadata recovery would keep the change, because the former configuration can grant rights, delete objects or send them out.
func (r *request) finishConfiguration(description slog.Attr, changeErr error) error {
	if changeErr == nil {
		changeErr = r.confirmChange()
	}
	r.logConfiguration(description, changeErr)
	return changeErr
}

// confirmChange returns no refusal, because the change is in effect, unless the bucket is gone.
func (r *request) confirmChange() error {
	ctx, cancel := context.WithTimeout(r.ctx, controlTimeout)
	defer cancel()
	if err := r.confirmArchive(ctx); err != nil {
		return fmt.Errorf("%w: %s", errChangeNotArchived, err.Error())
	}
	// A deletion of the bucket may have passed checkRestrictedBucketDeletion before the change.
	err := r.store.CancelBucketDeletion(r.ctx, r.bucket.Id)
	if err != nil && !errors.Is(err, object.ErrNoSuchBucket) {
		return fmt.Errorf("the change is in effect, but a deletion of the bucket may not observe it: %s", err.Error())
	}
	return err
}

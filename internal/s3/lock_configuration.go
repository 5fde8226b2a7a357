package s3

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"strings"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/policy"
	"github.com/tristore/tristore/internal/release"
)

const bucketLockHeader = "X-Amz-Bucket-Object-Lock-Enabled"

var lockConfigurationSchema = xmlSchema{
	"ObjectLockConfiguration": "ObjectLockEnabled Rule?", "Rule": "DefaultRetention", "DefaultRetention": "Mode Days? Years?",
}

var errObjectLockDisabled = errInvalidRequest.withMessage("%s", errNoBucketLock.message)

// checkObjectLockSupport returns an error unless the cluster supports release.ObjectLock.
func (r *request) checkObjectLockSupport() error {
	return r.checkWithFreshMap(func() error {
		if !r.clusterMap.Supports(release.ObjectLock) {
			return errNotImplemented.withMessage("Object lock needs cluster version %d. Finish the upgrade of the cluster.", release.ObjectLock)
		}
		return nil
	})
}

// confirmObjectLock returns nil if every range of the bucket allows locks. That is permanent, so only a
// cached bucket that does not show it needs control.
func (r *request) confirmObjectLock() error {
	if r.bucket.ObjectLock != nil && r.bucket.AppliedConfigurationVersion == r.bucket.ConfigurationVersion {
		return nil
	}
	if err := r.confirmConfiguration(); err != nil || r.bucket.ObjectLock != nil {
		return err
	}
	return errObjectLockDisabled
}

// confirmInitialObjectLock keeps a write from preceding the versioning of a bucket that was created with object lock.
func (r *request) confirmInitialObjectLock() error {
	if r.bucket.GetObjectLock() == nil || r.bucket.AppliedConfigurationVersion != 0 || r.key == "" || isReadMethod(r.http.Method) {
		return nil
	}
	return r.confirmConfiguration()
}

// addRequestedObjectLock gives the bucket of a CreateBucket the object lock that the request asks for.
func (r *request) addRequestedObjectLock(bucket *clusterpb.Bucket) error {
	if !strings.EqualFold(r.getHeader(bucketLockHeader), "true") {
		return nil
	}
	if err := cmp.Or(r.requireAction(policy.PutBucketObjectLockConfiguration, errScopedKey), r.requireAction(policy.PutBucketVersioning, errScopedKey)); err != nil {
		return err
	}
	bucket.Versioning = clusterpb.Versioning_VERSIONING_ENABLED
	bucket.ObjectLock = new(clusterpb.ObjectLockConfiguration)
	bucket.ConfigurationVersion = 1
	return r.checkObjectLockSupport()
}

func (r *request) getObjectLockConfiguration() error {
	if err := r.confirmConfiguration(); err != nil {
		return err
	}
	configuration := r.bucket.ObjectLock
	if configuration == nil {
		return errNoBucketLock
	}
	document := newXMLDocument("ObjectLockConfiguration", 0)
	document.addText("ObjectLockEnabled", "Enabled")
	if configuration.DefaultMode != clusterpb.RetentionMode_RETENTION_NONE {
		document.open("Rule")
		document.open("DefaultRetention")
		document.addText("Mode", retentionModeNames[configuration.DefaultMode])
		if configuration.DefaultYears > 0 {
			document.addInteger("Years", int64(configuration.DefaultYears))
		} else {
			document.addInteger("Days", int64(configuration.DefaultDays))
		}
		document.close("DefaultRetention")
		document.close("Rule")
	}
	return r.writeXML(http.StatusOK, document)
}

func (r *request) putObjectLockConfiguration() error {
	root, err := r.readXMLTree("ObjectLockConfiguration", lockConfigurationSchema)
	if err != nil {
		return err
	}
	if state := root.getText("ObjectLockEnabled"); state != "Enabled" {
		return errMalformedXML.withMessage("ObjectLockEnabled is %.64q, expected Enabled.", state)
	}
	configuration, err := parseDefaultRetention(root.findChild("Rule").findChild("DefaultRetention"))
	if err != nil {
		return err
	}
	if err := r.checkObjectLockSupport(); err != nil {
		return err
	}
	description := "no default retention"
	if mode := retentionModeNames[configuration.DefaultMode]; mode != "" {
		description = fmt.Sprintf("%s for %d years and %d days", mode, configuration.DefaultYears, configuration.DefaultDays)
	}
	return r.configureBucket(http.StatusOK, slog.String("object_lock", description), func(bucket *clusterpb.Bucket) { bucket.ObjectLock = configuration })
}

// parseDefaultRetention accepts a nil element.
func parseDefaultRetention(element *xmlElement) (configuration *clusterpb.ObjectLockConfiguration, err error) {
	configuration = new(clusterpb.ObjectLockConfiguration)
	if element == nil {
		return configuration, nil
	}
	configuration.DefaultMode, err = parseRetentionMode(element.getText("Mode"), errMalformedXML)
	switch {
	case err != nil:
	case element.hasChild("Days") == element.hasChild("Years"):
		err = errMalformedXML.withMessage("DefaultRetention must have either Days or Years.")
	case element.hasChild("Days"):
		configuration.DefaultDays, err = parseRetentionPeriod(element.findChild("Days"), maxDefaultRetentionYears*365)
	default:
		configuration.DefaultYears, err = parseRetentionPeriod(element.findChild("Years"), maxDefaultRetentionYears)
	}
	return configuration, err
}

func parseRetentionPeriod(element *xmlElement, limit int) (uint32, error) {
	count, err := strconv.Atoi(strings.TrimSpace(element.Text))
	if err != nil || count < 1 || count > limit {
		return 0, errInvalidRetentionPeriod.withMessage("%s is %.32q, expected 1 to %d.", element.Name, element.Text, limit)
	}
	return uint32(count), nil
}

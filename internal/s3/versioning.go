package s3

import (
	"errors"
	"log/slog"
	"net/http"
	"strconv"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replicator"
)

var versioningStatuses = map[clusterpb.Versioning]string{
	clusterpb.Versioning_VERSIONING_ENABLED:   "Enabled",
	clusterpb.Versioning_VERSIONING_SUSPENDED: "Suspended",
}

// isBucketVersioned may be out of date, so it never decides whether a write keeps a version.
func (r *request) isBucketVersioned() bool {
	return r.bucket.Versioning != clusterpb.Versioning_VERSIONING_OFF
}

// confirmConfiguration makes r.bucket a current configuration that is in effect.
func (r *request) confirmConfiguration() error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	return r.store.ApplyConfiguration(r.ctx, r.bucket)
}

func (r *request) configureBucket(status int, description slog.Attr, modify func(*clusterpb.Bucket)) error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	err := r.store.ConfigureBucket(r.ctx, r.bucket.Id, modify)
	if !errors.Is(err, cluster.ErrObjectLockConflict) {
		r.logConfiguration(description, err)
	}
	if err != nil {
		return err
	}
	return r.writeEmpty(status)
}

func (r *request) getBucketVersioning() error {
	if err := r.confirmConfiguration(); err != nil {
		return err
	}
	if r.clusterMap.Supports(release.ExplicitOrigins) {
		r.setHeader(replicator.BucketIDHeader, strconv.FormatUint(r.bucket.Id, 16))
	}
	if name := r.getHeader(replicator.TargetIDHeader); name != "" && replicator.HasTargetName(r.bucket, name) {
		targetID, err := r.replicator.ReadTargetID(r.ctx, r.bucket)
		if err != nil {
			return errSlowDown.withMessage("The target of the bucket's replication has not told its ID.")
		}
		r.setHeader(replicator.TargetIDHeader, strconv.FormatUint(targetID, 16))
	}
	document := newXMLDocument("VersioningConfiguration", 0)
	document.addOptionalText("Status", versioningStatuses[r.bucket.Versioning])
	return r.writeXML(http.StatusOK, document)
}

func (r *request) putBucketVersioning() error {
	root, err := r.readXMLTree("VersioningConfiguration", xmlSchema{"VersioningConfiguration": "Status MfaDelete?"})
	if err != nil {
		return err
	}
	if mfa := root.findChild("MfaDelete"); mfa != nil && mfa.Text != "Disabled" {
		return errNotImplemented.withMessage("MfaDelete is %.64q; only Disabled is supported.", mfa.Text)
	}
	for state, status := range versioningStatuses {
		if root.getText("Status") == status {
			err := r.configureBucket(http.StatusOK, slog.String("versioning", status), func(bucket *clusterpb.Bucket) { bucket.Versioning = state })
			if errors.Is(err, cluster.ErrObjectLockConflict) { // Terraform's provider recognizes this text when it destroys a bucket.
				return errInvalidBucketState.withMessage("An Object Lock configuration is present on this bucket, so the versioning state cannot be changed.")
			}
			return err
		}
	}
	return errMalformedXML.withMessage("Status is %.64q, expected Enabled or Suspended.", root.getText("Status"))
}

// validateVersionID refuses an empty ID too. Only an absent one names the current version.
func validateVersionID(versionID string, isPresent bool) error {
	if isPresent && !object.IsValidVersionID(versionID) {
		return errInvalidArgument.withMessage("The version ID is %.64q, expected 16 hexadecimal digits or \"null\".", versionID)
	}
	return nil
}

// setVersionHeader names the version that a request read.
func (r *request) setVersionHeader(info *object.Info) {
	if info.VersionID != object.NullVersionID || r.isBucketVersioned() || r.findConfiguredBucket(info).GetVersioning() != clusterpb.Versioning_VERSIONING_OFF {
		r.setHeader("x-amz-version-id", info.VersionID)
	}
}

// setCreatedVersionHeaders describes the version that a request wrote.
func (r *request) setCreatedVersionHeaders(info *object.Info) {
	if info.VersionID != object.NullVersionID {
		r.setHeader("x-amz-version-id", info.VersionID)
	}
	r.setExpirationHeader(info)
	r.setEncryptionHeader(info.IsEncrypted)
}

// describeAbsentVersion returns the response to the error of a read of the request's version, and sets its headers.
func (r *request) describeAbsentVersion(err error) error {
	if err = r.hideAbsence(r.bucketName, r.key, err); !errors.Is(err, object.ErrNoSuchKey) {
		return err
	}
	marker, isMarker := errors.AsType[*object.DeleteMarkerError](err)
	r.setHeader("x-amz-delete-marker", strconv.FormatBool(isMarker))
	if isMarker {
		r.setHeader("x-amz-version-id", marker.VersionID)
	}
	if !isMarker || !r.query.Has("versionId") {
		return translateAbsentVersion(err, r.address())
	}
	r.setHeader("Allow", http.MethodDelete)
	r.setHeader("Last-Modified", formatHTTPDate(marker.Modified))
	return errMethodNotAllowed.withMessage("The version is a delete marker.")
}

// translateAbsentVersion returns errNoSuchVersion if err shows that address has a version ID and no such object exists.
func translateAbsentVersion(err error, address object.Address) error {
	if address.VersionID != "" && errors.Is(err, object.ErrNoSuchKey) {
		return errNoSuchVersion
	}
	return err
}

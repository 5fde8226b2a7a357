package s3

import (
	"errors"
	"slices"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/object"
)

// selfCopy is one attempt to copy a version that a write can replace onto its own key.
type selfCopy struct {
	*request
	source *object.Object
	// selectsNullVersion means that the request names source by its ID, so it need not be current.
	selectsNullVersion bool
	metadata           object.Metadata
	algorithm          checksum.Algorithm
	// putConditions hold while the key is as this attempt read it.
	putConditions object.Conditions
}

func (c *selfCopy) requestsEncryption() bool { return c.getHeader(encryptionHeader) != "" }

func (c *selfCopy) keepsBytes() bool {
	if c.requestsEncryption() && !c.source.IsEncrypted {
		return false
	}
	return c.metadata.Lock == nil && c.algorithm == c.source.Checksum.Algorithm && slices.EqualFunc(c.metadata.Tags, c.source.Metadata.Tags, (*clusterpb.Tag).EqualVT)
}

// checkChanges refuses a copy that changes nothing, unless it restores the null version of a versioned bucket.
func (c *selfCopy) checkChanges() error {
	if !c.keepsBytes() || c.replacesMetadata() || c.requestsEncryption() || c.getHeader("X-Amz-Storage-Class") != "" {
		return nil
	}
	if c.selectsNullVersion {
		if err := c.confirmBucket(); err != nil || c.isBucketVersioned() {
			return err
		}
	}
	return errInvalidRequest.withMessage("A copy of an object onto itself must replace its metadata, its tags or its checksum algorithm, or request encryption or a storage class.")
}

// findCurrentObject returns the object that the copy supersedes, or nil.
func (c *selfCopy) findCurrentObject() (*object.Object, error) {
	if !c.selectsNullVersion {
		return c.source, nil
	}
	current, err := c.store.Get(c.ctx, c.address())
	marker, isMarker := errors.AsType[*object.DeleteMarkerError](err)
	switch {
	case errors.Is(err, object.ErrNoSuchKey) && (!isMarker || marker.VersionID == object.NullVersionID):
		return nil, object.ErrConflict // The source was deleted between the two reads.
	case isMarker && c.conditions.ifMatch == "":
		return nil, nil
	case err == nil && current.VersionID == object.NullVersionID:
		return c.source, nil // The commit fails if a write came between the two reads.
	}
	return current, err
}

func (c *selfCopy) commitCopy() (info object.Info, err error) {
	current, err := c.findCurrentObject()
	var conditions object.Conditions
	if current != nil {
		conditions, err = c.conditions.evaluateForWrite(current)
	}
	if err != nil {
		return info, err
	}
	if current == c.source && c.keepsBytes() && !c.expectsVersionID {
		info, err = c.replaceMetadata(conditions)
		if !errors.Is(err, object.ErrBucketVersioned) {
			return info, err
		}
	}
	if c.selectsNullVersion {
		c.putConditions = object.Conditions{IfCurrent: current, IfAbsent: current == nil, IfNullVersion: c.source}
	}
	err = c.copyRange(c.source, byteRange{0, c.source.Size}, c.algorithm, func(content object.Content) (err error) {
		info, err = c.store.Put(c.ctx, c.address(), content, c.metadata, c.putConditions)
		return err
	})
	if errors.Is(err, object.ErrPreconditionFailed) {
		return info, object.ErrConflict
	}
	return info, err
}

// replaceMetadata conflicts with a change of the source's metadata unless the copy replaces it, and depends on neither its tags nor its time.
func (c *selfCopy) replaceMetadata(conditions object.Conditions) (object.Info, error) {
	sourceConditions := c.getCopySourceConditions()
	if !c.replacesMetadata() || c.replacesTags() || sourceConditions.ifModifiedSince != "" || sourceConditions.ifUnmodifiedSince != "" {
		conditions.IfCurrent = c.source
	}
	return c.store.ReplaceMetadata(c.ctx, c.source, c.metadata, conditions)
}

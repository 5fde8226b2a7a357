package replicator

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/cespare/xxhash/v2"

	"github.com/tristore/tristore/internal/jobs"
	"github.com/tristore/tristore/internal/object"
)

const (
	// A scan compares the bytes of one version in sampleInterval.
	sampleInterval = 100
	// A copy is damaged after maxReadFailures of its bytes, each after a successful read of its header. An error that an
	// overload cannot explain counts as readFailureWeight of them.
	maxReadFailures   = 12
	readFailureWeight = 4
	// maxRepairs bounds the copies of a version at a target that damages each of them.
	maxRepairs = 2
	// maxListingAttempts give a target 4 s to list a new key.
	maxListingAttempts = 5
	// corruptCount counts the copies whose bytes are wrong or unreadable although their headers are right.
	corruptCount = "corrupt_versions"
)

var errIrreparable = errors.New("a new copy is no better")

// isSampled depends only on the scan and the version, so a retry and a later run of the task check the same sample.
func (c *comparison) isSampled(entry object.ListEntry) bool {
	return c.work.comparesBytes || c.work.isSample || xxhash.Sum64(fmt.Append(nil, c.bucket.Replication.ScanId, entry.Key, c.getIdentity(entry)))%sampleInterval == 0
}

// verifyCopy compares what a restoration would make of copied with entry.
func (c *comparison) verifyCopy(ctx context.Context, entry object.ListEntry, copied *remoteVersion) error {
	version, err := c.readSource(ctx, entry)
	if err != nil {
		return ignoreVanished(err)
	}
	if header, isExact := copied.decodeHeaders(); !isExact || computeHeaderDigest(header) != computeHeaderDigest(getSourceHeaders(version)) {
		if !c.writesExplicitOrigins() {
			return fmt.Errorf("%w: the target has other headers, and the cluster's version cannot store them elsewhere", errIrreparable)
		}
		return c.repairCopy(ctx, entry, "the target alters the headers", true)
	}
	if copied.size != entry.Size {
		return c.repairCopy(ctx, entry, fmt.Sprintf("the target has %d bytes, expected %d", copied.size, entry.Size), true)
	}
	if copied.hasOtherETag() || c.isSampled(entry) {
		damage, err := c.compareBytes(ctx, version, copied)
		if err != nil {
			return ignoreVanished(err)
		}
		if damage != "" {
			return c.repairBytes(ctx, entry, copied, damage)
		}
	}
	// A restoration falls back to the other copies.
	for _, other := range c.backup.copies[copied.origin.versionIdentity] {
		if err := c.synchronizeTags(ctx, entry, other, nil); err != nil {
			return err
		}
	}
	return nil
}

// compareBytes describes the damage of copied, or returns "". It can compare only the ETag of a copy in an archive class.
func (c *comparison) compareBytes(ctx context.Context, version *object.Object, copied *remoteVersion) (damage string, err error) {
	hadComparedBytes := c.work.comparesBytes
	c.work.comparesBytes = true // It stays set unless the bytes are right.
	sourceHash, targetHash := sha256.New(), sha256.New()
	err = c.target.readAsRestored(ctx, copied, targetHash)
	switch response := getRemoteError(err); {
	case errors.Is(err, errWrongETag):
		return "the parts of the copy do not give the ETag of the version", nil
	case response.code == "InvalidObjectState" && copied.hasOtherETag():
		return "the archived copy has another ETag", nil
	case response.code == "InvalidObjectState":
		c.task.AddCount("archived_versions", 1)
		c.work.comparesBytes = hadComparedBytes
		return "", nil
	case err != nil:
		if c.work.readFailureCounts == nil {
			c.work.readFailureCounts = map[string]int{}
		}
		if response.status == http.StatusInternalServerError || response.status == http.StatusOK || response.status == http.StatusNotFound {
			c.work.readFailureCounts[copied.versionID] += readFailureWeight
		} else if response.status/100 != 4 {
			c.work.readFailureCounts[copied.versionID]++
		}
		if ctx.Err() == nil && c.work.readFailureCounts[copied.versionID] >= maxReadFailures {
			return err.Error(), nil
		}
		return "", err
	}
	if err := c.writeSource(ctx, sourceHash, version, 0, version.Size); err != nil {
		return "", translateReadError(err)
	}
	c.task.AddCount("compared_bytes", version.Size)
	if !bytes.Equal(sourceHash.Sum(nil), targetHash.Sum(nil)) {
		return "the target returns other bytes", nil
	}
	c.work.comparesBytes = hadComparedBytes
	return "", nil
}

// readAsRestored reads a multipart version by its parts, as a restoration must. It returns errWrongETag if those differ.
func (b *RemoteBucket) readAsRestored(ctx context.Context, copied *remoteVersion, output io.Writer) error {
	expectedDigest, partCount := parseETag(copied.origin.etag)
	if partCount == 0 {
		_, err := b.copyPart(ctx, copied, 0, output)
		return err
	}
	digests := md5.New()
	for partNumber := 1; partNumber <= partCount; partNumber++ {
		hash := md5.New()
		if _, err := b.copyPart(ctx, copied, partNumber, io.MultiWriter(output, hash)); err != nil {
			return err
		}
		digests.Write(hash.Sum(nil))
	}
	if !bytes.Equal(digests.Sum(nil), expectedDigest) {
		return errWrongETag
	}
	return nil
}

// repairBytes stores the count of corrupt copies before it removes the evidence. That count makes a scan compare all bytes.
func (c *comparison) repairBytes(ctx context.Context, entry object.ListEntry, copied *remoteVersion, damage string) error {
	if err := c.checkFreshness(); err != nil {
		return err
	}
	if !copied.hasOtherETag() && c.work.repairCounts[copied.origin.versionIdentity] == 0 {
		if c.task.AddCount(corruptCount, 1); !c.hasStoredCorruption.Load() {
			if err := c.task.Save(ctx); err != nil {
				return err
			}
			c.hasStoredCorruption.Store(true)
		}
	}
	return c.repairCopy(ctx, entry, damage, true)
}

// repairCopy adds a copy because the best one is missing or, with isDamaged, wrong.
func (c *comparison) repairCopy(ctx context.Context, entry object.ListEntry, cause string, isDamaged bool) error {
	identity := c.getCopyIdentity(entry)
	if c.work.repairCounts[identity] >= maxRepairs {
		return fmt.Errorf("%w: %s", errIrreparable, cause)
	}
	former := c.backup.getBestCopy(identity)
	versionCount := len(c.backup.direct) + len(c.backup.aliased)
	if c.work.repairCounts == nil {
		c.work.repairCounts = map[versionIdentity]int{}
	}
	c.work.repairCounts[identity]++
	err := c.addCopy(ctx, entry, isDamaged && (!former.isIntact || !former.origin.isExplicit()))
	if len(c.backup.direct)+len(c.backup.aliased) == versionCount {
		c.work.repairCounts[identity]--
	} else if isDamaged {
		c.task.AddCount("damaged_versions", 1)
	}
	return err
}

// confirmCopy reads a new copy back. isFirst means that the target has yet to show that it lists the key.
func (c *comparison) confirmCopy(ctx context.Context, entry object.ListEntry, created *remoteVersion, isFirst bool) error {
	var backoff jobs.Backoff
	for attempt := 1; isFirst; attempt++ {
		listedKey, err := c.target.listVersions(c.name, "", 1).peekKey(ctx)
		if err != nil {
			return err
		}
		if isFirst = listedKey != c.name; isFirst && (attempt == maxListingAttempts || !backoff.Wait(ctx)) {
			return errUnusableName
		}
	}
	if err := c.target.readHeader(ctx, created); err != nil {
		return err
	}
	if !c.backup.isCopy(created) {
		return fmt.Errorf("%w: the target drops the metadata %s", errChanged, originHeader)
	}
	c.backup.indexCopy(created)
	return c.verifyCopy(ctx, entry, created)
}

func (c *comparison) countVerifiedVersions() {
	var verifiedCount, extraCount int64
	for _, version := range c.backup.listVersions() {
		switch {
		case version.isDeleteMarker:
		case !c.backup.isCopy(version) || !c.isListed[version.origin.versionIdentity]:
			extraCount++
		case c.backup.getBestCopy(version.origin.versionIdentity) == version:
			verifiedCount++
		}
	}
	c.task.AddCount("verified_versions", verifiedCount)
	c.task.AddCount("extra_versions", extraCount)
	c.work.isCounted = false
}

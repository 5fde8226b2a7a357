package replicator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/object"
)

var errDisownedCopy = errors.New("release 0.5.0 has copied it, and it is a deleted version either of this key or of this key with leading slashes")

// MinIO drops the leading slashes of a key, so release 0.5.0 has stored the copies of "/a" under "a", and their origins name no key.

func isAmbiguous(version *remoteVersion) bool {
	return version.origin != nil && !version.origin.isExplicit()
}

// countLeadingSlashes returns the most with which a key begins. peekKey returns the first key with a prefix, or "".
func countLeadingSlashes(peekKey func(prefix string) (string, error)) (slashCount int, _ error) {
	for ; slashCount < maxNameLength; slashCount++ {
		if key, err := peekKey(strings.Repeat("/", slashCount+1)); key == "" {
			return slashCount, err
		}
	}
	return slashCount, nil
}

// isDisowned reports whether a restoration omits copied, because a verification could not attribute it to the key.
func (h *backupHistory) isDisowned(copied *remoteVersion) bool {
	return h.disownsAmbiguous && isAmbiguous(copied)
}

// mustDisownAmbiguous reports whether entry needs a copy with origin.disownsAmbiguous. That follows those of all other versions.
func (c *comparison) mustDisownAmbiguous(entry object.ListEntry) bool {
	return c.needsExplicitCopies && !c.backup.disownsAmbiguous && c.versionErr == nil && entry.VersionID == c.newest.VersionID
}

// mayHaveCopyOfOtherKey reports whether an ambiguous copy is of no listed version, and either follows the newest one, or the
// source has the key with leading slashes too. A verification then gives every version an explicit copy.
func (c *comparison) mayHaveCopyOfOtherKey(ctx context.Context) (bool, error) {
	isUnattributed := func(version *remoteVersion) bool {
		return isAmbiguous(version) && !c.isListed[version.origin.versionIdentity]
	}
	if !c.work.verifies || !c.traits.hidesNestedKeys || !c.writesExplicitOrigins() || c.backup.disownsAmbiguous || !slices.ContainsFunc(c.backup.direct, isUnattributed) {
		return false, nil
	}
	sorted := c.backup.sortBestCopies()
	if index := slices.Index(sorted, c.backup.getBestCopy(c.getCopyIdentity(c.newest))); index >= 0 &&
		slices.ContainsFunc(sorted[index:], func(later *remoteVersion) bool { return isUnattributed(later) && later.origin.number > 0 }) { // isMisordered covers the number zero.
		return true, nil
	}
	slashCount, err := countLeadingSlashes(func(prefix string) (string, error) { return c.listSource(prefix, "", 1).peekKey(ctx) })
	for ; err == nil && slashCount > 0; slashCount-- {
		otherKey := strings.Repeat("/", slashCount) + c.work.key
		if len(otherKey) > maxNameLength {
			continue
		}
		var firstKey string
		if firstKey, err = c.listSource(otherKey, "", 1).peekKey(ctx); firstKey == otherKey {
			return true, nil
		}
	}
	return false, err
}

// separateCopiesOfOtherKeys ignores the ambiguous copies that the alias of the key with leading slashes has too.
func (k *keyRestoration) separateCopiesOfOtherKeys(ctx context.Context) error {
	direct := k.history.direct
	for slashCount := 1; slashCount <= k.maxSlashCount && slices.ContainsFunc(direct, isAmbiguous); slashCount++ {
		other, err := k.Backup.readHistory(ctx, strings.Repeat("/", slashCount)+k.history.key)
		if err != nil {
			return err
		}
		isAliased := map[versionIdentity]bool{}
		for _, aliased := range other.aliased {
			if aliased.isDeleteMarker {
				continue
			}
			if err := k.Backup.readHeader(ctx, aliased); err != nil {
				return err
			}
			if aliased.origin != nil {
				isAliased[aliased.origin.versionIdentity] = true
			}
		}
		for _, version := range direct {
			if isAmbiguous(version) && isAliased[version.origin.versionIdentity] {
				version.origin = nil
			}
		}
	}
	return nil
}

// reportAmbiguousCopies fails the key for a disowned copy, and counts the other ones whose key nothing proves.
func (k *keyRestoration) reportAmbiguousCopies() {
	for _, version := range k.history.direct {
		switch {
		case !isAmbiguous(version) || k.history.getBestCopy(version.origin.versionIdentity) != version:
		case k.history.isDisowned(version):
			k.versionErr = cmp.Or(k.versionErr, fmt.Errorf("skipped version %s of the backup: %w", version.versionID, errDisownedCopy))
		case k.Backup.traits.Load().hidesNestedKeys:
			k.addCount(&k.report.UnattributedVersions, 1)
		}
	}
}

// verifyAfterUpgrade requests one scan once the cluster can give aliases to the keys that its former release has lost at MinIO.
func (f *follower) verifyAfterUpgrade() error {
	if f.state.HasExplicitScan || !f.writesExplicitOrigins() {
		return nil
	}
	w, err := f.getWorker(f.ctx)
	if err == nil && f.task.Index == 0 && w.traits.hidesNestedKeys {
		_, err = requestScan(f.ctx, f.Buckets, f.bucket.Id)
	}
	f.state.HasExplicitScan = err == nil
	return err
}

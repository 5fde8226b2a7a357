package replicator

import (
	"context"
	"slices"
	"strings"
)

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

// mayHaveCopyOfOtherKey reports whether the source has the key with leading slashes too, and an ambiguous copy is of no listed
// version. A verification then gives every version an explicit copy.
func (c *comparison) mayHaveCopyOfOtherKey(ctx context.Context) (bool, error) {
	if !c.work.verifies || !c.traits.hidesNestedKeys || !c.writesExplicitOrigins() ||
		!slices.ContainsFunc(c.backup.direct, func(version *remoteVersion) bool {
			return isAmbiguous(version) && !c.isListed[version.origin.versionIdentity]
		}) {
		return false, nil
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

// separateCopiesOfOtherKeys ignores the ambiguous copies that the alias of the key with leading slashes has too. The other
// ones may be of its deleted versions, so they precede the explicit copies once a verification has given every version one.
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
		isRecopied := slices.ContainsFunc(k.history.listVersions(), func(version *remoteVersion) bool { return k.history.isCopy(version) && version.origin.isMoved })
		for _, version := range direct {
			switch {
			case !isAmbiguous(version):
			case isAliased[version.origin.versionIdentity]:
				version.origin = nil
			case len(isAliased) > 0 && isRecopied:
				version.origin.incarnation, version.origin.number = 0, 0
			}
		}
	}
	return nil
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

// Package recoverypb holds the messages of a metadata recovery.
package recoverypb

import "github.com/tristore/tristore/internal/metadatarecovery/backup/backuppb"

// ReplaysBatch reports whether a history reads batch: it follows the base, or is too recent to be skipped.
func (b *Base) ReplaysBatch(batch *backuppb.ChangeBatch) bool {
	return b.IsFollowedBy(batch.Position) || b.ReplayFromMs != 0 && batch.TimeMs >= b.ReplayFromMs
}

// IsFollowedBy reports whether the logged changes at position apply to the base.
func (b *Base) IsFollowedBy(position *backuppb.Position) bool {
	return !b.IgnoresLog && position.IsAfter(b.Position)
}

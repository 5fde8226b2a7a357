package main

import (
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/format"
)

// twoSiteEstimate is what clients can write while a site is down. Nothing is packed meanwhile, so each object counts
// as alone in its stripe.
type twoSiteEstimate struct {
	TwoSiteWriteBytes uint64 `json:"two_site_write_bytes"`
	// TwoSiteWriteDays is absent without --put-rate.
	TwoSiteWriteDays *float64 `json:"two_site_write_days,omitempty"`
}

// estimateTwoSiteWrites takes the free bytes of all three sites' drives.
func (f *planFlags) estimateTwoSiteWrites(ingestWidth int, freeBytes float64) (estimate twoSiteEstimate) {
	if geometry, err := erasure.TwoSiteGeometry(ingestWidth, 0); err == nil {
		_, ratio := format.EstimateExpansion(geometry, uint64(f.objectSize)) // It counts the slots of the absent site too.
		estimate.TwoSiteWriteBytes = uint64(freeBytes / ratio)
	}
	if f.putRate > 0 {
		estimate.TwoSiteWriteDays = new(float64(estimate.TwoSiteWriteBytes) / (f.putRate * float64(f.objectSize) * (24 * time.Hour).Seconds()))
	}
	return estimate
}

func (e twoSiteEstimate) describeTwoSiteWrites() string {
	text := fmt.Sprintf("%s of new objects fit in the other two", formatBytes(e.TwoSiteWriteBytes))
	if e.TwoSiteWriteDays != nil {
		text += fmt.Sprintf(": %.1f days of writes", *e.TwoSiteWriteDays)
	}
	return text
}

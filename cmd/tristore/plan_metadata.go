package main

import (
	"math"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/maintenance/rangejob"
	"github.com/tristore/tristore/internal/placement"
)

// These are measured; see docs/scaling.md.
const (
	// indexBytesPerObject is a row and its envelope of encryption, which does not compress.
	indexBytesPerObject   = 144 + 76
	controlBytesPerExtent = 50
	// A range that has split by size is half full.
	rangeFillFraction = 0.5
	// passKeysPerSecond is the rate of one store in a lifecycle pass. An audit is faster.
	passKeysPerSecond = 70_000
)

// metadataPlan is the size of the index and of control, and the duration of a job that visits every key.
type metadataPlan struct {
	ObjectCount       uint64  `json:"object_count"`
	IndexStoreBytes   uint64  `json:"index_store_bytes"`
	RangeCount        uint64  `json:"range_count"`
	ControlStoreBytes uint64  `json:"control_store_bytes"`
	PassSeconds       float64 `json:"pass_seconds"`
}

func newMetadataPlan(objectBytes, meanObjectBytes uint64, cellCount int, settings *clusterpb.Settings) metadataPlan {
	objectCount := objectBytes / meanObjectBytes
	indexBytes := float64(objectCount) * indexBytesPerObject
	plan := metadataPlan{
		ObjectCount: objectCount, IndexStoreBytes: uint64(indexBytes / float64(cellCount)), RangeCount: 1,
		ControlStoreBytes: objectBytes / settings.ExtentMaxBytes * controlBytesPerExtent,
		PassSeconds:       float64(objectCount) / float64(cellCount*placement.SiteCount*placement.VotersPerSite) / passKeysPerSecond,
	}
	if settings.RangeMaxBytes > 0 {
		plan.RangeCount = max(1, uint64(math.Ceil(indexBytes/rangeFillFraction/float64(settings.RangeMaxBytes))))
	}
	return plan
}

func (p metadataPlan) addMetadataFields(fields table) {
	fields.addField("Metadata", "%d objects in about %d index ranges", p.ObjectCount, p.RangeCount)
	fields.addField("  Each index store", "%s; provide twice that", formatBytes(p.IndexStoreBytes))
	fields.addField("  Each control store", "%s", formatBytes(p.ControlStoreBytes))
	var remedy string
	if p.PassSeconds > rangejob.PassDeadline.Seconds() {
		remedy = ", which is overdue; add index cells"
	}
	fields.addField("  Lifecycle pass or audit", "%s%s", formatSeconds(p.PassSeconds), remedy)
}

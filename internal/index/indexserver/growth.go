package indexserver

import (
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// growth says when a kind of mutation adds to the rows of a store.
type growth int

const (
	growsAlways growth = iota
	growsNever
	// growsWithMarker is for the deletions that add a delete marker if they have a row and their bucket is versioned.
	growsWithMarker
	// growsWithHold leaves the release of a legal hold, which a deletion needs.
	growsWithHold
)

// growthByKind has every kind. growsNever includes the kinds whose rows are bounded by the number of ranges or buckets.
var growthByKind = map[indexpb.Mutation_Kind]growth{
	indexpb.Mutation_UNSPECIFIED:      growsAlways,
	indexpb.Mutation_PUT:              growsAlways,
	indexpb.Mutation_CREATE_UPLOAD:    growsAlways,
	indexpb.Mutation_PUT_PART:         growsAlways,
	indexpb.Mutation_COMPLETE_UPLOAD:  growsAlways,
	indexpb.Mutation_REPLACE_METADATA: growsAlways,
	indexpb.Mutation_SET_TAGS:         growsAlways,
	indexpb.Mutation_RESTORE_VERSION:  growsAlways,
	indexpb.Mutation_SET_RETENTION:    growsAlways,

	indexpb.Mutation_DELETE:         growsWithMarker,
	indexpb.Mutation_EXPIRE:         growsWithMarker,
	indexpb.Mutation_SET_LEGAL_HOLD: growsWithHold,

	indexpb.Mutation_DELETE_VERSION:         growsNever,
	indexpb.Mutation_ABORT_UPLOAD:           growsNever,
	indexpb.Mutation_RELOCATE:               growsNever,
	indexpb.Mutation_CONFIRM_TIME:           growsNever,
	indexpb.Mutation_RAISE_EPOCH_FLOOR:      growsNever,
	indexpb.Mutation_BEGIN_BUCKET_DELETION:  growsNever,
	indexpb.Mutation_CLOSE_BUCKET:           growsNever,
	indexpb.Mutation_DECIDE_BUCKET_DELETION: growsNever,
	indexpb.Mutation_FINISH_BUCKET_DELETION: growsNever,
	indexpb.Mutation_RECORD_SPLIT:           growsNever,
	indexpb.Mutation_CONFIGURE_BUCKET:       growsNever,
	indexpb.Mutation_ADVANCE_TIME:           growsNever,
	indexpb.Mutation_TRIM_OUTBOX:            growsNever,
	indexpb.Mutation_RECORD_PASS:            growsNever,
	indexpb.Mutation_SPLIT:                  growsNever,
	indexpb.Mutation_MOVE:                   growsNever,
}

// growsStore reports whether a store that is low on space refuses mutation (I12).
func growsStore(mutation *indexpb.Mutation, clusterMap *cluster.Map) bool {
	switch growthByKind[mutation.Kind] {
	case growsNever:
		return false
	case growsWithMarker:
		if len(mutation.Row) == 0 || len(mutation.Key) < indexkey.BucketIDSize {
			return false
		}
		// A gateway sends a marker only for a versioned bucket. A lifecycle rule always does, after it has refreshed this node's map.
		return mutation.Kind == indexpb.Mutation_DELETE ||
			clusterMap.Buckets[indexkey.BucketID(mutation.Key)].GetVersioning() != clusterpb.Versioning_VERSIONING_OFF
	case growsWithHold:
		return mutation.Arguments.GetLock().GetLegalHold()
	default:
		return true
	}
}

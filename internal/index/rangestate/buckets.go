package rangestate

import (
	"bytes"
	"errors"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

// checkBucket returns OK if the marker of the mutation's bucket allows the mutation.
func (c *change) checkBucket() indexpb.Status {
	marker, kind := c.machine.markers[indexkey.BucketID(c.mutation.Key)], c.mutation.Kind
	switch {
	case marker.GetState() == indexpb.BucketMarker_DELETED && kind != indexpb.Mutation_RELOCATE:
		return indexpb.Status_BUCKET_DELETED
	case marker.GetState() == indexpb.BucketMarker_CLOSING && c.mayCreateKey():
		c.result.Details = &indexpb.Details{Marker: marker}
		return indexpb.Status_BUCKET_CLOSING
	default:
		return indexpb.Status_OK
	}
}

// mayCreateKey reports whether the mutation can give a key its first object or delete marker.
func (c *change) mayCreateKey() bool {
	kind := c.mutation.Kind
	return kind == indexpb.Mutation_PUT || kind == indexpb.Mutation_COMPLETE_UPLOAD || kind == indexpb.Mutation_RESTORE_VERSION ||
		(kind == indexpb.Mutation_DELETE && c.isBucketVersioned())
}

// changeBucketMarker applies one step of the two-phase commit that index.Client.DeleteBucket describes.
func (c *change) changeBucketMarker() (indexpb.Status, error) {
	bucketID, descriptor := indexkey.BucketID(c.mutation.Key), c.batch.Descriptor()
	current := c.machine.markers[bucketID]
	marker := advanceMarker(c.mutation.Kind, current, c.mutation.Arguments.GetMarker())
	if marker != current {
		c.machine.markers[bucketID] = marker
		c.batch.SetLocal(makeMarkerKey(bucketID), indexpb.EncodeRow(marker))
	}
	c.result.Details = &indexpb.Details{NextKey: descriptor.EndKey, Marker: marker}
	if c.mutation.Kind == indexpb.Mutation_FINISH_BUCKET_DELETION && marker.GetState() == indexpb.BucketMarker_DELETED {
		c.resetOutbox()
		if err := c.deleteObsoleteOutboxRows(); err != nil {
			return 0, err
		}
		keys := GetSpan(descriptor).Intersect(indexkey.BucketSpan(bucketID))
		return indexpb.Status_OK, c.dropUploads(makeUploadSpan(keys), c.mutation.Arguments.GetUploadRowLimit())
	}
	return indexpb.Status_OK, nil
}

// dropUploads drops whole uploads from the start of span, until rowLimit is reached unless that is zero.
func (c *change) dropUploads(span replication.Span, rowLimit uint32) error {
	if rowLimit > 0 {
		var rowCount uint32
		var end []byte
		err := c.batch.Scan(span, func(rowKey, _ []byte) error {
			if _, isPart := parseUploadKey(rowKey); !isPart && rowCount >= rowLimit {
				end = bytes.Clone(rowKey)
				return errPageFull
			}
			rowCount++
			return nil
		})
		if errors.Is(err, errPageFull) {
			span.End, c.result.Details.HasUploads = end, true
		} else if err != nil {
			return err
		}
	}
	return c.dropUploadRows(span, nil)
}

func (r *Reader) readBucketState(read *indexpb.Read, details *indexpb.Details) (indexpb.Status, error) {
	key := read.Key
	if len(key) < indexkey.BucketIDSize {
		return indexpb.Status_INVALID, nil
	}
	bucketID := indexkey.BucketID(key)
	if read.IncludesConfiguration {
		details.Configuration = new(indexpb.BucketConfiguration)
		if _, err := loadRow(r.view.GetLocal, makeConfigurationKey(bucketID), details.Configuration); err != nil {
			return 0, err
		}
	}
	details.Marker = new(indexpb.BucketMarker)
	if _, err := loadRow(r.view.GetLocal, makeMarkerKey(bucketID), details.Marker); err != nil {
		return 0, err
	}
	keys := GetSpan(r.view.Descriptor()).Intersect(indexkey.BucketSpan(bucketID))
	for _, span := range []replication.Span{makeObjectSpan(keys), makeHistorySpan(keys)} {
		iterator, err := r.view.NewIterator(span)
		if err != nil {
			return 0, err
		}
		details.HasObjects = details.HasObjects || iterator.First()
		if err := iterator.Close(); err != nil {
			return 0, err
		}
	}
	return indexpb.Status_OK, nil
}

// advanceMarker returns the marker after a step, or current, which may be nil, if the step is
// obsolete or repeated.
func advanceMarker(step indexpb.Mutation_Kind, current, requested *indexpb.BucketMarker) *indexpb.BucketMarker {
	state, attempt := current.GetState(), current.GetAttempt()
	switch {
	case step == indexpb.Mutation_FINISH_BUCKET_DELETION && cluster.IsSeparatedByRecovery(attempt, requested.GetAttempt()):
		return requested // See index.Client.ReconcileBucket.
	case state == indexpb.BucketMarker_DELETED:
		return current
	case step == indexpb.Mutation_BEGIN_BUCKET_DELETION && state == indexpb.BucketMarker_OPEN:
		return &indexpb.BucketMarker{State: indexpb.BucketMarker_CLOSING, Attempt: attempt + 1}
	case requested == nil:
		return current
	case step == indexpb.Mutation_CLOSE_BUCKET && requested.Attempt > attempt,
		step == indexpb.Mutation_DECIDE_BUCKET_DELETION && requested.Attempt == attempt && state == indexpb.BucketMarker_CLOSING,
		step == indexpb.Mutation_FINISH_BUCKET_DELETION && requested.Attempt >= attempt:
		return requested
	default:
		return current
	}
}

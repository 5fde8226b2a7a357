package rangestate

import (
	"bytes"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

// maxScanLimit bounds the entries of one result. A part listing can hold a whole upload.
const maxScanLimit = 16384

// Reader serves reads from one view.
type Reader struct {
	view   View
	rowKey []byte // Scratch space.
	// The last bucket that was found not to be deleted.
	liveBucketID  uint64
	hasLiveBucket bool
	// The group-local rows that GET has loaded.
	timeFloor      *indexpb.TimeFloor
	configurations map[uint64]*indexpb.BucketConfiguration
}

// NewReader returns a reader whose results remain valid after view is closed.
func NewReader(view View) *Reader {
	return &Reader{view: view, configurations: map[uint64]*indexpb.BucketConfiguration{}}
}

// Read fills in result. An error is a failure of the store.
func (r *Reader) Read(read *indexpb.Read, result *indexpb.Result) (err error) {
	result.Status, err = r.dispatchRead(read, result)
	return err
}

func (r *Reader) dispatchRead(read *indexpb.Read, result *indexpb.Result) (status indexpb.Status, err error) {
	descriptor := r.view.Descriptor()
	if !GetSpan(descriptor).Contains(read.Key) {
		return indexpb.Status_WRONG_OWNER, nil
	}
	if read.Kind == indexpb.Read_GET {
		return r.readKey(read, result)
	}
	result.Details = &indexpb.Details{NextKey: descriptor.EndKey}
	switch read.Kind {
	case indexpb.Read_GET_EPOCH_FLOOR:
		result.Details.EpochFloor, err = loadEpochFloor(r.view)
		return indexpb.Status_OK, err
	case indexpb.Read_BUCKET_STATE:
		return r.readBucketState(read, result.Details)
	case indexpb.Read_REFERENCES:
		return indexpb.Status_OK, r.readReferences(read, result.Details)
	case indexpb.Read_SCAN_REFERENCES:
		return indexpb.Status_OK, r.scanReferences(read, result.Details)
	}
	if status, err := r.checkBucket(read.Key); status != indexpb.Status_OK || err != nil {
		return status, err
	}
	switch read.Kind {
	case indexpb.Read_OUTBOX_ROWS, indexpb.Read_PENDING_OUTBOX:
		return r.readOutbox(read, result.Details)
	case indexpb.Read_GET_UPLOAD:
		return r.readUpload(read, result.Details)
	case indexpb.Read_LIST_OBJECTS, indexpb.Read_LIST_UPLOADS, indexpb.Read_LIST_VERSIONS:
		if read.Limit == 0 || len(read.Prefix) < indexkey.BucketIDSize || !indexkey.PrefixSpan(read.Prefix).Contains(read.Key) {
			return indexpb.Status_INVALID, nil
		}
		if read.Kind == indexpb.Read_LIST_OBJECTS {
			return indexpb.Status_OK, r.listObjects(read, result)
		}
		if read.Kind == indexpb.Read_LIST_VERSIONS {
			return indexpb.Status_OK, r.listVersions(read, result.Details)
		}
		return indexpb.Status_OK, r.listUploads(read, result.Details)
	default:
		return indexpb.Status_INVALID, nil
	}
}

// readKey serves a GET. A result with a row also has the time floor and the configuration version of the view.
func (r *Reader) readKey(read *indexpb.Read, result *indexpb.Result) (status indexpb.Status, err error) {
	if read.Selector != nil {
		status, err = r.readVersion(read, result)
	} else {
		status, err = r.readObject(read.Key, result)
	}
	if len(result.Row) == 0 || err != nil {
		return status, err
	}
	if r.timeFloor == nil {
		floor := new(indexpb.TimeFloor)
		if _, err := loadRow(r.view.GetLocal, []byte{localTimeFloor}, floor); err != nil {
			return 0, err
		}
		r.timeFloor = floor
	}
	result.TimeFloorMs = r.timeFloor.TimeMs
	configuration, err := r.loadConfiguration(indexkey.BucketID(read.Key))
	result.ConfigurationVersion = configuration.GetVersion()
	return status, err
}

// loadConfiguration returns nil if the range has no configuration of the bucket.
func (r *Reader) loadConfiguration(bucketID uint64) (*indexpb.BucketConfiguration, error) {
	if configuration, isLoaded := r.configurations[bucketID]; isLoaded {
		return configuration, nil
	}
	configuration := new(indexpb.BucketConfiguration)
	found, err := loadRow(r.view.GetLocal, makeConfigurationKey(bucketID), configuration)
	if err != nil {
		return nil, err
	}
	if !found {
		configuration = nil
	}
	r.configurations[bucketID] = configuration
	return configuration, nil
}

// readObject looks at the bucket's marker only if key has no object, because a deleted bucket has none (I12).
func (r *Reader) readObject(key []byte, result *indexpb.Result) (indexpb.Status, error) {
	r.rowKey = appendObjectKey(r.rowKey[:0], key)
	row, found, err := r.view.Get(r.rowKey)
	if found || err != nil {
		result.Row = bytes.Clone(row)
		return indexpb.Status_OK, err
	}
	if status, err := r.checkBucket(key); status != indexpb.Status_OK || err != nil {
		return status, err
	}
	if configuration, err := r.loadConfiguration(indexkey.BucketID(key)); configuration == nil {
		return indexpb.Status_NOT_FOUND, err
	}
	markers, err := loadNewestHistory(r.view, key, 1)
	if len(markers) > 0 {
		result.Row = indexpb.EncodeRow(markers[0])
	}
	return indexpb.Status_NOT_FOUND, err
}

func (r *Reader) readVersion(read *indexpb.Read, result *indexpb.Result) (indexpb.Status, error) {
	if status, err := r.checkBucket(read.Key); status != indexpb.Status_OK || err != nil {
		return status, err
	}
	version, _, err := loadVersion(r.view, read.Key, read.Selector)
	if version == nil || err != nil {
		return indexpb.Status_NOT_FOUND, err
	}
	result.Row = indexpb.EncodeRow(version)
	if version.IsDeleteMarker {
		return indexpb.Status_NOT_FOUND, nil
	}
	return indexpb.Status_OK, nil
}

func (r *Reader) checkBucket(key []byte) (indexpb.Status, error) {
	if len(key) < indexkey.BucketIDSize {
		return indexpb.Status_INVALID, nil
	}
	bucketID := indexkey.BucketID(key)
	if r.hasLiveBucket && r.liveBucketID == bucketID {
		return indexpb.Status_OK, nil
	}
	var marker indexpb.BucketMarker
	if _, err := loadRow(r.view.GetLocal, makeMarkerKey(bucketID), &marker); err != nil {
		return 0, err
	}
	if marker.State == indexpb.BucketMarker_DELETED {
		return indexpb.Status_BUCKET_DELETED, nil
	}
	r.liveBucketID, r.hasLiveBucket = bucketID, true
	return indexpb.Status_OK, nil
}

func (r *Reader) readUpload(read *indexpb.Read, details *indexpb.Details) (indexpb.Status, error) {
	uploadKey := makeUploadKey(read.Key, read.UploadId)
	details.NextKey, details.Upload = nil, new(indexpb.Upload)
	if found, err := loadRow(r.view.Get, uploadKey, details.Upload); !found || err != nil {
		return indexpb.Status_NO_SUCH_UPLOAD, err
	}
	iterator, err := r.view.NewIterator(replication.Span{
		Start: indexkey.Successor(makePartKey(uploadKey, read.AfterPartNumber)), End: indexkey.PrefixEnd(uploadKey),
	})
	if err != nil {
		return 0, err
	}
	defer iterator.Close()
	for valid := iterator.First(); valid && len(details.Parts) < getLimit(read); valid = iterator.Next() {
		part := new(indexpb.Part)
		if err := decodeIteratorRow(iterator, part); err != nil {
			return 0, err
		}
		details.Parts = append(details.Parts, part)
	}
	return indexpb.Status_OK, iterator.Error()
}

func getLimit(read *indexpb.Read) int { return int(min(read.Limit, maxScanLimit)) }

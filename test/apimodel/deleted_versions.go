package apimodel

import (
	"fmt"
	"net/http"
	"slices"
)

const (
	// ErasedText is in the keys, the metadata and the content of DeletedVersions, and in no other object.
	ErasedText = "ERASED-TEXT"
	// DeletedBucket and DeletedPrefix select the keys of DeletedVersions.
	DeletedBucket = versionedBucket
	DeletedPrefix = "deleted/"
)

// DeletedVersions are the versions on which a fault test tries undelete and erasure.
type DeletedVersions struct {
	workload *Workload
	expected []listedVersion
}

// PutDeletedVersions writes a key with a noncurrent delete marker, one with a current one, and one with none.
func (w *Workload) PutDeletedVersions() (*DeletedVersions, error) {
	const versionCount = 3
	for markerIndex := 1; markerIndex <= versionCount; markerIndex++ {
		// The text follows the byte in which the keys differ, so it is in no range boundary.
		key := fmt.Sprint(DeletedPrefix, markerIndex, ErasedText)
		for index := range versionCount {
			var result response
			if index == markerIndex {
				result = w.sendToBucket(DeletedBucket, http.MethodDelete, key, nil, nil)
			} else {
				result = w.sendToBucket(DeletedBucket, http.MethodPut, key, http.Header{"X-Amz-Meta-Text": {ErasedText}}, fmt.Append(nil, key, index))
			}
			if err := result.getError(); err != nil {
				return nil, err
			}
		}
	}
	listed, result := w.listVersions(DeletedPrefix)
	return &DeletedVersions{workload: w, expected: listed}, result.getError()
}

// Delete removes the versions permanently. Repeat it until it succeeds.
func (d *DeletedVersions) Delete() error { return d.workload.deleteVersions(DeletedPrefix) }

// CheckRestored returns an error unless every version has its original ID, position and content.
func (d *DeletedVersions) CheckRestored() error {
	actual, result := d.workload.listVersions(DeletedPrefix)
	if err := result.getError(); err != nil {
		return err
	}
	if !slices.Equal(actual, d.expected) {
		return fmt.Errorf("the versions are %v, expected %v", actual, d.expected)
	}
	for _, listed := range actual {
		if listed.ETag == "" {
			continue
		}
		err := d.workload.repeatRead(func() error {
			result := d.workload.sendToBucket(DeletedBucket, http.MethodGet, listed.Key+"?versionId="+listed.VersionID, nil, nil)
			if result.isSuccess() && (computeETag(result.body) != listed.ETag || result.header.Get("X-Amz-Meta-Text") != ErasedText) {
				d.workload.recordViolation("the restored version %v has the content %q and the headers %v", listed, result.body, result.header)
			}
			return result.getError()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

package s3

import (
	"cmp"
	"errors"
	"log/slog"
	"net/http"
	"slices"

	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/policy"
)

// maxSessionMatchSteps bounds the cost of DeleteObjects, for which the holder of a session chooses both patterns and keys.
const maxSessionMatchSteps = 5_000_000

var errSessionTooComplex = errAccessDenied.withMessage("The session policy has too many wildcards for so many keys. Send fewer keys in a request.")

func (r *request) deleteObject() error {
	if r.query.Has("versionId") {
		if err := r.confirmBypass(r.key); err != nil {
			return err
		}
	}
	address := r.address()
	var markerID string
	err := r.writeConditionally(func(conditions object.Conditions) (err error) {
		markerID, err = r.deleteAddress(address, conditions)
		r.logObjectDeletion(address.Key, address.VersionID, markerID, err)
		return err
	})
	if err != nil && !errors.Is(err, object.ErrNoSuchKey) {
		return err
	}
	if markerID != "" {
		r.setHeader("x-amz-delete-marker", "true")
	}
	if versionID := cmp.Or(markerID, address.VersionID); versionID != "" {
		r.setHeader("x-amz-version-id", versionID)
	}
	return r.writeEmpty(http.StatusNoContent)
}

// deleteAddress follows checkDeletion. It returns the ID of the delete marker that it added or removed, or "".
func (r *request) deleteAddress(address object.Address, conditions object.Conditions) (markerID string, err error) {
	if isUnversionedObject(r.bucket, address.VersionID) && !r.allows(r.bucket, address.Key, policy.DeleteObjectVersion) {
		return "", r.deleteUnversioned(address, conditions)
	}
	conditions.BypassesGovernance = address.VersionID != "" && r.bypassesGovernance(address.Key)
	markerID, err = r.store.DeleteWithMarker(r.ctx, address, conditions)
	return markerID, r.explainLockError(err, address.Key)
}

// deleteUnversioned deletes the null version only if the range confirms that the bucket has no other versions.
func (r *request) deleteUnversioned(address object.Address, conditions object.Conditions) error {
	err := r.store.DeleteUnversioned(r.ctx, address, conditions)
	if errors.Is(err, object.ErrBucketVersioned) {
		return errVersionOutOfScope
	}
	return err
}

// checkDeletion precedes the conditions of a deletion. The null version of a bucket without versioning is the object itself.
func (r *request) checkDeletion(key, versionID string) error {
	isOrdinary := versionID == "" || isUnversionedObject(r.bucket, versionID)
	if !isOrdinary && r.allows(r.bucket, key, policy.DeleteObjectVersion) {
		return nil
	}
	err := r.checkAction(r.bucket, key, policy.DeleteObject)
	if err == nil && !isOrdinary {
		return errVersionOutOfScope
	}
	return err
}

func (r *request) logObjectDeletion(key, versionID, markerID string, err error) {
	r.logDeletion(key, err, slog.String("version_id", versionID), slog.String("delete_marker", markerID))
}

// deleteEntry is one Object element of DeleteObjects, and its outcome.
type deleteEntry struct {
	key      string
	fields   *xmlElement
	markerID string
	err      error
}

var deleteEntrySchema = xmlSchema{"Object": "Key? VersionId? ETag? Size? LastModifiedTime?"}

func parseDeleteRequest(document []byte) (entries []deleteEntry, isQuiet bool, err error) {
	err = visitXMLChildren(document, "Delete", func(name string, decode func(any) error) error {
		switch {
		case name == "Quiet":
			return decode(&isQuiet)
		case name != "Object":
			return newUnknownElementError(name, "Delete")
		case len(entries) == maxDeleteKeys:
			return errMalformedXML.withMessage("The request has more than %d objects.", maxDeleteKeys)
		}
		fields, err := deleteEntrySchema.decodeElement(name, decode)
		entries = append(entries, deleteEntry{key: fields.getText("Key"), fields: fields})
		return err
	})
	if err == nil && len(entries) == 0 {
		err = errMalformedXML.withMessage("The request has no Object element.")
	}
	return entries, isQuiet, err
}

func (r *request) deleteObjects() error {
	return r.readCheckedXML(maxXMLBytes, func(body []byte) error {
		entries, isQuiet, err := parseDeleteRequest(body)
		if err != nil {
			return err
		}
		// A refusal must precede the deletes.
		size := estimateDeleteResponse(entries)
		if err := r.reserveResponse(size); err != nil {
			return err
		}
		if err := r.executeDeletes(entries); err != nil {
			return err
		}
		r.deleteEntries = entries
		document := newXMLDocument("DeleteResult", size)
		for index := range entries {
			if entry := &entries[index]; entry.err != nil || !isQuiet {
				document.addDeleteOutcome(entry)
			}
		}
		return r.writeXML(http.StatusOK, document)
	})
}

// executeDeletes runs all entries at once, so that they share one index commit for each range. It fails only before the
// first one, or if the bucket is gone.
// It logs on one goroutine, because the logger would make each of the others grow its stack and wait for a mutex.
func (r *request) executeDeletes(entries []deleteEntry) (err error) {
	size := len(entries) * deletionBytesPerEntry
	for index := range entries {
		if !entries[index].isPlainDeletion() {
			size += goroutineBytes
		}
	}
	memory, err := r.waitForMemory(r.memory.deletions, size)
	if err != nil {
		return err
	}
	defer memory.Release()
	if err := r.authorizeEntries(entries); err != nil {
		return err
	}
	finished := make(chan *deleteEntry, len(entries))
	var plainEntries []*deleteEntry
	var plainKeys []string
	for index := range entries {
		entry := &entries[index]
		switch {
		case entry.err != nil:
			finished <- entry
		case entry.isPlainDeletion():
			plainEntries, plainKeys = append(plainEntries, entry), append(plainKeys, entry.key)
		default:
			go func() {
				address := object.Address{BucketID: r.bucket.Id, Key: entry.key, VersionID: entry.fields.getText("VersionId")}
				entry.markerID, entry.err = r.deleteAddress(address, object.Conditions{IfMatch: unquoteETag(entry.fields.getText("ETag"))})
				finished <- entry
			}()
		}
	}
	for index, result := range r.store.DeleteKeys(r.ctx, r.bucket.Id, plainKeys) {
		entry := plainEntries[index]
		entry.markerID, entry.err = result.MarkerID, result.Err
		finished <- entry
	}
	for range entries {
		entry := <-finished
		r.logObjectDeletion(entry.key, entry.fields.getText("VersionId"), entry.markerID, entry.err)
		if errors.Is(entry.err, object.ErrNoSuchBucket) {
			err = entry.err
		}
	}
	return err
}

// isPlainDeletion reports whether e has only a key.
func (e *deleteEntry) isPlainDeletion() bool {
	return !slices.ContainsFunc([]string{"VersionId", "ETag", "Size", "LastModifiedTime"}, e.fields.hasChild)
}

// authorizeEntries sets the error of each entry that may not run. It decides all of them on one map.
func (r *request) authorizeEntries(entries []deleteEntry) error {
	checkEntries := func() (hasAllRights bool) {
		hasAllRights = true
		r.sessionMatchStepCount.Store(0)
		for index := range entries {
			entry := &entries[index]
			if r.sessionMatchStepCount.Load() > maxSessionMatchSteps {
				entry.err = errSessionTooComplex
			} else if entry.err = r.checkEntry(entry); entry.err != nil {
				hasAllRights = hasAllRights && translateError(entry.err).status != http.StatusForbidden
			} else if r.requestsBypass() && entry.fields.hasChild("VersionId") {
				hasAllRights = hasAllRights && r.bypassesGovernance(entry.key)
			}
		}
		return hasAllRights
	}
	if err := r.confirmAccess(); err != nil { // The request may have waited for memory.
		return err
	}
	checkedMap := r.clusterMap
	err := r.confirmOptionalRight(checkEntries())
	if err == nil && r.clusterMap != checkedMap {
		checkEntries()
	}
	return err
}

func estimateDeleteResponse(entries []deleteEntry) (size int) {
	for _, entry := range entries {
		size += listEntryBytes + estimateEscapedLength(entry.key) + estimateEscapedLength(entry.fields.getText("VersionId"))
	}
	return size
}

func (r *request) checkEntry(entry *deleteEntry) error {
	if err := cmp.Or(validateKey(entry.key), validateVersionID(entry.fields.getText("VersionId"), entry.fields.hasChild("VersionId"))); err != nil {
		return err
	}
	etag := unquoteETag(entry.fields.getText("ETag"))
	switch refusal := r.checkDeletion(entry.key, entry.fields.getText("VersionId")); {
	case entry.fields.hasChild("Size") || entry.fields.hasChild("LastModifiedTime"):
		return errNotImplemented.withMessage("The conditions Size and LastModifiedTime are not supported.")
	case refusal != nil:
		return refusal
	case preconditions{ifMatch: etag}.revealsObject() && !r.allows(r.bucket, entry.key, policy.GetObject):
		return errConditionOutOfScope
	case etag == "" && entry.fields.hasChild("ETag"):
		return errPreconditionFailed
	}
	return nil
}

func (d *xmlDocument) addDeleteOutcome(entry *deleteEntry) {
	name := "Deleted"
	if entry.err != nil {
		name = "Error"
	}
	d.open(name)
	d.addText("Key", entry.key)
	d.addOptionalText("VersionId", entry.fields.getText("VersionId"))
	if entry.markerID != "" {
		d.addBool("DeleteMarker", true)
		d.addText("DeleteMarkerVersionId", entry.markerID)
	}
	if entry.err != nil {
		response := translateError(entry.err)
		d.addText("Code", response.code)
		d.addText("Message", response.message)
	}
	d.close(name)
}

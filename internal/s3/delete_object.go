package s3

import (
	"cmp"
	"errors"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/object"
)

func (r *request) deleteObject() error {
	err := r.writeConditionally(func(conditions object.Conditions) error {
		return r.deleteKey(r.key, conditions)
	})
	if err != nil && !errors.Is(err, object.ErrNoSuchKey) {
		return err
	}
	return r.writeEmpty(http.StatusNoContent)
}

func (r *request) deleteKey(key string, conditions object.Conditions) error {
	err := r.store.Delete(r.ctx, object.Address{BucketID: r.bucket.Id, Key: key}, conditions)
	r.logDeletion(key, err)
	return err
}

// deleteEntry is one Object element of DeleteObjects, and its outcome.
type deleteEntry struct {
	key    string
	fields xmlFields
	err    error
}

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
		fields, err := decodeXMLFields(decode, "Key", "VersionId", "ETag", "Size", "LastModifiedTime")
		entries = append(entries, deleteEntry{key: fields["Key"], fields: fields})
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
		// All deletes run at once, so that they share one index commit for each range.
		var group errgroup.Group
		for index := range entries {
			group.Go(func() error {
				entry := &entries[index]
				if entry.err = r.deleteEntry(entry); errors.Is(entry.err, object.ErrNoSuchBucket) {
					return entry.err
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		r.deleteEntries = entries
		document := newXMLDocument("DeleteResult", len(body))
		for index := range entries {
			if entry := &entries[index]; entry.err != nil || !isQuiet {
				document.addDeleteOutcome(entry)
			}
		}
		return r.writeXML(http.StatusOK, document)
	})
}

func (r *request) deleteEntry(entry *deleteEntry) error {
	if err := cmp.Or(validateKey(entry.key), validateVersionID(entry.fields["VersionId"])); err != nil {
		return err
	}
	etag := unquoteETag(entry.fields["ETag"])
	switch {
	case entry.fields.has("Size") || entry.fields.has("LastModifiedTime"):
		return errNotImplemented.withMessage("The conditions Size and LastModifiedTime are not supported.")
	case !allowsPrefix(r.accessKey, r.bucketName, entry.key, permissionWrite):
		return errOutOfScope
	case preconditions{ifMatch: etag}.revealsObject() && !allowsPrefix(r.accessKey, r.bucketName, entry.key, permissionRead):
		return errConditionOutOfScope
	case etag == "" && entry.fields.has("ETag"):
		return errPreconditionFailed
	}
	return r.deleteKey(entry.key, object.Conditions{IfMatch: etag})
}

func (d *xmlDocument) addDeleteOutcome(entry *deleteEntry) {
	name := "Deleted"
	if entry.err != nil {
		name = "Error"
	}
	d.open(name)
	d.addText("Key", entry.key)
	d.addOptionalText("VersionId", entry.fields["VersionId"])
	if entry.err != nil {
		response := translateError(entry.err)
		d.addText("Code", response.code)
		d.addText("Message", response.message)
	}
	d.close(name)
}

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
		return r.store.Delete(r.ctx, r.address(), conditions)
	})
	if err != nil {
		return err
	}
	return r.writeEmpty(http.StatusNoContent)
}

// deleteEntry is one Object element of DeleteObjects, and its outcome.
type deleteEntry struct {
	Key       string
	VersionID string `xml:"VersionId"`
	ETag      string
	// Size and LastModifiedTime are conditions that are not supported.
	Size, LastModifiedTime string
	err                    error
}

func parseDeleteRequest(document []byte) (entries []deleteEntry, isQuiet bool, err error) {
	err = visitXMLChildren(document, "Delete", func(name string, decode func(any) error) error {
		switch {
		case name == "Quiet":
			return decode(&isQuiet)
		case name != "Object":
			return nil
		case len(entries) == maxDeleteKeys:
			return errMalformedXML.withMessage("The request has more than %d objects.", maxDeleteKeys)
		}
		entries = append(entries, deleteEntry{})
		return decode(&entries[len(entries)-1])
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
	if err := cmp.Or(validateKey(entry.Key), validateVersionID(entry.VersionID)); err != nil {
		return err
	}
	if entry.Size != "" || entry.LastModifiedTime != "" {
		return errNotImplemented.withMessage("The conditions Size and LastModifiedTime are not supported.")
	}
	if !allowsPrefix(r.accessKey, r.bucketName, entry.Key, permissionWrite) {
		return errOutOfScope
	}
	return r.store.Delete(r.ctx, object.Address{BucketID: r.bucket.Id, Key: entry.Key}, object.Conditions{IfMatch: unquoteETag(entry.ETag)})
}

func (d *xmlDocument) addDeleteOutcome(entry *deleteEntry) {
	name := "Deleted"
	if entry.err != nil {
		name = "Error"
	}
	d.open(name)
	d.addText("Key", entry.Key)
	d.addOptionalText("VersionId", entry.VersionID)
	if entry.err != nil {
		response := translateError(entry.err)
		d.addText("Code", response.code)
		d.addText("Message", response.message)
	}
	d.close(name)
}

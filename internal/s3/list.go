package s3

import (
	"cmp"
	"context"
	"encoding/base64"
	"net/http"
	"strings"

	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/s3/sigv4"
)

// listing is one page of any of the four key listings, and its response in progress.
type listing struct {
	object.ListPage
	*xmlDocument
	query object.ListQuery
}

type pageReader func(context.Context, object.ListQuery) (object.ListPage, error)

// startListing reads a page with list, and starts the response with the elements that all listings
// share. query has the cursor. limitParameter names the page size in the request.
func (r *request) startListing(root, limitParameter string, query object.ListQuery, list pageReader) (l listing, err error) {
	encoding := r.query.Get("encoding-type")
	query.BucketID, query.Prefix, query.Delimiter = r.bucket.Id, r.query.Get("prefix"), r.query.Get("delimiter")
	if query.Limit, err = parsePageLimit(limitParameter, r.query.Get(limitParameter)); err != nil {
		return l, err
	}
	l.query = query
	if query.Limit > 0 {
		var memory *flow.Reservation
		memory, err = r.memory.listReads.Reserve(r.ctx, query.Limit*listReadBytesPerEntry, true)
		if err != nil {
			return l, err
		}
		defer memory.Release()
		if l.ListPage, err = list(r.ctx, query); err != nil {
			return l, err
		}
	}
	l.xmlDocument = newXMLDocument(root, r.reserveListResponse(&l.ListPage))
	l.encodesKeys = encoding != ""
	l.addOptionalText("EncodingType", encoding)
	if query.Delimiter != "" {
		l.addKey("Delimiter", query.Delimiter)
	}
	l.addBool("IsTruncated", l.IsTruncated)
	return l, nil
}

func (r *request) startObjectListing(root string, cursor object.ListQuery, list pageReader) (listing, error) {
	l, err := r.startListing(root, "max-keys", cursor, list)
	if err == nil {
		l.addText("Name", r.bucketName)
		l.addInteger("MaxKeys", int64(l.query.Limit))
	}
	return l, err
}

func (l *listing) getLastEntry() *object.ListEntry { return &l.Entries[len(l.Entries)-1] }

// addEntries adds an element called name for each key, with the content of addFields, and then the common prefixes.
func (l *listing) addEntries(name string, addFields func(*object.ListEntry)) {
	for index := range l.Entries {
		if entry := &l.Entries[index]; !entry.IsCommonPrefix {
			element := name
			if entry.IsDeleteMarker {
				element = "DeleteMarker"
			}
			l.open(element)
			l.addKey("Key", entry.Key)
			addFields(entry)
			l.close(element)
		}
	}
	for index := range l.Entries {
		if entry := &l.Entries[index]; entry.IsCommonPrefix {
			l.open("CommonPrefixes")
			l.addKey("Prefix", entry.Key)
			l.close("CommonPrefixes")
		}
	}
}

// addObjectFields omits the owner if it is empty.
func (l *listing) addObjectFields(entry *object.ListEntry, owner string) {
	l.addLastModified(entry.Modified)
	l.addETag(entry.ETag)
	l.addChecksumAlgorithm(entry.Checksum)
	l.addInteger("Size", entry.Size)
	l.bytes = append(l.bytes, "<StorageClass>"+storageClass+"</StorageClass>"...)
	if owner != "" {
		l.addOwner("Owner", owner)
	}
}

func (r *request) listObjectsV1() error {
	l, err := r.startObjectListing("ListBucketResult", object.ListQuery{StartAfter: r.query.Get("marker")}, r.store.List)
	if err != nil {
		return err
	}
	// botocore asks for URL encoding and does not decode this one element. A line feed is
	// valid XML and unchanged by decoding, so it stays literal, which suits every client.
	prefix := l.query.Prefix
	if l.encodesKeys {
		prefix = strings.ReplaceAll(string(sigv4.AppendEscapedPath(nil, prefix)), "%0A", "\n")
	}
	l.addText("Prefix", prefix)
	l.addKey("Marker", l.query.StartAfter)
	if l.IsTruncated {
		l.addKey("NextMarker", l.getLastEntry().Key)
	}
	l.addEntries("Contents", func(entry *object.ListEntry) { l.addObjectFields(entry, r.bucket.Owner) })
	return r.writeXML(http.StatusOK, l.xmlDocument)
}

func (r *request) listObjectsV2() error {
	startAfter := r.query.Get("start-after")
	cursor := startAfter
	token, hasToken := r.query.Lookup("continuation-token")
	if token != "" {
		var err error
		if cursor, err = decodeContinuationToken(token); err != nil {
			return err
		}
	}
	l, err := r.startObjectListing("ListBucketResult", object.ListQuery{StartAfter: cursor}, r.store.List)
	if err != nil {
		return err
	}
	l.addKey("Prefix", l.query.Prefix)
	l.addInteger("KeyCount", int64(len(l.Entries)))
	if startAfter != "" {
		l.addKey("StartAfter", startAfter)
	}
	if hasToken {
		l.addText("ContinuationToken", token)
	}
	if l.IsTruncated {
		l.addText("NextContinuationToken", encodeContinuationToken(l.getLastEntry().Key))
	}
	owner := ""
	if r.query.Get("fetch-owner") == "true" {
		owner = r.bucket.Owner
	}
	l.addEntries("Contents", func(entry *object.ListEntry) { l.addObjectFields(entry, owner) })
	return r.writeXML(http.StatusOK, l.xmlDocument)
}

func (r *request) listObjectVersions() error {
	cursor := object.ListQuery{StartAfter: r.query.Get("key-marker"), VersionMarker: r.query.Get("version-id-marker")}
	if cursor.VersionMarker != "" && cursor.StartAfter == "" {
		return errInvalidArgument.withMessage("version-id-marker requires key-marker.")
	}
	l, err := r.startObjectListing("ListVersionsResult", cursor, r.store.ListVersions)
	if err != nil {
		return err
	}
	l.addKey("Prefix", l.query.Prefix)
	l.addKey("KeyMarker", l.query.StartAfter)
	l.addText("VersionIdMarker", cursor.VersionMarker)
	if l.IsTruncated {
		l.addKey("NextKeyMarker", l.getLastEntry().Key)
		l.addText("NextVersionIdMarker", l.getLastEntry().FormatVersionMarker())
	}
	l.addEntries("Version", func(entry *object.ListEntry) {
		l.addText("VersionId", cmp.Or(entry.VersionID, object.NullVersionID))
		l.addBool("IsLatest", !entry.IsNoncurrent)
		if entry.IsDeleteMarker {
			l.addLastModified(entry.Modified)
			l.addOwner("Owner", r.bucket.Owner)
		} else {
			l.addObjectFields(entry, r.bucket.Owner)
		}
	})
	return r.writeXML(http.StatusOK, l.xmlDocument)
}

func (r *request) listUploads() error {
	cursor := object.ListQuery{StartAfter: r.query.Get("key-marker")}
	if cursor.StartAfter != "" {
		cursor.UploadIDAfter = r.query.Get("upload-id-marker")
	}
	l, err := r.startListing("ListMultipartUploadsResult", "max-uploads", cursor, r.store.ListUploads)
	if err != nil {
		return err
	}
	l.addText("Bucket", r.bucketName)
	l.addInteger("MaxUploads", int64(l.query.Limit))
	l.addKey("Prefix", l.query.Prefix)
	l.addKey("KeyMarker", cursor.StartAfter)
	l.addText("UploadIdMarker", cursor.UploadIDAfter)
	if l.IsTruncated {
		l.addKey("NextKeyMarker", l.getLastEntry().Key)
		l.addText("NextUploadIdMarker", l.getLastEntry().UploadID)
	}
	l.addEntries("Upload", func(entry *object.ListEntry) {
		l.addText("UploadId", entry.UploadID)
		l.addTime("Initiated", entry.Modified)
		l.addChecksumAlgorithm(entry.Checksum)
		l.addUploadOwnership(r.bucket.Owner)
	})
	return r.writeXML(http.StatusOK, l.xmlDocument)
}

// A continuation token is a format version followed by the last name returned, so it works on any gateway.
const continuationTokenVersion = "1"

func encodeContinuationToken(lastName string) string {
	return continuationTokenVersion + base64.RawURLEncoding.EncodeToString([]byte(lastName))
}

func decodeContinuationToken(token string) (lastName string, err error) {
	encoded, hasVersion := strings.CutPrefix(token, continuationTokenVersion)
	name, err := base64.RawURLEncoding.DecodeString(encoded)
	if !hasVersion || err != nil {
		return "", errInvalidArgument.withMessage("The continuation token %.64q is not valid.", token)
	}
	return string(name), nil
}

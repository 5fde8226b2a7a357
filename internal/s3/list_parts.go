package s3

import (
	"net/http"

	"github.com/tristore/tristore/internal/object"
)

// partPage selects at most limit parts with numbers above marker.
type partPage struct{ marker, limit int }

func parsePartPage(markerText, limitText string) (page partPage, err error) {
	if page.marker, err = parseCount("The part number marker", markerText, 0); err == nil {
		page.limit, err = parsePageLimit("The maximum part count", limitText)
	}
	return page, err
}

func (r *request) listParts() error {
	page, err := parsePartPage(r.query.Get("part-number-marker"), r.query.Get("max-parts"))
	if err != nil {
		return err
	}
	uploadID := r.query.Get("uploadId")
	upload, parts, isTruncated, err := r.store.GetUpload(r.ctx, r.address(), uploadID, page.marker, page.limit)
	if err != nil {
		return err
	}
	size := len(parts) * partElementBytes
	if err := r.reserveResponse(size); err != nil {
		return err
	}
	document := r.newUploadDocument("ListPartsResult", size)
	document.addText("UploadId", uploadID)
	document.addUploadOwnership(r.bucket.Owner)
	document.addChecksumAlgorithm(upload.Checksum)
	document.addPartPage(page, parts, isTruncated)
	return r.writeXML(http.StatusOK, document)
}

func (d *xmlDocument) addUploadOwnership(owner string) {
	d.addOwner("Initiator", owner)
	d.addOwner("Owner", owner)
	d.addText("StorageClass", storageClass)
}

func (d *xmlDocument) addPartPage(page partPage, parts []object.Part, isTruncated bool) {
	nextMarker := page.marker
	if len(parts) > 0 {
		nextMarker = parts[len(parts)-1].Number
	}
	d.addInteger("PartNumberMarker", int64(page.marker))
	d.addInteger("NextPartNumberMarker", int64(nextMarker))
	d.addInteger("MaxParts", int64(page.limit))
	d.addBool("IsTruncated", isTruncated && page.limit > 0)
	for index := range parts {
		part := &parts[index]
		d.open("Part")
		d.addInteger("PartNumber", int64(part.Number))
		d.addInteger("Size", part.Size)
		if part.ETag != "" {
			d.addTime("LastModified", part.Modified)
			d.addETag(part.ETag)
		}
		d.addPartChecksum(part.Checksum)
		d.close("Part")
	}
}

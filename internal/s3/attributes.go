package s3

import (
	"net/http"
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/object"
)

// partElementBytes estimates the size of a Part element.
const partElementBytes = 256

func (r *request) getObjectAttributes() error {
	isSelected := make(map[string]bool)
	for name := range strings.SplitSeq(strings.Join(r.http.Header["X-Amz-Object-Attributes"], ","), ",") {
		switch name = strings.TrimSpace(name); name {
		case "ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize":
			isSelected[name] = true
		default:
			return errInvalidArgument.withMessage(
				"x-amz-object-attributes has %.64q, expected ETag, Checksum, ObjectParts, StorageClass or ObjectSize.", name)
		}
	}
	page, err := parsePartPage(r.getHeader("X-Amz-Part-Number-Marker"), r.getHeader("X-Amz-Max-Parts"))
	if err != nil {
		return err
	}
	current, isNotModified, err := r.getConditionally(r.store.Get)
	if err != nil {
		return err
	}
	if isNotModified {
		return r.writeNotModified(&current.Info)
	}
	size := min(len(current.Parts), page.limit) * partElementBytes
	if err := r.reserveResponse(size); err != nil {
		return err
	}
	document := newXMLDocument("GetObjectAttributesResponse", size)
	if isSelected["ETag"] {
		document.addText("ETag", current.ETag)
	}
	if isSelected["Checksum"] && len(current.Checksum.Digest) > 0 {
		document.open("Checksum")
		document.addObjectChecksum(current.Checksum, len(current.Parts))
		document.close("Checksum")
	}
	if isSelected["ObjectParts"] && len(current.Parts) > 0 {
		document.addObjectParts(current.Parts, page)
	}
	if isSelected["StorageClass"] {
		document.addText("StorageClass", storageClass)
	}
	if isSelected["ObjectSize"] {
		document.addInteger("ObjectSize", current.Size)
	}
	r.setVersionHeader(&current.Info)
	r.setLastModified(&current.Info)
	return r.writeXML(http.StatusOK, document)
}

func (d *xmlDocument) addObjectParts(parts []object.Part, page partPage) {
	start, _ := slices.BinarySearchFunc(parts, page.marker+1, func(part object.Part, number int) int { return part.Number - number })
	end := min(len(parts), start+page.limit)
	d.open("ObjectParts")
	d.addInteger("PartsCount", int64(len(parts)))
	d.addPartPage(page, parts[start:end], end < len(parts))
	d.close("ObjectParts")
}

package rangestate

import (
	"bytes"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

func (c *change) makeUploadKey() []byte {
	return makeUploadKey(c.mutation.Key, c.mutation.Arguments.GetUploadId())
}

func (c *change) putPart() (indexpb.Status, error) {
	uploadKey := c.makeUploadKey()
	if _, found, err := c.batch.Get(uploadKey); !found {
		return indexpb.Status_NO_SUCH_UPLOAD, err
	}
	partKey := makePartKey(uploadKey, c.mutation.Arguments.GetPartNumber())
	if c.batch.IsProposer() {
		var previous indexpb.Part
		if _, err := loadRow(c.batch.Get, partKey, &previous); err != nil {
			return 0, err
		}
		c.release(previous.Locators)
	}
	c.batch.Set(partKey, c.mutation.Row)
	return indexpb.Status_OK, nil
}

func (c *change) abortUpload() (indexpb.Status, error) {
	uploadKey := c.makeUploadKey()
	if _, found, err := c.batch.Get(uploadKey); !found {
		return indexpb.Status_NO_SUCH_UPLOAD, err
	}
	return indexpb.Status_OK, c.dropUploadRows(makePrefixSpan(uploadKey), nil)
}

func (c *change) completeUpload() (indexpb.Status, error) {
	arguments, uploadKey := c.mutation.Arguments, c.makeUploadKey()
	var object indexpb.Object
	if len(arguments.GetUploadId()) == 0 || indexpb.DecodeRow(c.mutation.Row, &object) != nil {
		return indexpb.Status_INVALID, nil
	}
	previous, err := loadObject(c.batch, c.mutation.Key)
	if err != nil {
		return 0, err
	}
	if bytes.Equal(previous.GetUploadId(), arguments.UploadId) {
		return indexpb.Status_ALREADY_COMPLETED, nil
	}
	if _, found, err := c.batch.Get(uploadKey); !found {
		return indexpb.Status_NO_SUCH_UPLOAD, err
	}
	if status := checkConditions(arguments, previous); status != indexpb.Status_OK {
		return status, nil
	}

	object.UploadId, object.PartCount, object.Locators = arguments.UploadId, uint32(len(arguments.Parts)), nil
	keptParts := make(map[uint32]bool, len(arguments.Parts))
	for _, expected := range arguments.Parts {
		if keptParts[expected.Number] {
			return indexpb.Status_INVALID, nil
		}
		var part indexpb.Part
		found, err := loadRow(c.batch.Get, makePartKey(uploadKey, expected.Number), &part)
		if err != nil || !found || part.VersionId != expected.VersionId {
			return indexpb.Status_PART_CHANGED, err
		}
		keptParts[expected.Number] = true
		object.Locators = append(object.Locators, part.Locators...)
	}
	if err := c.dropUploadRows(makePrefixSpan(uploadKey), keptParts); err != nil {
		return 0, err
	}
	row := indexpb.EncodeRow(&object)
	if c.isBucketVersioned() {
		return c.addVersion(row, false, previous)
	}
	c.release(previous.GetLocators())
	c.setObjectRow(row)
	return indexpb.Status_OK, c.recordWrite(row, false, false)
}

// dropUploadRows deletes the rows in span, and releases the bytes of the parts not in keptParts.
func (c *change) dropUploadRows(span replication.Span, keptParts map[uint32]bool) error {
	return scanUploadRows(c.batch, span, func(rowKey []byte, part *indexpb.Part) error {
		if !keptParts[part.GetNumber()] {
			c.release(part.GetLocators())
		}
		c.batch.Delete(rowKey)
		return nil
	})
}

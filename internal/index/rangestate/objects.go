package rangestate

import (
	"bytes"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
)

func (c *change) putOrDeleteObject() (indexpb.Status, error) {
	c.machine.rowKey = appendObjectKey(c.machine.rowKey[:0], c.mutation.Key)
	if c.mutation.Arguments != nil || c.batch.IsProposer() {
		// Without conditions, the previous row serves only the hint of released bytes.
		get := c.batch.PeekCommitted
		if c.mutation.Arguments != nil {
			get = c.batch.Get
		}
		previous, err := loadObjectRow(get, c.machine.rowKey)
		if err != nil {
			return 0, err
		}
		if status := checkConditions(c.mutation.Arguments, previous); status != indexpb.Status_OK {
			return status, nil
		}
		c.release(previous.GetLocators())
	}
	if c.mutation.Kind == indexpb.Mutation_PUT {
		c.batch.Set(c.machine.rowKey, c.mutation.Row)
	} else {
		c.batch.Delete(c.machine.rowKey)
	}
	return indexpb.Status_OK, nil
}

func checkConditions(arguments *indexpb.Arguments, current *indexpb.Object) indexpb.Status {
	expected, version := arguments.GetIfMatch(), arguments.GetIfVersion()
	switch {
	case arguments.GetIfAbsent() && current != nil:
		return indexpb.Status_CONDITION_FAILED
	case version != nil && (current == nil || !version.EqualVT(current.Version())):
		return indexpb.Status_CONDITION_FAILED
	case expected == nil:
		return indexpb.Status_OK
	case current == nil:
		return indexpb.Status_NOT_FOUND
	case len(expected.Digest) > 0 && (!bytes.Equal(expected.Digest, current.Etag) || expected.PartCount != current.PartCount):
		return indexpb.Status_CONDITION_FAILED
	default:
		return indexpb.Status_OK
	}
}

func (c *change) replaceMetadata() (indexpb.Status, error) {
	var object indexpb.Object
	if indexpb.DecodeRow(c.mutation.Row, &object) != nil {
		return indexpb.Status_INVALID, nil
	}
	current, err := loadObject(c.batch, c.mutation.Key)
	if current == nil {
		return indexpb.Status_NOT_FOUND, err
	}
	if current.VersionId != c.mutation.Arguments.GetVersionId() {
		return indexpb.Status_CONDITION_FAILED, nil
	}
	if status := checkConditions(c.mutation.Arguments, current); status != indexpb.Status_OK {
		return status, nil
	}
	object.Locators = current.Locators
	c.batch.Set(MakeObjectKey(c.mutation.Key), indexpb.EncodeRow(&object))
	return indexpb.Status_OK, nil
}

func (c *change) relocate() (indexpb.Status, error) {
	oldLocator, newLocator := c.mutation.Arguments.GetOldLocator(), c.mutation.Arguments.GetNewLocator()
	if oldLocator == nil || newLocator == nil || oldLocator.Length != newLocator.Length {
		return indexpb.Status_INVALID, nil
	}
	status := indexpb.Status_CONDITION_FAILED
	replaceLocator := func(locators []*clusterpb.Locator) bool {
		i := slices.IndexFunc(locators, oldLocator.EqualVT)
		if i >= 0 {
			locators[i], status = newLocator, indexpb.Status_OK
		}
		return i >= 0
	}
	object, err := loadObject(c.batch, c.mutation.Key)
	if err != nil {
		return 0, err
	}
	if replaceLocator(object.GetLocators()) {
		c.batch.Set(MakeObjectKey(c.mutation.Key), indexpb.EncodeRow(object))
		return status, nil
	}
	err = scanUploadRows(c.batch, makePrefixSpan(makeUploadsPrefix(c.mutation.Key)), func(rowKey []byte, part *indexpb.Part) error {
		if replaceLocator(part.GetLocators()) {
			c.batch.Set(rowKey, indexpb.EncodeRow(part))
		}
		return nil
	})
	return status, err
}

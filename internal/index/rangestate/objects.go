package rangestate

import (
	"bytes"

	"github.com/tristore/tristore/internal/index/indexpb"
)

// makeObjectKey returns the key of the mutation's object row, in scratch space.
func (c *change) makeObjectKey() []byte {
	c.machine.rowKey = appendObjectKey(c.machine.rowKey[:0], c.mutation.Key)
	return c.machine.rowKey
}

func (c *change) putOrDeleteObject() (indexpb.Status, error) {
	if c.isBucketVersioned() {
		return c.putVersion()
	}
	rowKey := c.makeObjectKey()
	isPut := c.mutation.Kind == indexpb.Mutation_PUT
	if needsPrevious := hasConditions(c.mutation.Arguments) || !isPut; needsPrevious || c.batch.IsProposer() {
		// For a PUT without conditions, the previous row serves only the hint of released bytes.
		get := c.batch.PeekCommitted
		if needsPrevious {
			get = c.batch.Get
		}
		previous, err := loadObjectRow(get, rowKey)
		if err != nil {
			return 0, err
		}
		if status := checkConditions(c.mutation.Arguments, previous); status != indexpb.Status_OK {
			return status, nil
		}
		c.release(previous.GetLocators())
		if !isPut {
			c.deleteVersionRow(rowKey, previous)
			return indexpb.Status_OK, c.recordVersionChange(indexpb.FeedEvent_DELETED, previous, false)
		}
	}
	c.setObjectRow(c.mutation.Row)
	return indexpb.Status_OK, c.recordWrite(c.mutation.Row, false, false)
}

// hasConditions reports whether the result of checkConditions depends on the current object.
func hasConditions(arguments *indexpb.Arguments) bool {
	return arguments.GetIfAbsent() || arguments.GetIfMatch() != nil || arguments.GetIfVersion() != nil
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
	if c.isBucketVersioned() {
		return indexpb.Status_BUCKET_VERSIONED, nil
	}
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
	object.Tags = current.Tags
	c.batch.Set(MakeObjectKey(c.mutation.Key), indexpb.EncodeRow(&object))
	return indexpb.Status_OK, c.recordWrite(c.mutation.Row, false, false)
}

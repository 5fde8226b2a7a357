package rangestate

import (
	"github.com/tristore/tristore/internal/index/indexpb"
)

// expire applies the action of a lifecycle rule, if the bucket still has the configuration, and the
// version still has the bytes, the tags and the position, for which the caller evaluated the rule.
func (c *change) expire() (indexpb.Status, error) {
	arguments := c.mutation.Arguments
	configuration := c.getConfiguration()
	if !configuration.GetHasLifecycleRules() || configuration.Version != arguments.GetExpiry().GetConfigurationVersion() {
		return indexpb.Status_STALE_CONFIGURATION, nil
	}
	action := arguments.Expiry.Action
	switch {
	case action == indexpb.Expiry_UPLOAD:
		return c.abortUpload()
	case arguments.IfVersion == nil:
		return indexpb.Status_INVALID, nil
	case action == indexpb.Expiry_CURRENT_VERSION:
		return c.putOrDeleteObject()
	}
	newest, err := loadNewestVersions(c.batch, c.mutation.Key)
	if len(newest) == 0 || err != nil {
		return indexpb.Status_NOT_FOUND, err
	}
	isInPosition := !newest[0].Selector().EqualVT(arguments.Selector)
	if action == indexpb.Expiry_DELETE_MARKER {
		isInPosition = len(newest) == 1 && newest[0].IsDeleteMarker
	}
	if !isInPosition {
		return indexpb.Status_CONDITION_FAILED, nil
	}
	return c.deleteVersion()
}

// loadNewestVersions returns the current version of key, followed by at least one other if the key has more.
func loadNewestVersions(reader rowReader, key []byte) ([]*indexpb.Object, error) {
	current, err := loadObject(reader, key)
	if err != nil {
		return nil, err
	}
	versions, err := loadNewestHistory(reader, key, 2)
	if current != nil {
		versions = append([]*indexpb.Object{current}, versions...)
	}
	return versions, err
}

package rangestate

import (
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// checkVersioningConditions checks what the writer assumed about the versioning state and the key's null version.
func (c *change) checkVersioningConditions() (indexpb.Status, error) {
	arguments := c.mutation.Arguments
	if arguments == nil {
		return indexpb.Status_OK, nil
	}
	versioning := c.getConfiguration().GetVersioning()
	if expected := arguments.ExpectsVersionId; expected != nil && *expected != (versioning == clusterpb.Versioning_VERSIONING_ENABLED) {
		return indexpb.Status_STALE_CONFIGURATION, nil
	}
	protectsNullVersion := arguments.KeepsNoncurrentNullVersion && versioning == clusterpb.Versioning_VERSIONING_SUSPENDED
	if arguments.IfNullVersion == nil && !protectsNullVersion {
		return indexpb.Status_OK, nil
	}
	version, isInHistory, err := loadVersion(c.batch, c.mutation.Key, &indexpb.VersionSelector{})
	if err != nil {
		return 0, err
	}
	if protectsNullVersion && isInHistory && !version.IsDeleteMarker {
		return indexpb.Status_BUCKET_VERSIONED, nil
	}
	return checkConditions(&indexpb.Arguments{IfVersion: arguments.IfNullVersion}, version), nil
}

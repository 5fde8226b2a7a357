package rangestate

import (
	"bytes"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

// IsUnarchivedRow reports whether recovery points omit the row with key: a recovery fences the retries that results
// recognize, ends every feed, and repeats every pass.
func IsUnarchivedRow(key []byte) bool {
	if replication.IsLocalRow(key) {
		return key[1] == localCheckpoint || key[1] == localJournal || key[1] == localOutbox || key[1] == localCompletedPass
	}
	return key[0] == prefixOutbox
}

// WriteRecoveredFloor sets the epoch floor of a recovered range. floor exceeds every epoch that was used before the
// recovery, so the range rejects the retries whose results it has lost (I7), and the commits that its lost
// floor would have rejected (I4).
func WriteRecoveredFloor(batch Batch, floor uint64) {
	batch.SetLocal([]byte{localEpochFloor}, indexpb.EncodeRow(&indexpb.EpochFloor{Epoch: floor}))
}

// WriteRecoveredConfigurations gives a recovered range the configurations of its buckets that the change log lacked.
// Control has them recorded as applied, so the range would otherwise overwrite the objects of a versioned bucket.
func WriteRecoveredConfigurations(batch Batch, buckets map[uint64]*clusterpb.Bucket) error {
	for bucketID, bucket := range buckets {
		keys := GetSpan(batch.Descriptor()).Intersect(indexkey.BucketSpan(bucketID))
		if bytes.Compare(keys.Start, keys.End) >= 0 {
			continue
		}
		var restored indexpb.BucketConfiguration
		if _, err := loadRow(batch.GetLocal, makeConfigurationKey(bucketID), &restored); err != nil {
			return err
		}
		if bucket.ConfigurationVersion > restored.Version {
			batch.SetLocal(makeConfigurationKey(bucketID), indexpb.EncodeRow(indexpb.NewBucketConfiguration(bucket)))
		}
	}
	return nil
}

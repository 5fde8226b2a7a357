package rangestate

import (
	"encoding/binary"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// Replicas of release 0.5.0 load the rows of all buckets, and compare their outcomes with those of this release.
func TestMisroutedWriteHasTheOutcomeOfAReplicaThatLoadedAllBuckets(t *testing.T) {
	const bucketCount = 4
	r := newProposer(t)
	for bucketID := range uint64(bucketCount) {
		key := indexkey.Encode(bucketID, "")
		configuration := &indexpb.BucketConfiguration{Version: 1 + bucketID, Versioning: clusterpb.Versioning_VERSIONING_ENABLED}
		r.requireStatus(indexpb.Status_OK, &indexpb.Mutation{Kind: indexpb.Mutation_CONFIGURE_BUCKET, Key: key, Arguments: &indexpb.Arguments{Configuration: configuration}})
		r.requireStatus(indexpb.Status_OK, &indexpb.Mutation{Kind: indexpb.Mutation_BEGIN_BUCKET_DELETION, Key: key})
	}
	r.descriptor.StartKey, r.descriptor.EndKey = indexkey.Encode(1, "m"), indexkey.Encode(2, "")
	r.restart()
	if loadedCount := len(r.machine.markers) + len(r.machine.versions.configurations); loadedCount != 2 {
		t.Errorf("a range within one bucket has loaded %d rows of buckets, expected 2", loadedCount)
	}
	for bucketID := range uint64(bucketCount) {
		mutation := buildPut(indexkey.Encode(bucketID, "a"), 1, 1)
		command := EncodeChecksummedCommand(1, 0, (&indexpb.WriterBatch{WriterId: 1}).ComputeMutationChecksum(mutation), mutation)
		results, err := r.machine.Apply(r, command)
		if r.requireNoError(err); results[0].Status != indexpb.Status_WRONG_OWNER {
			t.Fatalf("the PUT has status %v, expected WRONG_OWNER", results[0].Status)
		}
		var fields []byte // As release 0.5.0 encodes them.
		for _, field := range []uint64{bucketID, r.descriptor.Generation, 0, uint64(indexpb.BucketMarker_CLOSING), 1 + bucketID, uint64(clusterpb.Versioning_VERSIONING_ENABLED)} {
			fields = binary.BigEndian.AppendUint64(fields, field)
		}
		expectedDigest := xxhash.Sum64(fields)
		if actual := r.machine.admissionStates[0].digest; actual != expectedDigest {
			t.Errorf("a misrouted PUT of bucket %d has the admission digest %x, expected %x", bucketID, actual, expectedDigest)
		}
	}
}

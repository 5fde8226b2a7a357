package indexserver

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

func TestGrowthOfEveryKindOfMutationIsClassified(t *testing.T) {
	for value, name := range indexpb.Mutation_Kind_name {
		if _, found := growthByKind[indexpb.Mutation_Kind(value)]; !found {
			t.Errorf("growthByKind lacks %s", name)
		}
	}
}

func TestOnlyDeletionsWithAMarkerGrowAStore(t *testing.T) {
	versionedKey, unversionedKey, marker := indexkey.Encode(1, "key"), indexkey.Encode(2, "key"), indexpb.EncodeRow(&indexpb.Object{VersionId: 1})
	clusterMap := &cluster.Map{Buckets: map[uint64]*clusterpb.Bucket{1: {Versioning: clusterpb.Versioning_VERSIONING_SUSPENDED}, 2: {}}}
	for _, test := range []struct {
		mutation *indexpb.Mutation
		expected bool
	}{
		{&indexpb.Mutation{Kind: indexpb.Mutation_DELETE, Key: unversionedKey}, false},
		{&indexpb.Mutation{Kind: indexpb.Mutation_DELETE, Key: unversionedKey, Row: marker}, true}, // The leader's map is outdated.
		{&indexpb.Mutation{Kind: indexpb.Mutation_EXPIRE, Key: unversionedKey, Row: marker}, false},
		{&indexpb.Mutation{Kind: indexpb.Mutation_EXPIRE, Key: versionedKey, Row: marker}, true},
		{&indexpb.Mutation{Kind: indexpb.Mutation_EXPIRE, Key: versionedKey}, false},
	} {
		if actual := growsStore(test.mutation, clusterMap); actual != test.expected {
			t.Errorf("growsStore(%v) = %t, expected %t", test.mutation, actual, test.expected)
		}
	}
}

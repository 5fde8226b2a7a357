package state

import (
	"fmt"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/test/knownissue"
)

func TestOneOwnerCannotTakeAllBuckets(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `the first bucket of another owner got TOO_MANY_BUCKETS`})
	s, existing := newSmallStore(t), &clusterpb.MapUpdate{}
	for index := range MaxBucketCount - 1 {
		existing.Buckets = append(existing.Buckets, &clusterpb.Bucket{Name: fmt.Sprint(index), Owner: "first"})
	}
	s.check(s.storeMapChange(s, existing))
	createBucket := func(owner string) controlpb.Result_Code {
		return s.execute(buildMapChange(&clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{{Name: owner, Owner: owner}}})).Code
	}
	firstCode := createBucket("first")
	if code := createBucket("second"); code != controlpb.Result_OK {
		t.Errorf("the first bucket of another owner got %v after bucket %d of one owner got %v, expected OK", code, MaxBucketCount, firstCode)
	}
}

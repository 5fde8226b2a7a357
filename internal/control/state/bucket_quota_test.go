package state

import (
	"fmt"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
)

func buildBucketCreation(name, owner string, documentBytes int) *controlpb.Command {
	return buildMapChange(&clusterpb.MapUpdate{Buckets: []*clusterpb.Bucket{{Name: name, Owner: owner, CorsXml: make([]byte, documentBytes)}}})
}

func TestOneOwnerCannotTakeAllBuckets(t *testing.T) {
	s := newSmallStore(t)
	addBuckets := func(owner string, bucketCount int) {
		change := &clusterpb.MapUpdate{}
		for index := range bucketCount {
			change.Buckets = append(change.Buckets, &clusterpb.Bucket{Name: fmt.Sprint(owner, "-", index), Owner: owner})
		}
		s.check(s.storeMapChange(s, change))
	}
	addBuckets("first", MaxBucketCount-1)
	s.expectCode(controlpb.Result_OK, buildBucketCreation("last", "first", 0))
	s.workingMap.Header.ClusterVersion = uint32(release.OwnerReserves - 1) // Replicas of release 0.5.0 refuse it.
	s.expectCode(controlpb.Result_TOO_MANY_BUCKETS, buildBucketCreation("second", "second", 0))
	s.workingMap.Header.ClusterVersion = uint32(release.OwnerReserves)
	s.expectCode(controlpb.Result_TOO_MANY_BUCKETS, buildBucketCreation("excess", "first", 0))
	s.expectCode(controlpb.Result_OK, buildBucketCreation("second", "second", 0))

	addBuckets("second", 98)
	s.expectCode(controlpb.Result_OK, buildBucketCreation("hundredth", "second", 0))
	s.expectCode(controlpb.Result_TOO_MANY_BUCKETS, buildBucketCreation("excess", "second", 0))

	addBuckets("others", 899)
	s.expectCode(controlpb.Result_OK, buildBucketCreation("third", "third", 0))
	s.expectCode(controlpb.Result_TOO_MANY_BUCKETS, buildBucketCreation("excess", "third", 0))
}

func TestOneOwnerCannotTakeAllBytesOfConfigurations(t *testing.T) {
	s := newSmallStore(t)
	s.workingMap.Header.ClusterVersion = uint32(release.OwnerReserves)
	s.expectCode(controlpb.Result_OK, buildBucketCreation("large", "first", maxBucketBytes-100))
	s.expectCode(controlpb.Result_TOO_MANY_BUCKETS, buildBucketCreation("excess", "first", 100))
	s.expectCode(controlpb.Result_OK, buildBucketCreation("small", "second", 300<<10))
	s.expectCode(controlpb.Result_TOO_MANY_BUCKETS, buildBucketCreation("excess", "second", 64<<10))
}

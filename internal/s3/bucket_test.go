package s3

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/s3/sigv4"
)

// releasedNameTable refuses the first creation, for a bucket that is deleted before the next map refresh.
type releasedNameTable struct {
	cluster.BucketTable
	attemptCount int
}

func (b *releasedNameTable) AddBucket(_ context.Context, bucket *clusterpb.Bucket) (*clusterpb.Bucket, error) {
	if b.attemptCount++; b.attemptCount == 1 {
		return nil, cluster.ErrBucketExists
	}
	return bucket, nil
}

func TestCreateBucketSucceedsIfNameIsReleasedDuringRequest(t *testing.T) {
	clusterMap, buckets := buildAccessMap(t), &releasedNameTable{}
	request, response := httptest.NewRequest(http.MethodPut, "/released", nil), httptest.NewRecorder()
	if err := sigv4.NewSigner("owner", "secret", defaultRegion).Sign(request, sigv4.UnsignedPayload, time.Now()); err != nil {
		t.Fatal(err)
	}
	newHandler(Options{Source: fixedSource{cached: clusterMap, current: clusterMap}, Buckets: buckets}).ServeHTTP(response, request)
	if response.Code != http.StatusOK || buckets.attemptCount != 2 {
		t.Fatalf("status %d after %d attempts, expected 200 after 2: %s", response.Code, buckets.attemptCount, response.Body)
	}
}

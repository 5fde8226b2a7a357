package s3

import (
	"context"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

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

// A new field of a bucket fails this test until it protects the bucket from deletion, or is listed here.
func TestEveryBucketFieldIsProtectedOrExempt(t *testing.T) {
	exemptNames := []protoreflect.Name{
		"modified_version", "id", "name", "former_name", "owner", "created_ms", "state", "configuration_version", "applied_configuration_version",
		"cors_xml", "tags", "transition_minimum_size", "inventory_prefixes", "version", "object_ownership",
	}
	checkFields := func(selectMessage func(*clusterpb.Bucket) protoreflect.Message) {
		fields := selectMessage(new(clusterpb.Bucket)).Descriptor().Fields()
		for index := range fields.Len() {
			bucket, field := new(clusterpb.Bucket), fields.Get(index)
			switch message := selectMessage(bucket); {
			case slices.Contains(exemptNames, field.Name()) || field.Name() == "access":
				continue
			case field.IsList():
				message.Mutable(field).List().Append(message.NewField(field).List().NewElement())
			case field.Kind() == protoreflect.EnumKind:
				message.Set(field, protoreflect.ValueOfEnum(1))
			case field.Kind() == protoreflect.StringKind:
				message.Set(field, protoreflect.ValueOfString("text"))
			default:
				message.Set(field, message.NewField(field))
			}
			if !slices.Contains(slices.Collect(maps.Values(listProtectedSettings(bucket))), true) {
				t.Errorf("the field %s protects no bucket from deletion", field.FullName())
			}
		}
	}
	checkFields((*clusterpb.Bucket).ProtoReflect)
	checkFields(func(bucket *clusterpb.Bucket) protoreflect.Message {
		bucket.Access = new(clusterpb.BucketAccess)
		return bucket.Access.ProtoReflect()
	})
}

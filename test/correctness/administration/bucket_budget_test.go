package administration

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestBucketConfigurationsAreLimitedByMemory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, ModifyConfig: func(file *config.Cluster) {
			for nodeIndex := range file.Nodes {
				file.Nodes[nodeIndex].MemoryLimit = config.MinMemoryLimit
			}
		}})
		const budgetBytes, documentBytes = 2 << 20, 64 << 10
		for number := range budgetBytes / documentBytes {
			bucket, err := f.Node(0).Control.CreateBucket(t.Context(), fmt.Sprint("bucket", number), "root")
			fixture.RequireNoError(t, err)
			fixture.RequireNoError(t, f.Node(0).Control.SetBucketCORS(t.Context(), bucket.Id, make([]byte, documentBytes)))
		}
		for query, document := range map[string]string{
			"":           "<CreateBucketConfiguration><Tags><Tag><Key>a</Key><Value>b</Value></Tag></Tags></CreateBucketConfiguration>",
			"?cors":      "<CORSConfiguration><CORSRule><AllowedMethod>GET</AllowedMethod><AllowedOrigin>*</AllowedOrigin></CORSRule></CORSConfiguration>",
			"?policy":    denyingPolicy,
			"?lifecycle": "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>",
		} {
			if actual := f.SendRequest(0, http.MethodPut, query, document); !strings.Contains(actual.Body, "TooManyBuckets") {
				t.Errorf("PUT %s returned %d %q, expected TooManyBuckets", query, actual.Status, actual.Body)
			}
		}
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		f.RequireSuccess(http.MethodPut, "?publicAccessBlock", "<PublicAccessBlockConfiguration/>")
	})
}

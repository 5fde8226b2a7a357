package versions

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// The expiry of "short" must not restart the age of "long", which would then remain and be the newer version that "oldest" needs.
func TestOverlappingRulesWithDifferentAgesLeaveNoDueVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const keyCount = 10
		f := fixture.New(t, testcluster.Options{Seed: 1, DrivesPerNode: 1, Settings: map[string]string{"collection_interval": "2s"}})
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		for number := range keyCount {
			for _, tag := range []string{"oldest", "long", "short"} {
				f.RequireSuccess(http.MethodPut, fmt.Sprint(number), "", "X-Amz-Tagging", "kind="+tag)
			}
		}
		for number := range keyCount {
			row := &indexpb.Object{VersionId: 1, ModifiedMs: time.Now().Add(48 * time.Hour).UnixMilli()}
			_, err := f.Node(0).Index.Put(t.Context(), index.Key{BucketID: f.BucketID, Name: fmt.Sprint(number)}, f.Node(0).Control.Map().Header.Epoch, row, index.Conditions{})
			fixture.RequireNoError(t, err)
		}
		const filter, action = "<Tag><Key>kind</Key><Value>%s</Value></Tag>", "<NoncurrentVersionExpiration><NoncurrentDays>%d</NoncurrentDays>%s</NoncurrentVersionExpiration>"
		f.PutRules(
			fmt.Sprintf(filter, "oldest"), fmt.Sprintf(action, 1, "<NewerNoncurrentVersions>1</NewerNoncurrentVersions>"),
			fmt.Sprintf(filter, "long"), fmt.Sprintf(action, 3, ""),
			fmt.Sprintf(filter, "short"), fmt.Sprintf(action, 1, ""),
		)
		f.RunWithClocksAhead(4, f.ListNodes()...)
		listing := f.RequireSuccess(http.MethodGet, "?versions", "").Body
		for number := range keyCount {
			switch versionCount := strings.Count(listing, fmt.Sprintf("<Key>%d</Key>", number)); {
			case versionCount == 3:
				t.Errorf("key %d keeps its oldest version beside a newer noncurrent one", number)
			case versionCount != 2:
				t.Fatalf("key %d has %d versions, expected 2", number, versionCount)
			}
		}
	})
}

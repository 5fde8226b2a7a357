package deletion

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// fillableFS reports no available bytes while isFull is set.
type fillableFS struct {
	vfs.FS
	isFull *atomic.Bool
}

func (f fillableFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if f.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40, UsedBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
}

// newFillableFixture returns a function that fills the index drives of nodeIndexes, and waits until all stores know it.
func newFillableFixture(t *testing.T) (*fixture.Fixture, func(nodeIndexes ...int)) {
	var isFull [9]atomic.Bool
	f := fixture.New(t, testcluster.Options{
		Seed: 1, NodesPerSite: 3, DrivesPerNode: 2, Settings: map[string]string{"collection_interval": "2s"},
		ModifyEnvironment: func(nodeIndex int, environment *node.Environment) {
			environment.IndexFS = fillableFS{environment.IndexFS, &isFull[nodeIndex]}
		},
	})
	return f, func(nodeIndexes ...int) {
		for _, nodeIndex := range nodeIndexes {
			isFull[nodeIndex].Store(true)
		}
		time.Sleep(5 * time.Second)
	}
}

func requireIndexFull(f *fixture.Fixture, method, key, content string, headers ...string) {
	f.T.Helper()
	if response := f.SendRequest(0, method, key, content, headers...); !strings.Contains(response.Body, "index_full") {
		f.T.Errorf("%s %s returned %d %s, expected index_full", method, key, response.Status, response.Body)
	}
}

func TestFullIndexRefusesWhatAddsToItAndAcceptsPermanentDeletions(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, fillDrives := newFillableFixture(t)
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		f.RequireSuccess(http.MethodPut, "?object-lock", "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>")
		versionID := f.RequireSuccess(http.MethodPut, "key", "content").Header.Get("X-Amz-Version-Id")
		const legalHold = "<LegalHold><Status>%s</Status></LegalHold>"
		f.RequireSuccess(http.MethodPut, "key?legal-hold", fmt.Sprintf(legalHold, "ON"))
		upload := "video?uploadId=" + regexp.MustCompile("<UploadId>([^<]*)").FindStringSubmatch(f.RequireSuccess(http.MethodPost, "video?uploads", "").Body)[1]
		etag := f.RequireSuccess(http.MethodPut, upload+"&partNumber=1", "part").Header.Get("ETag")
		fillDrives(f.ListNodes()...)

		requireIndexFull(f, http.MethodDelete, "key", "")
		requireIndexFull(f, http.MethodDelete, "absent", "")
		requireIndexFull(f, http.MethodPost, "?delete", "<Delete><Object><Key>key</Key></Object></Delete>")
		requireIndexFull(f, http.MethodPut, "key?tagging", "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>")
		requireIndexFull(f, http.MethodPut, "key?legal-hold", fmt.Sprintf(legalHold, "ON"))
		requireIndexFull(f, http.MethodPost, upload, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+etag+"</ETag></Part></CompleteMultipartUpload>")
		f.RequireEntries("Version:key Upload:video")

		f.RequireSuccess(http.MethodPut, "key?legal-hold", fmt.Sprintf(legalHold, "OFF"))
		f.RequireSuccess(http.MethodDelete, "key?versionId="+versionID, "")
		f.RequireSuccess(http.MethodDelete, upload, "")
		f.RequireEntries("")
	})
}

func TestFullIndexRefusesSelfCopiesAndExpiresUnversionedObjects(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, fillDrives := newFillableFixture(t)
		f.RequireSuccess(http.MethodPut, "key", "content")
		fillDrives(f.ListNodes()...)
		requireIndexFull(f, http.MethodPut, "key", "", "X-Amz-Copy-Source", testcluster.Bucket+"/key", "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-Name", "value")
		f.PutRules("", "<Expiration><Days>1</Days></Expiration>")
		f.RunWithClocksAhead(3, f.ListNodes()...)
		f.RequireEntries("")
	})
}

func TestRulesFreeAFullIndexThatRefusesTheirMarkers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, fillDrives := newFillableFixture(t)
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		for _, key := range []string{"current/key", "history/key", "history/key"} {
			f.RequireSuccess(http.MethodPut, key, "content")
		}
		fillDrives(f.ListNodes()...)
		f.PutRules(
			"<Prefix>current/</Prefix>", "<Expiration><Days>1</Days></Expiration>",
			"<Prefix>history/</Prefix>", "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>",
		)
		f.RunWithClocksAhead(3, f.ListNodes()...)
		f.RequireEntries("Version:current/key Version:history/key")
	})
}

func TestIdleRangeWithTwoFullVotersRefusesItsFirstPut(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, fillDrives := newFillableFixture(t)
		leaderIndex, _ := f.FindLeader("index")
		fillDrives((leaderIndex+1)%9, (leaderIndex+2)%9)
		time.Sleep(40 * time.Second)
		requireIndexFull(f, http.MethodPut, "key", "content")
	})
}

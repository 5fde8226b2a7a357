package undelete

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// readAllVersions returns the contents of the versions of the bucket's only key.
func readAllVersions(f *fixture.Fixture, key string) (contents string) {
	listing := f.RequireSuccess(http.MethodGet, "?versions", "").Body
	for _, match := range regexp.MustCompile(`<Version><Key>[^<]*</Key><VersionId>(\w+)`).FindAllStringSubmatch(listing, -1) {
		contents += f.RequireSuccess(http.MethodGet, key+"?versionId="+match[1], "").Body + ";"
	}
	return contents
}

// Each case is a way in which an access key without scopes can remove the only version of a key.
func TestOwnerRestoresWhatAnAccessKeyRemovedFromAVersionedBucket(t *testing.T) {
	for name, remove := range map[string]func(f *fixture.Fixture){
		"deletion of the version": func(f *fixture.Fixture) { f.RequireSuccess(http.MethodDelete, "key?versionId=null", "") },
		"deletion of the bucket": func(f *fixture.Fixture) {
			f.RequireSuccess(http.MethodDelete, "key?versionId=null", "")
			f.RequireSuccess(http.MethodDelete, "", "")
			f.RequireSuccess(http.MethodPut, "", "")
		},
		"overwrite with versioning suspended": func(f *fixture.Fixture) {
			f.RequireSuccess(http.MethodPut, "?versioning", strings.Replace(fixture.EnableVersioning, "Enabled", "Suspended", 1))
			f.RequireSuccess(http.MethodPut, "key", "first replacement")
			f.RequireSuccess(http.MethodPut, "key", "second replacement")
		},
		"delete marker with versioning suspended": func(f *fixture.Fixture) {
			f.RequireSuccess(http.MethodPut, "?versioning", strings.Replace(fixture.EnableVersioning, "Enabled", "Suspended", 1))
			f.RequireSuccess(http.MethodDelete, "key", "")
			f.RequireSuccess(http.MethodPut, "key", "replacement")
			f.RequireSuccess(http.MethodDelete, "key", "")
		},
		"overwrite in a new bucket with the same name": func(f *fixture.Fixture) {
			f.RequireSuccess(http.MethodDelete, "key?versionId=null", "")
			f.RequireSuccess(http.MethodDelete, "", "")
			f.RequireSuccess(http.MethodPut, "", "")
			f.RequireSuccess(http.MethodPut, "key", "replacement")
			f.RequireSuccess(http.MethodDelete, "key", "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
				f.RequireSuccess(http.MethodPut, "key", "original")
				f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
				time.Sleep(fixture.MaxLostWrites)
				since := time.Now()
				time.Sleep(2 * time.Second)
				remove(f)
				time.Sleep(fixture.MaxLostWrites)

				f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
				for range 2 { // A repeated run must succeed too.
					client := f.NewRecoveryClient()
					request := recovery.UndeleteRequest{Bucket: testcluster.Bucket, Since: since, Overwrites: true, ScratchFS: vfs.NewMem(), ScratchDirectory: "scratch"}
					_, err := client.Undelete(t.Context(), request, func(outcome recovery.UndeletedObject) {
						if outcome.Error != "" {
							t.Errorf("the outcome is %+v, expected no error", outcome)
						}
					})
					client.Close()
					fixture.RequireNoError(t, err)
					if contents := readAllVersions(f, "key"); !strings.Contains(contents, "original") {
						t.Fatalf("the versions have the contents %q, expected the original among them", contents)
					}
				}
			})
		})
	}
}

package correctness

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
)

// readAllVersions returns the contents of the versions of the bucket's only key.
func (f *fixture) readAllVersions(key string) (contents string) {
	listing := f.requireSuccess(http.MethodGet, "?versions", "").body
	for _, match := range regexp.MustCompile(`<Version><Key>[^<]*</Key><VersionId>(\w+)`).FindAllStringSubmatch(listing, -1) {
		contents += f.requireSuccess(http.MethodGet, key+"?versionId="+match[1], "").body + ";"
	}
	return contents
}

// Each case is a way in which an access key without scopes can remove the only version of a key.
func TestOwnerRestoresWhatAnAccessKeyRemovedFromAVersionedBucket(t *testing.T) {
	for name, remove := range map[string]func(f *fixture){
		"deletion of the version": func(f *fixture) { f.requireSuccess(http.MethodDelete, "key?versionId=null", "") },
		"deletion of the bucket": func(f *fixture) {
			f.requireSuccess(http.MethodDelete, "key?versionId=null", "")
			f.requireSuccess(http.MethodDelete, "", "")
			f.requireSuccess(http.MethodPut, "", "")
		},
		"overwrite with versioning suspended": func(f *fixture) {
			f.requireSuccess(http.MethodPut, "?versioning", strings.Replace(enableVersioning, "Enabled", "Suspended", 1))
			f.requireSuccess(http.MethodPut, "key", "first replacement")
			f.requireSuccess(http.MethodPut, "key", "second replacement")
		},
		"delete marker with versioning suspended": func(f *fixture) {
			f.requireSuccess(http.MethodPut, "?versioning", strings.Replace(enableVersioning, "Enabled", "Suspended", 1))
			f.requireSuccess(http.MethodDelete, "key", "")
			f.requireSuccess(http.MethodPut, "key", "replacement")
			f.requireSuccess(http.MethodDelete, "key", "")
		},
		"overwrite in a new bucket with the same name": func(f *fixture) {
			f.requireSuccess(http.MethodDelete, "key?versionId=null", "")
			f.requireSuccess(http.MethodDelete, "", "")
			f.requireSuccess(http.MethodPut, "", "")
			f.requireSuccess(http.MethodPut, "key", "replacement")
			f.requireSuccess(http.MethodDelete, "key", "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
				f.requireSuccess(http.MethodPut, "key", "original")
				f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
				time.Sleep(maxLostWrites)
				since := time.Now()
				time.Sleep(2 * time.Second)
				remove(f)
				time.Sleep(maxLostWrites)

				f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
				for range 2 { // A repeated run must succeed too.
					client := f.NewRecoveryClient()
					request := recovery.UndeleteRequest{Bucket: testcluster.Bucket, Since: since, Overwrites: true, ScratchFS: vfs.NewMem(), ScratchDirectory: "scratch"}
					_, err := client.Undelete(t.Context(), request, func(outcome recovery.UndeletedObject) {
						if outcome.Error != "" {
							t.Errorf("the outcome is %+v, expected no error", outcome)
						}
					})
					client.Close()
					requireNoError(t, err)
					if contents := f.readAllVersions("key"); !strings.Contains(contents, "original") {
						t.Fatalf("the versions have the contents %q, expected the original among them", contents)
					}
				}
			})
		})
	}
}

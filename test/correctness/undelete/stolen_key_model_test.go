package undelete

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

var listedVersionPattern = regexp.MustCompile(`<(Version|DeleteMarker)><Key>[^<]*</Key><VersionId>(\w+)`)

// randomEditor sends random writes and deletions for many keys, and records them by key.
type randomEditor struct {
	*fixture.Fixture
	random     *rand.Rand
	steps      map[string][]string
	keys       []string
	bucketName string
}

// RequireSuccess sends a request to e.bucketName.
func (e *randomEditor) requireSuccess(method, key, content string) fixture.Response {
	e.T.Helper()
	actual := e.SendBucketRequest(0, method, e.bucketName, key, content)
	if actual.Status >= http.StatusMultipleChoices {
		e.T.Fatalf("%s %s returned %+v, expected a success", method, key, actual)
	}
	return actual
}

// requireOriginals runs request. Each key must then have the contents of originals or, if allowsErrors, an error that names --to.
func (e *randomEditor) requireOriginals(request recovery.UndeleteRequest, originals map[string][]string, allowsErrors bool) {
	outcomes, err := undelete(e.Fixture, request)
	fixture.RequireNoError(e.T, err)
	for _, key := range e.keys {
		actual := e.readContents(key)
		isMissing := slices.ContainsFunc(originals[key], func(content string) bool { return !slices.Contains(actual, content) })
		hasError := slices.ContainsFunc(outcomes, func(outcome string) bool { return strings.HasPrefix(outcome, key) && strings.Contains(outcome, "--to") })
		if hasError && !allowsErrors || isMissing && !hasError {
			e.T.Errorf("%s has the versions %v and hasError %t, expected %v among them, after %v", key, actual, hasError, originals[key], e.steps[key])
		}
	}
}

func (e *randomEditor) listVersionIDs(key string, includesMarkers bool) (versionIDs []string) {
	for _, match := range listedVersionPattern.FindAllStringSubmatch(e.requireSuccess(http.MethodGet, "?versions&prefix="+key, "").Body, -1) {
		if includesMarkers || match[1] == "Version" {
			versionIDs = append(versionIDs, match[2])
		}
	}
	return versionIDs
}

func (e *randomEditor) readContents(key string) (contents []string) {
	for _, versionID := range e.listVersionIDs(key, false) {
		contents = append(contents, e.requireSuccess(http.MethodGet, key+"?versionId="+versionID, "").Body)
	}
	return contents
}

func (e *randomEditor) recordForAllKeys(step string) {
	for _, key := range e.keys {
		e.steps[key] = append(e.steps[key], step)
	}
}

func (e *randomEditor) setVersioning(status string) {
	e.requireSuccess(http.MethodPut, "?versioning", strings.Replace(fixture.EnableVersioning, "Enabled", status, 1))
	e.recordForAllKeys(status)
}

func (e *randomEditor) editKeys() {
	for _, key := range e.keys {
		for range e.random.IntN(3) {
			step := "DELETE"
			switch e.random.IntN(4) {
			case 0:
				e.requireSuccess(http.MethodDelete, key, "")
			case 1:
				versionIDs := e.listVersionIDs(key, true)
				if len(versionIDs) == 0 {
					continue
				}
				index := e.random.IntN(len(versionIDs))
				step = fmt.Sprintf("DELETE[%d]", index)
				e.requireSuccess(http.MethodDelete, key+"?versionId="+versionIDs[index], "")
			default:
				step = fmt.Sprintf("PUT%d", len(e.steps[key]))
				e.requireSuccess(http.MethodPut, key, step)
			}
			e.steps[key] = append(e.steps[key], step)
		}
	}
}

func (e *randomEditor) recreateBucket() {
	for _, key := range e.keys {
		for _, versionID := range e.listVersionIDs(key, true) {
			e.requireSuccess(http.MethodDelete, key+"?versionId="+versionID, "")
		}
	}
	e.requireSuccess(http.MethodDelete, "", "")
	e.requireSuccess(http.MethodPut, "", "")
	e.recordForAllKeys("Recreated")
	time.Sleep(2 * time.Second)
}

// Each case lists the changes of the bucket after the theft. Random edits of every key precede and follow each change.
func TestUndeleteRestoresEveryVersionAfterRandomEdits(t *testing.T) {
	for seed, changes := range []string{"Suspended", "Enabled Suspended Enabled Suspended", "Recreated", "Recreated Enabled Suspended", "Suspended Recreated Recreated Suspended"} {
		t.Run(changes, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				e := &randomEditor{
					Fixture: fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2}),
					random:  rand.New(rand.NewPCG(uint64(seed), 0)), steps: map[string][]string{}, bucketName: testcluster.Bucket,
				}
				for index := range 40 {
					e.keys = append(e.keys, fmt.Sprintf("key%03d", index))
				}
				e.editKeys()
				for _, status := range []string{"Suspended", "Enabled"} {
					e.setVersioning(status)
					e.editKeys()
				}
				originals := map[string][]string{}
				for _, key := range e.keys {
					originals[key] = e.readContents(key)
				}
				time.Sleep(fixture.MaxLostWrites)
				request := recovery.UndeleteRequest{Since: time.Now(), Overwrites: true}
				e.recordForAllKeys("|")
				time.Sleep(2 * time.Second)
				e.editKeys()
				for change := range strings.FieldsSeq(changes) {
					if change == "Recreated" {
						e.recreateBucket()
					} else {
						e.setVersioning(change)
					}
					e.editKeys()
				}
				time.Sleep(fixture.MaxLostWrites)

				e.setVersioning("Enabled")
				isRecreated := strings.Contains(changes, "Recreated")
				for range 2 {
					e.requireOriginals(request, originals, isRecreated)
				}
				if isRecreated {
					request.Destination, e.bucketName = "restored", "restored"
					e.requireSuccess(http.MethodPut, "", "")
					e.setVersioning("Enabled")
					e.requireOriginals(request, originals, false)
				}
			})
		})
	}
}

// An administrator's key can give the name of a deleted bucket to another owner, and keep it there with a compliance retention.
func TestUndeleteRestoresABucketWhoseNameAnotherOwnerHasTaken(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.RequireSuccess(http.MethodPut, "key", "original")
		time.Sleep(fixture.MaxLostWrites)
		since := time.Now().Add(-time.Second)
		f.RequireSuccess(http.MethodDelete, "key", "")
		f.RequireSuccess(http.MethodDelete, "", "")
		for name, owner := range map[string]string{testcluster.Bucket: "thief", "foreign": "alice", "restored": "root"} {
			_, err := f.Node(0).Control.CreateBucket(t.Context(), name, owner)
			fixture.RequireNoError(t, err)
		}
		requireUndeleted(f, recovery.UndeleteRequest{Since: since, Destination: "foreign"}, "")
		requireUndeleted(f, recovery.UndeleteRequest{Since: since, Destination: "restored"}, "key")
		if actual := f.SendBucketRequest(0, http.MethodGet, "restored", "key", ""); actual.Body != "original" {
			t.Errorf("GET returned %+v, expected the original", actual)
		}
	})
}

// The null version is deleted from the object row, whose value at Since was another version. It is no later write.
func TestUndeleteRestoresANullVersionThatADeletionMadeCurrent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.RequireSuccess(http.MethodPut, "key", "first")
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		secondURL := f.PutVersions("key", "second")[0]
		time.Sleep(fixture.MaxLostWrites)
		since := time.Now()
		time.Sleep(2 * time.Second)
		f.DeleteURLs(secondURL, "key?versionId=null")
		f.RequireSuccess(http.MethodPut, "?versioning", strings.Replace(fixture.EnableVersioning, "Enabled", "Suspended", 1))
		f.RequireSuccess(http.MethodPut, "key", "replacement")
		f.DeleteURLs("key?versionId=null")
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		requireUndeleted(f, recovery.UndeleteRequest{Since: since, Overwrites: true}, "key key key key")
		f.RequireContents("key", "first second replacement second")
	})
}

package undelete

import (
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

const (
	nullVersionID = "null"
	// explicitRetentionYear is later than the end of every default retention.
	explicitRetentionYear = "2130"
	defaultRetention      = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>" +
		"<Mode>GOVERNANCE</Mode><Days>1</Days></DefaultRetention></Rule></ObjectLockConfiguration>"
)

// modelObject is what a client reads from a version. Each write has its own metadata. It is zero for a delete marker.
type modelObject struct{ body, metadata, tag string }

type modelVersion struct {
	id string
	modelObject
	// writeIndex orders the writes of a key, in all buckets.
	writeIndex int
	// lastModified and retainUntil are the headers of a GET.
	lastModified, retainUntil string
}

func (v modelVersion) isMarker() bool { return v.metadata == "" }

// versionList has the versions of a key, oldest first.
type versionList []modelVersion

// getCurrent returns the zero version if a GET finds no object.
func (l versionList) getCurrent() modelVersion {
	if len(l) == 0 || l[len(l)-1].isMarker() {
		return modelVersion{}
	}
	return l[len(l)-1]
}

func (l versionList) findID(id string) int {
	return slices.IndexFunc(l, func(version modelVersion) bool { return version.id == id })
}

func (l versionList) hasWrite(write modelVersion) bool {
	return slices.ContainsFunc(l, func(version modelVersion) bool {
		return version.body == write.body && version.metadata == write.metadata
	})
}

// modelKey is the history of a key. The fields after steps describe the time from --time on.
type modelKey struct {
	name     string
	versions versionList
	steps    []string

	originalVersions versionList
	// removedVersions were permanently deleted from a versioned bucket.
	removedVersions versionList
	// lastObject is the last written of the objects that were deleted while they were current.
	lastObject modelVersion
	// wasDeleted reports that a deletion has made a GET fail.
	wasDeleted bool
	// hasLostRow reports that a version or a marker was removed.
	hasLostRow bool
}

// historyModel sends random requests to testcluster.Bucket, and predicts their effects.
type historyModel struct {
	*fixture.Fixture
	random *rand.Rand
	keys   []*modelKey
	// status is that of the bucket's versioning, or empty.
	status                string
	isLocked, hadVersions bool
}

func (m *historyModel) requireSuccess(method, bucketName, key, content string, headers ...string) fixture.Response {
	m.T.Helper()
	actual := m.SendBucketRequest(0, method, bucketName, key, content, headers...)
	if actual.Status >= http.StatusMultipleChoices {
		m.T.Fatalf("%s %s/%s returned %+v, expected a success", method, bucketName, key, actual)
	}
	return actual
}

// readVersions returns those of key in bucketName, without their writeIndex.
func (m *historyModel) readVersions(bucketName, key string) (versions versionList) {
	for _, match := range slices.Backward(listedVersionPattern.FindAllStringSubmatch(m.requireSuccess(http.MethodGet, bucketName, "?versions&prefix="+key, "").Body, -1)) {
		version := modelVersion{id: match[2]}
		if match[1] == "Version" {
			response := m.requireSuccess(http.MethodGet, bucketName, key+"?versionId="+version.id, "")
			version.body, version.metadata = response.Body, response.Header.Get("X-Amz-Meta-Write")
			version.lastModified, version.retainUntil = response.Header.Get("Last-Modified"), response.Header.Get("X-Amz-Object-Lock-Retain-Until-Date")
			if response.Header.Get("X-Amz-Tagging-Count") != "" {
				var tagging struct {
					Value string `xml:"TagSet>Tag>Value"`
				}
				fixture.RequireNoError(m.T, xml.Unmarshal([]byte(m.requireSuccess(http.MethodGet, bucketName, key+"?tagging&versionId="+version.id, "").Body), &tagging))
				version.tag = tagging.Value
			}
		}
		versions = append(versions, version)
	}
	return versions
}

func (m *historyModel) recordForAllKeys(step string) {
	for _, key := range m.keys {
		key.steps = append(key.steps, step)
	}
}

// changeBucket takes "Enabled", "Suspended", "Locked" or "Recreated".
func (m *historyModel) changeBucket(change string) {
	switch change {
	case "Recreated":
		for _, key := range m.keys {
			m.deleteAllVersions(key)
		}
		m.requireSuccess(http.MethodDelete, testcluster.Bucket, "", "")
		m.requireSuccess(http.MethodPut, testcluster.Bucket, "", "")
		m.status, m.isLocked = "", false
		time.Sleep(2 * time.Second)
	case "Locked":
		m.changeBucket("Enabled")
		m.requireSuccess(http.MethodPut, testcluster.Bucket, "?object-lock", defaultRetention)
		m.isLocked = true
	default:
		m.requireSuccess(http.MethodPut, testcluster.Bucket, "?versioning", strings.Replace(fixture.EnableVersioning, "Enabled", change, 1))
		m.status, m.hadVersions = change, true
	}
	m.recordForAllKeys(change)
}

// markTime returns a --time that separates the earlier requests from the later ones.
func (m *historyModel) markTime() time.Time {
	time.Sleep(fixture.MaxLostWrites)
	defer time.Sleep(2 * time.Second)
	for _, key := range m.keys {
		*key = modelKey{name: key.name, versions: key.versions, steps: append(key.steps, "|"), originalVersions: slices.Clone(key.versions)}
	}
	return time.Now()
}

func (m *historyModel) editKeys(maxEditCount int) {
	for _, key := range m.keys {
		for range m.random.IntN(maxEditCount + 1) {
			switch choice := m.random.IntN(12); {
			case choice < 4 || len(key.versions) == 0:
				m.putObject(key)
			case choice < 5:
				m.copyOntoItself(key)
			case choice < 6:
				m.replaceTags(key, m.random.IntN(len(key.versions)))
			case choice < 8:
				m.deleteObject(key)
			case choice < 11:
				m.deleteVersion(key, m.random.IntN(len(key.versions)))
			default:
				m.deleteAllVersions(key)
			}
		}
	}
}

// addVersion applies the response to a write, or to a deletion that creates a marker.
func (m *historyModel) addVersion(key *modelKey, step string, written modelObject, response fixture.Response) {
	version := modelVersion{id: nullVersionID, modelObject: written, writeIndex: len(key.steps) + 1}
	if m.status == "Enabled" {
		version.id = response.Header.Get("X-Amz-Version-Id")
	} else if index := key.versions.findID(nullVersionID); index >= 0 {
		m.removeVersion(key, index)
	}
	if !version.isMarker() {
		header := m.requireSuccess(http.MethodHead, testcluster.Bucket, key.name, "").Header
		version.lastModified, version.retainUntil = header.Get("Last-Modified"), header.Get("X-Amz-Object-Lock-Retain-Until-Date")
	}
	if m.status != "" || !version.isMarker() {
		key.versions = append(key.versions, version)
	}
	key.steps = append(key.steps, step)
}

func (m *historyModel) removeVersion(key *modelKey, index int) {
	key.hasLostRow = key.hasLostRow || m.status != ""
	if m.status != "" && !key.versions[index].isMarker() {
		key.removedVersions = append(key.removedVersions, key.versions[index])
	}
	key.versions = slices.Delete(key.versions, index, index+1)
}

func (m *historyModel) putObject(key *modelKey) {
	text := fmt.Sprint("put", len(key.steps))
	headers := []string{"X-Amz-Meta-Write", text}
	if m.isLocked && m.random.IntN(2) == 0 {
		headers = append(headers, "X-Amz-Object-Lock-Mode", "GOVERNANCE", "X-Amz-Object-Lock-Retain-Until-Date", explicitRetentionYear+"-01-01T00:00:00Z")
	}
	m.addVersion(key, text, modelObject{body: text, metadata: text}, m.requireSuccess(http.MethodPut, testcluster.Bucket, key.name, text, headers...))
}

func (m *historyModel) copyOntoItself(key *modelKey) {
	if copied := key.versions.getCurrent().modelObject; copied.metadata != "" {
		copied.metadata = fmt.Sprint("copy", len(key.steps))
		m.addVersion(key, copied.metadata, copied, m.requireSuccess(http.MethodPut, testcluster.Bucket, key.name, "",
			"X-Amz-Copy-Source", testcluster.Bucket+"/"+key.name, "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-Write", copied.metadata))
	}
}

func (m *historyModel) replaceTags(key *modelKey, index int) {
	if version := &key.versions[index]; !version.isMarker() {
		version.tag = fmt.Sprint("tag", len(key.steps))
		m.requireSuccess(http.MethodPut, testcluster.Bucket, key.name+"?tagging&versionId="+version.id,
			"<Tagging><TagSet><Tag><Key>name</Key><Value>"+version.tag+"</Value></Tag></TagSet></Tagging>")
		key.steps = append(key.steps, fmt.Sprintf("%s[%d]", version.tag, index))
	}
}

// recordDeletion follows a deletion before which the key's object was previous.
func (k *modelKey) recordDeletion(previous modelVersion) {
	if current := k.versions.getCurrent(); !previous.isMarker() && current.writeIndex != previous.writeIndex {
		k.wasDeleted = k.wasDeleted || current.isMarker()
		if previous.writeIndex >= k.lastObject.writeIndex {
			k.lastObject = previous
		}
	}
}

func (m *historyModel) deleteObject(key *modelKey) {
	defer key.recordDeletion(key.versions.getCurrent())
	m.addVersion(key, "delete", modelObject{}, m.requireSuccess(http.MethodDelete, testcluster.Bucket, key.name, ""))
}

func (m *historyModel) deleteVersion(key *modelKey, index int) {
	defer key.recordDeletion(key.versions.getCurrent())
	address := object.Address{BucketID: m.Node(0).Control.Map().FindBucket(testcluster.Bucket).Id, Key: key.name, VersionID: key.versions[index].id}
	fixture.RequireNoError(m.T, m.Node(0).Store.Delete(m.T.Context(), address, object.Conditions{BypassesGovernance: true}))
	m.removeVersion(key, index)
	key.steps = append(key.steps, fmt.Sprintf("delete[%d]", index))
}

func (m *historyModel) deleteAllVersions(key *modelKey) {
	for len(key.versions) > 0 {
		m.deleteVersion(key, m.random.IntN(len(key.versions)))
	}
}

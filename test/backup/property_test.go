package backup_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/replicator"
)

var (
	firstSeed = flag.Uint64("backup.first-seed", 1, "the first seed of TestRestoredBucketEqualsModel")
	seedCount = flag.Uint64("backup.seed-count", 4, "its count of seeds; any three in a row have the three versioning modes, and four in eight have failovers")
)

const (
	modelOperationCount = 90
	// modelDelay exceeds maxLateness, as the default deletion delay exceeds the validity of a signature.
	modelDelay = 12 * time.Second
	// writeHeader numbers the writes, whose bytes repeat.
	writeHeader = "X-Amz-Meta-Write"
)

var modelKeys = []string{"photo", "/photo", "a", "a/b", "a//b", "a/b/c", "../up", "end/", "é+ %20", "refused", "x/y"}

// model is what the clients have done to the source.
type model struct {
	*fixture
	random                                *rand.Rand
	target                                *faultyTarget
	versioning                            types.BucketVersioningStatus
	replicatesMarkers, replicatesVersions bool
	keys                                  []string
	// writes has the numbers of each key's writes. An undelete repeats one.
	writes      map[string][]int
	writeCount  int
	hasCrashed  bool
	isUndeleted map[string]bool
	// isNull has the writes that have created a null version. An overwrite leaves their copies.
	isNull map[int]bool

	switchesVersioning, hasFailovers bool
	// bucket is the present source of the target, and heldWrites has the writes that it has had since it became that.
	bucket     string
	heldWrites map[int]bool
	// writers has the bucket of each write.
	writers map[int]string
	// firstRestoredIDs has the ID of the version that was restored from each origin.
	firstRestoredIDs map[bucketVersion]string
}

// TestRestoredBucketEqualsModel applies a random history to the source while the target misbehaves. Once the jobs
// report no failure, and again after a verification, a restoration must succeed, and its bucket must agree with the model.
func TestRestoredBucketEqualsModel(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			runWithCluster(t, func(f *fixture) { newModel(f, seed).run() })
		})
	}
}

func newModel(f *fixture, seed uint64) *model {
	random := rand.New(rand.NewPCG(seed, 0))
	m := &model{
		fixture: f, random: random, writes: map[string][]int{}, isUndeleted: map[string]bool{}, isNull: map[int]bool{},
		versioning:        []types.BucketVersioningStatus{"", types.BucketVersioningStatusEnabled, types.BucketVersioningStatusSuspended}[seed%3],
		replicatesMarkers: random.IntN(4) > 0, replicatesVersions: random.IntN(2) > 0,
		hasFailovers: seed/4%2 == 1, bucket: source, heldWrites: map[int]bool{}, writers: map[int]string{}, firstRestoredIDs: map[bucketVersion]string{},
	}
	for _, index := range random.Perm(len(modelKeys))[:6] {
		m.keys = append(m.keys, modelKeys[index])
	}
	m.target = startFaultyTarget(f, seed)
	f.t.Logf("versioning %q, markers %v, version deletions %v, target %+v", m.versioning, m.replicatesMarkers, m.replicatesVersions, m.target.foreign)
	return m
}

func (m *model) run() {
	defer m.target.logEventsAfterFailure()
	m.switchesVersioning = m.versioning == types.BucketVersioningStatusSuspended
	for range 5 {
		m.applyWrite(m.chooseKey())
	}
	if m.versioning != "" {
		m.setVersioning(source, m.versioning)
	}
	m.addDestination(modelDelay, m.replicatesVersions)
	m.replicateBucket()
	m.waitForRecoveryPoint()
	if m.hasFailovers {
		m.applyFailovers()
	} else {
		m.applyOperations(modelOperationCount)
	}
	time.Sleep(modelDelay + 5*time.Second)
	m.target.endFaults()
	m.waitUntilIdle()
	m.checkRestoration("before")
	m.verifyBucket(m.bucket)
	m.checkRestoration("after")
	if m.hasFailovers {
		m.checkSecondRestoration("after")
		m.target.expireOldestCopies()
		m.verifyBucket(m.bucket)
		m.checkRestoration("expired")
	}
	m.target.checkDeletionDelays()
}

func (m *model) applyOperations(count int) {
	m.target.isFaulty.Store(true)
	for range count {
		switch key, choice := m.chooseKey(), m.random.IntN(100); {
		case choice < 42:
			m.applyWrite(key)
		case choice < 58:
			m.applyChange(key, func() { m.deleteObject(m.bucket, key, nil) })
		case choice < 72 && m.versioning != "":
			m.applyChange(key, func() { m.deleteObject(m.bucket, key, m.chooseVersion(key, true)) })
		case choice < 88:
			if versionID := m.chooseVersion(key, false); versionID != nil {
				require(0, m.putTag(m.bucket, key, versionID, fmt.Sprint(m.random.IntN(3))))(m.fixture)
			}
		case choice < 94:
			m.applyUndelete(key)
		case choice < 96:
			gatewayIndex := gatewayIndexes[m.random.IntN(len(gatewayIndexes)-1)]
			m.Kill(gatewayIndex)
			m.hasCrashed = true
			m.Start(gatewayIndex)
			m.WaitUntilReady()
		case choice < 97:
			m.startVerificationOf(m.bucket)
		case m.switchesVersioning && m.bucket == source:
			m.versioning = []types.BucketVersioningStatus{types.BucketVersioningStatusEnabled, types.BucketVersioningStatusSuspended}[m.random.IntN(2)]
			m.setVersioning(m.bucket, m.versioning)
		}
		if m.hasFailovers && m.random.IntN(4) == 0 {
			m.target.expireSupersededCopies()
		}
		time.Sleep([]time.Duration{0, 0, 0, 300 * time.Millisecond, 300 * time.Millisecond, time.Second, 3 * time.Second}[m.random.IntN(7)])
	}
}

func (m *model) chooseKey() string { return m.keys[m.random.IntN(len(m.keys))] }

// chooseVersion returns nil if the key has none.
func (m *model) chooseVersion(key string, includesMarkers bool) *string {
	page := require(m.client.ListObjectVersions(m.ctx, &s3.ListObjectVersionsInput{Bucket: &m.bucket, Prefix: &key}))(m.fixture)
	var versionIDs []*string
	for _, version := range page.Versions {
		if *version.Key == key {
			versionIDs = append(versionIDs, version.VersionId)
		}
	}
	for _, marker := range page.DeleteMarkers {
		if *marker.Key == key && includesMarkers {
			versionIDs = append(versionIDs, marker.VersionId)
		}
	}
	if choice := m.random.IntN(1000); len(versionIDs) > 0 {
		return versionIDs[choice%len(versionIDs)]
	}
	return nil
}

func (m *model) applyWrite(key string) {
	m.writeCount++
	header := http.Header{}
	switch choice := m.random.IntN(3 * len(fragileHeaders)); {
	case choice < len(fragileHeaders):
		header = fragileHeaders[choice].Clone()
	case choice%4 == 0:
		header.Set("X-Amz-Tagging", "state=first")
	}
	header.Set(writeHeader, fmt.Sprint(m.writeCount))
	m.writers[m.writeCount] = m.bucket
	m.applyChange(key, func() {
		versionID := m.putWithHeader(m.bucket, key, []string{"", "1", "2"}[m.random.IntN(3)], header)
		m.writes[key], m.isNull[m.writeCount] = append(m.writes[key], m.writeCount), versionID == "" || versionID == "null"
	})
}

// applyChange tells the target since when the source lacks each version.
func (m *model) applyChange(key string, change func()) {
	startTime := time.Now()
	change()
	present, origins := m.listWritesAndOrigins(key)
	for _, version := range present {
		m.heldWrites[version.writeNumber] = true
	}
	m.target.recordPresence(m.bucket, key, slices.Concat(present, origins), startTime)
	m.target.logEvent("source %q has %v", key, present)
}

// listWrites returns the key's versions, oldest first, and then the zero value if its current one is a delete marker.
func (m *model) listWrites(key string) []sourceVersion {
	versions, _ := m.listWritesAndOrigins(key)
	return versions
}

// listWritesAndOrigins also returns the versions from whose copies those were restored.
func (m *model) listWritesAndOrigins(key string) (versions, origins []sourceVersion) {
	page := require(m.client.ListObjectVersions(m.ctx, &s3.ListObjectVersionsInput{Bucket: &m.bucket, Prefix: &key}))(m.fixture)
	for _, version := range slices.Backward(page.Versions) {
		if *version.Key == key {
			header, _ := m.sendRequest(http.MethodHead, m.bucket, key, "versionId="+*version.VersionId, "", nil)
			versions = append(versions, sourceVersion{require(strconv.Atoi(header.Get(writeHeader)))(m.fixture), *version.VersionId})
			if fields := strings.Fields(header.Get(replicator.RestoredHeader)); len(fields) > 0 {
				// An undelete repeats the header in a version with a copy of its own.
				origin := bucketVersion{m.bucket, sourceVersion{versions[len(versions)-1].writeNumber, formatRestoredID(fields)}}
				if m.firstRestoredIDs[origin] = cmp.Or(m.firstRestoredIDs[origin], *version.VersionId); m.firstRestoredIDs[origin] == *version.VersionId {
					origins = append(origins, origin.sourceVersion)
				}
			}
		}
	}
	if slices.ContainsFunc(page.DeleteMarkers, func(marker types.DeleteMarkerEntry) bool { return *marker.Key == key && *marker.IsLatest }) {
		versions = append(versions, sourceVersion{})
	}
	return versions, origins
}

// applyUndelete covers every key that begins with prefix. A key that is live afterwards may have got its object as a new version.
func (m *model) applyUndelete(prefix string) {
	client := m.NewRecoveryClient()
	defer client.Close()
	since := time.Now().Add(-time.Duration(1+m.random.IntN(10)) * time.Second)
	request := recovery.UndeleteRequest{Bucket: m.bucket, Prefix: prefix, Since: since, ScratchFS: vfs.NewMem(), ScratchDirectory: "scratch"}
	before := map[string][]sourceVersion{}
	for _, key := range m.keys {
		before[key] = m.listWrites(key)
	}
	_, _ = client.Undelete(m.ctx, request, func(recovery.UndeletedObject) {}) // The model takes the outcome from the source.
	for _, key := range m.keys {
		m.applyChange(key, func() {
			if after := m.listWrites(key); !slices.Equal(after, before[key]) {
				m.isUndeleted[key] = true
				if len(after) == 0 {
					return
				}
				// A version that returns with its former ID has its former position.
				if current := after[len(after)-1]; current.writeNumber != 0 && (current.versionID == "null" || !m.target.hasSeen(key, current)) {
					m.writes[key] = append(m.writes[key], current.writeNumber)
				}
			}
		})
	}
}

// waitUntilIdle returns once the jobs have had the time for their deletions and, after a crash, for a first recheck, and report no error.
func (m *model) waitUntilIdle() {
	m.waitForRecoveryPoint()
	if time.Sleep(20 * time.Second); m.hasCrashed || m.target.hasVeryLateCopy.Load() {
		time.Sleep(recheckTimeout - 20*time.Second)
	}
	m.WaitUntil(func() error {
		for _, job := range m.getStatus().Jobs {
			if job.Error != "" || len(job.Failures) > 0 {
				time.Sleep(time.Second)
				return fmt.Errorf("job %+v has errors", job)
			}
		}
		return nil
	})
}

// checkRestoration interrupts the first two runs.
func (m *model) checkRestoration(bucket string) {
	m.createBucket(bucket)
	m.target.failsRestorations.Store(true)
	defer m.target.failsRestorations.Store(false)
	for range 2 {
		ctx, cancel := context.WithTimeout(m.ctx, time.Duration(m.random.IntN(1500))*time.Millisecond)
		_ = m.newRestoration(bucket).Run(ctx) // It may also end in time.
		cancel()
		time.Sleep(time.Second)
	}
	if report := m.restoreInto(bucket); report.Conflicts+report.Failures > 0 {
		m.t.Errorf("the restoration into bucket %s reported %+v, expected no conflict or failure", bucket, report)
	}
	m.checkBucket(bucket)
}

func describeWrite(output *s3.GetObjectOutput, content []byte, tags []types.Tag) string {
	return output.Metadata["write"] + " " + describeVersion(output, content, tags)
}

func parseWrite(description string) int {
	text, _, _ := strings.Cut(description, " ")
	number, _ := strconv.Atoi(text) // It is zero for a delete marker.
	return number
}

func isSubsequence[Element comparable](part, whole []Element) bool {
	for _, element := range whole {
		if len(part) > 0 && part[0] == element {
			part = part[1:]
		}
	}
	return len(part) == 0
}

func (m *model) checkBucket(bucket string) {
	present, restored := m.readHistories(m.bucket, describeWrite), m.readHistories(bucket, describeWrite)
	for key := range restored {
		if len(m.writes[key]) == 0 {
			m.t.Errorf("bucket %s has the key %q, which the source never had", bucket, key)
		}
	}
	for _, key := range m.keys {
		if problem := m.findDifference(key, present[key], restored[key]); problem != "" {
			summarize := func(history []string) (summaries []string) {
				for _, description := range history {
					summaries = append(summaries, fmt.Sprint(parseWrite(description), description[max(strings.LastIndex(description, "|"), 0):]))
				}
				return summaries
			}
			m.t.Errorf("key %q of bucket %s %s: it has %q, the source %q, and the writes were %v", key, bucket, problem, summarize(restored[key]), summarize(present[key]), m.writes[key])
		}
	}
}

func (m *model) findDifference(key string, present, restored []string) string {
	isSourceDeleted, isDeleted := len(present) == 0 || slices.Contains(present, deleteMarker), len(restored) == 0 || slices.Contains(restored, deleteMarker)
	isMarker := func(description string) bool { return description == deleteMarker }
	present, restored = slices.DeleteFunc(slices.Clone(present), isMarker), slices.DeleteFunc(slices.Clone(restored), isMarker)
	var numbers []int
	for _, description := range restored {
		numbers = append(numbers, parseWrite(description))
	}
	if m.isUndeleted[key] { // A null version can return beside its own copy, with another identity.
		numbers = slices.Compact(numbers)
	}
	isExtra := func(description string) bool {
		return !slices.ContainsFunc(present, func(other string) bool { return parseWrite(other) == parseWrite(description) })
	}
	switch {
	case !isSubsequence(present, restored):
		return "lacks a version, or has other bytes, headers or tags"
	case isDeleted && !isSourceDeleted:
		return "is deleted"
	case m.hasFailovers:
		return m.findDifferenceAfterFailovers(key, present, restored, isSourceDeleted, isDeleted)
	case !isSubsequence(numbers, m.writes[key]):
		return "has another order, or a version twice"
	case m.replicatesMarkers && isSourceDeleted && !isDeleted:
		return "differs in whether it is deleted"
	case m.versioning == "" && !isSourceDeleted && restored[len(restored)-1] != present[0]:
		return "has another current version"
	case m.replicatesVersions && slices.ContainsFunc(restored, func(description string) bool { return isExtra(description) && !m.isNull[parseWrite(description)] }):
		return "has a deleted version"
	case m.replicatesVersions && len(present) == 0 && m.versioning == "" && len(restored) > 0:
		return "has a version of a deleted key"
	}
	return ""
}

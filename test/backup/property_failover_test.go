package backup_test

import (
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const (
	standbyBucket = "standby"
	// expiryHeader exempts a request from the target's faults and checks.
	expiryHeader = "X-Test-Expiry"
)

// storedCopy is a version that a replication has written at the target.
type storedCopy struct {
	name, versionID string
	writeNumber     int
	// bucketID, identity, restoredID and revision are from its origin.
	bucketID, identity, restoredID string
	revision                       int
	isExpired                      bool
}

// formatRestoredID adds the date to the ID of a null version in an origin, because a restored bucket can have several of one write.
func formatRestoredID(originFields []string) string {
	if originFields[3] == "null" {
		return "null " + originFields[4]
	}
	return originFields[3]
}

func parseStoredCopy(name, versionID string, writeNumber int, origin string) *storedCopy {
	fields := strings.Fields(origin)
	copied := &storedCopy{name: name, versionID: versionID, writeNumber: writeNumber, bucketID: fields[0], identity: fields[0] + strings.Join(fields[3:6], " ")}
	copied.restoredID = formatRestoredID(fields)
	for _, field := range fields[6:] {
		if text, isRevision := strings.CutPrefix(field, "r"); isRevision {
			copied.revision, _ = strconv.Atoi(text) // The replication has formatted it.
		}
	}
	return copied
}

// expireCopies deletes the copies that satisfy isDue, as a lifecycle rule of the target does. isDue receives the later ones of the same name.
func (t *faultyTarget) expireCopies(isDue func(copied *storedCopy, later []*storedCopy) bool) {
	t.mutex.Lock()
	copies := slices.Clone(t.copies)
	t.mutex.Unlock()
	for index, copied := range copies {
		later := slices.DeleteFunc(slices.Clone(copies[index+1:]), func(other *storedCopy) bool { return other.name != copied.name })
		if copied.isExpired || copied.versionID == "" || copied.versionID == "null" || len(later) == 0 || !isDue(copied, later) {
			continue
		}
		copied.isExpired = true
		t.sendRequestTo(proxyAddress, http.MethodDelete, target, copied.name, "versionId="+copied.versionID, "", http.Header{expiryHeader: {"true"}})
		t.logEvent("expired %q %s", copied.name, copied.versionID)
	}
}

// expireSupersededCopies leaves a copy of every version.
func (t *faultyTarget) expireSupersededCopies() {
	t.expireCopies(func(copied *storedCopy, later []*storedCopy) bool {
		return slices.ContainsFunc(later, func(other *storedCopy) bool {
			return other.identity == copied.identity && other.revision > copied.revision
		})
	})
}

// expireOldestCopies leaves the last three copies of each name, so the backup needs a verification.
func (t *faultyTarget) expireOldestCopies() {
	t.expireCopies(func(_ *storedCopy, later []*storedCopy) bool { return len(later) >= 3 })
}

// countCopyingBuckets returns the count of source buckets in the origins of a write's copies.
func (t *faultyTarget) countCopyingBuckets(writeNumber int) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	bucketIDs := map[string]bool{}
	for _, copied := range t.copies {
		if copied.writeNumber == writeNumber {
			bucketIDs[copied.bucketID] = true
		}
	}
	return len(bucketIDs)
}

func (m *model) replicateBucket() {
	markerStatus := map[bool]types.DeleteMarkerReplicationStatus{true: withMarkers, false: withoutMarkers}[m.replicatesMarkers]
	require(0, m.putReplication(m.bucket, buildReplication(markerStatus)))(m.fixture)
}

// applyFailovers moves the replication between the source and a restored bucket, one to three times. The clients follow it.
func (m *model) applyFailovers() {
	moveCount, formerBucket, formerVersioning := 1+m.random.IntN(3), standbyBucket, types.BucketVersioningStatusEnabled
	operationCount := modelOperationCount / (1 + moveCount)
	for moveIndex := range moveCount {
		m.applyOperations(operationCount)
		m.target.endFaults()
		m.waitForRecoveryPoint()
		if moveIndex == 0 {
			m.createBucket(standbyBucket)
			m.restoreInto(standbyBucket)
		}
		require(m.client.DeleteBucketReplication(m.ctx, &s3.DeleteBucketReplicationInput{Bucket: &m.bucket}))(m.fixture)
		time.Sleep(3 * time.Second)
		m.bucket, formerBucket, m.versioning, formerVersioning = formerBucket, m.bucket, formerVersioning, m.versioning
		m.target.logEvent("bucket %s takes over", m.bucket)
		clear(m.heldWrites)
		for _, key := range m.keys {
			m.applyChange(key, func() {})
		}
		m.replicateBucket()
		time.Sleep(3 * time.Second)
		m.waitForRecoveryPoint()
	}
	m.target.delaysCopiesLonger.Store(true)
	m.applyOperations(operationCount)
	m.applyFinalDeletions()
}

// applyFinalDeletions deletes the oldest version of some keys, and one new version whose copy is very late.
func (m *model) applyFinalDeletions() {
	deleteVersion := func(key string, version sourceVersion) {
		m.applyChange(key, func() { m.deleteObject(m.bucket, key, &version.versionID) })
	}
	for _, key := range m.keys {
		if versions := m.listWrites(key); m.random.IntN(2) == 0 && len(versions) > 0 && versions[0].writeNumber != 0 {
			deleteVersion(key, versions[0])
		}
	}
	key := m.chooseKey()
	m.target.heldWriteNumber.Store(int64(m.writeCount + 1))
	m.applyWrite(key)
	time.Sleep(time.Second)
	versions := m.listWrites(key)
	deleteVersion(key, versions[len(versions)-1])
}

// findDifferenceAfterFailovers permits the versions of the other bucket, in any position that changes no current version.
func (m *model) findDifferenceAfterFailovers(key string, present, restored []string, isSourceDeleted, isDeleted bool) string {
	isPresent := func(number int) bool {
		return slices.ContainsFunc(present, func(description string) bool { return parseWrite(description) == number })
	}
	var numbers []int
	for _, description := range restored {
		numbers = append(numbers, parseWrite(description))
	}
	for index, number := range numbers {
		// A restored version whose copy was gone has another one under its own bucket's ID, which the other bucket does not know.
		if m.target.countCopyingBuckets(number) > 1 {
			continue
		}
		if !m.isUndeleted[key] && slices.Contains(numbers[:index], number) {
			return "has a version twice"
		}
		if m.replicatesVersions && m.heldWrites[number] && !isPresent(number) && !m.isNull[number] {
			return "has a deleted version"
		}
	}
	if isSourceDeleted && !isDeleted && m.replicatesMarkers && (len(present) > 0 || m.heldWrites[numbers[len(numbers)-1]]) {
		return "is not deleted"
	}
	if len(present) == 0 {
		return ""
	}
	// Only a newer version of the same bucket, or one that the source has deleted, may follow the source's newest one.
	newest, last := parseWrite(present[len(present)-1]), numbers[len(numbers)-1]
	if last != newest && (isPresent(last) && !m.isUndeleted[key] || !m.heldWrites[last] && m.writers[last] != m.writers[newest] && m.writers[last] != m.bucket && !isSourceDeleted) {
		return "has another current version"
	}
	return ""
}

// checkSecondRestoration deletes versions and delete markers of a restored bucket by their IDs, and restores it again.
func (m *model) checkSecondRestoration(bucket string) {
	sourceBucket := m.bucket
	m.bucket = bucket
	for range len(m.keys) {
		if key := m.chooseKey(); m.chooseVersion(key, true) != nil {
			m.deleteObject(bucket, key, m.chooseVersion(key, true))
		}
	}
	m.bucket = sourceBucket
	expected := m.readHistories(bucket, describeWrite)
	m.restoreInto(bucket)
	if actual := m.readHistories(bucket, describeWrite); !reflect.DeepEqual(actual, expected) {
		m.t.Errorf("the second restoration has changed bucket %s from %q to %q", bucket, expected, actual)
	}
}

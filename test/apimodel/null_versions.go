package apimodel

import (
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/timing"
)

// NullVersionWorkload changes the bytes, metadata and tags of null versions, with and without date conditions.
// It must be the only user of its Workload, whose Check reports the violations.
type NullVersionWorkload struct {
	workload   *Workload
	bucketName string
	writeCount int
	// The times that reads and copies have reported, by nullVersion.metadataID. That of a copy is a lower bound.
	// Workload.mutex guards both.
	readTimes, copyTimes map[int]time.Time
	lastReadTime         time.Time
}

// nullVersion is the state of a key. The IDs are the numbers of the writes, and zero for an absent key.
// A set of tags is known by its size, so that one GET shows the whole state.
type nullVersion struct{ contentID, metadataID, tagCount int }

func (v nullVersion) String() string {
	if v.contentID == 0 {
		return absent
	}
	return fmt.Sprint(v.contentID, v.metadataID, v.tagCount)
}

func parseNullVersion(state string) (v nullVersion) {
	_, _ = fmt.Sscan(state, &v.contentID, &v.metadataID, &v.tagCount) // A missing number is zero.
	return v
}

// NewNullVersionWorkload creates a bucket in which versioning is suspended, or was never enabled.
func (w *Workload) NewNullVersionWorkload(isSuspended bool) (*NullVersionWorkload, error) {
	n := &NullVersionWorkload{workload: w, bucketName: "apimodel-null", readTimes: map[int]time.Time{}, copyTimes: map[int]time.Time{}}
	err := n.sendRequest(http.MethodPut, "", nil, "").getError()
	if err == nil && isSuspended {
		err = n.sendRequest(http.MethodPut, "?versioning", nil, "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>").getError()
	}
	return n, err
}

func (n *NullVersionWorkload) sendRequest(method, key string, header http.Header, body string) response {
	return n.workload.sendToBucket(n.bucketName, method, key, header, []byte(body))
}

// Run starts requests in an open loop until ctx ends, and waits for them.
func (n *NullVersionWorkload) Run(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for w := n.workload; timing.Sleep(ctx, time.Duration(w.random.ExpFloat64()*float64(w.config.MeanInterval))); {
		for range 1 + w.random.IntN(3) {
			requests.Go(n.prepareRequest())
		}
	}
}

// nullVersionWrite is a request, and its effect if it succeeds.
type nullVersionWrite struct {
	description, method, query, body string
	header                           http.Header
	needsObject                      bool
	unmodifiedSince                  time.Time // Zero without a condition.
	modify                           func(*nullVersion)
}

// prepareRequest returns a function that sends a random write, and then reads the key.
func (n *NullVersionWorkload) prepareRequest() func() {
	w := n.workload
	w.mutex.Lock()
	defer w.mutex.Unlock()
	key, write := w.acquireKey(0), n.drawWrite(w.random)
	return func() {
		defer w.releaseKey(key)
		n.recordWrite(key, write, n.sendRequest(write.method, key.name+write.query, write.header, write.body))
		n.readKey(key)
	}
}

func (n *NullVersionWorkload) drawWrite(random *rand.Rand) nullVersionWrite {
	n.writeCount++
	id, tagCount := n.writeCount, random.IntN(2)
	selector := []string{"", "versionId=null"}[random.IntN(2)]
	write := nullVersionWrite{method: http.MethodPut, header: http.Header{"X-Amz-Meta-Id": {strconv.Itoa(id)}}}
	conditionName := "If-Unmodified-Since"
	switch draw := random.IntN(100); {
	case draw < 5:
		return nullVersionWrite{description: "null-delete", method: http.MethodDelete, query: "?" + selector, modify: func(v *nullVersion) { *v = nullVersion{} }}
	case draw < 25:
		return nullVersionWrite{
			description: "null-tag", method: http.MethodPut, query: strings.TrimSuffix("?tagging&"+selector, "&"), needsObject: true,
			body:   "<Tagging><TagSet>" + strings.Repeat("<Tag><Key>a</Key><Value>1</Value></Tag>", tagCount) + "</TagSet></Tagging>",
			modify: func(v *nullVersion) { v.tagCount = tagCount },
		}
	case draw < 55:
		write.description, write.body = "null-put", strconv.Itoa(id)
		write.header.Set("X-Amz-Tagging", strings.Repeat("a=1", tagCount))
		write.modify = func(v *nullVersion) { *v = nullVersion{id, id, tagCount} }
	default:
		write.description, write.needsObject = "null-copy", true
		conditionName = "X-Amz-Copy-Source-" + conditionName
		write.header.Set("X-Amz-Copy-Source", strings.TrimSuffix(n.bucketName+"/"+n.workload.activeKeys[0].name+"?"+selector, "?"))
		write.header.Set("X-Amz-Metadata-Directive", "REPLACE")
		write.modify = func(v *nullVersion) { v.metadataID = id }
		if random.IntN(2) == 0 {
			write.header.Set("X-Amz-Tagging-Directive", "REPLACE")
			write.header.Set("X-Amz-Tagging", strings.Repeat("a=1", tagCount))
			write.modify = func(v *nullVersion) { v.metadataID, v.tagCount = id, tagCount }
		}
	}
	if random.IntN(2) == 0 && !n.lastReadTime.IsZero() {
		write.unmodifiedSince = n.lastReadTime
		write.header.Set(conditionName, n.lastReadTime.Format(http.TimeFormat))
	}
	return write
}

func (n *NullVersionWorkload) recordWrite(key *keyHistory, write nullVersionWrite, result response) {
	recorded := step{description: write.description, written: fmt.Sprint(result.status, write.query, write.header, write.body)}
	hasCondition := !write.unmodifiedSince.IsZero()
	switch {
	case result.status == http.StatusPreconditionFailed:
		recorded.transition = func(state string) (bool, string) {
			modified, isKnown := n.readTimes[parseNullVersion(state).metadataID]
			return hasCondition && state != absent && (!isKnown || modified.After(write.unmodifiedSince)), state
		}
	case result.status == http.StatusNotFound, strings.Contains(string(result.body), "is a delete marker"):
		recorded.condition = requireState(absent)
	case result.status == http.StatusBadRequest:
		n.workload.recordViolation("%s: %+v returned %s", key.name, write, result.errorCode)
	case result.hadNoEffect():
	default:
		if !result.isSuccess() {
			result.end = never
		}
		recorded.transition = func(state string) (bool, string) {
			v := parseNullVersion(state)
			isModified := hasCondition && cmp.Or(n.readTimes[v.metadataID], n.copyTimes[v.metadataID]).After(write.unmodifiedSince)
			if isModified || write.needsObject && state == absent {
				return !result.isSuccess(), state
			}
			write.modify(&v)
			return true, v.String()
		}
		n.recordCopyTime(write, result)
	}
	n.workload.recordStep(key, result, recorded)
}

func (n *NullVersionWorkload) recordCopyTime(write nullVersionWrite, result response) {
	var document struct{ LastModified time.Time }
	if id, err := strconv.Atoi(write.header.Get("X-Amz-Meta-Id")); err == nil && xml.Unmarshal(result.body, &document) == nil {
		n.workload.mutex.Lock()
		defer n.workload.mutex.Unlock()
		n.copyTimes[id] = document.LastModified.Truncate(time.Second)
	}
}

func (n *NullVersionWorkload) readKey(key *keyHistory) {
	result := n.sendRequest(http.MethodGet, key.name, nil, "")
	var v nullVersion
	if result.isSuccess() {
		v = parseNullVersion(fmt.Sprintf("%s %s %s", result.body, result.header.Get("X-Amz-Meta-Id"), result.header.Get("X-Amz-Tagging-Count")))
		modified, _ := http.ParseTime(result.header.Get("Last-Modified")) // A zero time fails the check of a 412.
		n.workload.mutex.Lock()
		n.readTimes[v.metadataID], n.lastReadTime = modified, modified
		n.workload.mutex.Unlock()
	} else if result.errorCode != noSuchKey {
		return
	}
	n.workload.recordStep(key, result, step{description: "null-get", condition: requireState(v.String())})
}

package apimodel

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/history/payload"
)

const (
	lockedPrefix = "locked"
	// Retentions are short, so that some end during a run, and DeleteKeys needs no bypass.
	maxRetention         = 6 * time.Second
	defaultMaxClockError = 2 * time.Second
	// retentionMargin is how long a retention lasts beyond its date, according to the manual.
	retentionMargin = 2 * time.Second

	modeHeader        = "X-Amz-Object-Lock-Mode"
	retainUntilHeader = "X-Amz-Object-Lock-Retain-Until-Date"
	legalHoldHeader   = "X-Amz-Object-Lock-Legal-Hold"
)

var legalHoldStatuses = map[bool]string{true: "ON", false: "OFF"}

// lock is the state of a version in Workload.lockedKeys, unless that is absent.
type lock struct {
	isHeld        bool
	mode          string
	retainUntilMs int64
}

func (l lock) String() string { return fmt.Sprintf("%t,%s,%d", l.isHeld, l.mode, l.retainUntilMs) }

func parseLock(state string) lock {
	fields := strings.Split(state, ",")
	retainUntilMs, _ := strconv.ParseInt(fields[2], 10, 64) // lock.String wrote it.
	return lock{fields[0] == "true", fields[1], retainUntilMs}
}

func (l lock) formatDate() string {
	return time.UnixMilli(l.retainUntilMs).UTC().Format(time.RFC3339Nano)
}

func drawLock(random *rand.Rand) lock {
	return lock{
		isHeld: random.IntN(3) == 0, mode: []string{"GOVERNANCE", "COMPLIANCE"}[random.IntN(2)],
		retainUntilMs: time.Now().Add(time.Second).UnixMilli() + random.Int64N(maxRetention.Milliseconds()),
	}
}

// lockChange returns the state after a request at the cluster time nowMs, and whether the lock allows the request.
// A request that is allowed at one time is allowed at every later one.
type lockChange func(current lock, nowMs int64) (next string, isAllowed bool)

func deleteLockedVersion(current lock, nowMs int64) (string, bool) {
	return absent, !current.isHeld && current.retainUntilMs <= nowMs
}

func (l lock) setRetention(current lock, nowMs int64) (string, bool) {
	isExtension := l.mode == current.mode && l.retainUntilMs >= current.retainUntilMs
	return lock{current.isHeld, l.mode, l.retainUntilMs}.String(), isExtension || current.retainUntilMs <= nowMs
}

func (l lock) setLegalHold(current lock, _ int64) (string, bool) {
	current.isHeld = l.isHeld
	return current.String(), true
}

// AllowClockError accepts a cluster time that is up to clockError further from the workload's clock.
// It may be called at any time before Check.
func (w *Workload) AllowClockError(clockError time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.maxClockError = max(w.maxClockError, defaultMaxClockError+clockError)
}

// enableObjectLock gets status 501 until an upgrade from release 0.4.0 is complete.
func (w *Workload) enableObjectLock() response {
	const configuration = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>"
	result := w.sendToBucket(versionedBucket, http.MethodPut, "?object-lock", nil, []byte(configuration))
	if result.isSuccess() {
		w.hasObjectLock.Store(true)
	}
	return result
}

// getLockedPath returns the path of the version of a history in Workload.lockedKeys.
func (k *keyHistory) getLockedPath() string {
	return k.getVersionedKey() + "?versionId=" + k.versions[0].id
}

// prepareLockRequest returns a function that sends a random request for a locked version, or creates one.
func (w *Workload) prepareLockRequest(random *rand.Rand) func() {
	if !w.hasObjectLock.Load() {
		return func() { w.enableObjectLock() }
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	requested := drawLock(random)
	draw := random.IntN(100)
	key := w.activeLockedKey
	if len(w.lockedKeys) > 0 && random.IntN(3) == 0 { // The retention of an earlier version is likely to have ended.
		key = w.lockedKeys[random.IntN(len(w.lockedKeys))]
	}
	if key == nil || key.unresolvedCount >= maxUnresolvedVersionCount || len(key.steps) >= maxStepCount || draw < 3 {
		name := fmt.Sprint(lockedPrefix, random.Uint64())
		body := payload.Generate(random.Uint64(), payload.MinimumSize)
		return func() { w.putLockedVersion(&keyHistory{name: name}, requested, body) }
	}
	key.unresolvedCount++
	path := key.getLockedPath()
	return func() {
		defer w.releaseKey(key)
		switch {
		case draw < 35:
			w.changeLock(key, "delete-locked", deleteLockedVersion, func() response {
				return w.sendToBucket(versionedBucket, http.MethodDelete, path, http.Header{"X-Amz-Bypass-Governance-Retention": {"true"}}, nil)
			})
		case draw < 50:
			document := fmt.Appendf(nil, "<Retention><Mode>%s</Mode><RetainUntilDate>%s</RetainUntilDate></Retention>", requested.mode, requested.formatDate())
			w.changeLock(key, "set-retention", requested.setRetention, func() response {
				return w.sendToBucket(versionedBucket, http.MethodPut, path+"&retention", nil, document)
			})
		case draw < 70:
			w.changeLock(key, "set-legal-hold", requested.setLegalHold, func() response { return w.sendLegalHold(path, requested.isHeld) })
		case draw < 75: // A delete marker makes the version noncurrent, and changes nothing else.
			w.sendToBucket(versionedBucket, http.MethodDelete, key.getVersionedKey(), nil, nil)
		default:
			_ = w.readLock(key) // A failed read shows nothing.
		}
	}
}

// putLockedVersion makes key the active history if the response names its version.
func (w *Workload) putLockedVersion(key *keyHistory, requested lock, body []byte) {
	header := http.Header{modeHeader: {requested.mode}, retainUntilHeader: {requested.formatDate()}, legalHoldHeader: {legalHoldStatuses[requested.isHeld]}}
	result := w.sendToBucket(versionedBucket, http.MethodPut, key.getVersionedKey(), header, body)
	if !result.isSuccess() {
		return
	}
	key.versions = []acknowledgedVersion{{result.header.Get("X-Amz-Version-Id"), computeETag(body)}}
	w.recordWrite(key, result, step{description: "put-locked", written: requested.String()})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.activeLockedKey = key
	w.lockedKeys = append(w.lockedKeys, key)
}

func (w *Workload) sendLegalHold(path string, isHeld bool) response {
	document := "<LegalHold><Status>" + legalHoldStatuses[isHeld] + "</Status></LegalHold>"
	return w.sendToBucket(versionedBucket, http.MethodPut, path+"&legal-hold", nil, []byte(document))
}

// changeLock sends a request, and records what its response shows. A refusal needs a lock that applied when the request
// started, and a success needs one that allowed the request retentionMargin before it ended. No outage excuses a refusal
// after the date: a gateway that cannot confirm the end of a retention must answer with status 503.
func (w *Workload) changeLock(key *keyHistory, description string, change lockChange, send func() response) {
	startMs := time.Now().UnixMilli()
	result := send()
	endMs := time.Now().UnixMilli()
	isRefused := result.errorCode == "AccessDenied"
	isAbsent := result.errorCode == "NoSuchVersion"
	if result.hadNoEffect() && !isRefused && !isAbsent {
		return
	}
	if !result.hadNoEffect() && !result.isSuccess() {
		result.end = never
	}
	// The transition runs during the check, when maxClockError is final.
	transition := func(state string) (bool, string) {
		if state == absent || isAbsent {
			// Only the deletion of an absent version succeeds.
			return state == absent && (isAbsent || result.status == http.StatusNoContent || result.end == never), state
		}
		nowMs := endMs + (w.maxClockError - retentionMargin).Milliseconds()
		if isRefused {
			nowMs = startMs - w.maxClockError.Milliseconds()
		} else if result.end == never {
			nowMs = math.MaxInt64
		}
		next, isAllowed := change(parseLock(state), nowMs)
		if isRefused || !isAllowed {
			return !isAllowed && !result.isSuccess(), state
		}
		return true, next
	}
	w.recordStep(key, result, step{description: description, written: fmt.Sprintf("status %d from %d to %d", result.status, startMs, endMs), transition: transition})
	if result.status == http.StatusNoContent {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.activeLockedKey == key {
			w.activeLockedKey = nil
		}
	}
}

// readLock returns an error unless the response shows the state of the version.
func (w *Workload) readLock(key *keyHistory) error {
	result := w.sendToBucket(versionedBucket, http.MethodGet, key.getLockedPath(), nil, nil)
	state := absent
	if result.isSuccess() {
		retainUntil, err := time.Parse(time.RFC3339, result.header.Get(retainUntilHeader))
		if err != nil || computeETag(result.body) != key.versions[0].token {
			w.recordViolation("%s: the version has the headers %v and a body with ETag %s", key.name, result.header, computeETag(result.body))
		}
		state = lock{result.header.Get(legalHoldHeader) == "ON", result.header.Get(modeHeader), retainUntil.UnixMilli()}.String()
	} else if result.errorCode != "NoSuchVersion" {
		return result.getError()
	}
	w.recordStep(key, result, step{description: "get-locked", condition: requireState(state)})
	return nil
}

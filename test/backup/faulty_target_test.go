package backup_test

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tristore/tristore/internal/s3/sigv4"
)

var endpointURL = flag.String("backup.endpoint", "",
	"the URL of a real service for the targets of TestRestoredBucketEqualsModel, with the key in $BACKUP_KEY and $BACKUP_SECRET; each seed leaves a bucket there")

const (
	maxLateness = 8 * time.Second
	// veryLateFactor makes a copy arrive after the deletion delay.
	veryLateFactor = 6
)

// faultyTarget fails, refuses and delays the requests to the target, and watches its deletions.
type faultyTarget struct {
	*fixture
	foreign                     foreignTarget
	isFaulty, failsRestorations atomic.Bool
	lateRequests                sync.WaitGroup
	// delaysCopiesLonger applies veryLateFactor, and hasVeryLateCopy means that it was applied.
	delaysCopiesLonger, hasVeryLateCopy atomic.Bool
	// heldWriteNumber is that of a write whose first copy has the greatest lateness.
	heldWriteNumber atomic.Int64

	mutex  sync.Mutex
	random *rand.Rand
	events []string
	// sourcesByVersionID has the versions that the target's versions have copied.
	sourcesByVersionID map[string]sourceVersion
	versionsByKey      map[string][]sourceVersion
	// absences has the periods in which each source bucket has lacked each version.
	absences      map[bucketVersion][]absence
	deletionTimes map[bucketVersion][]time.Time
	// sourceBucket is that of the last call of recordPresence.
	sourceBucket string
	// copies is in the order of arrival.
	copies []*storedCopy
}

type sourceVersion struct {
	writeNumber int
	versionID   string
}

type bucketVersion struct {
	bucket string
	sourceVersion
}

// absence has no end while it lasts.
type absence struct{ start, end time.Time }

func startFaultyTarget(f *fixture, seed uint64) *faultyTarget {
	random := rand.New(rand.NewPCG(seed, 1))
	t := &faultyTarget{
		fixture: f, random: random, sourcesByVersionID: map[string]sourceVersion{}, versionsByKey: map[string][]sourceVersion{},
		absences: map[bucketVersion][]absence{}, deletionTimes: map[bucketVersion][]time.Time{},
	}
	var endpoint http.Handler
	if *endpointURL != "" {
		endpoint = f.connectEndpoint()
	} else {
		kind := random.IntN(3)
		t.foreign = foreignTarget{
			treatsKeysAsPaths: kind == 1, cleansPaths: kind == 2,
			isStrict: random.IntN(2) == 0, ignoresConditions: random.IntN(3) == 0, encodesMetadata: random.IntN(2) == 0, dropsHeaders: random.IntN(3) == 0,
		}
	}
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		_, isTarget := parseTargetKey(r)
		t.serve(w, r, isTarget, func(w http.ResponseWriter, r *http.Request) {
			if isTarget && endpoint != nil {
				endpoint.ServeHTTP(w, r)
			} else {
				t.foreign.serve(f, w, r, next)
			}
		})
	})
	return t
}

// connectEndpoint returns a handler that forwards the target's requests to a new bucket. The virtual time stands still
// during each of them, provided that no idle connection waits for the network.
func (f *fixture) connectEndpoint() http.Handler {
	address, bucket := require(url.Parse(*endpointURL))(f), fmt.Sprintf("target-%x", rand.Uint64())
	signer := sigv4.NewSigner(os.Getenv("BACKUP_KEY"), os.Getenv("BACKUP_SECRET"), "us-east-1")
	proxy := &httputil.ReverseProxy{
		Transport: &http.Transport{DisableCompression: true, DisableKeepAlives: true}, ErrorLog: log.New(io.Discard, "", 0),
		Rewrite: func(request *httputil.ProxyRequest) {
			out := request.Out
			out.URL.Scheme, out.URL.Host, out.Host = address.Scheme, address.Host, address.Host
			out.URL.Path = "/" + bucket + strings.TrimPrefix(out.URL.Path, "/"+target)
			var realTime syscall.Timeval
			_ = syscall.Gettimeofday(&realTime) // It fails only for a bad pointer.
			signAgain(out, signer, time.Unix(realTime.Unix()))
		},
	}
	for _, step := range []struct{ query, body string }{{}, {"?versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"}} {
		request, response := httptest.NewRequest(http.MethodPut, "/"+target+step.query, strings.NewReader(step.body)), httptest.NewRecorder()
		request.Header.Set("X-Amz-Content-Sha256", sigv4.UnsignedPayload)
		if proxy.ServeHTTP(response, request); response.Code != http.StatusOK {
			f.t.Fatalf("create the bucket %s at %s: status %d: %s", bucket, address, response.Code, response.Body)
		}
	}
	return proxy
}

func (t *faultyTarget) serve(w http.ResponseWriter, r *http.Request, isTarget bool, forward http.HandlerFunc) {
	t.mutex.Lock()
	choice, lateness := t.random.IntN(100), time.Duration(t.random.Int64N(int64(maxLateness)))
	t.mutex.Unlock()
	key, _ := parseTargetKey(r)
	isFaulty, isWrite := isTarget && t.isFaulty.Load(), r.Method != http.MethodGet && r.Method != http.MethodHead
	if number, err := strconv.ParseInt(r.Header.Get(writeHeader), 10, 64); err == nil && isTarget && t.heldWriteNumber.CompareAndSwap(number, 0) {
		choice, lateness = 0, maxLateness
	}
	switch {
	case r.Header.Get(expiryHeader) != "":
		forward(w, r)
	case isFaulty && isWrite && key == "refused":
		writeError(w, http.StatusForbidden, "AccessDenied")
	case isFaulty && isWrite && choice < 15:
		late := r.Clone(t.ctx)
		if r.ContentLength > 0 {
			late.Body = io.NopCloser(bytes.NewReader(require(io.ReadAll(r.Body))(t.fixture)))
		}
		sendTime := time.Now()
		if t.delaysCopiesLonger.Load() && r.Header.Get(writeHeader) != "" {
			lateness *= veryLateFactor
			t.hasVeryLateCopy.Store(true)
		}
		t.logEvent("held %s %s", r.Method, r.URL)
		t.lateRequests.Go(func() {
			time.Sleep(lateness)
			t.apply(httptest.NewRecorder(), late, sendTime, forward)
		})
		w.WriteHeader(http.StatusGatewayTimeout)
	case (isFaulty || t.failsRestorations.Load()) && choice >= 97:
		w.WriteHeader(http.StatusServiceUnavailable)
	case (isFaulty || t.failsRestorations.Load()) && choice >= 94:
		t.apply(httptest.NewRecorder(), r, time.Now(), forward)
		panic(http.ErrAbortHandler)
	default:
		t.apply(w, r, time.Now(), forward)
	}
}

func (t *faultyTarget) apply(w http.ResponseWriter, r *http.Request, sendTime time.Time, forward http.HandlerFunc) {
	key, isTarget := parseTargetKey(r)
	response := httptest.NewRecorder()
	forward(response, r)
	maps.Copy(w.Header(), response.Header())
	w.WriteHeader(response.Code)
	_, _ = w.Write(response.Body.Bytes()) // The client may have left.
	if !isTarget || r.Method == http.MethodGet || r.Method == http.MethodHead {
		return
	}
	versionID := response.Header().Get("X-Amz-Version-Id")
	t.logEvent("%s %q %s write %s origin %s: %d %s", r.Method, key, r.URL.RawQuery, r.Header.Get(writeHeader), r.Header.Get("X-Amz-Meta-Tristore-Origin"), response.Code, versionID)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if number, err := strconv.Atoi(r.Header.Get(writeHeader)); err == nil && response.Code == http.StatusOK {
		t.sourcesByVersionID[versionID] = sourceVersion{number, strings.Fields(r.Header.Get("X-Amz-Meta-Tristore-Origin"))[3]}
		t.copies = append(t.copies, parseStoredCopy(key, versionID, number, r.Header.Get("X-Amz-Meta-Tristore-Origin")))
	}
	if version, isCopy := t.sourcesByVersionID[r.URL.Query().Get("versionId")]; isCopy && r.Method == http.MethodDelete && !r.URL.Query().Has("tagging") {
		deleted := bucketVersion{t.sourceBucket, version}
		if t.sourceBucket == standbyBucket {
			index := slices.IndexFunc(t.copies, func(copied *storedCopy) bool { return copied.versionID == r.URL.Query().Get("versionId") })
			deleted.versionID = t.copies[index].restoredID
		}
		t.deletionTimes[deleted] = append(t.deletionTimes[deleted], sendTime)
	}
}

func (t *faultyTarget) endFaults() {
	t.isFaulty.Store(false)
	time.Sleep(time.Second)
	t.lateRequests.Wait()
}

// recordPresence follows a change of a key that began at startTime.
func (t *faultyTarget) recordPresence(bucket, key string, present []sourceVersion, startTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sourceBucket, t.versionsByKey[key] = bucket, append(t.versionsByKey[key], present...)
	for _, version := range t.versionsByKey[key] {
		absences := t.absences[bucketVersion{bucket, version}]
		switch isAbsent := len(absences) > 0 && absences[len(absences)-1].end.IsZero(); {
		case !isAbsent && !slices.Contains(present, version):
			t.absences[bucketVersion{bucket, version}] = append(absences, absence{start: startTime})
		case isAbsent && slices.Contains(present, version):
			absences[len(absences)-1].end = time.Now()
		}
	}
}

func (t *faultyTarget) hasSeen(key string, version sourceVersion) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Contains(t.versionsByKey[key], version)
}

// checkDeletionDelays requires that the source had lacked each version for the whole delay before a copy of it was deleted.
func (t *faultyTarget) checkDeletionDelays() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for version, times := range t.deletionTimes {
		deletionTime := slices.MinFunc(times, time.Time.Compare)
		if !slices.ContainsFunc(t.absences[version], func(period absence) bool {
			dueTime := period.start.Add(modelDelay)
			return !deletionTime.Before(dueTime) && (period.end.IsZero() || !period.end.Before(dueTime))
		}) {
			t.t.Errorf("a copy of version %v was deleted at %v, and the source lacked it during %v", version, deletionTime, t.absences[version])
		}
	}
}

func (t *faultyTarget) logEvent(format string, arguments ...any) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.events = append(t.events, time.Now().Format("04:05.000 ")+fmt.Sprintf(format, arguments...))
}

func (t *faultyTarget) logEventsAfterFailure() {
	if !t.t.Failed() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.t.Log("\n" + strings.Join(t.events, "\n"))
}

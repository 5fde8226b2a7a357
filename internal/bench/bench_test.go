package bench

import (
	"bytes"
	"context"
	"encoding/base64"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/bench/result"
	"github.com/tristore/tristore/internal/bench/s3client"
	"github.com/tristore/tristore/internal/bench/workload"
	"github.com/tristore/tristore/internal/history"
)

// newTestConfig returns a closed loop of all operations that ends after about 500 PUTs, however slow the machine is.
func newTestConfig(target Target) Config {
	specification, _ := workload.LookupPreset("contended")
	specification.Mix = workload.Mix{history.Put: 40, history.Get: 30, history.Head: 10, history.Delete: 10, history.List: 10}
	specification.ContendedShare, specification.ContendedKeyCount, specification.PageSize = 0.4, 5, 20
	specification.KeyShape = "{date}/a b+&<é>%/{uuid}.jpg"
	return Config{Target: target, Workload: specification, Steps: []Step{{Concurrency: 4, Duration: time.Minute}}, MaximumBytes: 500 << 10, Timeout: time.Minute}
}

func runAndCheck(t *testing.T, config Config) (*result.Summary, *history.Report) {
	t.Helper()
	var file bytes.Buffer
	config.History = &file
	measurements, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	return measurements.Summarize(), readBackAndCheck(t, config.Target, file.Bytes())
}

func readBackAndCheck(t *testing.T, target Target, file []byte) *history.Report {
	t.Helper()
	histories, err := history.Read(bytes.NewReader(file))
	appended := bytes.NewBuffer(file)
	if err == nil {
		err = ReadBack(t.Context(), ReadBackConfig{Target: target, Concurrency: 4, Timeout: time.Minute, RetryTimeout: time.Nanosecond}, histories, appended)
	}
	if err == nil {
		histories, err = history.Read(appended)
	}
	if err != nil {
		t.Fatal(err)
	}
	return history.Check(history.Options{RequireReadBack: true}, histories...)
}

func TestCorrectStorePasses(t *testing.T) {
	target := serve(t, newFakeStore(noDefect))
	target.PIDs = []int{os.Getpid()}
	// The runs share the bucket, so the second lists keys of the first.
	for _, useMultipart := range []bool{false, true} {
		config := newTestConfig(target)
		if useMultipart {
			config.Workload.Sizes, _ = workload.ParseSizes("8-700KB")
			config.PartSize, config.MaximumBytes, config.SignedPayload = 300_000, 20e6, true
		}
		summary, report := runAndCheck(t, config)
		step := summary.Steps[0]
		if err := report.Err(); err != nil || step.Total.SuccessCount != step.Total.OfferedCount {
			t.Fatalf("multipart %t: errors %v, violations: %v", useMultipart, summary.ErrorCounts, err)
		}
		if report.ReadBackKeyCount == 0 || report.ListObservationCount == 0 || report.AmbiguousReadCount > 0 || step.ClientCPUSeconds == 0 {
			t.Errorf("multipart %t: report %+v and usage %+v lack evidence", useMultipart, report, step.Usage)
		}
	}
}

func TestDefectsAreFound(t *testing.T) {
	for _, test := range []struct {
		name     string
		defect   defect
		expected history.ViolationType
		// foundLive is true if the run itself counts wrong answers, without the checker.
		foundLive bool
	}{
		{"dropped PUTs", dropsPuts, history.LostObject, true},
		{"ignored overwrites", ignoresOverwrites, history.NotLinearizable, false},
		{"ignored deletes", ignoresDeletes, history.NotLinearizable, true},
		{"flipped byte", flipsLastByte, history.CorruptResponse, true},
		{"short body", shortensBodies, history.UnwrittenVersion, true},
		{"aborted body", abortsBodies, history.UnreadableObject, false},
		{"skipped key", skipsKeyBetweenPages, history.ListOmission, false},
		{"repeated key", repeatsKeyBetweenPages, history.ListRepeat, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			summary, report := runAndCheck(t, newTestConfig(serve(t, newFakeStore(test.defect))))
			if report.ViolationCounts[test.expected] == 0 || (summary.WrongAnswerCount > 0) != test.foundLive {
				t.Errorf("violations %v and %d wrong answers, expected %q and found live: %t", report.ViolationCounts, summary.WrongAnswerCount, test.expected, test.foundLive)
			}
		})
	}
}

func TestListWorkloadCountsKeysWithoutHistory(t *testing.T) {
	for _, storeDefect := range []defect{noDefect, skipsKeyBetweenPages} {
		ctx, cancel := context.WithCancel(t.Context())
		store := newFakeStore(storeDefect)
		var listCount atomic.Int64
		config := newTestConfig(serve(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("list-type") && listCount.Add(1) == 50 {
				cancel()
			}
			store.ServeHTTP(writer, request)
		})))
		config.Workload.Mix, config.Workload.PreloadCount = workload.Mix{history.List: 1}, 50
		measurements, err := Run(ctx, config)
		if cancel(); err != nil {
			t.Fatal(err)
		}
		if summary := measurements.Summarize(); (summary.WrongAnswerCount > 0) != (storeDefect != noDefect) || summary.PreloadedCount != 50 {
			t.Errorf("defect %d: %d wrong answers after preloading %d objects", storeDefect, summary.WrongAnswerCount, summary.PreloadedCount)
		}
	}
}

func TestDeleteWorkloadEndsWithAnEmptyBucket(t *testing.T) {
	store := newFakeStore(noDefect)
	config := newTestConfig(serve(t, store))
	config.Workload.Mix, config.Workload.PreloadCount, config.Workload.ContendedShare = workload.Mix{history.Delete: 1}, 100, 0
	if summary, _ := runAndCheck(t, config); summary.Steps[0].Total.SuccessCount != 100 || len(store.objects) != 0 {
		t.Errorf("%d DELETEs left %d objects, expected 100 and 0", summary.Steps[0].Total.SuccessCount, len(store.objects))
	}
}

func TestRefusalsAreMisses(t *testing.T) {
	summary, report := runAndCheck(t, newTestConfig(serve(t, newFakeStore(refusesPuts))))
	step := summary.Steps[0]
	if puts := step.Classes[0]; puts.RefusedCount != 500 || puts.OfferedCount != 500 || step.MeetsObjective || report.Err() != nil {
		t.Errorf("PUTs %+v, objective met %t, violations %v, expected 500 refusals that miss the objective", puts, step.MeetsObjective, report.Err())
	}
}

func TestDeadEndpointIsEjected(t *testing.T) {
	dead := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer dead.Close()
	config := newTestConfig(serve(t, newFakeStore(noDefect)))
	config.Target.Endpoints = append(config.Target.Endpoints, dead.URL)
	measurements, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	// Two failures eject it, and each other worker may have chosen it by then.
	if errorCount := measurements.Summarize().Steps[0].Total.ErrorCount; errorCount < 2 || errorCount > 5 {
		t.Errorf("%d requests failed, expected 2 to 5", errorCount)
	}
}

// A closed loop would send about 20 requests here, and report 50 ms for each.
func TestOpenLoopCountsTheWaitBehindASlowServer(t *testing.T) {
	store := newFakeStore(noDefect)
	config := newTestConfig(serve(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(50 * time.Millisecond)
		store.ServeHTTP(writer, request)
	})))
	config.Workload.Mix, config.Seed = workload.Mix{history.Put: 1}, 1
	config.Steps, config.MaximumConcurrency = []Step{{Rate: 40, Duration: time.Second}}, 1
	measurements, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	if step := measurements.Summarize().Steps[0]; step.Total.OfferedCount < 30 || step.Total.MaximumMilliseconds < 500 || step.MeetsObjective {
		t.Errorf("figures %+v, expected at least 30 PUTs, a latency above 500 ms and a missed objective", step.Total)
	}
}

func TestClientsShareRateAndContendedKeys(t *testing.T) {
	config := newTestConfig(serve(t, newFakeStore(noDefect)))
	config.Steps, config.ClientCount, config.Start = []Step{{Rate: 200, Duration: time.Second}}, 2, time.Now().Add(time.Second)
	results, files := make([]*result.Result, 2), make([]bytes.Buffer, 2)
	var group errgroup.Group
	for clientIndex := range results {
		clientConfig := config
		clientConfig.ClientIndex, clientConfig.History, clientConfig.Seed = clientIndex, &files[clientIndex], 1
		group.Go(func() (err error) {
			results[clientIndex], err = Run(t.Context(), clientConfig)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	merged, err := result.Merge(results...)
	if err != nil {
		t.Fatal(err)
	}
	if putCount := merged.Summarize().Steps[0].Classes[0].OfferedCount; putCount < 130 || putCount > 270 {
		t.Errorf("%d PUTs were offered, expected about 200", putCount)
	}
	if report := readBackAndCheck(t, config.Target, append(files[0].Bytes(), files[1].Bytes()...)); report.Err() != nil || report.ForeignKeyCount > 0 {
		t.Errorf("%d keys were not checked; violations: %v", report.ForeignKeyCount, report.Err())
	}
}

func TestRateSearchConverges(t *testing.T) {
	for _, capacity := range []float64{5, 130, 1000, 77_777} {
		search := newRateSearch()
		trialCount := 0
		for rate, found := 1000.0, true; found; trialCount++ {
			rate, found = search.chooseNextRate(rate, rate <= capacity)
		}
		if capacity >= searchMinimumRate && (search.passingRate > capacity || search.passingRate*(1+searchPrecision) < capacity) || trialCount > 13 {
			t.Errorf("capacity %g: found %g in %d trials", capacity, search.passingRate, trialCount)
		}
	}
}

func TestInvalidConfigurationIsExplained(t *testing.T) {
	target := serve(t, newFakeStore(noDefect))
	for expected, modify := range map[string]func(*Config){
		"SignatureDoesNotMatch":   func(c *Config) { c.Target.SecretKey = "wrong" },
		"no endpoint":             func(c *Config) { c.Target.Endpoints = nil },
		"expected http://":        func(c *Config) { c.Target.Endpoints = []string{"localhost:9000"} },
		"whole number of seconds": func(c *Config) { c.Steps[0].Duration = 1500 * time.Millisecond },
		"common start time":       func(c *Config) { c.ClientCount = 2 },
		"before this client":      func(c *Config) { c.Start = time.Now().Add(-time.Hour) },
		"positive preload count":  func(c *Config) { c.Workload.Mix = workload.Mix{history.Get: 1} },
	} {
		config := newTestConfig(target)
		modify(&config)
		if _, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected one that contains %q", err, expected)
		}
	}
}

func TestReadTargetAcceptsAnEditedFile(t *testing.T) {
	target, err := ReadTarget(strings.NewReader("\ufeff\r\n{\"Endpoints\": [\"http://a\"],\r\n\"pids\": [7], \"nodes\": []}\r\nlog line"))
	if target = target.WithDefaults(Target{Endpoints: []string{"http://b"}, Bucket: "photos"}); err != nil || target.Endpoints[0] != "http://a" || target.Bucket != "photos" || target.PIDs[0] != 7 {
		t.Errorf("target %+v, error %v", target, err)
	}
}

func TestWrongAnswerInThePreloadFailsTheRun(t *testing.T) {
	config := newTestConfig(serve(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("ETag", `"wrong"`)
	})))
	config.Workload.Mix, config.Workload.PreloadCount = workload.Mix{history.Put: 1}, 32*etagSampleInterval
	if _, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), "the ETag is not the MD5") {
		t.Fatalf("Run returned error %v, expected it to name the wrong ETag", err)
	}
}

func TestPhoneDisconnectionsAreNoOutageViolations(t *testing.T) {
	var file bytes.Buffer
	config := newTestConfig(serve(t, newFakeStore(noDefect)))
	config.History, config.MaximumBytes = &file, 3e6
	config.Workload.Sizes, _ = workload.ParseSizes("300KB")
	config.Phone = &s3client.PhoneConfig{MinBytesPerSecond: 2e6, MaxBytesPerSecond: 2e6, DisconnectShare: 1}
	if _, err := Run(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	histories, err := history.Read(&file)
	if err != nil {
		t.Fatal(err)
	}
	report := history.Check(history.Options{Outages: []history.Outage{{End: math.MaxInt64}}}, histories...)
	if report.OutcomeCounts["PUT"]["unknown"] == 0 || report.ViolationCounts[history.OutageWrite]+report.ViolationCounts[history.OutageRead] > 0 {
		t.Fatalf("outcomes %v and violations %v, expected abandoned PUTs and no failure in the outage", report.OutcomeCounts, report.ViolationCounts)
	}
}

func TestSessionTokenIsSignedInEveryRequest(t *testing.T) {
	const token = "session/token+="
	for name, formShare := range map[string]float64{"header": -1, "presigned URL": 0, "form": 1} {
		store := newFakeStore(noDefect)
		target := serve(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			sentToken := request.URL.Query().Get("X-Amz-Security-Token")
			if strings.Contains(request.Header.Get("Authorization"), "x-amz-security-token") {
				sentToken = request.Header.Get("X-Amz-Security-Token")
			}
			isForm := strings.HasPrefix(request.Header.Get("Content-Type"), "multipart/form-data")
			if isForm {
				policy, _ := base64.StdEncoding.DecodeString(request.FormValue("policy")) // An invalid policy lacks the token.
				if bytes.Contains(policy, []byte(token)) {
					sentToken = request.FormValue("x-amz-security-token")
				}
			}
			if sentToken != token {
				t.Errorf("%s: %s has the signed token %q, expected %q", name, request.Method, sentToken, token)
			}
			if isForm { // The fake store has no forms.
				writeError(writer, http.StatusServiceUnavailable, "SlowDown")
			} else {
				store.ServeHTTP(writer, request)
			}
		}))
		target.SessionToken = token
		config := newTestConfig(target)
		config.MaximumBytes = 20 << 10
		if formShare >= 0 {
			config.Phone = &s3client.PhoneConfig{MinBytesPerSecond: 2e6, MaxBytesPerSecond: 2e6, FormShare: formShare}
		}
		measurements, err := Run(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		if errorCounts := measurements.Summarize().ErrorCounts; formShare < 1 && len(errorCounts) > 0 {
			t.Errorf("%s: errors %v, expected none", name, errorCounts)
		}
	}
}

func TestSessionTokenOfTheEnvironmentAppliesOnlyToItsAccessKey(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "temporary")
	t.Setenv("AWS_SESSION_TOKEN", "token")
	for accessKey, expectedToken := range map[string]string{"": "token", "temporary": "token", "permanent": ""} {
		if token := (Target{AccessKey: accessKey}).WithDefaults(LoadEnvironmentTarget()).SessionToken; token != expectedToken {
			t.Errorf("access key %q has the token %q, expected %q", accessKey, token, expectedToken)
		}
	}
}

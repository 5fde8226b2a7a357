package admin_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/testcluster"
)

func readFile(t *testing.T, path string) string {
	t.Helper()
	contents, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(contents)
}

func TestTraceCollectsTheRequestsOfAllGateways(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		request := adminapi.TraceRequest{SessionID: 1, KeyPrefix: "traced/"}
		writer, reader := f.NewS3Client(0), f.NewS3Client(4)
		writer.Put("traced/before", 1, 10)
		call(f, adminapi.ReadTrace, request)
		writer.Put("traced/a", 1, 1000)
		writer.Put("other", 1, 10)
		reader.Get("traced/absent")
		batch := call(f, adminapi.ReadTrace, request)
		if len(batch.Requests) != 2 || len(batch.Failures) != 0 {
			f.t.Fatalf("the trace is %+v", batch)
		}
		put, get := batch.Requests[0], batch.Requests[1]
		if put.Operation != "PutObject" || put.Key != "traced/a" || put.ReceivedBytes != 1000 || put.Node != f.listNames(0)[0] || put.AccessKey != f.RootKey.AccessKey ||
			get.Status != 404 || get.Error == "" || get.Node != f.listNames(4)[0] || get.ID == "" {
			f.t.Errorf("the trace is %+v", batch)
		}
		f.Kill(4)
		if batch = call(f, adminapi.ReadTrace, request); len(batch.Requests) != 0 || len(batch.Failures) != 1 {
			f.t.Errorf("without a gateway, the trace is %+v", batch)
		}
	})
}

func createLogFile(t *testing.T) *os.File {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.Close() })
	return log
}

func TestAuditLogRecordsChangesWithoutSecrets(t *testing.T) {
	log := createLogFile(t)
	runCluster(t, testcluster.Options{Log: log}, func(f *fixture) {
		key := call(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "alice", Unrestricted: true})
		expectError(f, adminapi.Drain, adminapi.DrainRequest{Targets: []string{"a\nb"}}, "is no site")
		call(f, adminapi.CheckStop, adminapi.TargetRequest{Targets: f.listNames(0)})
		text := readFile(f.t, log.Name())
		records := regexp.MustCompile(`msg="admin audit".* request_id=.*`).FindAllString(text, -1)
		if len(records) != 2 || !strings.Contains(records[0], key.ID) || !strings.Contains(records[0], "access_key="+f.RootKey.AccessKey) || !strings.Contains(records[1], "is no site") {
			f.t.Errorf("the audit records are %q", records)
		}
		if strings.Contains(text, key.Secret) || strings.Contains(text, f.RootKey.SecretKey) {
			f.t.Error("the log has a secret key")
		}
	})
}

func TestAuditLogRecordsRefusedAndMalformedChanges(t *testing.T) {
	log := createLogFile(t)
	runCluster(t, testcluster.Options{Log: log}, func(f *fixture) {
		key := call(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "oncall", ReadOnlyAdmin: true})
		f.postText("remove", `{"unknown": 1}`)
		f.client = f.newClient(key.ID, key.Secret)
		expectError(f, adminapi.CreateKey, adminapi.AccessKey{Owner: "root", Admin: true}, "read-only")
		for _, expected := range []string{`/remove access_key=` + f.RootKey.AccessKey + `.*invalid request`, `/keys access_key=` + key.ID + `.*read-only`} {
			if !regexp.MustCompile(`msg="admin audit".*` + expected).MatchString(readFile(f.t, log.Name())) {
				f.t.Errorf("no audit record matches %s", expected)
			}
		}
	})
}

func TestSecretInThePositionOfAKeyIDIsNeitherTracedNorLogged(t *testing.T) {
	log := createLogFile(t)
	runCluster(t, testcluster.Options{Log: log, LogLevel: slog.LevelDebug}, func(f *fixture) {
		secret := f.RootKey.SecretKey
		expectError(f, adminapi.RevokeKey, adminapi.KeyRequest{ID: secret}, "not found")
		expectError(f, adminapi.ScopeKey, adminapi.ScopeRequest{ID: secret, Unrestricted: true}, "not found")
		expectError(f, adminapi.CreateKey, adminapi.AccessKey{ID: secret}, "invalid")

		call(f, adminapi.ReadTrace, adminapi.TraceRequest{SessionID: 1})
		f.sendS3Request(secret, f.RootKey.AccessKey, http.MethodGet, "", "")
		if batch := call(f, adminapi.ReadTrace, adminapi.TraceRequest{SessionID: 1}); len(batch.Requests) != 1 || strings.Contains(fmt.Sprint(batch), secret) {
			f.t.Errorf("the trace is %+v, expected one request without the secret", batch)
		}
		if count := strings.Count(readFile(f.t, log.Name()), secret); count > 0 {
			f.t.Errorf("the log has the secret %d times", count)
		}
	})
}

// TestAlertedAndDocumentedMetricsExist runs a cluster, because a metric with labels is exported only after its first use.
func TestAlertedAndDocumentedMetricsExist(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		call(f, adminapi.SplitRanges, adminapi.SplitRequest{Bucket: testcluster.Bucket, Keys: []string{"m"}})
		time.Sleep(5 * time.Second)
		isExported := map[string]bool{}
		for _, index := range f.ListNodes() {
			families, err := f.Node(index).Gather()
			if err != nil {
				f.t.Fatal(err)
			}
			for _, family := range families {
				isExported[family.GetName()] = true
				if family.Metric[0].Histogram != nil {
					isExported[family.GetName()+"_bucket"], isExported[family.GetName()+"_count"] = true, true
				}
			}
		}
		for _, path := range []string{"../../deploy/alerts.yml", "../../docs/monitoring.md"} {
			names := regexp.MustCompile(`\btristore_\w+`).FindAllString(readFile(f.t, path), -1)
			if len(names) == 0 {
				f.t.Errorf("%s names no metric", path)
			}
			for _, name := range names {
				if !isExported[name] {
					f.t.Errorf("%s names %s, which no node exports", path, name)
				}
			}
		}
	})
}

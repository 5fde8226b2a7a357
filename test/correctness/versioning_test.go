package correctness

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/testcluster"
)

const enableVersioning = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"

func (f *fixture) requireSuccess(method, key, content string, headers ...string) response {
	f.t.Helper()
	result := f.sendRequest(0, method, key, content, headers...)
	if result.status/100 != 2 {
		f.t.Fatalf("%s %s returned %d %s", method, key, result.status, result.body)
	}
	return result
}

// requireEntries compares the bucket's versions, delete markers and uploads with expected, such as "Version:key".
func (f *fixture) requireEntries(expected string) {
	f.t.Helper()
	listings := f.requireSuccess(http.MethodGet, "?versions", "").body + f.requireSuccess(http.MethodGet, "?uploads", "").body
	var actual []string
	for _, match := range regexp.MustCompile(`<(\w+)><Key>([^<]*)`).FindAllStringSubmatch(listings, -1) {
		actual = append(actual, match[1]+":"+match[2])
	}
	if !slices.Equal(actual, strings.Fields(expected)) {
		f.t.Fatalf("the bucket has %v, expected %v", actual, strings.Fields(expected))
	}
}

// putRules takes the content of a filter and the actions of each rule in turn.
func (f *fixture) putRules(filtersAndActions ...string) {
	f.t.Helper()
	var rules string
	for pair := range slices.Chunk(filtersAndActions, 2) {
		rules += fmt.Sprintf("<Rule><Status>Enabled</Status><Filter>%s</Filter>%s</Rule>", pair[0], pair[1])
	}
	f.requireSuccess(http.MethodPut, "?lifecycle", "<LifecycleConfiguration>"+rules+"</LifecycleConfiguration>")
}

// runWithClocksAhead sets the clocks of nodeIndexes dayCount days ahead for a few collection intervals.
func (f *fixture) runWithClocksAhead(dayCount int, nodeIndexes ...int) {
	f.setClockOffset(time.Duration(dayCount)*24*time.Hour, nodeIndexes...)
	time.Sleep(8 * time.Second)
	f.setClockOffset(0, nodeIndexes...)
	f.resetTime()
}

func TestRulesExpireWhatIsDueInClusterTime(t *testing.T) {
	t.Parallel()
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	requireNoError(t, err)
	defer logFile.Close()
	synctest.Test(t, func(t *testing.T) {
		options := testcluster.Options{Seed: 1, DrivesPerNode: 1, Log: logFile, Settings: map[string]string{"collection_interval": "2s"}}
		f := &fixture{Cluster: testcluster.New(t, options), t: t}
		requireNoError(t, f.Node(0).Index.Split(t.Context(), []index.Key{{BucketID: f.BucketID, Name: "logs/b"}, {BucketID: f.BucketID, Name: "photos/e"}}))
		f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
		for _, key := range strings.Fields("logs/a logs/b other other photos/deleted photos/edited photos/edited") {
			f.requireSuccess(http.MethodPut, key, key)
		}
		f.requireSuccess(http.MethodPut, "tagged", "", "X-Amz-Tagging", "kind=temporary")
		f.requireSuccess(http.MethodDelete, "photos/deleted", "")
		f.requireSuccess(http.MethodPost, "logs/c?uploads", "")
		f.requireSuccess(http.MethodPost, "other?uploads", "")
		f.putRules(
			"<Prefix>logs/</Prefix>", "<Expiration><Days>1</Days></Expiration>",
			"<Prefix>logs/</Prefix>", "<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>",
			"<And><Prefix>t</Prefix><Tag><Key>kind</Key><Value>temporary</Value></Tag></And>", "<Expiration><Days>2</Days></Expiration>",
			"<Prefix>photos/</Prefix>", "<NoncurrentVersionExpiration><NoncurrentDays>2</NoncurrentDays></NoncurrentVersionExpiration>",
			"", "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>",
		)
		for site := range cluster.SiteCount {
			f.runWithClocksAhead(400, f.ListSite(site)...)
		}
		f.runWithClocksAhead(1, f.ListNodes()...)
		const unexpired = ` Version:other Version:other DeleteMarker:photos/deleted Version:photos/deleted
			Version:photos/edited Version:photos/edited Version:tagged `
		f.requireEntries("Version:logs/a Version:logs/b" + unexpired + "Upload:logs/c Upload:other")
		f.runWithClocksAhead(2, f.ListNodes()...)
		const expiredLogs = "DeleteMarker:logs/a Version:logs/a DeleteMarker:logs/b Version:logs/b"
		f.requireEntries(expiredLogs + unexpired + "Upload:other")
		f.runWithClocksAhead(3, f.ListNodes()...)
		f.runWithClocksAhead(4, f.ListNodes()...)
		f.requireEntries(expiredLogs + " Version:other Version:other Version:photos/edited DeleteMarker:tagged Version:tagged Upload:other")
	})
	log, err := os.ReadFile(logFile.Name())
	requireNoError(t, err)
	var keys []string
	for _, match := range regexp.MustCompile(`"lifecycle deletion".* key=(\S+)`).FindAllStringSubmatch(string(log), -1) {
		keys = append(keys, match[1])
	}
	slices.Sort(keys)
	if expected := strings.Fields("logs/a logs/b logs/c photos/deleted photos/deleted photos/edited tagged"); !slices.Equal(keys, expected) {
		t.Errorf("the log has the expirations of %q, expected %q", keys, expected)
	}
}

func TestRuleDeletesFromAnUnversionedBucketUnlessSuspendedOrRemoved(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, Settings: map[string]string{"collection_interval": "2s"}})
		f.putRules("", "<Expiration><Days>1</Days></Expiration>")
		f.requireSuccess(http.MethodPut, "first", "content")
		setSuspension := func(reason string) {
			requireNoError(t, f.Node(0).Control.ChangeMap(t.Context(), func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
				header := m.Header.CloneVT()
				header.DeletionsSuspendedReason = reason
				return &clusterpb.MapUpdate{Header: header}, nil
			}))
		}
		setSuspension("operator")
		f.runWithClocksAhead(2, f.ListNodes()...)
		f.requireEntries("Version:first")
		setSuspension("")
		f.runWithClocksAhead(2, f.ListNodes()...)
		f.requireEntries("")
		f.requireSuccess(http.MethodPut, "second", "content")
		f.requireSuccess(http.MethodDelete, "?lifecycle", "")
		f.runWithClocksAhead(6, f.ListNodes()...)
		f.requireEntries("Version:second")
	})
}

// The ranges have the configuration and the gateways' maps do not, as while a map update is delayed.
func TestGatewayWithStaleMapDestroysNoVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		f.requireSuccess(http.MethodPut, "key", "original")
		bucket := &clusterpb.Bucket{Id: f.BucketID, ConfigurationVersion: 1, Versioning: clusterpb.Versioning_VERSIONING_ENABLED}
		requireNoError(t, f.Node(1).Index.ConfigureBucket(t.Context(), bucket))
		for _, written := range []response{
			f.requireSuccess(http.MethodPut, "key", "", "X-Amz-Copy-Source", testcluster.Bucket+"/key", "X-Amz-Metadata-Directive", "REPLACE"),
			f.requireSuccess(http.MethodPut, "key", "new"),
			f.requireSuccess(http.MethodDelete, "key", ""),
		} {
			if len(written.header.Get("X-Amz-Version-Id")) != 16 {
				t.Errorf("the response %+v has no version ID", written)
			}
		}
		f.requireEntries("DeleteMarker:key Version:key Version:key Version:key")
	})
}

// Control has the configuration and the ranges do not, as after a crash during PutBucketVersioning.
func TestReportedVersioningIsInEffect(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		f.requireSuccess(http.MethodPut, "key", "original")
		_, err := f.Node(1).Control.ModifyBucket(t.Context(), f.BucketID, func(bucket *clusterpb.Bucket) {
			bucket.Versioning = clusterpb.Versioning_VERSIONING_ENABLED
			bucket.ConfigurationVersion = 1
		})
		requireNoError(t, err)
		if actual := f.requireSuccess(http.MethodGet, "?versioning", "").body; !strings.Contains(actual, "Enabled") {
			t.Errorf("GetBucketVersioning returned %s, expected Enabled", actual)
		}
		f.requireSuccess(http.MethodPut, "key", "new")
		f.requireEntries("Version:key Version:key")
	})
}

// Control has the rule and the ranges do not, as after a failed PutBucketLifecycleConfiguration. No client reads it.
func TestRuleOfAFailedRequestTakesEffect(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, Settings: map[string]string{"collection_interval": "2s"}})
		f.requireSuccess(http.MethodPut, "key", "content")
		_, err := f.Node(1).Control.ModifyBucket(t.Context(), f.BucketID, func(bucket *clusterpb.Bucket) {
			bucket.LifecycleRules = []*clusterpb.LifecycleRule{{Enabled: true, ExpirationDateMs: new(int64(0))}}
			bucket.ConfigurationVersion = 1
		})
		requireNoError(t, err)
		time.Sleep(10 * time.Second)
		f.requireEntries("")
	})
}

func TestOtherGatewayCompletesAConfigurationIfTheAssignedOneIsCutOff(t *testing.T) {
	const indexNodeCount = 9
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{
			Seed: 1, NodesPerSite: 6, Settings: map[string]string{"collection_interval": "1s"},
			ModifyConfig: func(file *config.Cluster) {
				for nodeIndex := range file.Nodes {
					file.Nodes[nodeIndex].Roles = rolesWithoutIndex
					if nodeIndex < indexNodeCount {
						file.Nodes[nodeIndex].Roles = rolesWithoutControl
					}
				}
			},
		})
		gatewayIDs := slices.Sorted(slices.Values(f.ListNodeIDs(f.ListNodes()...)))
		assignedID := gatewayIDs[f.BucketID%uint64(len(gatewayIDs))]
		indexNodeIDs := f.ListNodeIDs(f.ListNodes()[:indexNodeCount]...)
		f.Network.Partition([]uint32{assignedID}, slices.DeleteFunc(indexNodeIDs, func(nodeID uint32) bool { return nodeID == assignedID }))
		control := f.Node(indexNodeCount).Control
		_, err := control.ModifyBucket(t.Context(), f.BucketID, func(bucket *clusterpb.Bucket) { bucket.ConfigurationVersion = 1 })
		requireNoError(t, err)
		f.WaitUntil(func() error {
			if version := control.Map().Buckets[f.BucketID].AppliedConfigurationVersion; version != 1 {
				return fmt.Errorf("the applied configuration version is %d, expected 1", version)
			}
			return nil
		})
	})
}

// Control records the last change as applied and the ranges lack it, as if the index's log had lost its end.
func TestRecoveryKeepsVersionsAndEnforcesTheReportedConfiguration(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1})
		f.requireSuccess(http.MethodPut, "?versioning", enableVersioning)
		versionID := f.requireSuccess(http.MethodPut, "key", "original").header.Get("X-Amz-Version-Id")
		f.requireSuccess(http.MethodDelete, "key", "")
		f.requireSuccess(http.MethodPut, "?versioning", strings.Replace(enableVersioning, "Enabled", "Suspended", 1))
		_, err := f.Node(0).Control.ModifyBucket(t.Context(), f.BucketID, func(bucket *clusterpb.Bucket) {
			bucket.Versioning = clusterpb.Versioning_VERSIONING_ENABLED
		})
		requireNoError(t, err)
		time.Sleep(10 * time.Second)
		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err = client.Recover(t.Context())
		requireNoError(t, err)
		f.WaitUntilReady()
		f.requireSuccess(http.MethodPut, "key", "second")
		f.requireSuccess(http.MethodPut, "key", "third")
		f.requireEntries("Version:key Version:key DeleteMarker:key Version:key")
		if actual := f.requireSuccess(http.MethodGet, "key?versionId="+versionID, "").body; actual != "original" {
			t.Errorf("the oldest version has the content %q, expected \"original\"", actual)
		}
	})
}

package versions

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
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestRulesExpireWhatIsDueInClusterTime(t *testing.T) {
	t.Parallel()
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	fixture.RequireNoError(t, err)
	defer logFile.Close()
	synctest.Test(t, func(t *testing.T) {
		options := testcluster.Options{Seed: 1, DrivesPerNode: 1, Log: logFile, Settings: map[string]string{"collection_interval": "2s"}}
		f := &fixture.Fixture{Cluster: testcluster.New(t, options), T: t}
		fixture.RequireNoError(t, f.Node(0).Index.Split(t.Context(), []index.Key{{BucketID: f.BucketID, Name: "logs/b"}, {BucketID: f.BucketID, Name: "photos/e"}}))
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		for _, key := range strings.Fields("logs/a logs/b other other photos/deleted photos/edited photos/edited") {
			f.RequireSuccess(http.MethodPut, key, key)
		}
		f.RequireSuccess(http.MethodPut, "tagged", "", "X-Amz-Tagging", "kind=temporary")
		f.RequireSuccess(http.MethodDelete, "photos/deleted", "")
		f.RequireSuccess(http.MethodPost, "logs/c?uploads", "")
		f.RequireSuccess(http.MethodPost, "other?uploads", "")
		f.PutRules(
			"<Prefix>logs/</Prefix>", "<Expiration><Days>1</Days></Expiration>",
			"<Prefix>logs/</Prefix>", "<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>",
			"<And><Prefix>t</Prefix><Tag><Key>kind</Key><Value>temporary</Value></Tag></And>", "<Expiration><Days>2</Days></Expiration>",
			"<Prefix>photos/</Prefix>", "<NoncurrentVersionExpiration><NoncurrentDays>2</NoncurrentDays></NoncurrentVersionExpiration>",
			"", "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>",
		)
		for site := range cluster.SiteCount {
			f.RunWithClocksAhead(400, f.ListSite(site)...)
		}
		f.RunWithClocksAhead(1, f.ListNodes()...)
		const unexpired = ` Version:other Version:other DeleteMarker:photos/deleted Version:photos/deleted
			Version:photos/edited Version:photos/edited Version:tagged `
		f.RequireEntries("Version:logs/a Version:logs/b" + unexpired + "Upload:logs/c Upload:other")
		f.RunWithClocksAhead(2, f.ListNodes()...)
		const expiredLogs = "DeleteMarker:logs/a Version:logs/a DeleteMarker:logs/b Version:logs/b"
		f.RequireEntries(expiredLogs + unexpired + "Upload:other")
		f.RunWithClocksAhead(3, f.ListNodes()...)
		f.RunWithClocksAhead(4, f.ListNodes()...)
		f.RequireEntries(expiredLogs + " Version:other Version:other Version:photos/edited DeleteMarker:tagged Version:tagged Upload:other")
	})
	log, err := os.ReadFile(logFile.Name())
	fixture.RequireNoError(t, err)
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
		f := fixture.New(t, testcluster.Options{Seed: 1, Settings: map[string]string{"collection_interval": "2s"}})
		f.PutRules("", "<Expiration><Days>1</Days></Expiration>")
		f.RequireSuccess(http.MethodPut, "first", "content")
		setSuspension := func(reason string) {
			fixture.RequireNoError(t, f.Node(0).Control.ChangeMap(t.Context(), func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
				header := m.Header.CloneVT()
				header.DeletionsSuspendedReason = reason
				return &clusterpb.MapUpdate{Header: header}, nil
			}))
		}
		setSuspension("operator")
		f.RunWithClocksAhead(2, f.ListNodes()...)
		f.RequireEntries("Version:first")
		setSuspension("")
		f.RunWithClocksAhead(2, f.ListNodes()...)
		f.RequireEntries("")
		f.RequireSuccess(http.MethodPut, "second", "content")
		f.RequireSuccess(http.MethodDelete, "?lifecycle", "")
		f.RunWithClocksAhead(6, f.ListNodes()...)
		f.RequireEntries("Version:second")
	})
}

// The ranges have the configuration and the gateways' maps do not, as while a map update is delayed.
func TestGatewayWithStaleMapDestroysNoVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.RequireSuccess(http.MethodPut, "key", "original")
		bucket := &clusterpb.Bucket{Id: f.BucketID, ConfigurationVersion: 1, Versioning: clusterpb.Versioning_VERSIONING_ENABLED}
		fixture.RequireNoError(t, f.Node(1).Index.ConfigureBucket(t.Context(), bucket))
		for _, written := range []fixture.Response{
			f.RequireSuccess(http.MethodPut, "key", "", "X-Amz-Copy-Source", testcluster.Bucket+"/key", "X-Amz-Metadata-Directive", "REPLACE"),
			f.RequireSuccess(http.MethodPut, "key", "new"),
			f.RequireSuccess(http.MethodDelete, "key", ""),
		} {
			if len(written.Header.Get("X-Amz-Version-Id")) != 16 {
				t.Errorf("the response %+v has no version ID", written)
			}
		}
		f.RequireEntries("DeleteMarker:key Version:key Version:key Version:key")
	})
}

// Control has the configuration and the ranges do not, as after a crash during PutBucketVersioning.
func TestReportedVersioningIsInEffect(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.RequireSuccess(http.MethodPut, "key", "original")
		_, err := f.Node(1).Control.ModifyBucket(t.Context(), f.BucketID, func(bucket *clusterpb.Bucket) {
			bucket.Versioning = clusterpb.Versioning_VERSIONING_ENABLED
			bucket.ConfigurationVersion = 1
		})
		fixture.RequireNoError(t, err)
		if actual := f.RequireSuccess(http.MethodGet, "?versioning", "").Body; !strings.Contains(actual, "Enabled") {
			t.Errorf("GetBucketVersioning returned %s, expected Enabled", actual)
		}
		f.RequireSuccess(http.MethodPut, "key", "new")
		f.RequireEntries("Version:key Version:key")
	})
}

// Control has the rule and the ranges do not, as after a failed PutBucketLifecycleConfiguration. No client reads it.
func TestRuleOfAFailedRequestTakesEffect(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, Settings: map[string]string{"collection_interval": "2s"}})
		f.RequireSuccess(http.MethodPut, "key", "content")
		_, err := f.Node(1).Control.ModifyBucket(t.Context(), f.BucketID, func(bucket *clusterpb.Bucket) {
			bucket.LifecycleRules = []*clusterpb.LifecycleRule{{Enabled: true, ExpirationDateMs: new(int64(0))}}
			bucket.ConfigurationVersion = 1
		})
		fixture.RequireNoError(t, err)
		time.Sleep(10 * time.Second)
		f.RequireEntries("")
	})
}

func TestOtherGatewayCompletesAConfigurationIfTheAssignedOneIsCutOff(t *testing.T) {
	const indexNodeCount = 9
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{
			Seed: 1, NodesPerSite: 6, Settings: map[string]string{"collection_interval": "1s"},
			ModifyConfig: func(file *config.Cluster) {
				for nodeIndex := range file.Nodes {
					file.Nodes[nodeIndex].Roles = fixture.RolesWithoutIndex
					if nodeIndex < indexNodeCount {
						file.Nodes[nodeIndex].Roles = fixture.RolesWithoutControl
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
		fixture.RequireNoError(t, err)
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
		f := fixture.New(t, testcluster.Options{Seed: 1})
		f.RequireSuccess(http.MethodPut, "?versioning", fixture.EnableVersioning)
		versionID := f.RequireSuccess(http.MethodPut, "key", "original").Header.Get("X-Amz-Version-Id")
		f.RequireSuccess(http.MethodDelete, "key", "")
		f.RequireSuccess(http.MethodPut, "?versioning", strings.Replace(fixture.EnableVersioning, "Enabled", "Suspended", 1))
		_, err := f.Node(0).Control.ModifyBucket(t.Context(), f.BucketID, func(bucket *clusterpb.Bucket) {
			bucket.Versioning = clusterpb.Versioning_VERSIONING_ENABLED
		})
		fixture.RequireNoError(t, err)
		time.Sleep(10 * time.Second)
		f.WipeIndexDisks(f.ListNodes()...)
		f.Start(f.ListNodes()...)
		client := f.NewRecoveryClient()
		defer client.Close()
		_, err = client.Recover(t.Context())
		fixture.RequireNoError(t, err)
		f.WaitUntilReady()
		f.RequireSuccess(http.MethodPut, "key", "second")
		f.RequireSuccess(http.MethodPut, "key", "third")
		f.RequireEntries("Version:key Version:key DeleteMarker:key Version:key")
		if actual := f.RequireSuccess(http.MethodGet, "key?versionId="+versionID, "").Body; actual != "original" {
			t.Errorf("the oldest version has the content %q, expected \"original\"", actual)
		}
	})
}

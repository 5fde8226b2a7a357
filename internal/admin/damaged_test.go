package admin_test

import (
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/internal/testcluster"
)

// sendS3Request appends target to the path of the bucket.
func (f *fixture) sendS3Request(accessKey, secretKey, method, target, body string) (http.Header, string) {
	request, err := http.NewRequest(method, "http://"+f.Config.Nodes[0].S3Address+"/"+testcluster.Bucket+target, strings.NewReader(body))
	if err == nil {
		err = sigv4.NewSigner(accessKey, secretKey, "us-east-1").Sign(request, sigv4.UnsignedPayload, time.Now())
	}
	if err != nil {
		f.t.Fatal(err)
	}
	response, err := f.client.HTTP.Do(request)
	if err != nil {
		f.t.Fatal(err)
	}
	defer response.Body.Close()
	contents, err := io.ReadAll(response.Body)
	if err != nil {
		f.t.Fatal(err)
	}
	return response.Header, string(contents)
}

func (f *fixture) listShards(key string) []adminapi.Shard {
	return call(f, adminapi.LocateObject, adminapi.ObjectRequest{Bucket: testcluster.Bucket, Key: key}).Extents[0].Shards
}

// damageShards seals all extents, applies damage to the files of shards, and waits until health reports that.
func (f *fixture) damageShards(shards []adminapi.Shard, damage func(drive *drivefs.Memory, name string) error) {
	f.waitForStatus("sealed extents", func(status adminapi.Status) bool { return status.Converged })
	time.Sleep(10 * time.Second)
	for _, shard := range shards {
		for _, drive := range f.Disks(slices.Index(f.listNames(f.ListNodes()...), shard.Node)).Drives {
			if name, found := strings.CutPrefix(shard.Path, drive.Path()+"/"); found {
				if err := damage(drive, name); err != nil {
					f.t.Fatal(err)
				}
			}
		}
	}
	call(f, adminapi.StartScrub, adminapi.Empty{})
	f.waitForStatus("a critical finding", func(status adminapi.Status) bool { return status.Health == adminapi.SeverityCritical })
}

func TestDamagedListsAnObjectWithoutAnyShard(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		f.damageShards(f.listShards("key-0"), (*drivefs.Memory).Remove)
		report := call(f, adminapi.ListDamaged, adminapi.Empty{})
		if !slices.ContainsFunc(report.Objects, func(fault adminapi.ObjectFault) bool { return fault.Key == "key-0" && fault.VersionID == "" }) {
			f.t.Errorf("the report is %+v, expected key-0", report)
		}
	})
}

func TestAuditCountsNoIntactOpenExtentAsSuspect(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		f.damageShards(f.listShards("key-0"), (*drivefs.Memory).Remove)
		control := f.Node(0).Control
		request := cluster.AllocationRequest{WriterID: 1, Count: len(control.Map().Groups), PreferredGroups: control.Map().ListGroupIDs()}
		if _, err := control.AllocateExtents(f.t.Context(), request); err != nil {
			f.t.Fatal(err)
		}
		if actual := call(f, adminapi.Audit, adminapi.Empty{}).SuspectExtentCount; actual != 1 {
			f.t.Errorf("%d extents are suspect, expected 1", actual)
		}
	})
}

func TestDamagedNamesTheLostVersionsAndUploads(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		sendRequest := func(method, target, body string) (http.Header, string) {
			return f.sendS3Request(f.RootKey.AccessKey, f.RootKey.SecretKey, method, target, body)
		}
		sendRequest(http.MethodPut, "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		_, initiation := sendRequest(http.MethodPost, "/photo?uploads", "")
		uploadID := regexp.MustCompile(`<UploadId>(\w+)`).FindStringSubmatch(initiation)[1]
		first, _ := sendRequest(http.MethodPut, "/photo", "first")
		second, _ := sendRequest(http.MethodPut, "/photo", "second")
		sendRequest(http.MethodPut, "/photo?partNumber=1&uploadId="+uploadID, "part")
		f.damageShards(f.listShards("photo")[:8], (*drivefs.Memory).Remove)
		sendRequest(http.MethodPut, "/photo", "intact")
		sendRequest(http.MethodPut, "/photo2", "intact")

		var actual []string
		for _, fault := range call(f, adminapi.ListDamaged, adminapi.Empty{}).Objects {
			if strings.HasPrefix(fault.Key, "photo") {
				actual = append(actual, fault.Key+" "+fault.VersionID+" "+fault.UploadID)
			}
		}
		expected := []string{"photo " + second.Get("X-Amz-Version-Id") + " ", "photo " + first.Get("X-Amz-Version-Id") + " ", "photo  " + uploadID}
		if !slices.Equal(actual, expected) {
			f.t.Errorf("the report has %q, expected %q", actual, expected)
		}
	})
}

func TestDamagedFailsIfItsOwnReadsTimeOut(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		f.NewS3Client(0).Put("video", 1, 2<<20)
		call(f, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{"repair_bytes_per_second": "10KB"}})
		offset := int64(0)
		f.damageShards(f.listShards("video")[:7], func(drive *drivefs.Memory, name string) error {
			offset += 40_000
			return drive.FlipBit(name, offset)
		})
		expectError(f, adminapi.ListDamaged, adminapi.Empty{}, `cannot tell whether key "video" is readable`)
	})
}

func TestDamagedNamesCurrentNullVersionInVersionedBucket(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		f.sendS3Request(f.RootKey.AccessKey, f.RootKey.SecretKey, http.MethodPut, "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		f.damageShards(f.listShards("key-0"), (*drivefs.Memory).Remove)
		report := call(f, adminapi.ListDamaged, adminapi.Empty{})
		if !slices.ContainsFunc(report.Objects, func(fault adminapi.ObjectFault) bool { return fault.Key == "key-0" && fault.VersionID == "null" }) {
			f.t.Errorf("the report is %+v, expected the null version of key-0", report)
		}
	})
}

// The serving node reaches five intact shards of "video", and the nodes of site 1 reach nine.
func TestDamagedFailsIfAFailedLinkHidesShards(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		client := f.NewS3Client(0)
		client.Put("lost", 1, 2<<20)
		client.Put("video", 1, 2<<20)
		shards := f.listShards("video")
		f.damageShards(shards[:8], func(drive *drivefs.Memory, name string) error { return drive.FlipBit(name, 200_000) })
		f.client = f.NewAdminClient(f.ListSite(0)[0])
		f.Kill(f.ListSite(0)[3], f.ListSite(1)[3], f.ListSite(1)[2])
		time.Sleep(10 * time.Second)
		f.Network.Partition(f.ListNodeIDs(f.ListSite(0)[0]), f.ListNodeIDs(f.ListSite(2)...))
		time.Sleep(10 * time.Second)
		report, err := adminapi.ListDamaged.Call(f.t.Context(), f.client, adminapi.Empty{})
		if err == nil || !strings.Contains(err.Error(), "cannot tell whether key") {
			f.t.Errorf("the report is %+v and the error is %v, expected an undecided key", report, err)
		}
	})
}

// A small record lies in slot 0.
func TestDamagedOmitsAnObjectWhoseUnitRemains(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		f.NewS3Client(0).Put("note", 1, 10)
		f.damageShards(f.listShards("note")[4:], func(drive *drivefs.Memory, _ string) error {
			drive.RemoveAll()
			return nil
		})
		time.Sleep(10 * time.Second)
		report := call(f, adminapi.ListDamaged, adminapi.Empty{})
		if report.ExtentCount == 0 || slices.ContainsFunc(report.Objects, func(fault adminapi.ObjectFault) bool { return fault.Key == "note" }) {
			f.t.Errorf("the report is %+v, expected a damaged extent without the key note", report)
		}
	})
}

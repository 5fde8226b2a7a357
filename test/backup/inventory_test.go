package backup_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/md5"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/parquet-go/parquet-go"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/inventory"
	"github.com/tristore/tristore/internal/jobs"
	"github.com/tristore/tristore/internal/systembucket"
	"github.com/tristore/tristore/internal/systembucket/systembuckettest"
)

func buildInventory(name string, format types.InventoryFormat) *types.InventoryConfiguration {
	return &types.InventoryConfiguration{
		Id: &name, IsEnabled: new(true), IncludedObjectVersions: "All", Schedule: &types.InventorySchedule{Frequency: "Daily"},
		Filter: &types.InventoryFilter{Prefix: new("p/")}, OptionalFields: []types.InventoryOptionalField{"ETag", "Size"},
		Destination: &types.InventoryDestination{S3BucketDestination: &types.InventoryS3BucketDestination{
			Bucket: new("arn:aws:s3:::" + target), Format: format, Prefix: new("reports"),
		}},
	}
}

func (f *fixture) putInventory(configuration *types.InventoryConfiguration) error {
	_, err := f.client.PutBucketInventoryConfiguration(f.ctx, &s3.PutBucketInventoryConfigurationInput{Bucket: new(source), Id: configuration.Id, InventoryConfiguration: configuration})
	return err
}

func (f *fixture) readObject(key string) []byte {
	output := require(f.client.GetObject(f.ctx, &s3.GetObjectInput{Bucket: new(target), Key: &key}))(f)
	defer output.Body.Close()
	return require(io.ReadAll(output.Body))(f)
}

func (f *fixture) listTargetKeys(prefix, suffix string) (keys []string) {
	for _, version := range require(f.client.ListObjectVersions(f.ctx, &s3.ListObjectVersionsInput{Bucket: new(target), Prefix: &prefix}))(f).Versions {
		if strings.HasSuffix(*version.Key, suffix) {
			keys = append(keys, *version.Key)
		}
	}
	return keys
}

// readInventory waits for a manifest, and returns its files after a check of their digests.
func (f *fixture) readInventory(name string) (files [][]byte) {
	var checksumKeys []string
	f.WaitUntil(func() error {
		if checksumKeys = f.listTargetKeys("reports/"+source+"/"+name+"/", "/manifest.checksum"); len(checksumKeys) == 0 {
			return fmt.Errorf("inventory %s has no manifest", name)
		}
		return nil
	})
	readChecked := func(key, expectedMD5 string) []byte {
		content := f.readObject(key)
		if actual := fmt.Sprintf("%x", md5.Sum(content)); actual != expectedMD5 {
			f.t.Errorf("the MD5 of %s is %s, expected %s", key, actual, expectedMD5)
		}
		return content
	}
	var manifest struct {
		Files []struct{ Key, MD5checksum string }
	}
	require(0, json.Unmarshal(readChecked(strings.TrimSuffix(checksumKeys[0], "checksum")+"json", string(f.readObject(checksumKeys[0]))), &manifest))(f)
	for _, file := range manifest.Files {
		files = append(files, readChecked(file.Key, file.MD5checksum))
	}
	return files
}

// laterSource has the map of a cluster in which offset has elapsed.
type laterSource struct {
	cluster.Source
	offset time.Duration
}

func (s laterSource) Map() *cluster.Map {
	m := *s.Source.Map()
	m.Header = m.Header.CloneVT()
	m.Header.ClockHistory.ElapsedMs += s.offset.Milliseconds()
	return &m
}

// runInventoryJobsAhead runs a second set of jobs, whose records are in bucket, for a few seconds at a later time.
func (f *fixture) runInventoryJobsAhead(bucket systembucket.Bucket, offset time.Duration, isStep bool) {
	for _, nodeIndex := range gatewayIndexes[1:] {
		gateway := f.Node(nodeIndex)
		var mapSource cluster.Source = gateway.Control
		if !isStep {
			mapSource = laterSource{gateway.Control, offset}
		}
		service := &inventory.Service{Config: inventory.Config{
			Source: mapSource, Buckets: gateway.Control, Store: gateway.Store, Index: gateway.Index, Feeds: gateway.Feeds,
			WaitForTime: func(context.Context) (time.Time, error) { return time.Now().Add(offset), nil },
		}}
		defer jobs.Start(jobs.Config{
			NodeID: f.Config.Nodes[nodeIndex].ID(), Source: gateway.Control, Bucket: bucket, Providers: []jobs.Provider{service.ListJobs},
			Now: time.Now, Logger: slog.New(slog.DiscardHandler),
		}).Close()
	}
	time.Sleep(8 * time.Second)
}

func TestInventoryHasEachVersionOnceAndExpires(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		require(f.client.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: new(target)}))(f)
		require(f.client.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: new(target)}))(f) // Without versioning.
		f.putObject(source, "outside", "")
		f.putObject(source, "p/null", "abc")
		expected := []string{"p/null  true false 3"}
		f.setVersioning(source, types.BucketVersioningStatusEnabled)
		for _, key := range []string{"p/a \"quoted\",\n+é", "p/m", "p/z"} {
			expected = append(expected, fmt.Sprint(key, " ", *f.putObject(source, key, "1"), " false false 1"),
				fmt.Sprint(key, " ", *f.deleteObject(source, key, nil), " true true "))
		}
		slices.Sort(expected)
		require(0, f.Node(0).Index.Split(f.ctx, []index.Key{{BucketID: f.BucketID, Name: "p/m"}}))(f)
		f.Kill(0, 1)
		require(0, f.putInventory(buildInventory("csv", "CSV")))(f)
		require(0, f.putInventory(buildInventory("parquet", "Parquet")))(f)

		var csvRows, parquetRows []string
		for _, file := range f.readInventory("csv") {
			for _, row := range require(csv.NewReader(require(gzip.NewReader(bytes.NewReader(file)))(f)).ReadAll())(f) {
				csvRows = append(csvRows, require(url.QueryUnescape(row[1]))(f)+" "+strings.Join(row[2:6], " "))
			}
		}
		type parquetRow struct {
			Key            string `parquet:"key"`
			VersionID      string `parquet:"version_id,optional"`
			IsLatest       bool   `parquet:"is_latest,optional"`
			IsDeleteMarker bool   `parquet:"is_delete_marker,optional"`
			Size           *int64 `parquet:"size,optional"`
		}
		files := f.readInventory("parquet")
		for _, file := range files {
			for _, row := range require(parquet.Read[parquetRow](bytes.NewReader(file), int64(len(file))))(f) {
				text := fmt.Sprintf("%s %s %v %v ", row.Key, row.VersionID, row.IsLatest, row.IsDeleteMarker)
				if row.Size != nil {
					text += fmt.Sprint(*row.Size)
				}
				parquetRows = append(parquetRows, text)
			}
		}
		slices.Sort(csvRows)
		slices.Sort(parquetRows)
		if !slices.Equal(csvRows, expected) || !slices.Equal(parquetRows, expected) || len(files) != 2 {
			f.t.Errorf("CSV has %q, and %d Parquet files have %q; expected 2 files and %q", csvRows, len(files), parquetRows, expected)
		}
		f.waitForJob("inventory", "the lag", func(job adminapi.Job) bool { return job.LagSeconds != nil })

		// Jobs with a later clock: the deleted inventory expires, and the other one has a new run each day.
		foreignKey := "reports/" + source + "/csv/notes.txt"
		f.putObject(target, foreignKey, "")
		require(f.client.DeleteBucketInventoryConfiguration(f.ctx, &s3.DeleteBucketInventoryConfigurationInput{Bucket: new(source), Id: new("csv")}))(f)
		bucket := systembuckettest.NewMemory()
		runJobsAhead := func(offset time.Duration, isStep bool) { f.runInventoryJobsAhead(bucket, offset, isStep) }
		for _, step := range []struct {
			offset        time.Duration
			manifestCount int
		}{{time.Hour, 3}, {24 * time.Hour, 3}, {26 * time.Hour, 4}} {
			runJobsAhead(step.offset, false)
			if keys := f.listTargetKeys("", "manifest.json"); len(keys) != step.manifestCount {
				f.t.Errorf("after %v, the manifests are %q, expected %d", step.offset, keys, step.manifestCount)
			}
		}
		keysBeforeStep := f.listTargetKeys("reports/"+source+"/csv/", "")
		runJobsAhead(2*inventory.Retention, true)
		if keys := f.listTargetKeys("reports/"+source+"/csv/", ""); !slices.Equal(keys, keysBeforeStep) {
			f.t.Errorf("after a step of the time, the keys are %q, expected %q", keys, keysBeforeStep)
		}
		runJobsAhead(inventory.Retention+time.Hour, false)
		if keys := f.listTargetKeys("reports/"+source+"/csv/", ""); !slices.Equal(keys, []string{foreignKey}) {
			f.t.Errorf("after the retention, the keys are %q, expected only %q", keys, foreignKey)
		}
	})
}

func TestInventoryFilesThatARuleExpiresOutlastTheRetention(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		const prefix = "reports/" + source + "/csv/"
		f.Kill(0, 1)
		f.putObject(source, "p/photo", "abc")
		require(0, f.putInventory(buildInventory("csv", "CSV")))(f)
		f.readInventory("csv")
		require(f.client.DeleteBucketInventoryConfiguration(f.ctx, &s3.DeleteBucketInventoryConfigurationInput{Bucket: new(source), Id: new("csv")}))(f)
		taggedKey, deletedKey := f.listTargetKeys(prefix, "manifest.json")[0], f.listTargetKeys(prefix, ".csv.gz")[0]
		tag := types.Tag{Key: new("keep"), Value: new("yes")}
		require(f.client.PutObjectTagging(f.ctx, &s3.PutObjectTaggingInput{Bucket: new(target), Key: &taggedKey, Tagging: &types.Tagging{TagSet: []types.Tag{tag}}}))(f)
		f.deleteObject(target, deletedKey, nil)
		require(f.client.PutBucketLifecycleConfiguration(f.ctx, &s3.PutBucketLifecycleConfigurationInput{
			Bucket: new(target), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{
				{Status: "Enabled", Filter: &types.LifecycleRuleFilter{Tag: &tag}, Expiration: &types.LifecycleExpiration{Days: new(int32(365))}},
				{Status: "Enabled", Filter: &types.LifecycleRuleFilter{}, NoncurrentVersionExpiration: &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(365))}},
			}},
		}))(f)
		f.runInventoryJobsAhead(systembuckettest.NewMemory(), inventory.Retention+time.Hour, false)
		if actual, expected := f.listTargetKeys(prefix, ""), []string{taggedKey, deletedKey}; !slices.Equal(actual, expected) {
			f.t.Errorf("the versions have the keys %q, expected %q", actual, expected)
		}
		_, err := f.client.HeadObject(f.ctx, &s3.HeadObjectInput{Bucket: new(target), Key: &deletedKey})
		f.expectError(err, "NotFound")
	})
}

func TestInventoryConfigurationCalls(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		for expected, modify := range map[string]func(*types.InventoryConfiguration){
			"ORC": func(c *types.InventoryConfiguration) { c.Destination.S3BucketDestination.Format = "ORC" },
			"has no bucket": func(c *types.InventoryConfiguration) {
				c.Destination.S3BucketDestination.Bucket = new("arn:aws:s3:::absent")
			},
			"ObjectLockMode":   func(c *types.InventoryConfiguration) { c.OptionalFields[0] = "ObjectLockMode" },
			"Frequency":        func(c *types.InventoryConfiguration) { c.Schedule.Frequency = "Hourly" },
			"1 to 64 letters,": func(c *types.InventoryConfiguration) { c.Id = new("a/b") },
		} {
			invalid := buildInventory("invalid", "CSV")
			modify(invalid)
			f.expectError(f.putInventory(invalid), expected)
		}
		first, second := buildInventory("a", "CSV"), buildInventory("b", "Parquet")
		second.Filter, second.OptionalFields, second.IsEnabled, second.IncludedObjectVersions = nil, nil, new(false), "Current"
		second.Destination.S3BucketDestination.Encryption = &types.InventoryEncryption{SSES3: &types.SSES3{}}
		for _, configuration := range []*types.InventoryConfiguration{second, first, first} {
			require(0, f.putInventory(configuration))(f)
		}
		listed := require(f.client.ListBucketInventoryConfigurations(f.ctx, &s3.ListBucketInventoryConfigurationsInput{Bucket: new(source)}))(f).InventoryConfigurationList
		getInput := &s3.GetBucketInventoryConfigurationInput{Bucket: new(source), Id: second.Id}
		read := require(f.client.GetBucketInventoryConfiguration(f.ctx, getInput))(f).InventoryConfiguration
		if !reflect.DeepEqual(listed, []types.InventoryConfiguration{*first, *second}) || !reflect.DeepEqual(read, second) {
			f.t.Errorf("the listing is %+v, and GET returned %+v", listed, read)
		}
		if files := f.readInventory("a"); len(files) != 0 {
			f.t.Errorf("the inventory of an empty bucket has %d files", len(files))
		}
		require(f.client.DeleteBucketInventoryConfiguration(f.ctx, &s3.DeleteBucketInventoryConfigurationInput{Bucket: new(source), Id: second.Id}))(f)
		_, err := f.client.GetBucketInventoryConfiguration(f.ctx, getInput)
		f.expectError(err, "NoSuchConfiguration")
	})
}

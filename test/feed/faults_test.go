package feed_test

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/notification"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/s3/feedclient"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/internal/timing"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "seed of the first run of the fault test")
	seedCount = flag.Uint64("seeds", 1, "runs of the fault test")
	loadScale = flag.Int("load", 1, "factor of the writers and of the splits and moves of the fault test")
)

const (
	versionedBucket = "versioned"
	keyCount        = 256
	writerCount     = 2
)

// write is a request of a client. Each PUT has its own ETag.
type write struct {
	bucket, key, etag, versionID string
	startTime, endTime           time.Time
	isAcknowledged, isRefused    bool
}

// identify returns what distinguishes the event of w, or "" for a deletion whose response has no version.
func (w *write) identify() string { return identifyChange(w.etag, w.versionID) }

func identifyChange(etag, versionID string) string {
	if etag != "" {
		return etag
	}
	return versionID
}

func identifyRecord(record notification.Record) string {
	if record.EventName == "ObjectRemoved:Delete" {
		return ""
	}
	return identifyChange(record.S3.Object.ETag, record.S3.Object.VersionID)
}

// watermarkSample is a watermark, and the number of events that preceded it.
type watermarkSample struct {
	watermark   time.Time
	recordCount int
}

type faultRun struct {
	*fixture
	mutex  sync.Mutex
	writes []write
}

// drawKey makes a few keys far busier than the rest.
func drawKey(random *rand.Rand) string {
	return fmt.Sprintf("%03d", random.IntN(1+random.IntN(keyCount))*37%keyCount)
}

func (r *faultRun) runWriter(ctx context.Context, random *rand.Rand) {
	for timing.Sleep(ctx, time.Duration(random.IntN(100))*time.Millisecond) {
		w := write{bucket: []string{bucketName, versionedBucket}[random.IntN(2)], key: drawKey(random), startTime: time.Now()}
		method, body := "DELETE", ""
		if random.IntN(4) > 0 {
			method, body = "PUT", fmt.Sprint(random.Uint64())
			digest := md5.Sum([]byte(body))
			w.etag = hex.EncodeToString(digest[:])
		}
		received := r.send(method, w.bucket+"/"+w.key, body)
		w.endTime, w.versionID = time.Now(), received.header.Get("x-amz-version-id")
		w.isAcknowledged, w.isRefused = received.status/100 == 2, received.status == http.StatusServiceUnavailable
		r.mutex.Lock()
		r.writes = append(r.writes, w)
		r.mutex.Unlock()
	}
}

func (r *faultRun) changeRanges(ctx context.Context, random *rand.Rand, bucketIDs []uint64) {
	for timing.Sleep(ctx, time.Duration(random.IntN(6000 / *loadScale))*time.Millisecond) {
		node, bucketID := r.Node(random.IntN(len(r.Config.Nodes))), bucketIDs[random.IntN(len(bucketIDs))]
		if node == nil {
			continue
		}
		var keys []index.Key
		for range 1 + random.IntN(3) {
			keys = append(keys, index.Key{BucketID: bucketID, Name: drawKey(random)})
		}
		callContext, cancel := context.WithTimeout(ctx, 3*time.Second)
		// A fault may interrupt either call.
		if cellIDs := slices.Sorted(maps.Keys(node.Control.Map().Cells)); random.IntN(3) == 0 && len(cellIDs) > 0 {
			_ = node.Index.Move(callContext, keys[0], cellIDs[random.IntN(len(cellIDs))])
		} else {
			_ = node.Index.Split(callContext, keys)
		}
		cancel()
	}
}

// injectFaults aims at the gateways that run the feeds' jobs, and ends with all nodes running.
func (r *faultRun) injectFaults(random *rand.Rand) {
	sleep := func(maxSeconds int) {
		time.Sleep(time.Second + time.Duration(random.IntN(maxSeconds*1000))*time.Millisecond)
	}
	for _, kind := range random.Perm(6) {
		sleep(3)
		jobNodes := r.listJobNodes()
		target := jobNodes[random.IntN(len(jobNodes))]
		r.t.Logf("%v: fault %d at node %d", time.Now().Format(time.TimeOnly), kind, target)
		switch kind {
		case 0, 1:
			r.Crash(target)
			sleep(8)
			r.Start(target)
		case 2:
			r.Network.Pause(r.ListNodeIDs(target)[0])
			sleep(15)
			r.Network.Resume(r.ListNodeIDs(target)[0])
		case 3:
			r.Network.Isolate(r.ListNodeIDs(target)...)
			sleep(15)
			r.Network.Heal()
		case 4:
			r.Network.ResetConnections(r.ListNodeIDs(target)[0])
		case 5:
			site := r.ListSite(target % 3)
			r.Kill(site...)
			time.Sleep(20 * time.Second)
			r.Start(site...)
		}
		r.WaitUntilReady()
	}
}

func TestFeedMatchesTheHistoryOfClientsUnderFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithCluster(t, testcluster.Options{Seed: seed, NodesPerSite: 6, IndexCells: 2}, func(_ *testing.T, f *fixture) { (&faultRun{fixture: f}).run(seed) })
		})
	}
}

func (r *faultRun) run(seed uint64) {
	var streamCount uint64
	newRandom := func() *rand.Rand { streamCount++; return rand.New(rand.NewPCG(seed, streamCount)) }
	r.requireSuccess("PUT", versionedBucket, "")
	r.requireSuccess("PUT", versionedBucket+"?versioning", enableVersioning)
	webhook := r.startReceiver("unreliable")
	webhook.setResponse(func(*http.Request, notification.Message) int {
		time.Sleep(rand.N(200 * time.Millisecond))
		return map[bool]int{true: http.StatusInternalServerError, false: http.StatusOK}[time.Now().Second()%20 < 5 || rand.IntN(8) == 0]
	})
	bucketIDs := map[string]uint64{}
	for _, bucket := range []string{bucketName, versionedBucket} {
		r.putRules(bucket, webhook.formatRule("s3:*", ""))
		r.WaitUntil(func() error {
			if bucketIDs[bucket] = r.Node(0).Control.Map().FindBucket(bucket).GetId(); bucketIDs[bucket] == 0 {
				return fmt.Errorf("node 0 does not know bucket %s", bucket)
			}
			return nil
		})
	}
	consumers := []*consumer{r.startFeed(bucketName, "limit", "7"), r.startFeed(versionedBucket, "partition", "0/2"), r.startFeed(versionedBucket, "partition", "1/2")}
	samples := make([][]watermarkSample, len(consumers))

	ctx, stop := context.WithCancel(context.Background())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	for range writerCount * *loadScale {
		random := newRandom()
		load.Go(func() { r.runWriter(ctx, random) })
	}
	rangeRandom := newRandom()
	load.Go(func() { r.changeRanges(ctx, rangeRandom, []uint64{bucketIDs[bucketName], bucketIDs[versionedBucket]}) })
	for i, c := range consumers {
		load.Go(func() {
			for timing.Sleep(ctx, 100*time.Millisecond) {
				if err := c.readPage(); err != nil && !feedclient.IsTransient(err) {
					r.t.Errorf("read the feed: %v", err)
				}
				samples[i] = append(samples[i], watermarkSample{c.watermark, len(c.Records)})
			}
		})
	}
	r.injectFaults(newRandom())
	stop()
	load.Wait()
	time.Sleep(15 * time.Second) // A request that has timed out at its client ends.

	records := map[string][]notification.Record{}
	for i, c := range consumers {
		c.readUntilNow()
		if len(c.Gaps) > 0 {
			r.t.Errorf("the feed has the gaps %v", c.Gaps)
		}
		r.checkWatermarks(c, samples[i])
		records[c.client.Bucket] = append(records[c.client.Bucket], c.Records...)
	}
	for bucket, bucketID := range bucketIDs {
		r.checkHistory(bucket, records[bucket])
		r.checkContents(bucket, bucketID, records[bucket])
		r.WaitUntil(func() error {
			delivered := slices.DeleteFunc(webhook.getReceived().Records, func(record notification.Record) bool { return record.S3.Bucket.Name != bucket })
			if !maps.EqualFunc(groupByKey(delivered), groupByKey(records[bucket]), slices.Equal) {
				return fmt.Errorf("the %d events of the webhook differ from the %d of the feed of %s", len(delivered), len(records[bucket]), bucket)
			}
			return nil
		})
	}
	routes, err := r.Node(0).Index.ListRoutes(r.t.Context())
	requireNoError(r.t, err)
	eventCount := len(records[bucketName]) + len(records[versionedBucket])
	r.t.Logf("%d requests, %d events, %d ranges", len(r.writes), eventCount, len(routes))
	if eventCount < 200 || len(routes) < 5 {
		r.t.Error("expected at least 200 events and 5 ranges")
	}
}

func groupByKey(records []notification.Record) map[string][]notification.Object {
	objects := map[string][]notification.Object{}
	for _, record := range records {
		objects[record.S3.Object.Key] = append(objects[record.S3.Object.Key], record.S3.Object)
	}
	return objects
}

// checkHistory requires one event for each acknowledged write, none for a refused or unsent one, and the order of real time in each key.
func (r *faultRun) checkHistory(bucket string, records []notification.Record) {
	writes := map[string]*write{}
	for i := range r.writes {
		if w := &r.writes[i]; w.bucket == bucket && w.identify() != "" {
			writes[w.identify()] = w
		}
	}
	isPresent, sequencers, latestStartTimes := map[string]bool{}, map[string]string{}, map[string]time.Time{}
	for _, record := range records {
		key, identity := record.S3.Object.Key, identifyRecord(record)
		if record.S3.Object.Sequencer <= sequencers[key] {
			r.t.Errorf("%s: the sequencer of %+v follows %s", bucket, record.S3.Object, sequencers[key])
		}
		sequencers[key] = record.S3.Object.Sequencer
		w := writes[identity]
		switch {
		case w == nil && record.EventName != "ObjectCreated:Put": // checkContents covers the deletions without a known version.
			continue
		case w == nil || w.isRefused || w.key != key || isPresent[identity]:
			r.t.Errorf("%s: the event %+v is invented or repeated; its request is %+v", bucket, record.S3.Object, w)
			continue
		case w.isAcknowledged && w.endTime.Before(latestStartTimes[key]):
			r.t.Errorf("%s: the event of %+v follows that of a request which started at %v", bucket, w, latestStartTimes[key])
		case w.startTime.After(latestStartTimes[key]):
			latestStartTimes[key] = w.startTime
		}
		isPresent[identity] = true
	}
	for identity, w := range writes {
		if w.isAcknowledged && !isPresent[identity] {
			r.t.Errorf("%s: the feed lacks %+v", bucket, w)
		}
	}
}

// checkContents requires that a replay of records gives the versions of the bucket, in their order.
func (r *faultRun) checkContents(bucket string, bucketID uint64, records []notification.Record) {
	replayed, listed := map[string][]string{}, map[string][]string{}
	for _, record := range records {
		key, identity := record.S3.Object.Key, identifyRecord(record)
		switch {
		case identity == "" && (len(replayed[key]) == 0 || replayed[key][0] != record.S3.Object.ETag):
			r.t.Errorf("%s: the deletion of %+v follows %v", bucket, record.S3.Object, replayed[key])
		case identity == "":
			delete(replayed, key)
		case bucket == versionedBucket:
			replayed[key] = slices.Insert(replayed[key], 0, identity)
		default:
			replayed[key] = []string{identity}
		}
	}
	for key := range keyCount {
		query := object.ListQuery{BucketID: bucketID, Prefix: fmt.Sprintf("%03d", key), Limit: 1000}
		page, err := r.Node(0).Store.ListVersions(r.t.Context(), query)
		requireNoError(r.t, err)
		for _, entry := range page.Entries {
			if entry.IsDeleteMarker {
				entry.ETag = ""
			}
			listed[entry.Key] = append(listed[entry.Key], identifyChange(entry.ETag, entry.VersionID))
		}
		if !slices.Equal(replayed[query.Prefix], listed[query.Prefix]) {
			r.t.Errorf("%s: key %s has the versions %v, and its events give %v", bucket, query.Prefix, listed[query.Prefix], replayed[query.Prefix])
		}
	}
}

// checkWatermarks requires that each watermark followed the events of all writes that were acknowledged before it.
func (r *faultRun) checkWatermarks(c *consumer, samples []watermarkSample) {
	positions := map[string]int{}
	for i, record := range c.Records {
		positions[identifyRecord(record)] = i
	}
	samples = slices.CompactFunc(samples, func(a, b watermarkSample) bool { return a.watermark.Equal(b.watermark) })
	if len(samples) < 3 {
		r.t.Errorf("the watermark had only %d values under load", len(samples))
	}
	for _, sample := range samples {
		for _, w := range r.writes {
			if position, found := positions[w.identify()]; found && w.identify() != "" && w.isAcknowledged && w.endTime.Before(sample.watermark) && position >= sample.recordCount {
				r.t.Errorf("the watermark %v preceded the event of %+v", sample.watermark, w)
			}
		}
	}
}

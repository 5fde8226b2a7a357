package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/bench/s3client"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/timing"
)

const (
	deletionBucket     = "deletions"
	deletedObjectBytes = 3000
	// originalSeed and rewrittenSeed are the payload seeds of a key before and after its deletion.
	originalSeed, rewrittenSeed = 1, 2
)

// deletedKey is written, deleted, and in some cases written again. A request that was not sent has outcome Failed.
type deletedKey struct {
	name                   string
	put, deletion, rewrite history.Operation
}

// deletionWorkload deletes each key of its own bucket once, so that the result of an undelete is known.
type deletionWorkload struct {
	client   *s3client.Client
	bucketID uint64
	random   *rand.Rand
	keys     []*deletedKey
	// quarantineStart is the time from which the quarantine covers every deletion, or zero while that period is short.
	quarantineStart time.Time
	// gaps are those that the last undelete of undeleteAndVerify has reported.
	gaps []string
}

func formatDeletedKey(number int) string {
	return fmt.Sprintf("%02d/%03d", number*7%deletedPrefixCount, number)
}

const deletedPrefixCount = 36

func (s *simulation) newS3Client(bucket, accessKey, secretKey string) *s3client.Client {
	config := s3client.Config{
		Region: s.cluster.Config.Region, Bucket: bucket, AccessKey: accessKey, SecretKey: secretKey,
		Timeout: 30 * time.Second, PartSize: 5 << 20, Dial: s.cluster.Dial, Endpoints: listEndpoints(s.cluster),
	}
	client, err := s3client.New(config)
	requireNoError(s.t, err)
	s.t.Cleanup(client.Close)
	return client
}

func (s *simulation) createBucket(bucket string) *s3client.Client {
	client := s.newS3Client(bucket, s.cluster.RootKey.AccessKey, s.cluster.RootKey.SecretKey)
	s.cluster.WaitUntil(client.EnsureBucket)
	return client
}

func (s *simulation) createDeletionWorkload(seed uint64) {
	s.deletions.client = s.createBucket(deletionBucket)
	s.deletions.random = rand.New(rand.NewPCG(seed, 10))
	clusterMap, err := s.cluster.Node(0).Control.RefreshMap(s.t.Context())
	requireNoError(s.t, err)
	s.deletions.bucketID = clusterMap.FindBucket(deletionBucket).Id
}

// sendDeletions starts keys until ctx ends, and waits for their requests.
func (s *simulation) sendDeletions(ctx context.Context, meanInterval time.Duration) {
	w := &s.deletions
	var requests sync.WaitGroup
	defer requests.Wait()
	for timing.Sleep(ctx, drawDuration(w.random, 0, 2*meanInterval)) {
		unsent := history.Operation{Outcome: history.Failed}
		key := &deletedKey{name: formatDeletedKey(len(w.keys)), deletion: unsent, rewrite: unsent}
		w.keys = append(w.keys, key)
		lifetime := drawDuration(w.random, 0, 2*time.Second)
		isRewritten := w.random.IntN(5) == 0
		requests.Go(func() {
			key.put = s.measureRequest(func() s3client.Response { return w.client.Put(key.name, originalSeed, deletedObjectBytes) })
			if key.put.Outcome == history.OK && timing.Sleep(ctx, lifetime) {
				key.deletion = s.measureRequest(func() s3client.Response { return w.client.Delete(key.name) })
			}
			if key.deletion.Outcome == history.OK && isRewritten {
				key.rewrite = s.measureRequest(func() s3client.Response { return w.client.Put(key.name, rewrittenSeed, deletedObjectBytes) })
			}
		})
	}
}

func (s *simulation) measureRequest(send func() s3client.Response) history.Operation {
	start := s.workload.recorder.Now()
	outcome := send().Outcome
	return history.Operation{Start: start, End: s.workload.recorder.Now(), Outcome: outcome}
}

// extendQuarantine lets undelete restore every deletion from now on. feed_retention is the longest that these periods allow.
func (s *simulation) extendQuarantine() {
	s.changeSettings(map[string]string{"quarantine_period": "1h", "erasure_period": "24h", "feed_retention": "10h30m"})
	s.deletions.quarantineStart = time.Now()
}

func (s *simulation) changeSettings(values map[string]string) {
	callAdminUntilSuccess(s, adminapi.ChangeSettings, adminapi.Settings{Values: values})
}

// undelete returns the reported gaps, and the errors of the command and of its objects.
func (s *simulation) undelete(request recovery.UndeleteRequest) (gaps []string, err error) {
	client := s.cluster.NewRecoveryClient()
	defer client.Close()
	ctx, cancel := context.WithTimeout(s.t.Context(), 30*time.Second)
	defer cancel()
	request.ScratchFS = vfs.NewMem()
	request.ScratchDirectory = "scratch"
	var objectErr error
	gaps, err = client.Undelete(ctx, request, func(outcome recovery.UndeletedObject) {
		logEvent(s.t, "undelete: %+v", outcome)
		if outcome.Error != "" {
			objectErr = fmt.Errorf("undelete key %s: %s", outcome.Key, outcome.Error)
		}
	})
	logEvent(s.t, "undelete of bucket %s gave gaps %v and error %v", request.Bucket, gaps, err)
	return gaps, errors.Join(err, objectErr)
}

var gapPattern = regexp.MustCompile(`between (\S+Z) and (.*)$`)

// isInGap reports whether operation overlaps the interval of a reported gap.
func (w *deletionWorkload) isInGap(operation history.Operation) bool {
	return slices.ContainsFunc(w.gaps, func(gap string) bool {
		match := gapPattern.FindStringSubmatch(gap)
		if match == nil { // The gap is in the log of control.
			return false
		}
		start, _ := time.Parse(time.RFC3339, match[1])
		end, endErr := time.Parse(time.RFC3339, match[2])
		return operation.End >= start.UnixNano() && (endErr != nil || operation.Start <= end.UnixNano())
	})
}

// undeleteAndVerify requires that undelete restores every deletion since quarantineStart, and changes no other key.
// Only a change buffer that overflows may leave a gap, and undelete must then report its interval.
func (s *simulation) undeleteAndVerify() {
	if since := s.deletions.quarantineStart; !since.IsZero() {
		s.waitUntil("undelete succeeds", func() (err error) {
			s.deletions.gaps, err = s.undelete(recovery.UndeleteRequest{Bucket: deletionBucket, Since: since})
			return err
		})
		expectedCount := 0
		if s.cluster.Node(0).Control.Map().Header.UnarchivedBeforeMs >= since.UnixMilli() {
			expectedCount = 1 // A recovery could not archive its survivors. That gap excuses no missing object.
		}
		if !s.hasSmallChangeBuffers {
			if len(s.deletions.gaps) != expectedCount {
				s.t.Errorf("FAILURE: undelete reports the gaps %q, expected %d", s.deletions.gaps, expectedCount)
			}
			s.deletions.gaps = nil
		} else if len(s.deletions.gaps) > 0 {
			logEvent(s.t, "metadata fault overflow: undelete reports %d gaps", len(s.deletions.gaps))
		}
	}
	s.waitUntil("every deleted key is read", func() error {
		var reads errgroup.Group
		for _, key := range s.deletions.keys {
			reads.Go(func() error {
				response := s.deletions.client.Get(key.name)
				if !response.Outcome.IsSuccess() && response.Outcome != history.Corrupt {
					return fmt.Errorf("key %s: %w", key.name, response.Err)
				}
				if expected := s.listPossibleSeeds(key); response.Outcome == history.Corrupt || !slices.Contains(expected, response.Version.Seed) {
					s.t.Errorf("FAILURE: after undelete, key %s is %v with seed %d, expected one of %v; its deletion ended at %v", key.name,
						response.Outcome, response.Version.Seed, expected, time.Unix(0, key.deletion.End).UTC())
				}
				return nil
			})
		}
		return reads.Wait()
	})
}

// listPossibleSeeds returns the payload seeds that key may have after the last undelete. Zero means that it is absent.
func (s *simulation) listPossibleSeeds(key *deletedKey) []uint64 {
	if s.isDurable(key.rewrite) {
		return []uint64{rewrittenSeed}
	}
	// maxClockError covers the error of the cluster time, and the delay until a replica applies the deletion.
	const maxClockError = int64(2 * time.Second)
	isUndeleted := !s.deletions.quarantineStart.IsZero()
	since := s.deletions.quarantineStart.UnixNano()
	var seeds []uint64
	if key.rewrite.Outcome != history.Failed {
		seeds = append(seeds, rewrittenSeed)
	}
	if !s.isDurable(key.deletion) || isUndeleted && key.deletion.End > since-maxClockError {
		seeds = append(seeds, originalSeed)
	}
	isRestored := isUndeleted && s.isDurable(key.deletion) && key.deletion.Start > since+int64(100*time.Millisecond) && !s.deletions.isInGap(key.deletion)
	if !s.isDurable(key.put) || key.deletion.Outcome != history.Failed && !isRestored {
		seeds = append(seeds, 0)
	}
	return seeds
}

// deleteAllKeys forgets the keys that it deleted, so that a repetition stays under the write limit.
func (w *deletionWorkload) deleteAllKeys() error {
	var requests errgroup.Group
	for index, key := range w.keys {
		requests.Go(func() error {
			err := w.client.Delete(key.name).Err
			if err == nil {
				w.keys[index] = nil
			}
			return err
		})
	}
	err := requests.Wait()
	w.keys = slices.DeleteFunc(w.keys, func(key *deletedKey) bool { return key == nil })
	return err
}

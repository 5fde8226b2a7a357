package simulation

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
)

// rotatedKey is an access key whose creation was acknowledged. A revocation that was not sent has outcome Failed.
type rotatedKey struct {
	adminapi.AccessKey
	creation, revocation history.Operation
}

type rotatedKeyList struct {
	mutex sync.Mutex
	keys  []*rotatedKey
	// rootKeyWriteTime is that of the last change of root-key.json.
	rootKeyWriteTime time.Time
}

// revokeKey decodes only the revoked key of the response.
var revokeKey = adminapi.Endpoint[adminapi.KeyRequest, adminapi.AccessKey](adminapi.RevokeKey)

func (s *simulation) changeKey(endpoint adminapi.Endpoint[adminapi.KeyRequest, adminapi.AccessKey], keyID string) (adminapi.AccessKey, history.Operation) {
	ctx, cancel := newCheckContext()
	defer cancel()
	operation := history.Operation{Start: s.workload.recorder.Now()}
	key, err := endpoint.Call(ctx, newAdminClient(s.cluster), adminapi.KeyRequest{ID: keyID})
	operation.End = s.workload.recorder.Now()
	if err != nil || key.ID == "" {
		operation.Outcome = history.Unknown
	}
	logEvent(s.t, "command %s %s: key %q, error %v", endpoint.Path, keyID, key.ID, err)
	return key, operation
}

// copyRootKey returns nil if the request fails.
func (s *simulation) copyRootKey() *rotatedKey {
	created, creation := s.changeKey(adminapi.RotateKey, s.cluster.RootKey.AccessKey)
	if creation.Outcome != history.OK {
		return nil
	}
	key := &rotatedKey{AccessKey: created, creation: creation, revocation: history.Operation{Outcome: history.Failed}}
	s.rotatedKeys.mutex.Lock()
	defer s.rotatedKeys.mutex.Unlock()
	s.rotatedKeys.keys = append(s.rotatedKeys.keys, key)
	return key
}

func (s *simulation) rotateAccessKey(random *rand.Rand) {
	if key := s.copyRootKey(); key != nil && random.IntN(2) == 0 {
		_, key.revocation = s.changeKey(revokeKey, key.ID)
	}
}

// rotateRootKey replaces root-key.json. The first root key stays valid, because the workloads use it.
func (s *simulation) rotateRootKey(*rand.Rand) {
	if key := s.copyRootKey(); key != nil {
		s.rotatedKeys.mutex.Lock()
		defer s.rotatedKeys.mutex.Unlock()
		s.rotatedKeys.rootKeyWriteTime = time.Now()
		s.cluster.WriteRootKeyFile(config.RootKey{AccessKey: key.ID, SecretKey: key.Secret})
	}
}

// rotateMasterKey replaces master-key.json on all nodes.
func (s *simulation) rotateMasterKey(*rand.Rand) {
	s.rotatedKeys.mutex.Lock()
	defer s.rotatedKeys.mutex.Unlock()
	logEvent(s.t, "command master-key rotate: key %v", s.cluster.RotateMasterKey().ID())
}

// checkRotatedKeys requires that every gateway accepts the keys that were created, and refuses those that were revoked.
func (s *simulation) checkRotatedKeys() error {
	var requests errgroup.Group
	for _, key := range s.rotatedKeys.keys {
		expected := uint16(http.StatusNotFound)
		if s.isDurable(key.revocation) {
			expected = http.StatusForbidden
		} else if !s.isDurable(key.creation) || key.revocation.Outcome != history.Failed {
			continue
		}
		client := s.newS3Client(testcluster.Bucket, key.ID, key.Secret)
		for range s.workload.clients {
			requests.Go(func() error {
				if actual := client.Get("absent").Status; actual != expected {
					return fmt.Errorf("a GET with access key %s has status %d, expected %d", key.ID, actual, expected)
				}
				return nil
			})
		}
	}
	return requests.Wait()
}

// deleteBucketBeforeRevocations deletes a bucket, and then revokes more keys than the map keeps tombstones.
// The result requires that undelete restores the object of that bucket.
func (s *simulation) deleteBucketBeforeRevocations() (undeleteBucket func()) {
	const bucket, objectKey, revocationCount = "deleted-bucket", "object", 210
	client := s.createBucket(bucket)
	s.waitUntil("the bucket has an object", func() error { return client.Put(objectKey, originalSeed, deletedObjectBytes).Err })
	deletion := history.Operation{Start: s.workload.recorder.Now()}
	s.waitUntil("the bucket is empty", func() error { return client.Delete(objectKey).Err })
	s.waitUntil("the bucket is deleted", func() error {
		if response := client.Delete(""); response.Status != http.StatusNotFound {
			return response.Err
		}
		return nil
	})
	deletion.End = s.workload.recorder.Now()
	logEvent(s.t, "metadata fault tombstones: revoke %d keys", revocationCount)
	var revocations errgroup.Group
	revocations.SetLimit(16)
	for range revocationCount {
		revocations.Go(func() error {
			key, _ := s.changeKey(adminapi.RotateKey, s.cluster.RootKey.AccessKey)
			s.changeKey(revokeKey, key.ID)
			return nil
		})
	}
	_ = revocations.Wait() // No task returns an error.
	return func() {
		if !s.isDurable(deletion) {
			return
		}
		s.waitUntil("the bucket exists again", client.EnsureBucket)
		var gaps []string
		s.waitUntil("undelete of the bucket succeeds", func() (err error) {
			gaps, err = s.undelete(recovery.UndeleteRequest{Bucket: bucket, Since: s.deletions.quarantineStart})
			return err
		})
		s.waitUntil("the object of the deleted bucket is read", func() error {
			response := client.Get(objectKey)
			if response.Outcome == history.NotFound && s.hasSmallChangeBuffers && len(gaps) > 0 {
				return nil
			}
			if response.Outcome == history.NotFound {
				s.t.Fatalf("FAILURE: undelete did not restore a bucket that was deleted before %d revocations", revocationCount)
			}
			return response.Err
		})
		s.waitUntil("the bucket is empty", func() error { return client.Delete(objectKey).Err })
	}
}

package apimodel

import (
	"math/rand/v2"
	"net/http"

	"github.com/tristore/tristore/internal/history/payload"
)

// BucketObjectKey is the only key of the buckets that the workload creates and deletes.
const BucketObjectKey = "object"

// emptyBucket is the state of a bucket without its object. The other states of a bucket are absent and
// the ETag of the object.
const emptyBucket = "empty"

// prepareBucketRequest returns a function that sends a random request for the active bucket. The
// request is likely to change the last known state, so that a burst has PUTs that race with deletions.
func (w *Workload) prepareBucketRequest(random *rand.Rand) func() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	target := acquireHistory(&w.activeBucket, &w.buckets, "deleted-bucket-")
	exists := requireState(absent).negate()
	method, key, body := http.MethodGet, BucketObjectKey, []byte(nil)
	var write step
	switch draw := random.IntN(100); {
	case draw < 5 || draw < 60 && target.lastETag == absent:
		method, key = http.MethodPut, ""
		write = step{description: "create-bucket", condition: requireState(absent), isOptional: true, written: emptyBucket}
	case draw < 10 || draw < 60 && target.lastETag != emptyBucket:
		method, write = http.MethodDelete, step{description: "empty-bucket", condition: exists, written: emptyBucket}
	case draw < 35 || draw >= 60 && draw < 70:
		body = payload.Generate(random.Uint64(), payload.MinimumSize)
		method, write = http.MethodPut, step{description: "fill-bucket", condition: exists, written: computeETag(body)}
	case draw < 85:
		// Concurrent deletions of one bucket can all succeed.
		method, key = http.MethodDelete, ""
		write = step{description: "delete-bucket", condition: requireState(emptyBucket, absent), written: absent}
	}
	return func() {
		defer w.releaseKey(target)
		if method == http.MethodGet {
			_ = w.readBucket(target) // A failed read shows nothing.
		} else {
			w.recordBucketWrite(target, w.sendToBucket(target.name, method, key, nil, body), write)
		}
	}
}

func (w *Workload) recordBucketWrite(target *keyHistory, result response, write step) {
	switch result.errorCode {
	case noSuchBucket:
		w.recordStep(target, result, step{description: write.description, condition: requireState(absent)})
	case "BucketNotEmpty":
		w.recordStep(target, result, step{description: write.description, condition: write.condition.negate()})
	case "BucketAlreadyExists":
		w.recordViolation("%s: CreateBucket returned %s, but all buckets have one owner", target.name, result.errorCode)
	default:
		w.recordWrite(target, result, write)
	}
}

// readBucket reads the bucket's object, and returns an error unless the response shows the bucket's state.
func (w *Workload) readBucket(target *keyHistory) error {
	result := w.sendToBucket(target.name, http.MethodGet, BucketObjectKey, nil, nil)
	state := absent
	switch {
	case result.isSuccess():
		state = computeETag(result.body)
	case result.errorCode == noSuchKey:
		state = emptyBucket
	case result.errorCode != noSuchBucket:
		return result.getError()
	}
	w.recordStep(target, result, step{description: "read-bucket", condition: requireState(state)})
	return nil
}

func (w *Workload) deleteBucketObject(target *keyHistory) error {
	if result := w.sendToBucket(target.name, http.MethodDelete, BucketObjectKey, nil, nil); result.errorCode != noSuchBucket {
		return result.getError()
	}
	return nil
}

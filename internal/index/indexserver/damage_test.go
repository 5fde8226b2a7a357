package indexserver_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

var damagedKey = index.Key{BucketID: 2, Name: "key"}

// damageOnce returns a function that calls damage the first time, and requires that this happens before the test ends.
func damageOnce[Message any](t *testing.T, damage func(Message)) func(Message) {
	var isDamaged atomic.Bool
	t.Cleanup(func() {
		if !isDamaged.Load() {
			t.Error("no message was damaged")
		}
	})
	return func(message Message) {
		if !isDamaged.Swap(true) {
			damage(message)
		}
	}
}

func keepMessage[Message any](Message) {}

func makeObject(extentID uint64) *indexpb.Object {
	return &indexpb.Object{VersionId: 1, Size: 100, ModifiedMs: 1000, Locators: []*clusterpb.Locator{{ExtentId: extentID, Length: 100}}}
}

func (f *fixture) requireSuccess(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// requireOnlyObject requires that damagedKey is the only key of the index, and that its object is expected.
func (f *fixture) requireOnlyObject(client *index.Client, expected *indexpb.Object) {
	f.t.Helper()
	if actual, err := client.Get(f.t.Context(), damagedKey); err != nil || !actual.EqualVT(expected) {
		f.t.Errorf("object is %v with error %v, expected %v", actual, err, expected)
	}
	if keys, _, err := client.ScanReferences(f.t.Context(), nil, 10); err != nil || len(keys) != 1 {
		f.t.Errorf("keys are %v with error %v, expected one", keys, err)
	}
}

func TestPutThatIsDamagedInItsLeaderIsRepeated(t *testing.T) {
	for name, damage := range map[string]func(*indexpb.WriterBatch){
		"bucket":    func(request *indexpb.WriterBatch) { request.Mutations[0].Key[indexkey.BucketIDSize-1] ^= 1 },
		"key":       func(request *indexpb.WriterBatch) { request.Mutations[0].Key[indexkey.BucketIDSize] ^= 1 },
		"kind":      func(request *indexpb.WriterBatch) { request.Mutations[0].Kind = indexpb.Mutation_DELETE },
		"row":       func(request *indexpb.WriterBatch) { request.Mutations[0].Row = indexpb.EncodeRow(makeObject(9)) },
		"watermark": func(request *indexpb.WriterBatch) { request.Watermark ^= 1 << 20 },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCell(t, func(f *fixture) {
				client, _ := f.NewClient(nil)
				f.Server(f.leaderID).InterceptMutations(damageOnce(f.t, damage), keepMessage)
				object := makeObject(8)
				_, err := client.Put(f.t.Context(), damagedKey, 1, object, index.Conditions{})
				f.requireSuccess(err)
				f.requireOnlyObject(client, object)
			})
		})
	}
}

func TestRelocationThatIsDamagedInItsLeaderIsRepeated(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		client, _ := f.NewClient(nil)
		object := makeObject(8)
		_, err := client.Put(f.t.Context(), damagedKey, 1, object, index.Conditions{})
		f.requireSuccess(err)
		f.Server(f.leaderID).InterceptMutations(damageOnce(f.t, func(request *indexpb.WriterBatch) {
			request.Mutations[0].Arguments.Relocations[0].NewLocator.ExtentId ^= 1
		}), keepMessage)
		relocated := makeObject(16).Locators
		f.requireSuccess(client.Relocate(f.t.Context(), damagedKey, 1, &indexpb.Relocation{OldLocators: object.Locators, NewLocator: relocated[0]}))
		object.Locators = relocated
		f.requireOnlyObject(client, object)
	})
}

// The leader substitutes another key in this mutation, which must not conceal the damage.
func TestEpochFloorThatIsDamagedInItsLeaderIsRepeated(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		client, _ := f.NewClient(nil)
		f.Server(f.leaderID).InterceptMutations(damageOnce(f.t, func(request *indexpb.WriterBatch) { request.Mutations[0].Epoch ^= 4 }), keepMessage)
		f.requireSuccess(client.RaiseEpochFloor(f.t.Context(), []index.Key{damagedKey}, 5))
		if _, err := client.Put(f.t.Context(), damagedKey, 4, makeObject(8), index.Conditions{}); !errors.Is(err, index.ErrBelowEpochFloor) {
			f.t.Errorf("PUT below the floor has error %v, expected %v", err, index.ErrBelowEpochFloor)
		}
	})
}

func TestReadThatIsDamagedInItsStoreIsRepeated(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		client, _ := f.NewClient(nil)
		object := makeObject(8)
		_, err := client.Put(f.t.Context(), damagedKey, 1, object, index.Conditions{})
		f.requireSuccess(err)
		flipKey := func(request *indexpb.ReadBatch) { request.Reads[0].Key[indexkey.BucketIDSize] ^= 1 }
		leader := f.Server(f.leaderID)

		leader.InterceptReads(damageOnce(f.t, flipKey), keepMessage)
		f.requireOnlyObject(client, object)

		leader.InterceptReads(keepMessage, damageOnce(f.t, func(response *indexpb.Response) { response.Results[0].Row = indexpb.EncodeRow(makeObject(9)) }))
		f.requireOnlyObject(client, object)

		// Both replicas of a read before a deletion get the damaged key.
		leader.InterceptReads(damageOnce(f.t, flipKey), keepMessage)
		if references, err := client.GetReferences(f.t.Context(), []index.Key{damagedKey}); err != nil || len(references[0].Locators) != 1 {
			f.t.Errorf("references are %v with error %v, expected one locator", references, err)
		}
	})
}

func TestRefusalThatIsDamagedInItsStoreIsRepeated(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		client, _ := f.NewClient(nil)
		f.requireSuccess(client.RaiseEpochFloor(f.t.Context(), []index.Key{damagedKey}, 5))
		f.Server(f.leaderID).InterceptMutations(keepMessage, damageOnce(f.t, func(response *indexpb.Response) { response.Results[0].Status = indexpb.Status_OK }))
		if _, err := client.Put(f.t.Context(), damagedKey, 4, makeObject(8), index.Conditions{}); err == nil {
			f.t.Error("a PUT below the epoch floor was acknowledged")
		}
	})
}

func TestLockThatIsDamagedInItsLeaderStillProtectsItsVersion(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		ctx := f.t.Context()
		client, _ := f.NewClient(nil)
		f.requireSuccess(client.ConfigureBucket(ctx, &clusterpb.Bucket{
			Id: damagedKey.BucketID, ConfigurationVersion: 1, Versioning: clusterpb.Versioning_VERSIONING_ENABLED, ObjectLock: new(clusterpb.ObjectLockConfiguration),
		}))
		object := makeObject(8)
		_, err := client.Put(ctx, damagedKey, 1, object, index.Conditions{})
		f.requireSuccess(err)
		leader := f.Server(f.leaderID)
		leader.InterceptMutations(damageOnce(f.t, func(request *indexpb.WriterBatch) { request.Mutations[0].Arguments.Lock.RetainUntil.Reset() }), keepMessage)
		retention := &indexpb.ObjectLock{Mode: clusterpb.RetentionMode_RETENTION_COMPLIANCE, RetainUntil: &indexpb.ClockReading{TimeMs: 9000, MeasuredMs: 9000}}
		f.requireSuccess(client.SetRetention(ctx, damagedKey, 1, nil, retention, index.Conditions{}))

		requireRefusal := func() {
			if _, _, err := client.DeleteVersion(ctx, damagedKey, 1, object.Selector(), index.Conditions{}); !errors.Is(err, index.ErrLocked) {
				f.t.Errorf("the deletion has error %v, expected %v", err, index.ErrLocked)
			}
		}
		leader.InterceptMutations(damageOnce(f.t, func(request *indexpb.WriterBatch) { request.Mutations[0].Arguments.ReachedTime = retention.RetainUntil }), keepMessage)
		requireRefusal()
		leader.InterceptMutations(keepMessage, damageOnce(f.t, func(response *indexpb.Response) { response.Results[0].Status = indexpb.Status_OK }))
		requireRefusal()
	})
}

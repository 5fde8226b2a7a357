package object_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
)

// keyHistory changes the versions of one key at random, and holds the dates that reads have returned in closed seconds.
type keyHistory struct {
	t      *testing.T
	node   *node.Node
	key    index.Key
	random *rand.Rand
	// Both lists have objects and delete markers.
	versions, deleted []*indexpb.Object
	closedDates       map[string]time.Time // By version ID.
}

func (h *keyHistory) applyRandomStep() error {
	ctx, epoch := h.t.Context(), h.node.Control.Map().Header.Epoch
	row := &indexpb.Object{VersionId: h.random.Uint64(), ModifiedMs: time.Now().UnixMilli()}
	var err error
	switch choice := h.random.IntN(10); {
	case choice < 3:
		_, err = h.node.Index.Put(ctx, h.key, epoch, row, index.Conditions{})
		h.versions = append(h.versions, row)
	case choice < 4:
		_, _, err = h.node.Index.PutDeleteMarker(ctx, h.key, epoch, row, index.Conditions{})
		h.versions = append(h.versions, row)
	case choice < 7 && len(h.versions) > 0:
		position := max(0, len(h.versions)-1-h.random.IntN(3)/2)
		selector := h.versions[position].Selector()
		if row, err = h.node.Index.GetVersion(ctx, h.key, selector); err == nil {
			_, _, err = h.node.Index.DeleteVersion(ctx, h.key, epoch, selector, index.Conditions{})
		}
		h.versions, h.deleted = slices.Delete(h.versions, position, position+1), append(h.deleted, row)
	case choice < 8 && len(h.deleted) > 0:
		row, h.deleted = h.deleted[len(h.deleted)-1], h.deleted[:len(h.deleted)-1]
		if err = h.node.Index.RestoreVersion(ctx, h.key, epoch, row, true, time.Now()); errors.Is(err, index.ErrConditionFailed) {
			return nil
		}
		h.versions = append(h.versions, row)
	default:
		time.Sleep(time.Duration(h.random.IntN(2000)) * time.Millisecond)
	}
	return err
}

// checkCurrentVersion returns the version that it has read, or nil.
func (h *keyHistory) checkCurrentVersion() *object.Object {
	readTime := time.Now()
	current, err := h.node.Store.Get(h.t.Context(), object.Address{BucketID: h.key.BucketID, Key: h.key.Name})
	if errors.Is(err, object.ErrNoSuchKey) {
		return nil
	}
	if err != nil {
		h.t.Fatal(err)
	}
	if closed, err := h.node.Store.CloseSecond(h.t.Context(), current, readTime); err == nil {
		current = closed
	}
	for versionID, date := range h.closedDates {
		if versionID != current.VersionID && !current.IsModifiedSince(date) {
			h.t.Fatalf("version %+v is unmodified since %v, the date of version %s", current.Info, date, versionID)
		}
	}
	if current.Restored.IsZero() && current.IsModifiedSince(current.Modified) {
		h.t.Fatalf("version %+v was never restored, and is modified since its own date", current.Info)
	}
	if current.IsSecondClosed {
		h.closedDates[current.VersionID] = current.Modified
	}
	return current
}

func TestDateOfAClosedSecondMatchesNoOtherVersionAfterRestorations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.New(t, testcluster.Options{Seed: 1, DrivesPerNode: 1, Log: io.Discard})
		gateway := cluster.Node(0)
		err := gateway.Store.ConfigureBucket(t.Context(), cluster.BucketID, func(bucket *clusterpb.Bucket) {
			bucket.Versioning = clusterpb.Versioning_VERSIONING_ENABLED
		})
		if err != nil {
			t.Fatal(err)
		}
		restoredCounts := map[bool]int{}
		for seed := range uint64(20) {
			history := keyHistory{
				t: t, node: gateway, key: index.Key{BucketID: cluster.BucketID, Name: string(rune('a' + seed))},
				random: rand.New(rand.NewPCG(seed, 1)), closedDates: map[string]time.Time{},
			}
			for range 20 {
				if err := history.applyRandomStep(); err != nil {
					t.Fatal(err)
				}
				if current := history.checkCurrentVersion(); current != nil && !current.Restored.IsZero() {
					restoredCounts[current.HasAmbiguousTime]++
				}
			}
		}
		if restoredCounts[false] == 0 || restoredCounts[true] == 0 {
			t.Errorf("the counts of restored versions by HasAmbiguousTime are %v, expected both kinds", restoredCounts)
		}
	})
}

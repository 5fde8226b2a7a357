package objects

import (
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/object"
)

// isolateReplicasOfASite separates the index replicas of a site without the leader from the other sites.
// It returns that site's node without a replica, which still reaches all nodes.
func (f *fixture) isolateReplicasOfASite() (gatewayIndex int) {
	ranges, err := f.Node(0).Index.ListRanges(f.t.Context())
	requireError(f.t, err, nil)
	route := ranges[0].Route
	members := f.ListSite(1)
	if slices.Contains(f.ListNodeIDs(members...), route.LeaderNodeId) {
		members = f.ListSite(2)
	}
	var isolated []int
	for _, nodeIndex := range members {
		if slices.Contains(route.NodeIds, f.ListNodeIDs(nodeIndex)[0]) {
			isolated = append(isolated, nodeIndex)
		} else {
			gatewayIndex = nodeIndex
		}
	}
	f.putObject("other", nil)
	_, err = f.Node(gatewayIndex).Store.Get(f.t.Context(), f.toAddress("other")) // The gateway measures the distance between sites.
	requireError(f.t, err, nil)
	time.Sleep(time.Second)
	others := slices.DeleteFunc(f.ListNodes(), func(nodeIndex int) bool { return slices.Contains(members, nodeIndex) })
	f.Network.Partition(f.ListNodeIDs(isolated...), f.ListNodeIDs(others...))
	return gatewayIndex
}

// In each case the gateway peeks at an upload with the part "old", and completes it with that part.
func TestCompletionFromAStalePeekCommitsOnlyTheCurrentParts(t *testing.T) {
	const key = "video"
	type upload struct {
		id    string
		parts []object.Part
	}
	putPart := func(f *fixture, uploadID, text string) []object.Part {
		part, err := f.store().PutPart(f.t.Context(), f.toAddress(key), uploadID, 1, newContent([]byte(text)))
		requireError(f.t, err, nil)
		return []object.Part{part}
	}
	complete := func(f *fixture, gatewayIndex int, uploadID string, parts []object.Part) error {
		_, err := f.Node(gatewayIndex).Store.CompleteUpload(f.t.Context(), f.toAddress(key), uploadID, object.Completion{Size: -1, Parts: parts})
		return err
	}
	for name, scenario := range map[string]struct {
		change        func(f *fixture, started upload)
		expectedError error
		// expectedText is empty if the key must be absent.
		expectedText string
	}{
		"replaced":               {func(f *fixture, u upload) { putPart(f, u.id, "new") }, object.ErrInvalidPart, ""},
		"replaced by same bytes": {func(f *fixture, u upload) { putPart(f, u.id, "old") }, nil, "old"},
		"aborted": {func(f *fixture, u upload) {
			requireError(f.t, f.store().AbortUpload(f.t.Context(), f.toAddress(key), u.id), nil)
		}, object.ErrNoSuchUpload, ""},
		"completed with another part": {func(f *fixture, u upload) {
			requireError(f.t, complete(f, 0, u.id, putPart(f, u.id, "new")), nil)
		}, object.ErrNoSuchUpload, "new"},
		"completed and deleted": {func(f *fixture, u upload) {
			requireError(f.t, complete(f, 0, u.id, u.parts), nil)
			f.deleteObject(key)
		}, object.ErrNoSuchUpload, ""},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, f *fixture) {
				uploadID, err := f.store().CreateUpload(t.Context(), f.toAddress(key), object.Upload{})
				requireError(t, err, nil)
				parts := putPart(f, uploadID, "old")
				gatewayIndex := f.isolateReplicasOfASite()
				scenario.change(f, upload{uploadID, parts})

				client := f.Node(gatewayIndex).Index
				encodedID, _ := hex.DecodeString(uploadID)
				_, peeked := client.PeekUpload(t.Context(), index.Key{BucketID: f.BucketID, Name: key}, encodedID, 1)
				if !client.IsPeekUseful() || len(peeked) != 1 || object.FormatETag(peeked[0].Etag, 0) != parts[0].ETag {
					t.Fatalf("the peek returned parts %v, expected the first version of the part", peeked)
				}
				requireError(t, complete(f, gatewayIndex, uploadID, parts), scenario.expectedError)
				if scenario.expectedText == "" {
					f.requireAbsent(key)
				} else {
					f.requireContent(0, key, []byte(scenario.expectedText))
				}
			})
		})
	}
}

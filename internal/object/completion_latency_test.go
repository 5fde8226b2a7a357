package object_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
)

type plainBody struct{ io.Reader }

func (plainBody) Finish() (checksum.Value, error) { return checksum.Value{}, nil }

// A completion reads the parts and commits. Its read of control, whose leader can be in another site, overlaps that of the parts.
func TestCompletionTakesFewRoundTrips(t *testing.T) {
	const siteRTT, body = 70 * time.Millisecond, "part"
	for partAge, limit := range map[time.Duration]time.Duration{0: siteRTT * 7 / 2, 3 * time.Second: siteRTT * 7 / 2} {
		t.Run(fmt.Sprint(partAge), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := testcluster.New(t, testcluster.Options{Seed: 1, SiteRTT: siteRTT, Log: io.Discard})
				for nodeIndex := range 3 { // One in each site.
					store := cluster.Node(nodeIndex).Store
					var latencies []time.Duration
					// The first upload measures the distance to the index, and any can wait for a connection or a new map.
					for i := 0; i < 10 && (i == 0 || latencies[i-1] > limit); i++ {
						address := object.Address{BucketID: cluster.BucketID, Key: fmt.Sprint(nodeIndex, "-", i)}
						uploadID, err := store.CreateUpload(t.Context(), address, object.Upload{})
						if err != nil {
							t.Fatal(err)
						}
						part, err := store.PutPart(t.Context(), address, uploadID, 1, object.Content{Body: plainBody{strings.NewReader(body)}, Size: int64(len(body))})
						if err != nil {
							t.Fatal(err)
						}
						time.Sleep(partAge)
						startTime := time.Now()
						_, err = store.CompleteUpload(t.Context(), address, uploadID, object.Completion{Size: -1, Parts: []object.Part{part}})
						if err != nil {
							t.Fatal(err)
						}
						latencies = append(latencies, time.Since(startTime))
					}
					if slices.Min(latencies) > limit {
						t.Errorf("the completions of node %d took %v, expected at most %v", nodeIndex, latencies, limit)
					}
				}
			})
		})
	}
}

// The replicas of the third site learn of a commit last, so the completion peeks at the part's previous version.
func TestCompletionRightAfterAReplacementInAnotherSiteUsesTheNewPart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.New(t, testcluster.Options{Seed: 1, SiteRTT: 70 * time.Millisecond, Log: io.Discard})
		for i := range 18 {
			writer, completer := cluster.Node(i%3).Store, cluster.Node(i/3%3).Store
			address := object.Address{BucketID: cluster.BucketID, Key: fmt.Sprint(i)}
			uploadID, err := writer.CreateUpload(t.Context(), address, object.Upload{})
			if err != nil {
				t.Fatal(err)
			}
			var parts []object.Part
			for _, body := range []string{"old", "newer"} {
				time.Sleep(300 * time.Millisecond)
				part, err := writer.PutPart(t.Context(), address, uploadID, 1, object.Content{Body: plainBody{strings.NewReader(body)}, Size: int64(len(body))})
				if err != nil {
					t.Fatal(err)
				}
				parts = append(parts, part)
			}
			if i >= 9 {
				if _, err := completer.CompleteUpload(t.Context(), address, uploadID, object.Completion{Size: -1, Parts: parts[:1]}); !errors.Is(err, object.ErrInvalidPart) {
					t.Fatalf("completion %d with the replaced part returned %v, expected %v", i, err, object.ErrInvalidPart)
				}
			}
			if info, err := completer.CompleteUpload(t.Context(), address, uploadID, object.Completion{Size: -1, Parts: parts[1:]}); err != nil || info.Size != 5 {
				t.Fatalf("completion %d returned size %d and error %v, expected size 5", i, info.Size, err)
			}
		}
	})
}

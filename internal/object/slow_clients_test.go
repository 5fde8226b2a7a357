package object_test

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
)

// slowClient uploads or verifies content, and pauses for a second after each burstBytes.
type slowClient struct {
	content            []byte
	offset, burstBytes int
}

func (c *slowClient) advanceOffset(byteCount int) {
	time.Sleep(time.Duration((c.offset+byteCount)/c.burstBytes-c.offset/c.burstBytes) * time.Second)
	c.offset += byteCount
}

func (c *slowClient) Read(output []byte) (int, error) {
	if c.offset == len(c.content) {
		return 0, io.EOF
	}
	byteCount := copy(output, c.content[c.offset:])
	c.advanceOffset(byteCount)
	return byteCount, nil
}

// Write compares after the pause, to detect a buffer that was reused during the call.
func (c *slowClient) Write(data []byte) (int, error) {
	c.advanceOffset(len(data))
	if !bytes.HasSuffix(c.content[:c.offset], data) {
		return 0, fmt.Errorf("wrong bytes before offset %d", c.offset)
	}
	return len(data), nil
}

func (c *slowClient) Finish() (checksum.Value, error) { return checksum.Value{}, nil }

// transferSlowly uploads and downloads the content of client, and returns the number of its records.
func transferSlowly(ctx context.Context, store *object.Store, address object.Address, client slowClient, declaredSize int) (int, error) {
	uploader := client
	_, err := store.Put(ctx, address, object.Content{Body: &uploader, Size: int64(declaredSize)}, object.Metadata{}, object.Conditions{})
	if err != nil {
		return 0, err
	}
	stored, err := store.Get(ctx, address)
	if err != nil {
		return 0, err
	}
	err = store.WriteRange(ctx, &client, stored, 0, stored.Size)
	if expected := fmt.Sprintf("%x", md5.Sum(client.content)); err == nil && (stored.ETag != expected || client.offset != len(client.content)) {
		err = fmt.Errorf("%d bytes with ETag %s, expected %d with %s", client.offset, stored.ETag, len(client.content), expected)
	}
	return stored.CountRecords(), err
}

// The slow transfers total several times the memory that the gateway has for them.
func TestSlowClientsCostOnlyThemselves(t *testing.T) {
	const phoneCount, photoSize, videoSize = 100, 500_000, 16 << 20
	content := make([]byte, videoSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.New(t, testcluster.Options{Seed: 1, Log: io.Discard})
		store := cluster.Node(0).Store
		var transfers sync.WaitGroup
		defer transfers.Wait()
		for index := range phoneCount {
			transfers.Go(func() {
				address := object.Address{BucketID: cluster.BucketID, Key: fmt.Sprint("phone", index)}
				client := slowClient{content: content[index:][:photoSize], burstBytes: 50_000 + 500*index}
				declaredSize := []int{photoSize, -1}[index%2] // A form declares no size.
				if recordCount, err := transferSlowly(t.Context(), store, address, client, declaredSize); err != nil || recordCount < 2 {
					t.Errorf("phone %d: %d records and error %v, expected several records", index, recordCount, err)
				}
			})
			time.Sleep(5 * time.Millisecond)
		}
		transfers.Go(func() {
			address := object.Address{BucketID: cluster.BucketID, Key: "video"}
			recordCount, err := transferSlowly(t.Context(), store, address, slowClient{content: content, burstBytes: 1_500_000}, videoSize)
			if err != nil || recordCount != 5 { // The tags of encryption need the fifth.
				t.Errorf("video: %d records and error %v, expected 5 merged records", recordCount, err)
			}
		})
		client := cluster.NewS3Client(0)
		for seed := range uint64(8) {
			time.Sleep(2 * time.Second)
			startTime := time.Now()
			written := client.Put("photo", seed, 300_000)
			read := client.Get("photo")
			if written.Outcome != history.OK || read.Outcome != history.OK || time.Since(startTime) > 250*time.Millisecond {
				t.Errorf("fast client after %s: PUT error %v, GET error %v", time.Since(startTime), written.Err, read.Err)
			}
		}
	})
}

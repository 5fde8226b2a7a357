package capacity_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/knownissue"
)

// memoryLimit is that of each node.
const memoryLimit = int64(config.MinMemoryLimit)

// measureLiveBytes returns the live heap of the process, and so of all nodes. A test that calls it must not be parallel.
func measureLiveBytes() int64 {
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// createLargeUpload stores 2 MB of part rows, as 10,000 parts with several locators each have. A long checksum
// stands for the locators, because it is cheaper to decode.
func (c client) createLargeUpload(key string) (uploadID string) {
	gateway, ctx := c.Node(0), c.t.Context()
	uploadID, err := gateway.Store.CreateUpload(ctx, object.Address{BucketID: c.BucketID, Key: key}, object.Upload{})
	requireNoError(c.t, err)
	decodedID, err := hex.DecodeString(uploadID)
	requireNoError(c.t, err)
	const partCount, concurrency = 2000, 100
	for first := 1; first <= partCount; first += concurrency {
		var parts sync.WaitGroup
		for number := first; number < first+concurrency; number++ {
			part := &indexpb.Part{Number: uint32(number), VersionId: 1 << 60, Size: object.MinPartSize, Etag: make([]byte, 16), Checksum: make([]byte, 1000)}
			parts.Go(func() {
				if _, err := gateway.Index.PutPart(ctx, index.Key{BucketID: c.BucketID, Name: key}, gateway.Control.Map().Header.Epoch, decodedID, part); err != nil {
					c.t.Error(err)
				}
			})
		}
		parts.Wait()
	}
	return uploadID
}

// The list omits most stored parts, so the completion reads them in several pages.
func TestCompletionFindsListedPartsAmongOmittedOnes(t *testing.T) {
	t.Parallel()
	runWithCluster(t, testcluster.Options{}, func(t *testing.T, c client) {
		store, address := c.Node(0).Store, object.Address{BucketID: c.BucketID, Key: "video"}
		uploadID := c.createLargeUpload(address.Key)
		complete := func(numbers ...int) (object.Info, error) {
			completion := object.Completion{Size: -1}
			for _, number := range numbers {
				completion.Parts = append(completion.Parts, object.Part{Number: number, ETag: object.FormatETag(make([]byte, 16), 0)})
			}
			return store.CompleteUpload(t.Context(), address, uploadID, completion)
		}
		if _, err := complete(2, 2000, 2001); !errors.Is(err, object.ErrInvalidPart) {
			t.Errorf("a completion with the absent part 2001 returned %v, expected %v", err, object.ErrInvalidPart)
		}
		numbers := []int{2, 256, 257, 512, 513, 1500, 2000}
		if info, err := complete(numbers...); err != nil || info.Size != int64(len(numbers))*object.MinPartSize {
			t.Errorf("the completion of parts %v returned size %d and error %v", numbers, info.Size, err)
		}
	})
}

// The stores' answers with the parts wait for the links of three gateways.
// The nodes share one heap here, so the test bounds their sum by the limit of one.
func TestCompletionsStayWithinTheMemoryLimit(t *testing.T) {
	const completionCount = 120
	runWithCluster(t, testcluster.Options{NodesPerSite: 4}, func(t *testing.T, c client) {
		target := bucketName + "/video?uploadId=" + c.createLargeUpload("video")
		const body = `<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"ffffffffffffffffffffffffffffffff"</ETag></Part></CompleteMultipartUpload>`
		if received := c.send("POST", target, body); !strings.Contains(received.body, "InvalidPart") {
			t.Fatalf("a completion with a wrong ETag: %+v, expected InvalidPart", received)
		}
		gatewayIndexes := c.listGatewaysWithoutReplica()
		c.Network.SetBandwidth(1_000_000, c.ListNodeIDs(gatewayIndexes...)...)
		firstBytes := measureLiveBytes()
		var completions sync.WaitGroup
		t.Cleanup(completions.Wait) // The end of the test cancels them.
		for index := range completionCount {
			completions.Go(func() { c.useGateway(gatewayIndexes[index%len(gatewayIndexes)]).send("POST", target, body) })
		}
		time.Sleep(3 * time.Second)
		growthBytes := measureLiveBytes() - firstBytes
		if growthBytes > memoryLimit {
			t.Errorf("concurrent completions take %d MiB, expected less than one memory_limit of %d MiB", growthBytes>>20, memoryLimit>>20)
		}
	})
}

// A cluster accepts 10,000 inventories and more, whose goroutines then take a gateway beyond its memory limit.
// That many would take minutes, so the test counts the goroutines of a few.
func TestIdleInventoriesKeepNoGoroutines(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `\d+ idle inventories keep \d+ goroutines`})
	const inventoryCount = 16
	runWithCluster(t, testcluster.Options{}, func(t *testing.T, c client) {
		c.requireSuccess("PUT", "empty", "")
		configureInventories := func(first, end int) {
			for index := first; index < end; index++ {
				c.requireSuccess("PUT", fmt.Sprint("empty?inventory&id=daily", index), fmt.Sprintf(`<InventoryConfiguration>
					<Id>daily%d</Id><IsEnabled>true</IsEnabled><Schedule><Frequency>Daily</Frequency></Schedule>
					<Destination><S3BucketDestination><Bucket>arn:aws:s3:::%s</Bucket><Format>CSV</Format></S3BucketDestination></Destination>
					<IncludedObjectVersions>Current</IncludedObjectVersions></InventoryConfiguration>`, index, bucketName))
			}
			time.Sleep(20 * time.Second) // Their first runs end.
		}
		const warmUpCount = 8 // They make the gateways open their connections and extents.
		configureInventories(0, warmUpCount)
		firstCount := runtime.NumGoroutine()
		configureInventories(warmUpCount, warmUpCount+inventoryCount)
		if addedCount := runtime.NumGoroutine() - firstCount; addedCount >= inventoryCount {
			t.Errorf("%d idle inventories keep %d goroutines, expected fewer than one each", inventoryCount, addedCount)
		}
	})
}

// The manual promises a large XML body a wait of up to 5 s. The unsigned requests end 1 s after it begins.
func TestXMLBodyWaitsForMemoryThatUnsignedRequestsHold(t *testing.T) {
	t.Parallel()
	const unsignedCount, unsignedBytes = 400, 64 << 10
	runWithCluster(t, testcluster.Options{}, func(t *testing.T, c client) {
		body := "<Delete><Object><Key>key</Key></Object>" + strings.Repeat(" ", 1<<20) + "</Delete>"
		c.requireSuccess("POST", bucketName+"?delete", body)
		var unsignedRequests sync.WaitGroup
		defer unsignedRequests.Wait()
		for range unsignedCount {
			connection, err := c.Dial(t.Context(), "tcp", c.Config.Nodes[0].S3Address)
			requireNoError(t, err)
			unsignedRequests.Go(func() {
				defer connection.Close()
				// The gateway may refuse the request, so an error is no failure.
				_, _ = fmt.Fprintf(connection, "POST / HTTP/1.1\r\nHost: gateway\r\nContent-Length: %d\r\n\r\n%s", unsignedBytes, strings.Repeat("a", unsignedBytes-1))
				time.Sleep(2 * time.Second)
				_, _ = io.WriteString(connection, "a")
			})
		}
		time.Sleep(time.Second)
		startTime := time.Now()
		received := c.send("POST", bucketName+"?delete", body)
		if received.status != http.StatusOK {
			t.Errorf("DeleteObjects got status %d after %v, while unsigned requests held the memory for 1 s: %s", received.status, time.Since(startTime), received.body)
		}
	})
}

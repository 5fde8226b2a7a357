package capacity_test

import (
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/node"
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

// stallingListener accepts connections whose writes block while stall is set, like those to a client that reads nothing.
// The simulated network would accept a whole response.
type stallingListener struct {
	net.Listener
	stall *atomic.Pointer[chan struct{}]
}

func (l stallingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return stallingConnection{connection, l.stall}, err
}

type stallingConnection struct {
	net.Conn
	stall *atomic.Pointer[chan struct{}]
}

func (c stallingConnection) Write(data []byte) (int, error) {
	if resumed := c.stall.Load(); resumed != nil {
		<-*resumed
	}
	return c.Conn.Write(data)
}

func TestUnreadFeedResponsesStayWithinTheMemoryLimit(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `unread pages of the feed take \d+ MiB`})
	const readerCount = 120
	var stall atomic.Pointer[chan struct{}]
	var s3Address string
	options := testcluster.Options{
		ModifyConfig: func(file *config.Cluster) { s3Address = file.Nodes[0].S3Address },
		ModifyEnvironment: func(_ int, environment *node.Environment) {
			listen := environment.Listen
			environment.Listen = func(address string) (net.Listener, error) {
				listener, err := listen(address)
				if err == nil && address == s3Address {
					listener = stallingListener{listener, &stall}
				}
				return listener, err
			}
		},
	}
	runWithCluster(t, options, func(t *testing.T, c client) {
		c.requireSuccess("PUT", bucketName+"?feed", "")
		c.requireSuccesses("PUT", generateLongTargets(1, 1000))
		time.Sleep(10 * time.Second)
		const target = bucketName + "?feed&cursor=oldest"
		c.requireSuccess("GET", target, "")
		firstBytes, resumed := measureLiveBytes(), make(chan struct{})
		stall.Store(&resumed)
		var readers sync.WaitGroup
		for range readerCount {
			readers.Go(func() { c.send("GET", target, "") })
			time.Sleep(20 * time.Millisecond)
		}
		time.Sleep(time.Second)
		growthBytes := measureLiveBytes() - firstBytes
		close(resumed)
		readers.Wait()
		if growthBytes > memoryLimit {
			t.Errorf("unread pages of the feed take %d MiB, expected less than the gateway's memory_limit of %d MiB", growthBytes>>20, memoryLimit>>20)
		}
	})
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

// A store reads all parts for each attempt of a completion, and its answers wait for the links of three gateways.
// The nodes share one heap here, so the test bounds their sum by the limit of one.
func TestCompletionsStayWithinTheMemoryLimit(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `concurrent completions take \d+ MiB`})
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
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `DeleteObjects got status 503 after \S+, while unsigned requests`})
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

package capacity_test

import (
	"bufio"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

const oldestFeedPage = bucketName + "?feed&cursor=oldest"

// stallingListener accepts connections whose writes block while stall is set, like those to a client that reads nothing.
// The simulated network would accept a whole response.
type stallingListener struct {
	net.Listener
	stall *writeStall
}

type writeStall struct {
	resumed atomic.Pointer[chan struct{}]
	// exemptsNewConnections keeps the connections that are accepted meanwhile from ever blocking.
	exemptsNewConnections atomic.Bool
}

func (l stallingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if l.stall.exemptsNewConnections.Load() {
		return connection, err
	}
	return stallingConnection{connection, l.stall}, err
}

type stallingConnection struct {
	net.Conn
	stall *writeStall
}

func (c stallingConnection) Write(data []byte) (int, error) {
	if resumed := c.stall.resumed.Load(); resumed != nil {
		<-*resumed
	}
	return c.Conn.Write(data)
}

// runWithFullFeedPage runs test on a feed with 1,000 events of long keys.
func runWithFullFeedPage(t *testing.T, test func(*testing.T, client, *writeStall)) {
	var stall writeStall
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
		c.requireSuccess("GET", oldestFeedPage, "")
		test(t, c, &stall)
	})
}

// startStalledReaders requests readerCount pages of the feed, whose responses remain unsent until resume is called.
func (c client) startStalledReaders(stall *writeStall, readerCount int) (resume func()) {
	resumed := make(chan struct{})
	stall.resumed.Store(&resumed)
	var readers sync.WaitGroup
	for range readerCount {
		readers.Go(func() { c.send("GET", oldestFeedPage, "") })
		time.Sleep(20 * time.Millisecond)
	}
	time.Sleep(time.Second)
	return func() {
		close(resumed)
		readers.Wait()
	}
}

func TestUnreadFeedResponsesStayWithinTheMemoryLimit(t *testing.T) {
	runWithFullFeedPage(t, func(t *testing.T, c client, stall *writeStall) {
		firstBytes := measureLiveBytes()
		defer c.startStalledReaders(stall, 120)()
		if growthBytes := measureLiveBytes() - firstBytes; growthBytes > memoryLimit {
			t.Errorf("unread pages of the feed take %d MiB, expected less than the gateway's memory_limit of %d MiB", growthBytes>>20, memoryLimit>>20)
		}
	})
}

type feedMessage struct {
	Records []struct {
		S3 struct{ Object struct{ Key string } }
	}
	Cursor string
}

// decodeFeedMessage appends the key of each event to keys.
func decodeFeedMessage(t *testing.T, encoded []byte, keys *[]string) (message feedMessage) {
	requireNoError(t, json.Unmarshal(encoded, &message))
	for _, record := range message.Records {
		*keys = append(*keys, record.S3.Object.Key)
	}
	return message
}

func TestShortenedFeedResponsesOmitNoEvent(t *testing.T) {
	t.Parallel()
	runWithFullFeedPage(t, func(t *testing.T, c client, stall *writeStall) {
		var expected, paged, streamed []string
		end := decodeFeedMessage(t, []byte(c.requireSuccess("GET", oldestFeedPage, "").body), &expected).Cursor
		defer c.startStalledReaders(stall, 20)()
		stall.exemptsNewConnections.Store(true)
		c.transport.CloseIdleConnections()
		readKeys := func(cursor string, count int, keys *[]string) (pageCount int) {
			for ; len(*keys) < count; pageCount++ {
				cursor = decodeFeedMessage(t, []byte(c.requireSuccess("GET", bucketName+"?feed&wait=1&cursor="+cursor, "").body), keys).Cursor
			}
			return pageCount
		}
		if pageCount := readKeys("oldest", len(expected), &paged); pageCount < 10 || !slices.Equal(paged, expected) {
			t.Errorf("%d pages have %d events, expected at least 10 pages with the %d events in their order", pageCount, len(paged), len(expected))
		}

		request, err := http.NewRequestWithContext(t.Context(), "GET", c.formatURL(bucketName+"?events=s3:ObjectCreated:*"), nil)
		requireNoError(t, err)
		requireNoError(t, c.signer.Sign(request, fmt.Sprintf("%x", sha256.Sum256(nil)), time.Now()))
		stream, err := c.transport.RoundTrip(request)
		requireNoError(t, err)
		defer stream.Body.Close()
		defer time.AfterFunc(10*time.Second, func() { stream.Body.Close() }).Stop()
		const laterCount = 100
		c.requireSuccesses("PUT", generateLongTargets(2, laterCount))
		expected = nil
		readKeys(end, laterCount, &expected)
		// A line that was not shortened exceeds the buffer of the scanner.
		for lines := bufio.NewScanner(stream.Body); len(streamed) < laterCount && lines.Scan(); {
			decodeFeedMessage(t, lines.Bytes(), &streamed)
		}
		if !slices.Equal(streamed, expected) {
			t.Errorf("the stream has %d events in short lines, expected the %d of the feed in their order", len(streamed), len(expected))
		}
	})
}

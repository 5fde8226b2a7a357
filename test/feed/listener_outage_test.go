package feed_test

import (
	"bufio"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/testcluster"
)

func TestListenerOutlastsTheIsolationOfItsGateway(t *testing.T) {
	runWithCluster(t, testcluster.Options{}, func(t *testing.T, f *fixture) {
		stream, err := f.http.Do(f.buildRequest(t.Context(), "GET", bucketName+"?events=s3:ObjectCreated:*", ""))
		requireNoError(t, err)
		defer stream.Body.Close()
		for site := range 3 {
			f.Network.Partition(f.ListNodeIDs(f.ListSite(site)...), f.ListNodeIDs(f.ListSite((site+1)%3)...))
		}
		time.Sleep(30 * time.Second)
		f.Network.Heal()
		time.Sleep(10 * time.Second)
		f.putKeys("later")
		for lines := bufio.NewScanner(stream.Body); !strings.Contains(lines.Text(), "later"); {
			if !lines.Scan() {
				t.Fatalf("the stream ended before the event: %v", lines.Err())
			}
		}
	})
}

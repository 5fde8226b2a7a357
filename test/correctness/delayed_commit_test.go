package correctness

import (
	"net/http"
	"regexp"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/testcluster"
)

func TestCompletionAcceptsAPartThatIsSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isDelayed atomic.Bool
		f := newDelayingFixture(t, &isDelayed, 50*time.Millisecond)
		for delay := time.Duration(0); delay < 150*time.Millisecond; delay += 10 * time.Millisecond {
			upload := "key?uploadId=" + regexp.MustCompile(`<UploadId>(\w+)`).FindStringSubmatch(f.requireSuccess(http.MethodPost, "key?uploads", "").body)[1]
			etag := f.requireSuccess(http.MethodPut, upload+"&partNumber=1", "part").header.Get("ETag")
			isDelayed.Store(true)
			repeated := f.startRequest(0, http.MethodPut, upload+"&partNumber=1", "part")
			time.Sleep(delay)
			f.requireSuccess(http.MethodPost, upload, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+etag+"</ETag></Part></CompleteMultipartUpload>")
			<-repeated
			f.requireContents("key", "part")
		}
	})
}

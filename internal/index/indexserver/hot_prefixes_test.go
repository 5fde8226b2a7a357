package indexserver

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/index/indexkey"
)

func TestHotPrefixesDivideTheLoadByBucket(t *testing.T) {
	var written, read recentKeys
	for _, name := range []string{"2027/01/08/a", "2027/01/08/m", "2027/01/08/z", "2027/01/08/0", "2019/a", "2019/b"} {
		written.sampleKey(indexkey.Encode(1, name), 0)
	}
	written.sampleKey(indexkey.Encode(2, "counter"), 0)
	read.sampleKey(indexkey.Encode(2, "counter"), 0)
	read.sampleKey(nil, 0) // a scan from the start of the index
	var actual []string
	for _, hot := range findHotPrefixes(append(written.divideLoad(700, 0), read.divideLoad(0, 20)...)) {
		actual = append(actual, fmt.Sprintf("%d/%s %v %v", indexkey.BucketID(hot.Prefix), indexkey.Name(hot.Prefix), hot.WritesPerSecond, hot.ReadsPerSecond))
	}
	if expected := []string{"1/2027/01/08/ 400 0", "1/2019/ 200 0", "2/counter 100 10"}; !slices.Equal(actual, expected) {
		t.Errorf("the hot prefixes are %q, expected %q", actual, expected)
	}
}

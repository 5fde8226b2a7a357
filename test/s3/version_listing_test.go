package s3_test

import (
	"net/http"
	"slices"
	"testing"
	"time"
)

func TestListedTimesFollowTheOrderOfVersions(t *testing.T) {
	t.Parallel()
	c := newVersionedBucket(t)
	for _, written := range runConcurrently(12, func(int) response { return c.send("PUT", "key", "", nil) }) {
		written.expectStatus(200)
	}
	var page struct {
		Times []time.Time `xml:"Version>LastModified"`
	}
	c.send("GET", "", "versions", nil).expectStatus(200).decode(&page)
	modified, err := http.ParseTime(c.get("key").header.Get("Last-Modified"))
	if err != nil || !page.Times[0].Equal(modified) || !slices.IsSortedFunc(page.Times, func(a, b time.Time) int { return b.Compare(a) }) {
		t.Errorf("the listed times are %v, expected them to descend from %v (error %v)", page.Times, modified, err)
	}
}

package s3_test

import (
	"net/http"
	"slices"
	"testing"
	"time"
)

func TestListedTimesFollowTheOrderOfVersions(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.enableVersioning()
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
	})
}

func TestListingFromADeletedVersionIDRepeatsNothing(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.enableVersioning()
		older := c.send("PUT", "a/", "", nil).expectStatus(200).getVersionID()
		newer := c.send("PUT", "a/", "", nil).expectStatus(200).getVersionID()
		c.putKeys("b")
		query := "versions&key-marker=a/&version-id-marker=" + older
		c.send("DELETE", "a/", "versionId="+older, nil).expectStatus(204)
		c.send("GET", "", query, nil).expectError(400, "InvalidArgument")
		expectEqual(t, c.list(query+"&delimiter=/").VersionKeys, "b")
		c.send("DELETE", "a/", "versionId="+newer, nil).expectStatus(204)
		expectEqual(t, c.list(query).VersionKeys, "b")
		c.send("GET", "", "versions&version-id-marker=null", nil).expectError(400, "InvalidArgument")
	})
}

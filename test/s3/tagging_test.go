package s3_test

import "testing"

func TestTaggingReturnsTheIDOfTheCurrentVersion(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c = c.pinToOneGateway()
		expectVersionID := func(expected string) {
			t.Helper()
			c.send("PUT", "key", "tagging", []byte("<Tagging><TagSet/></Tagging>")).expectStatus(200).expectHeader("x-amz-version-id", expected)
			c.send("DELETE", "key", "tagging", nil).expectStatus(204).expectHeader("x-amz-version-id", expected)
		}
		c.put("key", "unversioned")
		expectVersionID("")
		c.send("PUT", "", "versioning", []byte("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")).expectStatus(200)
		expectVersionID("null")
		expectVersionID(c.send("PUT", "key", "", []byte("versioned")).expectStatus(200).header.Get("x-amz-version-id"))
	})
}

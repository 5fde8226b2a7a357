package s3_test

import "testing"

func TestNotModifiedHasTheCachingHeadersOfTheFullResponse(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		etag := c.put("key", "content", "Cache-Control", "public, max-age=31536000", "Expires", futureDate)
		plainETag := c.put("plain", "content")
		expectSameHeaders := func(method, key, query, etag string, headers ...string) {
			t.Helper()
			full := c.send(method, key, query, nil, headers...).expectStatus(200)
			revalidated := c.send(method, key, query, nil, append(headers, "If-None-Match", etag)...).expectStatus(304)
			for _, name := range []string{"Cache-Control", "Expires", "Vary"} {
				revalidated.expectHeader(name, full.header.Get(name))
			}
		}
		for _, method := range []string{"GET", "HEAD"} {
			for _, query := range []string{"", "response-cache-control=no-store", "response-expires=0"} {
				expectSameHeaders(method, "key", query, etag)
				expectSameHeaders(method, "plain", query, plainETag)
			}
		}
		expectSameHeaders("GET", "key", "attributes", etag, "x-amz-object-attributes", "ETag")
	})
}

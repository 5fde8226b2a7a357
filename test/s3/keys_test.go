package s3_test

import (
	"net/url"
	"strings"
	"testing"
)

func (c client) expectKeysAreDistinctObjects(keysInByteOrder ...string) {
	c.t.Helper()
	for index := range keysInByteOrder {
		c.putKeys(keysInByteOrder[len(keysInByteOrder)-1-index])
	}
	for _, key := range keysInByteOrder {
		c.expectContent(key, key)
	}
	expectEqual(c.t, c.list("").Keys, keysInByteOrder...)
	expectEqual(c.t, c.list("list-type=2").Keys, keysInByteOrder...)
	expectEqual(c.t, c.list("versions").VersionKeys, keysInByteOrder...)
}

func TestCase01ReservedCharactersAreURLEncodedInListings(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.expectKeysAreDistinctObjects("100%", "a b", "a%2Fb", "a+b")
		expectEqual(t, c.list("list-type=2&encoding-type=url").Keys, "100%25", "a%20b", "a%252Fb", "a%2Bb")
		page := c.list("encoding-type=url&marker=100%25&max-keys=1")
		expectEqual(t, []string{page.Marker, page.NextMarker}, "100%25", "a%20b")
		expectEqual(t, []string{c.list("encoding-type=url&prefix=a%2B").Prefix}, "a%2B")
		page = c.list("list-type=2&encoding-type=url&prefix=a%2B&start-after=a%20&delimiter=b")
		expectEqual(t, append(page.Prefixes, page.Prefix, page.StartAfter), "a%2Bb", "a%2B", "a%20")
	})
}

func TestCase02SlashesAreNotNormalized(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.expectKeysAreDistinctObjects("/a", "a", "a//b", "a/b")
	})
}

func TestCase03DotSegmentsAreOpaque(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		other := c.newBucket()
		c.expectKeysAreDistinctObjects("../"+other.bucket+"/y", "./y", "x/../y")
		c.expectAbsent("y")
		other.expectAbsent("y")
	})
}

func TestCase04KeyAndPrefixWithOneName(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.expectKeysAreDistinctObjects("a", "a/b")
		page := c.list("list-type=2&delimiter=/")
		expectEqual(t, page.Keys, "a")
		expectEqual(t, page.Prefixes, "a/")
	})
}

func TestCase05KeyLengthLimitCountsBytes(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		key := strings.Repeat("é", 512)
		c.expectKeysAreDistinctObjects(key)
		c.send("PUT", key+"x", "", nil).expectError(400, "KeyTooLongError")
	})
}

func TestCase06DirectoryMarkerIsAnOrdinaryKey(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.put("day/", "")
		c.putKeys("day/x")
		expectEqual(t, c.list("list-type=2&prefix=day/&delimiter=/").Keys, "day/", "day/x")
		c.send("DELETE", "day/", "", nil).expectStatus(204)
		expectEqual(t, c.list("list-type=2&prefix=day/").Keys, "day/x")
	})
}

func TestCase07ListingIsInUTF8ByteOrder(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.expectKeysAreDistinctObjects("a.b/x", "a/x", "a0", "e\u0301", "\u00e9", "\uff5e", "\U0001f600")
	})
}

func TestCase08CommonPrefixesArePaginated(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.putKeys("01/a", "01/b", "02", "02/a", "02/b/c", "03/a")
		for query, getCursor := range map[string]func(listing) string{
			"":             func(page listing) string { return "&marker=" + url.QueryEscape(page.NextMarker) },
			"&list-type=2": func(page listing) string { return "&continuation-token=" + page.NextContinuationToken },
			"&versions":    func(page listing) string { return "&key-marker=" + url.QueryEscape(page.NextKeyMarker) },
		} {
			var names []string
			cursor := ""
			for pageIndex := range 4 {
				page := c.list("delimiter=/&max-keys=1" + query + cursor)
				names = append(append(append(names, page.Keys...), page.VersionKeys...), page.Prefixes...)
				if len(names) != pageIndex+1 || page.IsTruncated != (pageIndex < 3) {
					t.Fatalf("query %q, page %d: names %q, truncated %t", query, pageIndex, names, page.IsTruncated)
				}
				cursor = getCursor(page)
			}
			expectEqual(t, names, "01/", "02", "02/", "03/")
		}
	})
}

func TestCase09PrefixDisappearsWithItsLastKey(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.putKeys("a/x", "b/x")
		c.createUpload("a/incomplete").putPart(1, "part")
		c.send("DELETE", "a/x", "", nil).expectStatus(204)
		expectEqual(t, c.list("list-type=2&delimiter=/").Prefixes, "b/")
	})
}

func TestMarkupAndLineBreaksInKeysStayText(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.expectKeysAreDistinctObjects("\r\n\t", "</Key>&amp;]]>\"'", "?acl#x")
		c.expectAbsent("<Code>x</Code>")
		c.send("PUT", "\xff", "", nil).expectError(400, "InvalidURI")
		c.send("PUT", "a\x00", "", nil).expectStatus(400)
	})
}

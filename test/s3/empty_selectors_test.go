package s3_test

import "testing"

func TestEmptyVersionIDSelectsNoVersion(t *testing.T) {
	t.Parallel()
	for _, c := range []client{newBucket(t), newVersionedBucket(t)} {
		c.put("key", "content")
		var result struct {
			Codes []string `xml:"Error>Code"`
		}
		c.send("POST", "", "delete", []byte("<Delete><Object><Key>key</Key><VersionId/></Object></Delete>")).expectStatus(200).decode(&result)
		expectEqual(t, result.Codes, "InvalidArgument")
		c.expectContent("key", "content")
		c.send("PUT", "copy", "", nil, "x-amz-copy-source", c.bucket+"/key?versionId=").expectError(400, "InvalidArgument")
		c.expectAbsent("copy")
	}
}

func TestLifecycleConjunctionNeedsTwoConditions(t *testing.T) {
	t.Parallel()
	c := newBucket(t)
	for _, conditions := range []string{"", "<Prefix/>", "<Prefix>a/</Prefix>"} {
		rule := "<Filter><And>" + conditions + "</And></Filter><Status>Enabled</Status><Expiration><Days>1</Days></Expiration>"
		c.send("PUT", "", "lifecycle", formatLifecycle(rule)).expectError(400, "MalformedXML")
	}
	c.send("GET", "", "lifecycle", nil).expectStatus(404)
}

package s3_test

import (
	"testing"

	"github.com/tristore/tristore/internal/s3/sigv4"
)

func TestRecreatedBucketIsCurrentOnEveryGateway(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		for range c.cluster.Endpoints {
			c.put("key", "old")
		}
		c.createUpload("incomplete").putPart(1, "part")
		c.send("DELETE", "", "", nil).expectError(409, "BucketNotEmpty")
		c.send("DELETE", "key", "", nil).expectStatus(204)
		c.send("DELETE", "", "", nil).expectStatus(204)
		c.send("HEAD", "", "", nil).expectStatus(404)
		c.send("PUT", "key", "", []byte("lost")).expectError(404, "NoSuchBucket")
		c.get("key").expectError(404, "NoSuchBucket")
		c.send("PUT", "", "", nil).expectStatus(200)
		// Another gateway may learn the new ID only after it has read the body, and then answers SlowDown.
		c.pinToOneGateway().put("key", "new")
		for range c.cluster.Endpoints {
			c.expectContent("key", "new")
		}
		expectEqual(t, c.list("uploads").UploadIDs)
	})
}

func TestLocationConstraint(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.bucket += "-located"
		formatBody := func(location string) []byte {
			return []byte("<CreateBucketConfiguration><LocationConstraint>" + location + "</LocationConstraint></CreateBucketConfiguration>")
		}
		c.send("PUT", "", "", formatBody("eu-west-9")).expectError(400, "InvalidLocationConstraint")
		c.send("PUT", "", "", formatBody("aws-global")).expectStatus(200)
	})
}

func TestBucketNames(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		for _, c.bucket = range []string{"ab", "Upper", "under_score", "-abc", "a..b", "a.-b", "192.168.5.4"} {
			c.send("PUT", "", "", nil).expectError(400, "InvalidBucketName")
		}
	})
}

func TestVirtualHostedAddressing(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		sendHosted := func(method, path, content string) response {
			request := c.newRequest(method, "", "", []byte(content))
			request.Host, request.URL.Path = c.bucket+".localhost:"+request.URL.Port(), path
			return c.execute(c.sign(request, sigv4.UnsignedPayload)).expectStatus(200)
		}
		sendHosted("PUT", "/a/b", "content")
		c.expectContent("a/b", "content")
		var page listing
		sendHosted("GET", "/", "").decode(&page)
		expectEqual(t, page.Keys, "a/b")
	})
}

func TestCreateBucketStoresTags(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		c.bucket += "-tagged"
		const team, stage = "<Tag><Key>team</Key><Value>photos</Value></Tag>", "<Tag><Key>stage</Key><Value>test</Value></Tag>"
		createBucket := func(tags string) response {
			return c.send("PUT", "", "", []byte("<CreateBucketConfiguration><Tags>"+tags+"</Tags></CreateBucketConfiguration>"))
		}
		createBucket(team+team).expectError(400, "InvalidTag")
		createBucket(team+"</Tags><Tags>"+stage).expectError(400, "MalformedXML")
		c.send("HEAD", "", "", nil).expectStatus(404)
		createBucket(team + stage).expectStatus(200)
		createBucket(stage + team).expectStatus(200)
		createBucket(team).expectError(409, "BucketAlreadyOwnedByYou")
		c.send("PUT", "", "", nil).expectStatus(200)
		var tagging struct {
			Values []string `xml:"TagSet>Tag>Value"`
		}
		c.send("GET", "", "tagging", nil).expectStatus(200).decode(&tagging)
		expectEqual(t, tagging.Values, "test", "photos")
	})
}

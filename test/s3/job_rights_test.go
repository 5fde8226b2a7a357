package s3_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

func formatInventory(targetBucket, versions string) string {
	return fmt.Sprintf(`<InventoryConfiguration><Id>a</Id><IsEnabled>false</IsEnabled><Schedule><Frequency>Daily</Frequency></Schedule>
		<Destination><S3BucketDestination><Bucket>arn:aws:s3:::%s</Bucket><Format>CSV</Format><Prefix>reports</Prefix></S3BucketDestination></Destination>
		<IncludedObjectVersions>%s</IncludedObjectVersions></InventoryConfiguration>`, targetBucket, versions)
}

func TestConfiguringAJobNeedsTheRightsThatItUses(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		// The destination "absent" gives status 400 once the rights suffice.
		const notification = `<NotificationConfiguration><QueueConfiguration><Queue>absent</Queue><Event>s3:*</Event></QueueConfiguration></NotificationConfiguration>`
		const replication = `<ReplicationConfiguration><Role>absent</Role><Rule><Status>Enabled</Status><Filter><Prefix>a/</Prefix></Filter>
			<Destination><Bucket>arn:aws:s3:::target</Bucket></Destination></Rule></ReplicationConfiguration>`
		const inventoryQuery = "inventory&id=a"
		for _, test := range []struct {
			query, body, deniedAction, deniedResource string
			expectedStatus                            int
		}{
			{"notification", notification, "ListBucket", "", 403},
			{"notification", notification, "GetObject", "/*", 400},
			{"replication", replication, "ListBucket", "", 403},
			{"replication", replication, "GetObject", "/a/secret/*", 403},
			{"replication", replication, "GetObjectVersion", "/*.raw", 403},
			{"replication", replication, "GetObjectTagging", "/*", 403},
			{"replication", replication, "GetObjectVersionTagging", "/a/secret/*", 403},
			{"replication", replication, "ListBucketVersions", "", 403},
			{"replication", replication, "GetObject", "/b/*", 400},
			{inventoryQuery, formatInventory(c.bucket, "Current"), "ListBucket", "", 403},
			{inventoryQuery, formatInventory(c.bucket, "All"), "ListBucketVersions", "", 403},
			{inventoryQuery, formatInventory(c.bucket, "Current"), "PutObject", "/*.json", 403},
			{inventoryQuery, formatInventory(c.bucket, "Current"), "ListBucketVersions", "", 200},
		} {
			principal := c.createKeyWithPolicy("root", statement{"Allow", "s3:*", "*"}, statement{"Deny", "s3:" + test.deniedAction, test.deniedResource})
			if result := principal.send("PUT", "", test.query, []byte(test.body)); result.status != test.expectedStatus {
				t.Errorf("%s without %s on %q: status %d, expected %d: %s", test.query, test.deniedAction, test.deniedResource, result.status, test.expectedStatus, result.body)
			}
		}
	})
}

func TestScopedKeyNeitherStartsNorRemovesAJob(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		scoped := c.createKey("root", adminapi.Scope{Bucket: c.bucket, Read: true, Write: true})
		listening, err := c.cluster.transport.RoundTrip(scoped.presign(scoped.newRequest("GET", "", "events=s3:ObjectCreated:*", nil), time.Now()))
		if err != nil {
			t.Fatal(err)
		}
		listening.Body.Close()
		c.send("GET", "", "feed&cursor=newest", nil).expectError(404, "NoSuchFeed")

		c.send("PUT", "", "inventory&id=a", []byte(formatInventory(c.bucket, "All"))).expectStatus(200)
		scoped.send("DELETE", "", "", nil).expectError(403, "AccessDenied")
		c.send("DELETE", "", "inventory&id=a", nil).expectStatus(204)
		scoped.send("DELETE", "", "", nil).expectStatus(204)
	})
}

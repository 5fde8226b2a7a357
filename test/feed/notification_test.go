package feed_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/notification"
	"github.com/tristore/tristore/internal/testcluster"
	correctness "github.com/tristore/tristore/test/correctness/fixture"
)

const photoFilter = "<FilterRule><Name>Prefix</Name><Value>in/</Value></FilterRule><FilterRule><Name>suffix</Name><Value>.jpg</Value></FilterRule>"

func TestRulesSelectEventsAndSurviveAnEdit(t *testing.T) {
	runWithCluster(t, testcluster.Options{}, func(t *testing.T, f *fixture) {
		photos, deletions := f.startReceiver("photos"), f.startReceiver("deletions")
		f.putRules(bucketName, photos.formatRule("s3:ObjectCreated:*", photoFilter))
		stored := f.requireSuccess("GET", bucketName+"?notification", "").body
		for _, text := range []string{"<Id>notification-1</Id>", ":photos</Queue>", "<Name>prefix</Name><Value>in/</Value>", "<Value>.jpg</Value>"} {
			if !strings.Contains(stored, text) {
				t.Errorf("the configuration %s lacks %s", stored, text)
			}
		}
		f.requireFailure(409, "FeedInUse", "DELETE", bucketName+"?feed", "")
		photos.setStatus(500)
		f.putKeys("in/1.jpg", "in/2.png", "out/3.jpg")
		time.Sleep(2 * time.Second)
		f.putRules(bucketName, deletions.formatRule("s3:ObjectRemoved:Delete", ""), photos.formatRule("s3:ObjectCreated:Put", photoFilter))
		f.requireSuccess("DELETE", bucketName+"/in/1.jpg", "")
		photos.setStatus(200)
		f.waitForDelivery(photos, "ObjectCreated:Put in/1.jpg")
		f.waitForDelivery(deletions, "ObjectRemoved:Delete in/1.jpg")
		f.putRules(bucketName)
		time.Sleep(time.Second)
		f.putKeys("in/4.jpg")
		time.Sleep(5 * time.Second)
		f.waitForDelivery(photos, "ObjectCreated:Put in/1.jpg")
		f.requireSuccess("DELETE", bucketName+"?feed", "")
	})
}

func TestInvalidConfigurationIsRefused(t *testing.T) {
	runWithCluster(t, testcluster.Options{}, func(t *testing.T, f *fixture) {
		r := f.startReceiver("valid")
		for _, added := range []adminapi.Destination{
			{Name: "foreign", Owner: "another", WebhookURL: "http://foreign.test"}, {Name: "copy", S3URL: "http://copy.test", AccessKey: "a", Secret: "s"},
		} {
			_, err := adminapi.AddDestination.Call(t.Context(), f.NewAdminClient(0), added)
			requireNoError(t, err)
		}
		withID := strings.Replace(r.formatRule("s3:*", ""), "<Queue>", "<Id>same</Id><Queue>", 1)
		for rules, text := range map[string]string{
			(&receiver{name: "absent"}).formatRule("s3:*", ""):              "admin destinations add",
			(&receiver{name: "foreign"}).formatRule("s3:*", ""):             "destination does not exist",
			(&receiver{name: "copy"}).formatRule("s3:*", ""):                "cannot receive notifications",
			r.formatRule("s3:ObjectRestore:*", ""):                          "s3:ObjectCreated:Put",
			r.formatRule("s3:*", photoFilter+photoFilter):                   "at most one prefix",
			"<QueueConfiguration><Queue>valid</Queue></QueueConfiguration>": "no Event",
			"<QueueConfiguration><Event>s3:*</Event></QueueConfiguration>":  "no Queue",
			withID + withID: "Several rules",
			strings.Repeat(r.formatRule("s3:*", ""), 101): "the limit is 100",
		} {
			f.requireFailure(400, text, "PUT", bucketName+"?notification", formatConfiguration(rules))
		}
		f.requireFailure(501, "EventBridge", "PUT", bucketName+"?notification", formatConfiguration("<EventBridgeConfiguration/>"))
		f.requireFailure(404, "NoSuchFeed", "GET", bucketName+"?feed&cursor=newest", "")
	})
}

func TestFailingDestinationDelaysOnlyItselfAndIsReported(t *testing.T) {
	runWithCluster(t, testcluster.Options{}, func(t *testing.T, f *fixture) {
		healthy, hung, limited, redirecting := f.startReceiver("healthy"), f.startReceiver("hung"), f.startReceiver("limited"), f.startReceiver("redirecting")
		hung.setResponse(func(request *http.Request, _ notification.Message) int {
			<-request.Context().Done()
			return http.StatusGatewayTimeout
		})
		limited.setStatus(http.StatusRequestEntityTooLarge)
		redirecting.setStatus(http.StatusFound)
		f.putRules(bucketName, healthy.formatRule("s3:*", ""), hung.formatRule("s3:*", ""), limited.formatRule("s3:*", ""), redirecting.formatRule("s3:*", ""))
		time.Sleep(3 * time.Second)
		var expected []string
		for i := range 20 {
			f.putKeys(fmt.Sprint(i))
			expected = append(expected, fmt.Sprint("ObjectCreated:Put ", i))
		}
		time.Sleep(time.Second)
		if actual := describeRecords(healthy.getReceived().Records); !slices.Equal(actual, expected) {
			t.Fatalf("the healthy receiver has %q after a second, expected %q", actual, expected)
		}
		f.WaitUntil(func() error {
			time.Sleep(10 * time.Second)
			status, err := adminapi.GetStatus.Call(t.Context(), f.NewAdminClient(0), adminapi.Empty{})
			requireNoError(t, err)
			if text := fmt.Sprint(status.Findings); !strings.Contains(text, "redirecting") || !strings.Contains(text, "hung") || strings.Contains(text, "healthy") {
				return fmt.Errorf("the findings are %s, expected only the failing destinations", text)
			}
			return nil
		})
		limited.setResponse(func(_ *http.Request, message notification.Message) int {
			return map[bool]int{true: http.StatusOK, false: http.StatusRequestEntityTooLarge}[len(message.Records) <= 2]
		})
		hung.setStatus(http.StatusOK)
		redirecting.setStatus(http.StatusOK)
		for _, r := range []*receiver{hung, limited, redirecting} {
			f.waitForDelivery(r, expected...)
		}
	})
}

func TestListenerGetsNewEventsUntilItsKeyIsRevoked(t *testing.T) {
	runWithCluster(t, testcluster.Options{}, func(t *testing.T, f *fixture) {
		f.requireFailure(400, "event type", "GET", bucketName+"?events=s3:Unknown", "")
		rootSigner := f.signer
		f.requireSuccess("PUT", bucketName+"?feed", "")
		accessKey := f.useScopedKey("in/")
		request := f.buildRequest(t.Context(), "GET", bucketName+"?events=s3:ObjectAccessed:*&events=s3:ObjectCreated:*&ping=10&prefix=in/&suffix=", "")
		f.signer = rootSigner
		stream, err := f.http.Do(request)
		requireNoError(t, err)
		defer stream.Body.Close()
		f.putKeys("out/1", "in/a%20b")
		var received []string
		for lines := bufio.NewScanner(stream.Body); lines.Scan(); {
			var message notification.Message
			requireNoError(t, json.Unmarshal(lines.Bytes(), &message))
			if received = append(received, describeRecords(message.Records)...); !message.IsEmpty() {
				f.revokeKey(accessKey)
			}
		}
		if expected := []string{"s3:ObjectCreated:Put in/a b"}; !slices.Equal(received, expected) {
			t.Errorf("the listener has %q, expected %q", received, expected)
		}
	})
}

func formatFilter(name, value string) string {
	return fmt.Sprintf("<FilterRule><Name>%s</Name><Value>%s</Value></FilterRule>", name, value)
}

func TestAddedRuleAppliesToTheNextChange(t *testing.T) {
	runWithCluster(t, testcluster.Options{}, func(t *testing.T, f *fixture) {
		r := f.startReceiver("albums")
		var rules, expected []string
		for i := range 20 {
			key := fmt.Sprint("album", i, "/photo")
			rules, expected = append(rules, r.formatRule("s3:*", formatFilter("prefix", key))), append(expected, "ObjectCreated:Put "+key)
			f.putRules(bucketName, rules...)
			f.putKeys(key)
			time.Sleep(1300 * time.Millisecond)
		}
		f.waitForDelivery(r, expected...)
	})
}

func TestFiltersMatchLiterallyAndInURLEncoding(t *testing.T) {
	runWithCluster(t, testcluster.Options{}, func(t *testing.T, f *fixture) {
		r := f.startReceiver("photos")
		f.putRules(bucketName,
			r.formatRule("s3:*", formatFilter("prefix", "year%3D2027/")+formatFilter("suffix", "+%C3%A9.jpg")),
			r.formatRule("s3:*", formatFilter("prefix", "c++/")), r.formatRule("s3:*", formatFilter("prefix", "100%/")))
		f.putKeys("year%3D2027/other.jpg", "year%3D2027/a%20%C3%A9.jpg", "c%2B%2B/a", "100%25/a")
		f.waitForDelivery(r, "ObjectCreated:Put year%3D2027/a+%C3%A9.jpg", "ObjectCreated:Put c%2B%2B/a", "ObjectCreated:Put 100%25/a")
	})
}

func TestDeliveryThatFailsFromItsStartHasALag(t *testing.T) {
	runWithCluster(t, testcluster.Options{}, func(t *testing.T, f *fixture) {
		r := f.startReceiver("failing")
		r.setStatus(http.StatusInternalServerError)
		f.requireSuccess("PUT", bucketName+"?feed", "")
		f.putKeys("early")
		f.putRules(bucketName, r.formatRule("s3:*", ""))
		f.putKeys("photo")
		time.Sleep(30 * time.Second)
		status, err := adminapi.GetStatus.Call(t.Context(), f.NewAdminClient(0), adminapi.Empty{})
		requireNoError(t, err)
		job := status.Jobs[slices.IndexFunc(status.Jobs, func(job adminapi.Job) bool { return job.Name == r.name })]
		if job.LagSeconds == nil || *job.LagSeconds < 20 {
			t.Errorf("the job is %+v, expected a lag of at least 20 s", job)
		}
	})
}

func TestOnlyAShorterErasurePeriodCutsTheRetentionAsASideEffect(t *testing.T) {
	runWithCluster(t, testcluster.Options{}, func(t *testing.T, f *fixture) {
		for _, step := range []struct {
			values                           map[string]string
			expectedRetention, expectedError string
		}{
			{values: map[string]string{"quarantine_period": "10d"}, expectedError: "erasure_period to at least 864h"},
			{values: map[string]string{"quarantine_period": "9d", "erasure_period": "27d"}, expectedError: "limit feed_retention"},
			{values: map[string]string{"collection_interval": "6d"}, expectedError: "limit feed_retention"},
			{values: map[string]string{"feed_retention": "20d"}, expectedError: "limit feed_retention"},
			{values: map[string]string{"quarantine_period": "10d", "erasure_period": "36d"}, expectedRetention: "3d"},
			{values: map[string]string{"erasure_period": "32d"}, expectedRetention: "1d"},
			{values: map[string]string{"scrub_period": "7d"}, expectedRetention: "1d"},
			{values: map[string]string{"quarantine_period": "1d"}, expectedRetention: "3d"},
		} {
			settings, err := adminapi.ChangeSettings.Call(t.Context(), f.NewAdminClient(0), adminapi.Settings{Values: step.values})
			if settings.Values["feed_retention"] != step.expectedRetention || !strings.Contains(fmt.Sprint(err), step.expectedError) {
				t.Fatalf("step %+v gave feed_retention %q and the error %v", step, settings.Values["feed_retention"], err)
			}
		}
	})
}

func TestDeliveryContinuesWithoutControlAndReturnsForARuleThatItLacked(t *testing.T) {
	roles, controlRole := correctness.RolesWithoutControl, correctness.ControlRole
	runWithCluster(t, correctness.MakeOptionsWithRoles(roles, roles, roles, controlRole, controlRole, controlRole), func(t *testing.T, f *fixture) {
		r := f.startReceiver("photos")
		f.putRules(bucketName, r.formatRule("s3:*", formatFilter("suffix", ".jpg")))
		f.putKeys("1.jpg")
		f.waitForDelivery(r, "ObjectCreated:Put 1.jpg")
		for _, gatewayIndex := range f.ListNodes()[:9] { // Each allocates its extents.
			f.NewS3Client(gatewayIndex).Put(fmt.Sprint("other", gatewayIndex), 1, 100)
		}
		time.Sleep(2 * time.Second)

		gateways, voters := f.ListNodes()[:9], f.ListNodes()[9:]
		f.Network.Partition(f.ListNodeIDs(gateways...), f.ListNodeIDs(voters...))
		_, err := f.Node(voters[0]).Control.ModifyBucket(t.Context(), f.BucketID, func(bucket *clusterpb.Bucket) { bucket.NotificationRules[0].Suffix = "g" })
		requireNoError(t, err)
		f.putKeys("2.png", "3.jpg")
		time.Sleep(5 * time.Second)
		if actual, expected := describeRecords(r.getReceived().Records), []string{"ObjectCreated:Put 1.jpg", "ObjectCreated:Put 3.jpg"}; !slices.Equal(actual, expected) {
			t.Fatalf("without control, the receiver has %q, expected %q", actual, expected)
		}
		f.Network.Heal()
		f.waitForDelivery(r, "ObjectCreated:Put 1.jpg", "ObjectCreated:Put 3.jpg", "ObjectCreated:Put 2.png")
	})
}

package feed_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/notification"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestKafkaGetsTheEventsOfEachKeyInOrderOnceItsDestinationIsRight(t *testing.T) {
	var network kfake.VirtualNetwork
	runWithCluster(t, testcluster.Options{DialExternal: network.DialContext}, func(t *testing.T, f *fixture) {
		brokers, err := kfake.NewCluster(kfake.ListenFn(func(protocol, address string) (net.Listener, error) { return network.Listen(protocol, address) }),
			kfake.Ports(9091, 9092, 9093), kfake.SeedTopics(4, "uploads"), kfake.EnableSASL(), kfake.Superuser("SCRAM-SHA-256", "user", "password"))
		requireNoError(t, err)
		defer brokers.Close()
		addDestination := func(topic, password string) error {
			kafka := &adminapi.KafkaTopic{Brokers: brokers.ListenAddrs(), Topic: topic, SASLMechanism: "SCRAM-SHA-256", User: "user"}
			_, err := adminapi.AddDestination.Call(t.Context(), f.NewAdminClient(0), adminapi.Destination{Name: "kafka", Kafka: kafka, Secret: password, Replace: true})
			return err
		}
		waitForJobError := func(text string) {
			f.WaitUntil(func() error {
				time.Sleep(time.Second)
				status, err := adminapi.GetStatus.Call(t.Context(), f.NewAdminClient(0), adminapi.Empty{})
				if err == nil && !slices.ContainsFunc(status.Jobs, func(job adminapi.Job) bool { return strings.Contains(job.Error, text) }) {
					err = fmt.Errorf("the jobs are %+v, expected an error with %q", status.Jobs, text)
				}
				return err
			})
		}
		for _, arguments := range [][2]string{{"a topic", "password"}, {"uploads", ""}} {
			if addDestination(arguments[0], arguments[1]) == nil {
				t.Errorf("the topic and password %q were accepted", arguments)
			}
		}
		requireNoError(t, addDestination("uploads", "wrong"))
		f.putRules(bucketName, (&receiver{name: "kafka"}).formatRule("s3:*", ""))
		c := f.startFeed(bucketName)
		const eventCount = 30
		for i := range eventCount {
			f.putKeys(fmt.Sprint(i % 7))
		}
		waitForJobError("Kafka")
		requireNoError(t, addDestination("absent", "password"))
		waitForJobError("UNKNOWN_TOPIC")
		requireNoError(t, addDestination("uploads", "password"))

		client, err := kgo.NewClient(kgo.SeedBrokers(brokers.ListenAddrs()...), kgo.Dialer(network.DialContext), kgo.ConsumeTopics("uploads"),
			kgo.SASL(scram.Auth{User: "user", Pass: "password"}.AsSha256Mechanism()))
		requireNoError(t, err)
		defer client.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var received []notification.Record
		for len(received) < eventCount && ctx.Err() == nil {
			client.PollFetches(ctx).EachRecord(func(record *kgo.Record) {
				var message notification.Message
				requireNoError(t, json.Unmarshal(record.Value, &message))
				if received = append(received, message.Records...); string(record.Key) != bucketName+"/"+message.Records[0].S3.Object.Key {
					t.Errorf("the record %s has the key %s", record.Value, record.Key)
				}
			})
		}
		c.readUntilNow()
		if actual, expected := fmt.Sprint(groupByKey(received)), fmt.Sprint(groupByKey(c.Records)); len(received) != eventCount || actual != expected {
			t.Errorf("Kafka has %s, expected %s", actual, expected)
		}
		f.Kill(f.ListNodes()...) // Their producers close before the brokers do.
	})
}

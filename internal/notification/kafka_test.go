package notification

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/twmb/franz-go/pkg/kfake"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/destination"
)

// dialSilentBroker returns a connection whose peer reads everything and sends nothing.
func dialSilentBroker() net.Conn {
	local, remote := net.Pipe()
	go func() { _, _ = io.Copy(io.Discard, remote) }() // It returns once local is closed.
	return local
}

func sendToKafka(t *testing.T, topic *clusterpb.KafkaTopic, dial destination.DialFunc) error {
	sender := newKafkaSender(destination.Destination{Destination: &clusterpb.Destination{Kafka: topic}}, dial)
	defer sender.close()
	ctx, cancel := context.WithTimeout(t.Context(), sendTimeout)
	defer cancel()
	return sender.send(ctx, Message{Records: []Record{{}}})
}

func TestSilentBrokersHideNoHealthyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var network kfake.VirtualNetwork
		brokers, err := kfake.NewCluster(kfake.ListenFn(network.Listen), kfake.Ports(9092), kfake.SeedTopics(1, "uploads"))
		if err != nil {
			t.Fatal(err)
		}
		defer brokers.Close()
		topic := &clusterpb.KafkaTopic{Topic: "uploads", Brokers: append([]string{"silent:1", "silent:2", "silent:3", "silent:4"}, brokers.ListenAddrs()...)}
		err = sendToKafka(t, topic, func(ctx context.Context, protocol, address string) (net.Conn, error) {
			if strings.HasPrefix(address, "silent") {
				return dialSilentBroker(), nil
			}
			return network.DialContext(ctx, protocol, address)
		})
		if err != nil {
			t.Error(err)
		}
	})
}

func TestTLSHandshakeWithASilentBrokerTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		topic := &clusterpb.KafkaTopic{Topic: "uploads", Brokers: []string{"silent:1"}, UsesTls: true}
		err := sendToKafka(t, topic, func(context.Context, string, string) (net.Conn, error) { return dialSilentBroker(), nil })
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the error is %v, expected a timeout", err)
		}
	})
}

package notification

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/tristore/tristore/internal/destination"
)

const kafkaDialTimeout = 10 * time.Second

// kafkaSender produces a Kafka record for each event, keyed by bucket and key, so that one partition has the events of a key in order.
// It waits for all in-sync replicas.
type kafkaSender struct {
	brokers []string
	options []kgo.Opt
	client  *kgo.Client // Nil before the first message, and after a failure.
}

func newKafkaSender(target destination.Destination, dial destination.DialFunc) *kafkaSender {
	kafka := target.Kafka
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	dialBroker := func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, kafkaDialTimeout)
		defer cancel()
		connection, err := dial(ctx, network, address)
		if err != nil || !kafka.UsesTls {
			return connection, err
		}
		host, _, _ := net.SplitHostPort(address) // dial has parsed address.
		// The client sets no read deadline for a request, in whose first write the handshake would otherwise run.
		encrypted := tls.Client(connection, &tls.Config{ServerName: host})
		if err := encrypted.HandshakeContext(ctx); err != nil {
			connection.Close()
			return nil, err
		}
		return encrypted, nil
	}
	options := []kgo.Opt{
		kgo.DefaultProduceTopic(kafka.Topic), kgo.Dialer(dialBroker), kgo.ClientID("tristore"),
		kgo.ProducerLinger(0), kgo.DisableClientMetrics(),
	}
	switch kafka.SaslMechanism {
	case destination.SASLPlain:
		options = append(options, kgo.SASL(plain.Auth{User: kafka.User, Pass: target.Secret}.AsMechanism()))
	case destination.SASLScramSHA256:
		options = append(options, kgo.SASL(scram.Auth{User: kafka.User, Pass: target.Secret}.AsSha256Mechanism()))
	case destination.SASLScramSHA512:
		options = append(options, kgo.SASL(scram.Auth{User: kafka.User, Pass: target.Secret}.AsSha512Mechanism()))
	}
	return &kafkaSender{brokers: kafka.Brokers, options: options}
}

// connect returns a client whose seed is the first broker that answers. A client with several seeds would try them one at a time,
// and its producer would retry a wrong address or password until its timeout, and report only that.
func (k *kafkaSender) connect(ctx context.Context) (*kgo.Client, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var first atomic.Pointer[kgo.Client]
	var attempts sync.WaitGroup
	failures := make([]error, len(k.brokers))
	for i, broker := range k.brokers {
		attempts.Go(func() {
			client, err := kgo.NewClient(slices.Concat(k.options, []kgo.Opt{kgo.SeedBrokers(broker)})...)
			if err == nil {
				keepOpen := context.AfterFunc(ctx, client.Close) // A ping does not end with its context while it opens a connection.
				if err = client.Ping(ctx); err == nil && keepOpen() {
					if !first.CompareAndSwap(nil, client) {
						client.Close()
					}
					cancel()
				}
			}
			if err != nil {
				failures[i] = fmt.Errorf("broker %s: %w", broker, err)
			}
		})
	}
	attempts.Wait()
	if client := first.Load(); client != nil {
		return client, nil
	}
	return nil, cmp.Or(errors.Join(failures...), ctx.Err())
}

// send closes the client after a failure, so that none of its records can be produced after those of the next attempt.
func (k *kafkaSender) send(ctx context.Context, message Message) error {
	records, err := buildKafkaRecords(message)
	if err == nil && k.client == nil {
		k.client, err = k.connect(ctx)
	}
	if err == nil {
		produced, client := make(chan error, 1), k.client
		go func() { produced <- client.ProduceSync(ctx, records...).FirstErr() }()
		select {
		case err = <-produced:
		case <-ctx.Done(): // The producer cannot cancel a record that it has sent.
			err = ctx.Err()
		}
	}
	if err != nil {
		k.close()
		return fmt.Errorf("produce to Kafka: %w", err)
	}
	return nil
}

func buildKafkaRecords(message Message) (records []*kgo.Record, err error) {
	addRecord := func(key string, part Message) {
		record := &kgo.Record{Key: []byte(key)}
		if records = append(records, record); err == nil {
			record.Value, err = json.Marshal(part)
		}
	}
	for i, record := range message.Records {
		addRecord(record.S3.Bucket.Name+"/"+record.S3.Object.Key, Message{Records: message.Records[i : i+1]})
	}
	if len(message.Gaps) > 0 {
		addRecord(message.Gaps[0].Bucket, Message{Records: []Record{}, Gaps: message.Gaps})
	}
	return records, err
}

func (k *kafkaSender) close() {
	if k.client != nil {
		k.client.Close()
		k.client = nil
	}
}

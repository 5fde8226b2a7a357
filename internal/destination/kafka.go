package destination

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// The SASL mechanisms of a Kafka destination.
const (
	SASLPlain       = "plain"
	SASLScramSHA256 = "scram-sha-256"
	SASLScramSHA512 = "scram-sha-512"
)

var topicPattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,249}$`)

func validateKafka(kafka *clusterpb.KafkaTopic) error {
	if len(kafka.Brokers) == 0 || len(strings.Join(kafka.Brokers, ",")) > MaxFieldBytes || len(kafka.User) > MaxFieldBytes {
		return fmt.Errorf("a Kafka destination needs brokers, and takes at most %d bytes for them and for the user", MaxFieldBytes)
	}
	for _, broker := range kafka.Brokers {
		host, port, _ := net.SplitHostPort(broker) // After an error, both are empty.
		if _, err := strconv.ParseUint(port, 10, 16); err != nil || host == "" || strings.ContainsAny(host, " /@") {
			return errors.New("a Kafka broker is malformed, expected HOST:PORT")
		}
	}
	if !topicPattern.MatchString(kafka.Topic) {
		return fmt.Errorf("topic %.64q does not match %s", kafka.Topic, topicPattern)
	}
	mechanisms := []string{SASLPlain, SASLScramSHA256, SASLScramSHA512}
	if (kafka.User != "" || kafka.SaslMechanism != "") && (kafka.User == "" || !slices.Contains(mechanisms, kafka.SaslMechanism)) {
		return fmt.Errorf("SASL needs a user, and one of the mechanisms %s", strings.Join(mechanisms, ", "))
	}
	return nil
}

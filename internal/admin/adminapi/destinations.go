package adminapi

import "net/http"

// The endpoints of destinations.
var (
	ListDestinations  = Endpoint[Empty, DestinationList]{http.MethodGet, "destinations", notAudited}
	AddDestination    = Endpoint[Destination, Destination]{http.MethodPost, "destinations", audited}
	RemoveDestination = Endpoint[DestinationRequest, Empty]{http.MethodPost, "destinations/remove", audited}
)

// Destination is an endpoint outside the cluster. It has the fields of one kind.
type Destination struct {
	Name string `json:"name"`
	// Owner is the owner of the buckets that may use the destination. The default is that of the requester's key.
	Owner      string `json:"owner"`
	WebhookURL string `json:"webhook_url,omitempty"`
	S3URL      string `json:"s3_url,omitempty"`
	// Region is us-east-1 by default.
	Region    string `json:"region,omitempty"`
	AccessKey string `json:"access_key,omitempty"`
	// DeletionDelaySeconds is the time between a deletion and its replication. The default is a day.
	DeletionDelaySeconds       *float64    `json:"deletion_delay_seconds,omitempty"`
	ReplicatesVersionDeletions bool        `json:"replicates_version_deletions,omitempty"`
	Kafka                      *KafkaTopic `json:"kafka,omitempty"`
	// Secret is the secret key of an S3 endpoint, the password of a Kafka user, or the signing secret of a webhook. If the request for a webhook has
	// none, the response has a generated one. No other response has a secret.
	Secret string `json:"secret,omitempty"`
	// Replace, in a request, allows a destination with that name to exist.
	Replace bool `json:"replace,omitempty"`
}

// KafkaTopic is the endpoint of a Kafka destination.
type KafkaTopic struct {
	Brokers []string `json:"brokers"`
	Topic   string   `json:"topic"`
	UsesTLS bool     `json:"tls,omitempty"`
	// SASLMechanism is plain, scram-sha-256 or scram-sha-512, if User is set.
	SASLMechanism string `json:"sasl_mechanism,omitempty"`
	User          string `json:"user,omitempty"`
}

// DestinationList has all destinations, by name.
type DestinationList struct {
	Destinations []Destination `json:"destinations"`
}

// DestinationRequest names a destination.
type DestinationRequest struct {
	Name string `json:"name"`
}

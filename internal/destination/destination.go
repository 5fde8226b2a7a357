// Package destination defines the endpoints outside the cluster to which buckets send events and copies.
//
// A destination is a row of the access keys that cannot sign. Its secret is therefore encrypted in control's log, in
// its store and in the recovery extents, and reaches only gateways and control nodes.
package destination

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/encryption/keyring"
)

// Kind is the protocol of a destination.
type Kind string

// The kinds.
const (
	KindWebhook Kind = "webhook"
	KindS3      Kind = "s3"
	KindKafka   Kind = "kafka"
)

const (
	// DefaultDeletionDelay is the time between a deletion and its replication.
	DefaultDeletionDelay = 24 * time.Hour
	// MaxDeletionDelay is half the retention of a feed, from which the deletions are read.
	MaxDeletionDelay = 36 * time.Hour
	// MaxFieldBytes limits each text of a destination, because every gateway caches all of them.
	MaxFieldBytes = 2048
)

// ErrNotFound means that the owner has no destination with that name.
var ErrNotFound = errors.New("destination does not exist")

var (
	namePattern   = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)
	regionPattern = regexp.MustCompile(`^[A-Za-z0-9_-]{1,64}$`)
)

// FormatRowID returns the ID of the access key row of the destination name.
func FormatRowID(name string) string { return "destination/" + name }

// ParseARN returns the name of the destination that arn refers to: its last component.
func ParseARN(arn string) string { return arn[strings.LastIndexAny(arn, ":/")+1:] }

// GetKind returns the kind of a valid destination.
func GetKind(destination *clusterpb.Destination) Kind {
	if destination.S3Url != "" {
		return KindS3
	}
	if destination.Kafka != nil {
		return KindKafka
	}
	return KindWebhook
}

// Validate returns an error unless destination has a name and exactly the fields of one kind.
func Validate(destination *clusterpb.Destination) error {
	if !namePattern.MatchString(destination.Name) {
		return fmt.Errorf("name %.64q does not match %s", destination.Name, namePattern)
	}
	hasKinds := []bool{destination.WebhookUrl != "", destination.S3Url != "", destination.Kafka != nil}
	if len(slices.DeleteFunc(hasKinds, func(hasKind bool) bool { return !hasKind })) != 1 {
		return errors.New("expected exactly one of a webhook URL, an S3 URL and the options of Kafka")
	}
	if GetKind(destination) == KindS3 {
		return validateS3(destination)
	}
	if destination.S3AccessKey != "" || destination.S3Region != "" || destination.DeletionDelayMs != 0 || destination.ReplicatesVersionDeletions {
		return errors.New("only an S3 destination takes an access key, a region and the options for deletions")
	}
	if destination.Kafka != nil {
		return validateKafka(destination.Kafka)
	}
	_, err := parseURL(destination.WebhookUrl)
	return err
}

func validateS3(destination *clusterpb.Destination) error {
	endpoint, err := parseURL(destination.S3Url)
	switch delay := cluster.Duration(destination.DeletionDelayMs); {
	case err != nil:
		return err
	case strings.Trim(endpoint.Path, "/") != "" || endpoint.RawQuery != "":
		return errors.New("the S3 URL has a path or a query, expected only a scheme, a host and a port; a replication rule names the bucket")
	case destination.S3AccessKey == "" || len(destination.S3AccessKey) > MaxFieldBytes:
		return fmt.Errorf("an S3 destination needs an access key of at most %d bytes", MaxFieldBytes)
	case !regionPattern.MatchString(destination.S3Region):
		return fmt.Errorf("region %.64q does not match %s", destination.S3Region, regionPattern)
	case delay < 0 || delay > MaxDeletionDelay:
		return fmt.Errorf("the deletion delay is %v, expected 0s to %v", delay, MaxDeletionDelay)
	}
	return nil
}

// parseURL omits text from its errors, because it may contain a password.
func parseURL(text string) (*url.URL, error) {
	parsed, err := url.Parse(text)
	switch {
	case err != nil || len(text) > MaxFieldBytes || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https":
		return nil, fmt.Errorf("the URL is malformed, expected http://HOST or https://HOST and at most %d bytes", MaxFieldBytes)
	case parsed.User != nil:
		return nil, errors.New("the URL has a user name or a password, which would be stored in clear text")
	}
	return parsed, nil
}

// List returns the rows of all destinations, by name.
func List(m *cluster.Map) (rows []*clusterpb.AccessKey) {
	for _, row := range m.AccessKeys {
		if row.Destination != nil && !row.Revoked {
			rows = append(rows, row)
		}
	}
	slices.SortFunc(rows, func(a, b *clusterpb.AccessKey) int { return cmp.Compare(a.Id, b.Id) })
	return rows
}

// Find returns the destination name if it serves the buckets of owner.
func Find(m *cluster.Map, name, owner string) (*clusterpb.Destination, error) {
	row := m.AccessKeys[FormatRowID(name)]
	if row.GetDestination() == nil || row.Revoked || row.Owner != owner {
		return nil, fmt.Errorf("%w: owner %q has none with the name %.64q; an administrator adds it with 'tristore admin destinations add'", ErrNotFound, owner, name)
	}
	return row.Destination, nil
}

// Destination is a destination with its secret.
type Destination struct {
	*clusterpb.Destination
	Owner string
	// Secret is the signing secret of a webhook, the secret key of an S3 endpoint, or the password of a Kafka user.
	Secret string
	// Version changes when the destination is replaced.
	Version uint64
}

// Registry gives a gateway the destinations of its cached map.
type Registry struct {
	Source cluster.Source
	Keys   *keyring.Cache
}

// Open is Find with the secret. It is cheap enough for each request.
func (r *Registry) Open(name, owner string) (Destination, error) {
	m := r.Source.Map()
	found, err := Find(m, name, owner)
	if err != nil {
		return Destination{}, err
	}
	row := m.AccessKeys[FormatRowID(name)]
	secret, err := r.Keys.DecryptSecret(row)
	return Destination{Destination: found, Owner: owner, Secret: secret, Version: row.ModifiedVersion}, err
}

// DialFunc opens a connection to a destination.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// NewHTTPClient returns a client that follows no redirect, because only an administrator chooses the hosts that a
// gateway calls. A nil dial selects the operating system's network.
func NewHTTPClient(dial DialFunc) *http.Client {
	const maxIdleConnections, pingTimeout = 512, 15 * time.Second
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 0, maxIdleConnections
	transport.DisableCompression = true // Otherwise the transport decodes an object that is stored with Content-Encoding: gzip.
	// The transport keeps an HTTP/2 connection after a request on it has timed out, so only a ping ends one that is dead.
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout}
	if dial != nil {
		transport.DialContext, transport.Proxy = dial, nil
	}
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

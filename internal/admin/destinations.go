package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/destination"
	"github.com/tristore/tristore/internal/release"
)

const (
	maxDestinationCount      = 1000
	defaultDestinationRegion = "us-east-1"
)

func (s *Service) listDestinations(ctx context.Context, _ adminapi.Empty) (adminapi.DestinationList, error) {
	if err := s.checkKeysKnown(); err != nil {
		return adminapi.DestinationList{}, err
	}
	m, err := s.Control.RefreshMap(ctx)
	if err != nil {
		return adminapi.DestinationList{}, err
	}
	list := adminapi.DestinationList{Destinations: []adminapi.Destination{}}
	for _, row := range destination.List(m) {
		list.Destinations = append(list.Destinations, describeDestination(row))
	}
	return list, nil
}

func (s *Service) addDestination(ctx context.Context, request adminapi.Destination) (adminapi.Destination, error) {
	if err := s.checkKeysKnown(); err != nil {
		return adminapi.Destination{}, err
	}
	row, err := s.buildDestinationRow(ctx, request)
	if err != nil {
		return adminapi.Destination{}, err
	}
	err = s.changeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		switch exists := m.IsKeyActive(row.Id); {
		case !m.Supports(release.Destinations):
			return nil, fmt.Errorf("%w: destinations need cluster version %d, and the cluster is at %d", errRefused, release.Destinations, m.ClusterVersion())
		case exists && !request.Replace:
			return nil, fmt.Errorf("%w: destination %q exists; --replace changes it", errRefused, request.Name)
		case !exists && (len(destination.List(m)) >= maxDestinationCount || state.CountActiveKeys(m) >= state.MaxActiveKeys):
			return nil, fmt.Errorf("%w: the limits are %d destinations, and %d destinations and access keys together", errRefused, maxDestinationCount, state.MaxActiveKeys)
		}
		row.ModifiedVersion = m.AccessKeys[row.Id].GetModifiedVersion()
		return &clusterpb.MapUpdate{AccessKeys: []*clusterpb.AccessKey{row.CloneVT()}}, nil
	})
	described := describeDestination(row)
	if request.Secret == "" {
		described.Secret = row.Secret
	}
	return described, err
}

// buildDestinationRow validates request, and applies its defaults.
func (s *Service) buildDestinationRow(ctx context.Context, request adminapi.Destination) (*clusterpb.AccessKey, error) {
	added := &clusterpb.Destination{
		Name: request.Name, WebhookUrl: request.WebhookURL, S3Url: request.S3URL, S3Region: request.Region, S3AccessKey: request.AccessKey,
		ReplicatesVersionDeletions: request.ReplicatesVersionDeletions,
	}
	if kafka := request.Kafka; kafka != nil {
		added.Kafka = &clusterpb.KafkaTopic{Topic: kafka.Topic, UsesTls: kafka.UsesTLS, SaslMechanism: strings.ToLower(kafka.SASLMechanism), User: kafka.User}
		for _, broker := range kafka.Brokers {
			added.Kafka.Brokers = append(added.Kafka.Brokers, strings.TrimSpace(broker))
		}
	}
	row := &clusterpb.AccessKey{
		Id: destination.FormatRowID(request.Name), Destination: added, Secret: request.Secret, CreatedMs: s.Now().UnixMilli(),
		Owner:     cmp.Or(request.Owner, s.Control.Map().AccessKeys[getRequester(ctx).AccessKeyID].GetOwner(), cluster.RootOwner),
		AdminOnly: true, // Without Admin, this denies both the S3 API and the admin API.
	}
	switch destination.GetKind(added) {
	case destination.KindS3:
		added.S3Region = cmp.Or(added.S3Region, defaultDestinationRegion)
		added.DeletionDelayMs = destination.DefaultDeletionDelay.Milliseconds()
	case destination.KindWebhook:
		row.Secret = cmp.Or(row.Secret, rand.Text())
	}
	if seconds := request.DeletionDelaySeconds; seconds != nil {
		added.DeletionDelayMs = time.Duration(*seconds * float64(time.Second)).Milliseconds()
	}
	if err := destination.Validate(added); err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalid, err)
	}
	if added.Kafka != nil && (added.Kafka.User == "") != (row.Secret == "") {
		return nil, fmt.Errorf("%w: a Kafka destination takes a user and its password together", errInvalid)
	}
	if !ownerPattern.MatchString(row.Owner) {
		return nil, fmt.Errorf("%w: owner %.64q does not match %s", errInvalid, row.Owner, ownerPattern)
	}
	if added.S3Url != "" && row.Secret == "" || len(row.Secret) > destination.MaxFieldBytes {
		return nil, fmt.Errorf("%w: the secret key has %d bytes, expected 1 to %d", errInvalid, len(row.Secret), destination.MaxFieldBytes)
	}
	return row, requireCertificate(ctx, added.ReplicatesVersionDeletions, "replicating the permanent deletion of versions")
}

func (s *Service) removeDestination(ctx context.Context, request adminapi.DestinationRequest) (adminapi.Empty, error) {
	if err := s.checkKeysKnown(); err != nil {
		return adminapi.Empty{}, err
	}
	err := s.changeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		row := m.AccessKeys[destination.FormatRowID(request.Name)]
		if row == nil {
			return nil, fmt.Errorf("destination %.64q: %w", request.Name, errNotFound)
		}
		if row.Revoked {
			return nil, nil
		}
		tombstone := &clusterpb.AccessKey{ModifiedVersion: row.ModifiedVersion, Id: row.Id, Revoked: true, Destination: &clusterpb.Destination{Name: request.Name}}
		return &clusterpb.MapUpdate{AccessKeys: []*clusterpb.AccessKey{tombstone}}, nil
	})
	return adminapi.Empty{}, s.confirmWithdrawal(ctx, err)
}

// describeDestination omits the secret.
func describeDestination(row *clusterpb.AccessKey) adminapi.Destination {
	stored := row.Destination
	described := adminapi.Destination{
		Name: stored.Name, Owner: row.Owner, WebhookURL: stored.WebhookUrl, S3URL: stored.S3Url, Region: stored.S3Region, AccessKey: stored.S3AccessKey,
		ReplicatesVersionDeletions: stored.ReplicatesVersionDeletions,
	}
	if kafka := stored.Kafka; kafka != nil {
		described.Kafka = &adminapi.KafkaTopic{Brokers: kafka.Brokers, Topic: kafka.Topic, UsesTLS: kafka.UsesTls, SASLMechanism: kafka.SaslMechanism, User: kafka.User}
	}
	if destination.GetKind(stored) == destination.KindS3 {
		described.DeletionDelaySeconds = new(cluster.Duration(stored.DeletionDelayMs).Seconds())
	}
	return described
}

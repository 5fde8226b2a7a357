package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/release"
)

// rightsRecheckTimeout bounds the delay of each read from an isolated node.
const rightsRecheckTimeout = 2 * time.Second

var (
	errReadOnly = errors.New("a read-only administrator's key does not allow this request")
	errRevoked  = errors.New("the access key of this request was revoked")

	errNeedsCertificate = errors.New("needs the admin certificate")
)

// Requester is the authenticated sender of a request. With only AccessKeyID, it may change nothing.
type Requester struct {
	// AccessKeyID is the key whose revocation cancels the request. It is empty if the certificate authenticated the request.
	AccessKeyID string
	// HasFullKey allows every request that cannot destroy data before its owner can react.
	HasFullKey bool
	// HasCertificate allows every request. The admin certificate is on no node, and no access key can revoke it.
	HasCertificate bool
}

func (r Requester) canChangeCluster() bool { return r.HasFullKey || r.HasCertificate }

func (r Requester) isRevoked(m *cluster.Map) bool {
	return r.AccessKeyID != "" && !m.IsKeyActive(r.AccessKeyID)
}

type requesterContextKey struct{}

// AttachRequester returns a copy of r that carries its requester.
func AttachRequester(r *http.Request, requester Requester) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), requesterContextKey{}, requester))
}

func getRequester(ctx context.Context) Requester {
	requester, _ := ctx.Value(requesterContextKey{}).(Requester)
	return requester
}

// requireCertificate refuses action if isGuarded, unless the requester has the admin certificate.
func requireCertificate(ctx context.Context, isGuarded bool, action string) error {
	if !isGuarded || getRequester(ctx).HasCertificate {
		return nil
	}
	return fmt.Errorf("%s %w: run the command without $TRISTORE_ACCESS_KEY, where the security directory has admin.crt and admin.key, "+
		"and give --endpoint only as https:// and an admin_address of the cluster file", action, errNeedsCertificate)
}

// checkProtectivePeriods guards the periods after which deleted objects and incomplete uploads are destroyed, and
// those after which a drive is replaced.
func checkProtectivePeriods(ctx context.Context, current, next *clusterpb.Settings) error {
	return cmp.Or(
		requireCertificate(ctx, next.QuarantinePeriodMs < current.QuarantinePeriodMs, "shortening quarantine_period"),
		requireCertificate(ctx, next.ErasurePeriodMs < current.ErasurePeriodMs, "shortening erasure_period"),
		requireCertificate(ctx, next.FeedRetentionMs < current.FeedRetentionMs, "shortening feed_retention"),
		requireCertificate(ctx, next.AbandonedUploadAgeMs < current.AbandonedUploadAgeMs, "shortening abandoned_upload_age"),
		requireCertificate(ctx, next.NodeDownTimeoutMs < current.NodeDownTimeoutMs, "shortening node_down_timeout"),
		requireCertificate(ctx, next.RebuildDelayMs < current.RebuildDelayMs, "shortening rebuild_delay"),
	)
}

// checkGrant returns nil if the cluster version and the requester allow the rights of key.
func checkGrant(ctx context.Context, m *cluster.Map, key *clusterpb.AccessKey) error {
	bypassesGovernance := key.BypassGovernance || slices.ContainsFunc(key.Scopes, (*clusterpb.Scope).GetBypassGovernance)
	hasVersionRights := slices.ContainsFunc(key.Scopes, func(scope *clusterpb.Scope) bool { return scope.DeleteVersions || scope.Lock })
	if (bypassesGovernance || hasVersionRights || key.AdminOnly) && !m.Supports(release.KeyRights) {
		return fmt.Errorf("%w: admin_only and the rights to versions and locks need cluster version %d, and the cluster is at %d",
			errRefused, release.KeyRights, m.ClusterVersion())
	}
	return requireCertificate(ctx, bypassesGovernance, "granting the bypass of governance retention")
}

// changeMap is Control.ChangeMap on the condition that the requester's key is active. The request was
// authenticated on a cached map, which can be arbitrarily old.
func (s *Service) changeMap(ctx context.Context, buildChange func(*cluster.Map) (*clusterpb.MapUpdate, error)) error {
	requester := getRequester(ctx)
	return s.Control.ChangeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		if requester.isRevoked(m) {
			return nil, errRevoked
		}
		change, err := buildChange(m)
		if change == nil || err != nil {
			return nil, err
		}
		if err := state.CheckScopeBytes(m, change.AccessKeys); err != nil {
			return nil, fmt.Errorf("%w: %w", errRefused, err)
		}
		change.RequesterKeyId = requester.AccessKeyID
		return change, nil
	})
}

// isRequesterRevoked follows a read. A node that was cut off authenticates on its cached map, and may have reconnected and read
// current data since. If it still cannot confirm the rights, the cached map decides.
func (s *Service) isRequesterRevoked(ctx context.Context) bool {
	requester := getRequester(ctx)
	if requester.AccessKeyID == "" {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, rightsRecheckTimeout)
	defer cancel()
	_ = s.Control.ConfirmRights(ctx)
	m := s.Control.Map()
	return requester.isRevoked(m) || m.IsKeyOutdated(requester.AccessKeyID)
}

// confirmWithdrawal follows a change that withdraws rights, whose result is changeErr. It fails with control.ErrNotArchived
// if a metadata recovery would return those rights. A repeated request, which changes nothing, is confirmed too.
func (s *Service) confirmWithdrawal(ctx context.Context, changeErr error) error {
	if changeErr != nil {
		return changeErr
	}
	switch err := s.Control.ConfirmArchive(ctx); {
	case err == nil:
		return nil
	case errors.Is(err, control.ErrNotArchived):
		return control.ErrNotArchived
	default:
		return fmt.Errorf("%w (%w)", control.ErrNotArchived, err)
	}
}

// RequireFullRights refuses a request whose requester may change nothing.
func RequireFullRights(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !getRequester(r.Context()).canChangeCluster() {
			writeResponse(w, nil, errReadOnly)
			return
		}
		next(w, r)
	}
}

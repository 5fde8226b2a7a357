package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/policy"
	"github.com/tristore/tristore/internal/release"
)

// Every node caches every key, so their size is limited.
const (
	maxScopesPerKey    = 100
	maxScopeFieldBytes = 1024
)

var ownerPattern = regexp.MustCompile("^" + policy.OwnerPattern + "$")

// checkKeysKnown refuses a node in whose map every key but those of administrators appears as revoked.
func (s *Service) checkKeysKnown() error {
	if node := s.Control.Config().Node; !cluster.NeedsSecrets(node.Roles) {
		return fmt.Errorf("node %s does not know the access keys; use a control node: %w", node.Name, control.ErrForbidden)
	}
	return nil
}

func (s *Service) listKeys(ctx context.Context, _ adminapi.Empty) (adminapi.KeyList, error) {
	if err := s.checkKeysKnown(); err != nil {
		return adminapi.KeyList{}, err
	}
	m, err := s.Control.RefreshMap(ctx)
	if err != nil {
		return adminapi.KeyList{}, err
	}
	var list adminapi.KeyList
	for _, key := range m.AccessKeys {
		if key.Destination == nil {
			list.Keys = append(list.Keys, describeKey(key))
		}
	}
	slices.SortFunc(list.Keys, func(a, b adminapi.AccessKey) int {
		return cmp.Or(a.Created.Compare(b.Created), cmp.Compare(a.ID, b.ID))
	})
	return list, nil
}

func (s *Service) createKey(ctx context.Context, request adminapi.AccessKey) (adminapi.AccessKey, error) {
	if request.ID != "" || request.Secret != "" || request.Revoked || request.Trust != nil {
		return adminapi.AccessKey{}, fmt.Errorf("%w: a new key takes only owner, admin, admin_only, read_only_admin, unrestricted, bypass_governance, scopes and policy", errInvalid)
	}
	if !ownerPattern.MatchString(request.Owner) {
		return adminapi.AccessKey{}, fmt.Errorf("%w: owner %q does not match %s", errInvalid, request.Owner, ownerPattern)
	}
	return s.addKey(ctx, func(m *cluster.Map) (*clusterpb.AccessKey, error) {
		key := &clusterpb.AccessKey{Owner: request.Owner, Admin: request.Admin || request.AdminOnly, ReadOnlyAdmin: request.ReadOnlyAdmin}
		key.AdminOnly, key.BypassGovernance = request.AdminOnly, request.BypassGovernance
		return key, setRestriction(m, key, request.Scopes, request.Policy, request.Unrestricted || key.Admin)
	})
}

// rotateKey creates a key with the rights of another, which stays valid until it is revoked.
func (s *Service) rotateKey(ctx context.Context, request adminapi.KeyRequest) (adminapi.AccessKey, error) {
	if !request.CreatedSince.IsZero() {
		return adminapi.AccessKey{}, fmt.Errorf("%w: only a revocation takes created_since", errInvalid)
	}
	return s.addKey(ctx, func(m *cluster.Map) (*clusterpb.AccessKey, error) { return copyActiveKey(m, request.ID) })
}

func (s *Service) revokeKey(ctx context.Context, request adminapi.KeyRequest) (adminapi.Revocation, error) {
	if err := s.checkKeysKnown(); err != nil {
		return adminapi.Revocation{}, err
	}
	if !request.CreatedSince.IsZero() {
		return s.revokeKeysSince(ctx, request)
	}
	err := s.changeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		if m.AccessKeys[request.ID].GetRevoked() {
			return nil, nil
		}
		key, err := copyActiveKey(m, request.ID)
		if err != nil {
			return nil, err
		}
		change := &clusterpb.MapUpdate{AccessKeys: []*clusterpb.AccessKey{state.CopyAsRevoked(key)}}
		if !key.Admin {
			return change, nil
		}
		// The remaining key is part of the change, so that two concurrent revocations conflict.
		for _, other := range m.AccessKeys {
			if other.Admin && !other.Revoked && other.Id != key.Id {
				change.AccessKeys = append(change.AccessKeys, other)
				return change, nil
			}
		}
		return nil, fmt.Errorf("%w: %s is the last administrator's key; rotate it first", errRefused, key.Id)
	})
	return adminapi.Revocation{AccessKey: describeKey(s.Control.Map().AccessKeys[request.ID])}, s.confirmWithdrawal(ctx, err)
}

// revokeKeysSince also acts if the map lacks the named key, because its holder may have revoked it and many others.
func (s *Service) revokeKeysSince(ctx context.Context, request adminapi.KeyRequest) (adminapi.Revocation, error) {
	if err := requireCertificate(ctx, true, "revoking keys by their creation time"); err != nil {
		return adminapi.Revocation{}, err
	}
	m, err := s.Control.RefreshMap(ctx)
	if err != nil {
		return adminapi.Revocation{}, err
	}
	if !m.Supports(release.BulkRevocation) {
		return adminapi.Revocation{}, fmt.Errorf("%w: created_since needs cluster version %d, and the cluster is at %d", errRefused, release.BulkRevocation, m.ClusterVersion())
	}
	key := m.AccessKeys[request.ID] // An unknown ID may be a misplaced secret, so it stays out of the log of control.
	if err := s.Control.RevokeKeys(ctx, key.GetId(), request.CreatedSince); err != nil {
		return adminapi.Revocation{}, err
	}
	revocation := listFurtherRevocations(m, s.Control.Map(), request)
	if err = s.confirmWithdrawal(ctx, nil); err == nil && key == nil {
		err = fmt.Errorf("the named access key was %w", errNotFound)
	}
	if err != nil { // A repeated request would list nothing. The lists come last, because a client truncates a long error.
		return adminapi.Revocation{}, fmt.Errorf("%w; the destinations %q and the keys %q, created since %s, are revoked",
			err, revocation.Destinations, revocation.FurtherKeys, request.CreatedSince.Format(time.RFC3339))
	}
	revocation.AccessKey = describeKey(state.CopyAsRevoked(key))
	return revocation, nil
}

// listFurtherRevocations compares the maps from before and after request. The later one alone is not sufficient,
// because it keeps a limited number of revoked keys.
func listFurtherRevocations(before, after *cluster.Map, request adminapi.KeyRequest) (revocation adminapi.Revocation) {
	rows := maps.Clone(before.AccessKeys)
	for id, row := range after.AccessKeys {
		if rows[id] == nil && row.Revoked { // It was created during the request.
			rows[id] = &clusterpb.AccessKey{CreatedMs: row.CreatedMs, Destination: row.Destination}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(rows)) {
		switch row := rows[id]; {
		case row.Revoked || id == request.ID || row.CreatedMs < request.CreatedSince.UnixMilli():
		case row.Destination != nil:
			revocation.Destinations = append(revocation.Destinations, row.Destination.Name)
		default:
			revocation.FurtherKeys = append(revocation.FurtherKeys, id)
		}
	}
	return revocation
}

func (s *Service) scopeKey(ctx context.Context, request adminapi.ScopeRequest) (adminapi.AccessKey, error) {
	err := s.changeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		key, err := copyActiveKey(m, request.ID)
		if err != nil {
			return nil, err
		}
		key.BypassGovernance = request.BypassGovernance
		if err := setRestriction(m, key, request.Scopes, request.Policy, request.Unrestricted); err != nil {
			return nil, err
		}
		return &clusterpb.MapUpdate{AccessKeys: []*clusterpb.AccessKey{key}}, checkGrant(ctx, m, key)
	})
	return describeKey(s.Control.Map().AccessKeys[request.ID]), s.confirmWithdrawal(ctx, err)
}

// addKey stores new credentials with the rights that buildKey returns.
func (s *Service) addKey(ctx context.Context, buildKey func(*cluster.Map) (*clusterpb.AccessKey, error)) (adminapi.AccessKey, error) {
	credentials := config.GenerateRootKey()
	err := s.changeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		key, err := buildKey(m)
		if err != nil {
			return nil, err
		}
		if state.CountActiveKeys(m) >= state.MaxActiveKeys {
			return nil, fmt.Errorf("%w: the cluster has the maximum of %d active keys", errRefused, state.MaxActiveKeys)
		}
		if key.Role != nil {
			return nil, fmt.Errorf("%w: %s is a role, which has no secret to rotate", errInvalid, key.Id)
		}
		key.WrappedSecret, key.SecretDigest, key.RevokedSubjects = nil, nil, nil
		key.Id, key.Secret, key.CreatedMs, key.ModifiedVersion = credentials.AccessKey, credentials.SecretKey, s.Now().UnixMilli(), 0
		return &clusterpb.MapUpdate{AccessKeys: []*clusterpb.AccessKey{key}}, checkGrant(ctx, m, key)
	})
	described := describeKey(s.Control.Map().AccessKeys[credentials.AccessKey])
	described.Secret = credentials.SecretKey
	return described, err
}

func copyActiveKey(m *cluster.Map, id string) (*clusterpb.AccessKey, error) {
	if !m.IsKeyActive(id) || m.AccessKeys[id].Destination != nil { // The error omits id, which may be a misplaced secret.
		return nil, fmt.Errorf("active access key with that ID: %w", errNotFound)
	}
	return m.AccessKeys[id].CloneVT(), nil
}

// setRestriction gives key either scopes or a policy document.
func setRestriction(m *cluster.Map, key *clusterpb.AccessKey, scopes []adminapi.Scope, document string, isUnrestricted bool) error {
	if key.Role != nil {
		return fmt.Errorf("%w: %s is a role; change it with 'tristore admin roles put'", errInvalid, key.Id)
	}
	if key.Policy = document; document == "" {
		return setScopes(m, key, scopes, isUnrestricted)
	}
	if key.Admin || key.ReadOnlyAdmin || isUnrestricted || len(scopes) > 0 {
		return fmt.Errorf("%w: a key with a policy is no administrator's, is not unrestricted, and has no scopes", errInvalid)
	}
	key.Scopes = nil
	return checkPolicy(m, key)
}

// checkPolicy returns nil if every gateway will enforce the policy of key.
func checkPolicy(m *cluster.Map, key *clusterpb.AccessKey) error {
	compiled, err := policy.CompileKey(key)
	if err = cmp.Or(err, compiled.CheckAmbiguity(nil)); err != nil {
		return fmt.Errorf("%w: %w", errInvalid, err)
	}
	return checkPolicySupport(m)
}

func checkPolicySupport(m *cluster.Map) error {
	if !m.Supports(release.Policies) {
		return fmt.Errorf("%w: policies, sessions and anonymous reads need cluster version %d, and the cluster is at %d", errRefused, release.Policies, m.ClusterVersion())
	}
	return nil
}

// setScopes requires every wide grant to be explicit, because the map stores each as an empty value.
func setScopes(m *cluster.Map, key *clusterpb.AccessKey, scopes []adminapi.Scope, isUnrestricted bool) error {
	if key.BypassGovernance && (key.ReadOnlyAdmin || key.AdminOnly || len(scopes) > 0) {
		return fmt.Errorf("%w: bypass_governance needs a key with S3 access and without scopes; a scope has its own", errInvalid)
	}
	if key.ReadOnlyAdmin {
		if isUnrestricted || len(scopes) > 0 {
			return fmt.Errorf("%w: a read-only administrator's key takes no other right", errInvalid)
		}
		return nil
	}
	if key.Admin && len(scopes) > 0 {
		return fmt.Errorf("%w: an administrator's key takes no scopes, because it could remove them", errInvalid)
	}
	if isUnrestricted == (len(scopes) > 0) {
		return fmt.Errorf(`%w: expected either "scopes" with at least one scope, or "unrestricted": true`, errInvalid)
	}
	if len(scopes) > maxScopesPerKey {
		return fmt.Errorf("%w: %d scopes, expected at most %d", errInvalid, len(scopes), maxScopesPerKey)
	}
	key.Scopes = nil
	for index, scope := range scopes {
		if scope.BypassGovernance && !scope.DeleteVersions && !scope.Lock {
			return fmt.Errorf("%w: scope %d bypasses governance retention, which has no effect without the right to delete versions or to lock", errInvalid, index+1)
		}
		if scope == (adminapi.Scope{Bucket: scope.Bucket, Prefix: scope.Prefix}) || max(len(scope.Bucket), len(scope.Prefix)) > maxScopeFieldBytes {
			return fmt.Errorf("%w: scope %d sets none of read, write, put, delete_versions and lock, or has a field above %d bytes", errInvalid, index+1, maxScopeFieldBytes)
		}
		switch scope.Bucket {
		case "":
			return fmt.Errorf(`%w: scope %d has no "bucket", expected a name or %q`, errInvalid, index+1, adminapi.AllBuckets)
		case adminapi.AllBuckets:
			scope.Bucket = ""
		}
		if strings.Contains(scope.Bucket+scope.Prefix, "*") {
			return fmt.Errorf(`%w: scope %d has "*" in bucket %q or prefix %q, which are matched literally; only a whole bucket name can be "*"`,
				errInvalid, index+1, scope.Bucket, scope.Prefix)
		}
		if strings.Contains(scope.Bucket, "/") {
			return fmt.Errorf(`%w: scope %d has a slash in bucket %q; the text after it belongs in "prefix"`, errInvalid, index+1, scope.Bucket)
		}
		if bucket := m.FindBucket(scope.Bucket); bucket != nil && bucket.Owner != key.Owner {
			return fmt.Errorf("%w: scope %d names bucket %q of owner %q, which a key of owner %q cannot access",
				errInvalid, index+1, bucket.Name, bucket.Owner, key.Owner)
		}
		key.Scopes = append(key.Scopes, &clusterpb.Scope{
			Bucket: scope.Bucket, Prefix: scope.Prefix, Read: scope.Read, Write: scope.Write, Put: scope.Put,
			DeleteVersions: scope.DeleteVersions, Lock: scope.Lock, BypassGovernance: scope.BypassGovernance,
		})
	}
	return nil
}

// describeKey omits the secret. key may be nil.
func describeKey(key *clusterpb.AccessKey) adminapi.AccessKey {
	described := adminapi.AccessKey{
		ID: key.GetId(), Owner: key.GetOwner(), Admin: key.GetAdmin(), Revoked: key.GetRevoked(),
		Created: adminapi.ConvertTime(key.GetCreatedMs()), Scopes: []adminapi.Scope{}, ReadOnlyAdmin: key.GetReadOnlyAdmin(),
		Unrestricted: len(key.GetScopes()) == 0 && key.GetPolicy() == "" && !key.GetReadOnlyAdmin() && !key.GetAdminOnly() && !key.GetRevoked(),
		AdminOnly:    key.GetAdminOnly(), BypassGovernance: key.GetBypassGovernance(), Policy: key.GetPolicy(),
	}
	if role := key.GetRole(); role != nil {
		described.Trust = &adminapi.Trust{AccessKeys: role.TrustedKeyIds, OIDCIssuer: role.OidcIssuer, OIDCAudience: role.OidcAudience}
	}
	for _, scope := range key.GetScopes() {
		described.Scopes = append(described.Scopes, adminapi.Scope{
			Bucket: cmp.Or(scope.Bucket, adminapi.AllBuckets), Prefix: scope.Prefix, Read: scope.Read, Write: scope.Write, Put: scope.Put,
			DeleteVersions: scope.DeleteVersions, Lock: scope.Lock, BypassGovernance: scope.BypassGovernance,
		})
	}
	return described
}

package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/policy"
	"github.com/tristore/tristore/internal/session"
)

const (
	maxTrustedKeys        = 100
	maxProviderFieldBytes = 1024
)

// putRole keeps the sessions of a role that it replaces, unless its identity provider or audience changes.
func (s *Service) putRole(ctx context.Context, request adminapi.RoleRequest) (adminapi.AccessKey, error) {
	if err := s.checkKeysKnown(); err != nil {
		return adminapi.AccessKey{}, err
	}
	if !ownerPattern.MatchString(request.Owner) || !ownerPattern.MatchString(request.Name) {
		return adminapi.AccessKey{}, fmt.Errorf("%w: owner %q or name %q does not match %s", errInvalid, request.Owner, request.Name, ownerPattern)
	}
	id := policy.FormatRoleARN(request.Owner, request.Name)
	err := s.changeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		trust, err := parseTrust(m, request.Trust)
		if err != nil {
			return nil, err
		}
		role := m.AccessKeys[id].CloneVT()
		switch {
		case m.IsKeyActive(id):
			if role.Role.OidcIssuer != trust.OidcIssuer || role.Role.OidcAudience != trust.OidcAudience {
				session.RevokeAll(role)
			}
			for _, keyID := range trust.TrustedKeyIds {
				if !slices.Contains(role.Role.TrustedKeyIds, keyID) { // The sessions from an earlier period of trust stay ended.
					session.RevokeAssumer(role, keyID)
				}
			}
		case state.CountActiveKeys(m) >= state.MaxActiveKeys:
			return nil, fmt.Errorf("%w: the cluster has the maximum of %d active keys and roles", errRefused, state.MaxActiveKeys)
		default: // A gateway without control can still have the secret of a revoked role with this name.
			role = &clusterpb.AccessKey{
				Id: id, Owner: request.Owner, Secret: config.GenerateRootKey().SecretKey, CreatedMs: s.Now().UnixMilli(),
				ModifiedVersion: role.GetModifiedVersion(), RevokedSessionVersion: m.Version,
			}
		}
		role.Role, role.Policy = trust, request.Policy
		return &clusterpb.MapUpdate{AccessKeys: []*clusterpb.AccessKey{role}}, checkPolicy(m, role)
	})
	return describeKey(s.Control.Map().AccessKeys[id]), s.confirmWithdrawal(ctx, err)
}

func parseTrust(m *cluster.Map, trust adminapi.Trust) (*clusterpb.Role, error) {
	cannotSign := func(id string) bool { return !m.IsKeyActive(id) || !cluster.CanSign(m.AccessKeys[id]) }
	switch {
	case len(trust.AccessKeys) == 0 && trust.OIDCIssuer == "":
		return nil, fmt.Errorf("%w: the role trusts neither an access key nor an identity provider", errInvalid)
	case len(trust.AccessKeys) > maxTrustedKeys:
		return nil, fmt.Errorf("%w: the role trusts %d access keys, expected at most %d", errInvalid, len(trust.AccessKeys), maxTrustedKeys)
	case slices.ContainsFunc(trust.AccessKeys, cannotSign): // The error omits the ID, which may be a misplaced secret.
		return nil, fmt.Errorf("trusted access key number %d: %w", slices.IndexFunc(trust.AccessKeys, cannotSign)+1, errNotFound)
	case (trust.OIDCIssuer == "") != (trust.OIDCAudience == "") || max(len(trust.OIDCIssuer), len(trust.OIDCAudience)) > maxProviderFieldBytes:
		return nil, fmt.Errorf("%w: an identity provider needs both an issuer and an audience of at most %d bytes", errInvalid, maxProviderFieldBytes)
	case strings.ContainsAny(trust.OIDCIssuer, "?#"): // OpenID Connect Discovery appends a path to it.
		return nil, fmt.Errorf("%w: the issuer has a query or a fragment, expected the value of the claim iss", errInvalid)
	case trust.OIDCIssuer != "":
		if err := session.ValidateProviderURL(trust.OIDCIssuer); err != nil {
			return nil, fmt.Errorf("%w: %w", errInvalid, err)
		}
	}
	return &clusterpb.Role{TrustedKeyIds: trust.AccessKeys, OidcIssuer: trust.OIDCIssuer, OidcAudience: trust.OIDCAudience}, nil
}

func (s *Service) revokeSessions(ctx context.Context, request adminapi.SessionRequest) (adminapi.AccessKey, error) {
	if err := s.checkKeysKnown(); err != nil {
		return adminapi.AccessKey{}, err
	}
	if request.Subject != nil {
		if err := session.ValidateSubject(*request.Subject); err != nil {
			return adminapi.AccessKey{}, fmt.Errorf("%w: %w", errInvalid, err)
		}
	}
	err := s.changeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		issuer, err := copyActiveKey(m, request.ID)
		if err != nil {
			return nil, err
		}
		change := &clusterpb.MapUpdate{AccessKeys: []*clusterpb.AccessKey{issuer}}
		if request.Subject != nil {
			session.RevokeSubject(issuer, *request.Subject)
		}
		if request.Subject == nil || state.CheckScopeBytes(m, change.AccessKeys) != nil { // A full map must not prevent a revocation.
			session.RevokeAll(issuer)
		}
		return change, checkPolicySupport(m)
	})
	return describeKey(s.Control.Map().AccessKeys[request.ID]), s.confirmWithdrawal(ctx, err)
}

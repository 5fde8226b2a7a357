package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/release"
)

var (
	errReadOnly = errors.New("a read-only administrator's key does not allow this request")
	errRevoked  = errors.New("the access key of this request was revoked")
)

type accessKeyContextKey struct{}

// AttachKey returns a copy of r that carries the key that authenticated it.
func AttachKey(r *http.Request, key *clusterpb.AccessKey) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), accessKeyContextKey{}, key))
}

// getRequesterKey returns the key that AttachKey has attached, or nil.
func getRequesterKey(ctx context.Context) *clusterpb.AccessKey {
	key, _ := ctx.Value(accessKeyContextKey{}).(*clusterpb.AccessKey)
	return key
}

// changeMap is Control.ChangeMap on the condition that the requester's key is active. The request was
// authenticated on a cached map, which can be arbitrarily old.
func (s *Service) changeMap(ctx context.Context, buildChange func(*cluster.Map) (*clusterpb.MapUpdate, error)) error {
	keyID := getRequesterKey(ctx).GetId()
	return s.Control.ChangeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		if !m.IsKeyActive(keyID) {
			return nil, errRevoked
		}
		change, err := buildChange(m)
		if change == nil || err != nil {
			return nil, err
		}
		if err := state.CheckScopeBytes(m, change.AccessKeys); err != nil {
			return nil, fmt.Errorf("%w: %w", errRefused, err)
		}
		if m.Supports(release.Release040) {
			change.RequesterKeyId = keyID
		}
		return change, nil
	})
}

// RequireFullRights refuses a request unless the key of an administrator who is not read-only is attached to it.
func RequireFullRights(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !getRequesterKey(r.Context()).GetAdmin() {
			writeResponse(w, nil, errReadOnly)
			return
		}
		next(w, r)
	}
}

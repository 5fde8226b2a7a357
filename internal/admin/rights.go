package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/state"
)

// maxArchiveAttempts waits of the control leader outlast the move of its log to another placement group.
const maxArchiveAttempts = 4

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
		change.RequesterKeyId = keyID
		return change, nil
	})
}

// confirmWithdrawal follows a change that withdraws rights, whose result is changeErr. It fails with control.ErrNotArchived
// if a metadata recovery would return those rights. A repeated request, which changes nothing, is confirmed too.
func (s *Service) confirmWithdrawal(ctx context.Context, changeErr error) error {
	if changeErr != nil {
		return changeErr
	}
	err := s.Control.ConfirmArchive(ctx)
	for attempt := 1; attempt < maxArchiveAttempts && errors.Is(err, control.ErrNotArchived); attempt++ {
		err = s.Control.ConfirmArchive(ctx)
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, control.ErrNotArchived):
		return control.ErrNotArchived
	default:
		return fmt.Errorf("%w (%w)", control.ErrNotArchived, err)
	}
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

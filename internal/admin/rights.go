package admin

import (
	"context"
	"errors"
	"net/http"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

var errReadOnly = errors.New("a read-only administrator's key does not allow this request")

type accessKeyContextKey struct{}

// AttachKey returns a copy of r that carries the key that authenticated it.
func AttachKey(r *http.Request, key *clusterpb.AccessKey) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), accessKeyContextKey{}, key))
}

// RequireFullRights refuses a request unless the key of an administrator who is not read-only is attached to it.
func RequireFullRights(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		key, _ := r.Context().Value(accessKeyContextKey{}).(*clusterpb.AccessKey)
		if !key.GetAdmin() {
			writeResponse(w, nil, errReadOnly)
			return
		}
		next(w, r)
	}
}

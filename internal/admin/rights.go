package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
)

var (
	errReadOnly         = errors.New("a read-only administrator's key does not allow this request")
	errNeedsCertificate = errors.New("needs the admin certificate")
	errCallerRevoked    = errors.New("the access key of the request is revoked")
)

// Caller is the authenticated sender of a request. With only AccessKeyID, it may change nothing.
type Caller struct {
	// AccessKeyID is empty if only the certificate authenticated the request.
	AccessKeyID string
	// HasFullKey allows every request that cannot destroy data before its owner can react.
	HasFullKey bool
	// HasCertificate allows every request. The admin certificate is on no node, and no access key can revoke it.
	HasCertificate bool
}

type callerContextKey struct{}

// AttachCaller returns a copy of r that carries its caller.
func AttachCaller(r *http.Request, caller Caller) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), callerContextKey{}, caller))
}

func getCaller(ctx context.Context) Caller {
	caller, _ := ctx.Value(callerContextKey{}).(Caller)
	return caller
}

// RequireFullRights refuses a request whose caller may change nothing.
func RequireFullRights(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if caller := getCaller(r.Context()); !caller.HasFullKey && !caller.HasCertificate {
			writeResponse(w, nil, errReadOnly)
			return
		}
		next(w, r)
	}
}

// requireCertificate refuses action if isGuarded, unless the caller has the admin certificate.
func requireCertificate(ctx context.Context, isGuarded bool, action string) error {
	if !isGuarded || getCaller(ctx).HasCertificate {
		return nil
	}
	return fmt.Errorf("%s %w: run the command without $TRISTORE_ACCESS_KEY, where the security directory has admin.crt and admin.key, "+
		"and give --endpoint only as https:// and an admin_address of the cluster file", action, errNeedsCertificate)
}

package node

import (
	"context"
	"log/slog"
	"net/http"
	"net/netip"
	"time"

	"github.com/tristore/tristore/internal/admin"
	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/pki"
)

const keyLookupTimeout = 2 * time.Second

// requireEncryption refuses requests that have crossed a network in clear text. It sends no
// challenge, so a browser does not ask for credentials.
func requireEncryption(logger *slog.Logger, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		client, _ := netip.ParseAddrPort(r.RemoteAddr) // the zero address is not loopback
		if findTLSConn(r) != nil || client.Addr().IsLoopback() {
			next.ServeHTTP(w, r)
			return
		}
		message := "this path requires TLS: use https://" + r.Host
		if _, _, hasCredentials := r.BasicAuth(); hasCredentials {
			logFailedSignIn(logger, r, "", "credentials sent in clear text")
			message += ", and rotate the key that this request has sent in clear text"
		}
		http.Error(w, message, http.StatusForbidden)
	})
}

func (n *Node) refuseWithoutMap(w http.ResponseWriter) {
	voterName := ""
	if server := n.ControlServer(); server != nil && len(server.Host().ListReplicas()) > 0 {
		voterName = n.self.Name
		if server.Host().IsRolledBack() {
			w.Header().Set(adminapi.RolledBackHeader, "true")
		}
	}
	w.Header().Set(adminapi.WaitingVoterHeader, voterName)
	http.Error(w, "the node has no cluster map yet; 'tristore admin health' names the remedy", http.StatusServiceUnavailable)
}

// hasAdminCertificate reports whether the client of r has presented the admin certificate. That of a node does not count.
func hasAdminCertificate(r *http.Request) bool {
	conn := findTLSConn(r)
	if conn == nil {
		return false
	}
	_, err := pki.VerifyPeer(conn.ConnectionState(), pki.AdminNodeID)
	return err == nil
}

// requireAdministrator admits requests with the admin certificate, with an administrator's access key as basic
// authentication, or with a session of such a key as bearer token. A session has the rights of a read-only administrator.
func (n *Node) requireAdministrator(sessions *sessionTable, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := n.Control.Refusal(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		if n.Control.Map().Version == 0 {
			n.refuseWithoutMap(w)
			return
		}
		if hasAdminCertificate(r) {
			next.ServeHTTP(w, admin.AttachRequester(r, admin.Requester{HasCertificate: true}))
			return
		}
		if token, hasToken := parseBearerToken(r); hasToken {
			key := n.findAccessKey(r.Context(), sessions.findAccessKeyID(token))
			if key == nil || findKeyRefusalReason(key) != "" {
				w.Header().Set("WWW-Authenticate", `Bearer realm="tristore", error="invalid_token"`)
				http.Error(w, "the session has ended", http.StatusUnauthorized)
				return
			}
			next.ServeHTTP(w, admin.AttachRequester(r, admin.Requester{AccessKeyID: key.Id}))
			return
		}
		accessKeyID, secret, hasCredentials := r.BasicAuth()
		key := n.findAccessKey(r.Context(), accessKeyID)
		reason := findRefusalReason(key, secret)
		if reason == "" {
			// A simulated network has no certificates, and every caller of an RPC can be the administrator there too.
			hasCertificate := key.Admin && n.environment.Credentials == nil
			next.ServeHTTP(w, admin.AttachRequester(r, admin.Requester{AccessKeyID: key.Id, HasFullKey: key.Admin, HasCertificate: hasCertificate}))
			return
		}
		if hasCredentials { // a browser's first request has none
			logFailedSignIn(n.logger, r, key.GetId(), reason)
		}
		w.Header().Set("WWW-Authenticate", `Basic realm="tristore"`)
		http.Error(w, "basic authentication with an administrator's access key and secret key is required", http.StatusUnauthorized)
	})
}

// findAccessKey returns nil for an unknown key. It first asks control or the peers if the key may be newer than the cached
// map, or revoked since. Without an answer the cached map decides, so that an isolated node still reports its state.
func (n *Node) findAccessKey(ctx context.Context, accessKeyID string) *clusterpb.AccessKey {
	if accessKeyID == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, keyLookupTimeout)
	defer cancel()
	if n.Control.Map().AccessKeys[accessKeyID] == nil {
		_, _ = n.Control.RefreshMap(ctx)
	} else {
		_ = n.Control.ConfirmRights(ctx)
	}
	if m := n.Control.Map(); !m.IsKeyOutdated(accessKeyID) {
		return m.AccessKeys[accessKeyID]
	}
	return nil
}

// findRefusalReason returns "" if key, which may be nil, and secret authenticate an administrator.
func findRefusalReason(key *clusterpb.AccessKey, secret string) string {
	switch {
	case key == nil:
		return "unknown access key"
	case !cluster.MatchesSecret(key, secret):
		return "wrong secret key"
	default:
		return findKeyRefusalReason(key)
	}
}

// findKeyRefusalReason returns "" if key is a valid key of an administrator.
func findKeyRefusalReason(key *clusterpb.AccessKey) string {
	switch {
	case key.Revoked:
		return "revoked access key"
	case !key.Admin && !key.ReadOnlyAdmin:
		return "not an administrator's key"
	default:
		return ""
	}
}

// logFailedSignIn takes only the ID of a known key: any other user name may be a misplaced secret.
func logFailedSignIn(logger *slog.Logger, r *http.Request, accessKeyID, reason string) {
	logger.Warn("admin sign-in failed", "client", r.RemoteAddr, "access_key", accessKeyID, "reason", reason)
}

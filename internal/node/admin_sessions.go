package node

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	sessionLifetime = 12 * time.Hour
	maxSessionCount = 1000
)

type session struct {
	// tokenDigest makes the duration of a comparison independent of the token.
	tokenDigest [sha256.Size]byte
	accessKeyID string
	expiryTime  time.Time
}

// sessionTable holds the dashboard's sessions on one node, oldest first. A session is a bearer token
// and not a cookie, because a browser would send a cookie to the S3 port of the same host too.
type sessionTable struct {
	mutex    sync.Mutex
	sessions []session
}

func parseBearerToken(r *http.Request) (token string, hasToken bool) {
	return strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
}

// createSession ends the oldest session if the table is full.
func (t *sessionTable) createSession(accessKeyID string) (token string) {
	token = rand.Text()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.sessions) == maxSessionCount {
		t.sessions = t.sessions[1:]
	}
	t.sessions = append(t.sessions, session{sha256.Sum256([]byte(token)), accessKeyID, time.Now().Add(sessionLifetime)})
	return token
}

func matchToken(token string) func(session) bool {
	digest := sha256.Sum256([]byte(token))
	return func(candidate session) bool { return candidate.tokenDigest == digest }
}

// findAccessKeyID returns "" unless token belongs to a current session.
func (t *sessionTable) findAccessKeyID(token string) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.IndexFunc(t.sessions, matchToken(token))
	if index < 0 || time.Now().After(t.sessions[index].expiryTime) {
		return ""
	}
	return t.sessions[index].accessKeyID
}

// registerRoutes serves SessionPath on mux, which receives only authenticated requests.
func (t *sessionTable) registerRoutes(mux *http.ServeMux, nodeName string) {
	writeField := func(w http.ResponseWriter, name, value string) {
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		_ = json.NewEncoder(w).Encode(map[string]string{name: value}) // fails only if the client has disconnected
	}
	mux.HandleFunc("GET "+SessionPath, func(w http.ResponseWriter, _ *http.Request) { writeField(w, "node", nodeName) })
	mux.HandleFunc("POST "+SessionPath, func(w http.ResponseWriter, r *http.Request) {
		accessKeyID, _, hasCredentials := r.BasicAuth()
		if !hasCredentials {
			http.Error(w, "a session cannot create another session", http.StatusForbidden)
			return
		}
		writeField(w, "token", t.createSession(accessKeyID))
	})
	mux.HandleFunc("DELETE "+SessionPath, func(w http.ResponseWriter, r *http.Request) {
		token, _ := parseBearerToken(r)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.sessions = slices.DeleteFunc(t.sessions, matchToken(token))
		w.WriteHeader(http.StatusNoContent)
	})
}

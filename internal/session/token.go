// Package session issues and checks temporary credentials, which have no stored state.
//
// A token holds its claims in clear text. The temporary secret is a MAC of the token under a key that is derived from the
// issuer's secret, so the signature of a request also authenticates its token.
//
// Invariants:
//  1. A session needs its issuer's active row, and has at most that row's present rights.
//  2. A revocation compares row versions, never times, so no step of a clock undoes it.
//  3. A session cannot issue another.
package session

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/session/sessionpb"
)

const (
	// MaxDuration is the longest life of a session.
	MaxDuration = 12 * time.Hour
	// MaxPolicyBytes limits a session policy, which every request carries.
	MaxPolicyBytes = 2048

	accessKeyIDPrefix = "ASIA"
	// tokenPrefix is the version of the format.
	tokenPrefix   = "ts1"
	maxTokenBytes = 4096
	// maxClockStep is the step back of the cluster time that the longest sessions survive.
	maxClockStep = 15 * time.Minute
)

// Errors of ParseToken, FindIssuer and CheckExpiry. Their text is safe to send to the client.
var (
	ErrInvalidToken = errors.New("the session token is malformed, or belongs to another access key")
	ErrExpired      = errors.New("the session has expired")
	ErrRevoked      = errors.New("the session, or its issuer, does not exist or was revoked")
)

// Credentials are what a client signs with.
type Credentials struct {
	AccessKeyID, SecretKey, Token string
}

// Issue completes claims, and returns their credentials. issuerSecret is the secret of issuer.
func Issue(issuer *clusterpb.AccessKey, issuerSecret string, claims *sessionpb.Claims) (Credentials, error) {
	claims.IssuerId, claims.IssuerVersion, claims.Nonce = issuer.Id, issuer.ModifiedVersion, rand.Uint64()
	encoded, err := claims.MarshalVT()
	token := tokenPrefix + base64.RawURLEncoding.EncodeToString(encoded)
	return Credentials{AccessKeyID: deriveAccessKeyID(token), SecretKey: DeriveSecret(issuerSecret, token), Token: token}, err
}

func deriveAccessKeyID(token string) string {
	digest := sha256.Sum256([]byte(token))
	return accessKeyIDPrefix + base32.StdEncoding.EncodeToString(digest[:10])
}

// DeriveSecret returns the secret key of token.
func DeriveSecret(issuerSecret, token string) string {
	// The secret is the message of this step, because HMAC replaces a long key by its SHA-256, which other nodes know.
	return base64.RawURLEncoding.EncodeToString(computeMAC(computeMAC([]byte("tristore session"), issuerSecret), token)[:30])
}

func computeMAC(key []byte, message string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(message))
	return mac.Sum(nil)
}

// ParseToken returns claims that are authentic only once a signature has matched DeriveSecret.
func ParseToken(accessKeyID, token string) (*sessionpb.Claims, error) {
	text, hasPrefix := strings.CutPrefix(token, tokenPrefix)
	if !hasPrefix || len(token) > maxTokenBytes || deriveAccessKeyID(token) != accessKeyID {
		return nil, ErrInvalidToken
	}
	claims := new(sessionpb.Claims)
	if encoded, err := base64.RawURLEncoding.DecodeString(text); err != nil || claims.UnmarshalVT(encoded) != nil || claims.Subject == "" {
		return nil, ErrInvalidToken
	}
	return claims, nil
}

// IsSession reports whether accessKeyID and token have the form of credentials of this package.
func IsSession(accessKeyID, token string) bool {
	return strings.HasPrefix(accessKeyID, accessKeyIDPrefix) && strings.HasPrefix(token, tokenPrefix)
}

// CheckExpiry also refuses a session that was issued while the cluster time was far ahead.
func CheckExpiry(claims *sessionpb.Claims, now time.Time) error {
	if remaining := time.UnixMilli(claims.ExpiresMs).Sub(now); remaining <= 0 || remaining > MaxDuration+maxClockStep {
		return ErrExpired
	}
	return nil
}

// FindIssuer returns the row whose rights the session has, unless m has a revocation of the session.
func FindIssuer(m *cluster.Map, claims *sessionpb.Claims) (*clusterpb.AccessKey, error) {
	issuer := m.AccessKeys[claims.IssuerId]
	// The receiver of a webhook knows the secret of its destination's row, and could derive sessions from it.
	if issuer == nil || issuer.Revoked || !cluster.CanSign(issuer) && issuer.Role == nil ||
		isRevoked(issuer, claims.Subject, claims.IssuerVersion) || claims.AssumerId != "" && isAssumerRevoked(m, issuer, claims) {
		return nil, ErrRevoked
	}
	return issuer, nil
}

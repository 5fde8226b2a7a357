package session

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/singleflight"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

const (
	// keyRefreshAge bounds the time for which a key that a reachable provider has withdrawn is accepted.
	keyRefreshAge = 5 * time.Minute
	// maxKeyAge is the outage of a provider that its cached keys bridge.
	maxKeyAge = time.Hour
	// minFetchInterval keeps invalid tokens, which anyone can send, from loading the provider.
	minFetchInterval = 10 * time.Second
	fetchTimeout     = 5 * time.Second
	maxKeySetBytes   = 1 << 20
)

// Errors of IdentityVerifier. Their text is safe to send to the client.
var (
	ErrInvalidIdentity     = errors.New("the web identity token is not valid")
	ErrExpiredIdentity     = errors.New("the web identity token has expired")
	ErrProviderUnavailable = errors.New("the gateway cannot fetch the keys of the identity provider")
)

// ValidateProviderURL requires HTTPS except on loopback, because whoever supplies the keys can be every subject.
func ValidateProviderURL(text string) error {
	parsed, err := url.Parse(text)
	if err == nil && parsed.Host != "" && parsed.User == nil {
		address, _ := netip.ParseAddr(parsed.Hostname()) // The zero address is not loopback.
		if parsed.Scheme == "https" || parsed.Scheme == "http" && (address.IsLoopback() || parsed.Hostname() == "localhost") {
			return nil
		}
	}
	return fmt.Errorf("the URL of the identity provider is %.200q, expected https://, or http:// on loopback", text)
}

// IdentityVerifier checks OpenID Connect ID tokens. It caches the keys itself, because oidc.RemoteKeySet fetches them for
// every invalid token, and otherwise keeps a withdrawn key forever. It is safe for concurrent use.
type IdentityVerifier struct {
	// Client must follow no redirect.
	Client *http.Client
	// OnFetchError receives the cause of an ErrProviderUnavailable.
	OnFetchError func(providerURL string, err error)

	keysByProvider sync.Map // From the URL to *providerKeys.
	fetches        singleflight.Group
}

// providerKeys is immutable.
type providerKeys struct {
	publicKeys             []any
	fetchTime, attemptTime time.Time
}

// VerifyToken returns the subject of an ID token that the provider of role has issued to the role's audience.
func (v *IdentityVerifier) VerifyToken(role *clusterpb.Role, token string, now time.Time) (subject string, err error) {
	keys := v.getKeys(role.OidcIssuer, keyRefreshAge)
	if time.Since(keys.fetchTime) > maxKeyAge {
		return "", ErrProviderUnavailable
	}
	claims, err := parseIDToken(token, keys.publicKeys)
	if err != nil { // The provider may have a new key.
		if newKeys := v.getKeys(role.OidcIssuer, minFetchInterval); newKeys != keys {
			claims, err = parseIDToken(token, newKeys.publicKeys)
		}
	}
	if err == nil {
		err = claims.validate(role, now)
	}
	if err != nil {
		return "", fmt.Errorf("%w: %.300s", ErrInvalidIdentity, err.Error())
	}
	if claims.Expiry.Time().Before(now) {
		return "", ErrExpiredIdentity
	}
	return claims.Subject, nil
}

// getKeys first fetches keys that are older than maxAge, unless an attempt has just failed.
func (v *IdentityVerifier) getKeys(providerURL string, maxAge time.Duration) *providerKeys {
	loadKeys := func() (keys *providerKeys, isDue bool) {
		cached, found := v.keysByProvider.Load(providerURL)
		if !found {
			return new(providerKeys), true
		}
		keys = cached.(*providerKeys)
		return keys, time.Since(keys.fetchTime) > maxAge && time.Since(keys.attemptTime) > minFetchInterval
	}
	if keys, isDue := loadKeys(); !isDue {
		return keys
	}
	result, _, _ := v.fetches.Do(providerURL, func() (any, error) {
		keys, isDue := loadKeys()
		if !isDue {
			return keys, nil
		}
		next := *keys
		if publicKeys, err := v.fetchKeys(providerURL); err != nil {
			v.OnFetchError(providerURL, err)
		} else {
			next.publicKeys, next.fetchTime = publicKeys, time.Now()
		}
		next.attemptTime = time.Now()
		v.keysByProvider.Store(providerURL, &next)
		return &next, nil
	})
	return result.(*providerKeys)
}

func (v *IdentityVerifier) fetchKeys(providerURL string) (publicKeys []any, err error) {
	ctx, cancel := context.WithTimeout(oidc.ClientContext(context.Background(), v.Client), fetchTimeout)
	defer cancel()
	provider, err := oidc.NewProvider(ctx, providerURL)
	if err != nil {
		return nil, err
	}
	var discovery oidc.ProviderConfig
	if err := errors.Join(provider.Claims(&discovery), ValidateProviderURL(discovery.JWKSURL)); err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, discovery.JWKSURL, nil)
	if err != nil {
		return nil, err
	}
	response, err := v.Client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var document struct{ Keys []json.RawMessage }
	if err := json.NewDecoder(io.LimitReader(response.Body, maxKeySetBytes)).Decode(&document); err != nil || response.StatusCode != http.StatusOK || document.Keys == nil {
		return nil, fmt.Errorf("%s answers with status %d and no key set", discovery.JWKSURL, response.StatusCode)
	}
	for _, encoded := range document.Keys { // RFC 7517, section 5: a key of an unknown type is ignored.
		var key jose.JSONWebKey
		if key.UnmarshalJSON(encoded) == nil && key.IsPublic() && key.Use != "enc" {
			publicKeys = append(publicKeys, key.Key)
		}
	}
	return publicKeys, nil
}

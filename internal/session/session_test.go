package session

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/session/sessionpb"
	"github.com/tristore/tristore/test/oidcprovider"
)

func TestRevocationsSurviveTheLimitOfSubjects(t *testing.T) {
	issuer := &clusterpb.AccessKey{Id: "KEY", ModifiedVersion: 1}
	m := &cluster.Map{AccessKeys: map[string]*clusterpb.AccessKey{"KEY": issuer}}
	isValid := func(subject string, version uint64) bool {
		_, err := FindIssuer(m, &sessionpb.Claims{IssuerId: "KEY", IssuerVersion: version, Subject: subject})
		return err == nil
	}
	for number := 1; number <= maxRevokedSubjects+10; number++ {
		RevokeSubject(issuer, fmt.Sprint(number))
		issuer.ModifiedVersion++
		if isValid("other", 1) != (number <= maxRevokedSubjects) {
			t.Fatalf("after %d revocations, the validity of another subject's session is wrong", number)
		}
	}
	for number := 1; number <= maxRevokedSubjects+10; number++ {
		if subject := fmt.Sprint(number); isValid(subject, uint64(number)) || !isValid(subject, issuer.ModifiedVersion) {
			t.Fatalf("subject %d keeps its old session, or gets no new one", number)
		}
	}
	if len(issuer.RevokedSubjects) != maxRevokedSubjects {
		t.Fatalf("%d entries, expected %d", len(issuer.RevokedSubjects), maxRevokedSubjects)
	}
}

func TestDestinationIssuesNoSession(t *testing.T) {
	m := &cluster.Map{AccessKeys: map[string]*clusterpb.AccessKey{"hook": {Id: "hook", ModifiedVersion: 1, Destination: new(clusterpb.Destination)}}}
	if _, err := FindIssuer(m, &sessionpb.Claims{IssuerId: "hook", IssuerVersion: 1, Subject: "a"}); !errors.Is(err, ErrRevoked) {
		t.Fatalf("error %v, expected %v", err, ErrRevoked)
	}
}

func TestExpiry(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	for remaining, isValid := range map[time.Duration]bool{-time.Second: false, 0: false, time.Second: true, MaxDuration: true, MaxDuration + time.Hour: false} {
		if err := CheckExpiry(&sessionpb.Claims{ExpiresMs: now.Add(remaining).UnixMilli()}, now); (err == nil) != isValid {
			t.Errorf("%v before the expiry: error %v", remaining, err)
		}
	}
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func TestIdentityTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		role := &clusterpb.Role{OidcIssuer: "https://login.example", OidcAudience: "photos"}
		provider, requestCount, isDown := oidcprovider.New(role.OidcIssuer), 0, false
		verifier := IdentityVerifier{OnFetchError: func(string, error) {}, Client: &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
			if requestCount++; isDown {
				return nil, errors.New("connection refused")
			}
			recorder := httptest.NewRecorder()
			provider.ServeHTTP(recorder, request)
			return recorder.Result(), nil
		})}}
		expectResult := func(token string, expected error) {
			t.Helper()
			if subject, err := verifier.VerifyToken(role, token, time.Now()); !errors.Is(err, expected) || err == nil && subject != "ann" {
				t.Fatalf("subject %q and error %v, expected %v", subject, err, expected)
			}
		}
		token := provider.IssueToken("ann", "photos", 24*time.Hour)
		expectResult(token, nil)
		expectResult(provider.IssueToken("ann", "videos", time.Hour), ErrInvalidIdentity)
		expectResult(provider.IssueToken("ann/bob", "photos", time.Hour), ErrInvalidIdentity)
		expectResult(provider.IssueToken("", "photos", time.Hour), ErrInvalidIdentity)
		expectResult(provider.IssueToken("ann", "photos", -time.Second), ErrExpiredIdentity)
		expectResult(oidcprovider.New(role.OidcIssuer).IssueToken("ann", "photos", time.Hour), ErrInvalidIdentity)
		encodedClaims := strings.Split(token, ".")[1]
		expectResult(base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`))+"."+encodedClaims+".", ErrInvalidIdentity)
		claims, _ := base64.RawURLEncoding.DecodeString(encodedClaims)
		expectResult(oidcprovider.Sign(jose.HS256, make([]byte, 32), claims), ErrInvalidIdentity)
		if requestCount != 2 {
			t.Fatalf("the provider got %d requests, expected one discovery and one key set", requestCount)
		}

		provider = oidcprovider.New(role.OidcIssuer)
		time.Sleep(keyRefreshAge + time.Second)
		expectResult(token, ErrInvalidIdentity) // The provider has withdrawn its key.
		provider = oidcprovider.New(role.OidcIssuer)
		time.Sleep(minFetchInterval + time.Second)
		token = provider.IssueToken("ann", "photos", 24*time.Hour)
		expectResult(token, nil)

		isDown = true
		time.Sleep(maxKeyAge / 2)
		expectResult(token, nil)
		time.Sleep(maxKeyAge)
		expectResult(token, ErrProviderUnavailable)
		isDown = false
		time.Sleep(minFetchInterval + time.Second)
		expectResult(token, nil)
	})
}

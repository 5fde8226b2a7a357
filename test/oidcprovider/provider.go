// Package oidcprovider is an OpenID Connect provider for tests, with one RSA key.
package oidcprovider

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"net/http"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
)

// Provider serves its discovery document and its key set.
type Provider struct {
	URL string
	key *rsa.PrivateKey
}

func require[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// New returns a provider with a new key.
func New(url string) *Provider { return &Provider{url, require(rsa.GenerateKey(rand.Reader, 2048))} }

// ServeHTTP implements http.Handler.
func (p *Provider) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var document any = map[string]string{"issuer": p.URL, "jwks_uri": p.URL + "/keys"}
	if strings.HasSuffix(request.URL.Path, "/keys") {
		document = map[string][]any{"keys": {map[string]string{"kty": "unknown"}, jose.JSONWebKey{Key: p.key.Public()}}}
	}
	_, _ = writer.Write(require(json.Marshal(document))) // The client reports a failure.
}

// IssueToken returns an ID token.
func (p *Provider) IssueToken(subject, audience string, lifetime time.Duration) string {
	claims := map[string]any{"iss": p.URL, "sub": subject, "aud": audience, "exp": time.Now().Add(lifetime).Unix()}
	return p.SignClaims("JWT", string(require(json.Marshal(claims))))
}

// SignClaims returns a token with the header typ tokenType, and the JSON object claims.
func (p *Provider) SignClaims(tokenType, claims string) string {
	return signWithOptions(jose.RS256, p.key, []byte(claims), new(jose.SignerOptions).WithType(jose.ContentType(tokenType)))
}

// Sign returns a token with claims.
func Sign(algorithm jose.SignatureAlgorithm, key any, claims []byte) string {
	return signWithOptions(algorithm, key, claims, nil)
}

func signWithOptions(algorithm jose.SignatureAlgorithm, key any, claims []byte, options *jose.SignerOptions) string {
	signer := require(jose.NewSigner(jose.SigningKey{Algorithm: algorithm, Key: key}, options))
	return require(require(signer.Sign(claims)).CompactSerialize())
}

package session

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// maxProviderClockLead is the time by which a token may precede its claim nbf.
const maxProviderClockLead = 5 * time.Minute

var (
	asymmetricAlgorithms = []jose.SignatureAlgorithm{
		jose.RS256, jose.RS384, jose.RS512, jose.ES256, jose.ES384, jose.ES512, jose.PS256, jose.PS384, jose.PS512, jose.EdDSA,
	}
	// idTokenTypes are the values of the header typ. Other kinds of tokens have their own, such as at+jwt and logout+jwt.
	idTokenTypes = []string{"", "jwt", "jose", "id_token+jwt"}
	// otherKeycloakTypes are the values of the claim typ in the tokens of Keycloak that are no ID tokens.
	otherKeycloakTypes = []any{"Bearer", "DPoP", "Refresh", "Offline", "Logout"}
)

// identityClaims is decoded by package jwt, which compares names exactly. With encoding/json, a claim Sub would replace sub.
type identityClaims struct {
	jwt.Claims
	AuthorizedParty string `json:"azp"`
	// The others mark a token that is no ID token. Amazon Cognito sets TokenUse.
	Events   any `json:"events"`
	Type     any `json:"typ"`
	TokenUse any `json:"token_use"`
}

// parseIDToken returns the claims of an ID token that one of publicKeys has signed.
func parseIDToken(token string, publicKeys []any) (*identityClaims, error) {
	parsed, err := jwt.ParseSigned(token, asymmetricAlgorithms)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(publicKeys, func(key any) bool { return parsed.Claims(key) == nil }) {
		return nil, errors.New("no key of the provider has signed it")
	}
	claims := new(identityClaims)
	if err := parsed.UnsafeClaimsWithoutVerification(claims); err != nil {
		return nil, err
	}
	tokenType, _ := parsed.Headers[0].ExtraHeaders[jose.HeaderType].(string)
	if !slices.Contains(idTokenTypes, strings.TrimPrefix(strings.ToLower(tokenType), "application/")) ||
		claims.Events != nil || slices.Contains(otherKeycloakTypes, claims.Type) || claims.TokenUse == "access" {
		return nil, errors.New("it is an access token, a logout token or of another kind, expected an ID token")
	}
	return claims, nil
}

// validate follows OpenID Connect Core 1.0, section 3.1.3.7, except that the caller checks the expiry.
func (c *identityClaims) validate(role *clusterpb.Role, now time.Time) error {
	hasOtherAudience := slices.ContainsFunc(c.Audience, func(audience string) bool { return audience != role.OidcAudience })
	switch {
	case c.Issuer != role.OidcIssuer && (c.Issuer != "accounts.google.com" || role.OidcIssuer != "https://"+c.Issuer): // Google can omit the scheme.
		return fmt.Errorf("iss is %q, expected %q", c.Issuer, role.OidcIssuer)
	case !c.Audience.Contains(role.OidcAudience):
		return fmt.Errorf("aud is %q, expected %q", []string(c.Audience), role.OidcAudience)
	case hasOtherAudience && c.AuthorizedParty != role.OidcAudience: // With one audience, azp can be an app of that client, as at Google.
		return fmt.Errorf("azp is %q with aud %q, expected a token that was issued to %q", c.AuthorizedParty, []string(c.Audience), role.OidcAudience)
	case c.Expiry == nil:
		return errors.New("it has no claim exp")
	case now.Add(maxProviderClockLead).Before(c.NotBefore.Time()):
		return fmt.Errorf("it is not valid before %s", c.NotBefore.Time().UTC().Format(time.RFC3339))
	}
	return ValidateSubject(c.Subject)
}

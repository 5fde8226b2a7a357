package session

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/test/oidcprovider"
)

func TestOnlyIDTokensOfTheAudienceAreAccepted(t *testing.T) {
	role := &clusterpb.Role{OidcIssuer: "https://login.example", OidcAudience: "photos"}
	provider := oidcprovider.New(role.OidcIssuer)
	verifier := IdentityVerifier{Client: &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		recorder := httptest.NewRecorder()
		provider.ServeHTTP(recorder, request)
		return recorder.Result(), nil
	})}}
	for _, test := range []struct {
		tokenType, claims string
		expected          error
	}{
		{"JWT", `"aud":"photos","exp":2000`, nil},
		{"application/JWT", `"aud":["photos"],"azp":"photos","typ":"ID","token_use":"id","exp":2000.5,"nbf":1100`, nil},
		{"JWT", `"aud":["photos","account"],"azp":"photos","exp":2000`, nil},
		{"JWT", `"aud":"photos","exp":2000,"Sub":"bob","ſub":"bob","ISS":1,"typ":{}`, nil},
		{"JWT", `"aud":["photos","print-shop"],"exp":2000`, ErrInvalidIdentity},
		{"JWT", `"aud":["photos","print-shop"],"azp":"print-shop","exp":2000`, ErrInvalidIdentity},
		{"JWT", `"aud":"photos","azp":"photos-android","exp":2000`, nil},
		{"JWT", `"aud":["photos","print-shop"],"azp":"print-shop","Azp":"photos","exp":2000`, ErrInvalidIdentity},
		{"JWT", `"aud":"print-shop","Aud":"photos","exp":2000`, ErrInvalidIdentity},
		{"JWT", `"aud":"photos","exp":2000,"sub":"bob"`, ErrInvalidIdentity},
		{"JWT", `"aud":"photos","exp":999,"Exp":2000`, ErrExpiredIdentity},
		{"JWT", `"aud":"photos"`, ErrInvalidIdentity},
		{"JWT", `"aud":"photos","exp":2000,"nbf":1400`, ErrInvalidIdentity},
		{"JWT", `"aud":"photos","exp":2000,"events":{}`, ErrInvalidIdentity},
		{"JWT", `"aud":"photos","exp":2000,"typ":"Bearer"`, ErrInvalidIdentity},
		{"JWT", `"aud":"photos","exp":2000,"token_use":"access"`, ErrInvalidIdentity},
		{"logout+jwt", `"aud":"photos","exp":2000`, ErrInvalidIdentity},
		{"application/at+JWT", `"aud":"photos","exp":2000`, ErrInvalidIdentity},
	} {
		token := provider.SignClaims(test.tokenType, fmt.Sprintf(`{"iss":%q,"sub":"ann",%s}`, role.OidcIssuer, test.claims))
		if subject, err := verifier.VerifyToken(role, token, time.Unix(1000, 0)); !errors.Is(err, test.expected) || err == nil && subject != "ann" {
			t.Errorf("type %s, claims %s: subject %q and error %v, expected ann or %v", test.tokenType, test.claims, subject, err, test.expected)
		}
	}
}

//go:build processes

package s3_test

import (
	"net/http/httptest"
	"net/url"
	"runtime"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/sts"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/test/oidcprovider"
)

func startProvider(t testing.TB) *oidcprovider.Provider {
	provider := oidcprovider.New("")
	server := httptest.NewUnstartedServer(provider)
	provider.URL = "http://" + server.Listener.Addr().String()
	server.Start()
	t.Cleanup(server.Close)
	return provider
}

func TestWebIdentityBecomesASession(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		const key = "2027/01/10/auth0|ann/a.jpg"
		provider := startProvider(t)
		role := c.putRole(adminapi.Trust{OIDCIssuer: provider.URL, OIDCAudience: "photos"}, ownPhotos)
		c = c.pinToOneGateway()
		c.send("HEAD", "", "", nil).expectStatus(200) // It refreshes the gateway's map.
		exchangeToken := func(token string) (*sts.AssumeRoleWithWebIdentityOutput, error) {
			return c.newSTSClient().AssumeRoleWithWebIdentity(t.Context(), &sts.AssumeRoleWithWebIdentityInput{RoleArn: &role, RoleSessionName: aws.String("bob"), WebIdentityToken: &token})
		}
		_, err := exchangeToken(provider.IssueToken("auth0|ann", "videos", time.Hour))
		expectErrorCode(t, err, "InvalidIdentityToken")
		output, err := exchangeToken(provider.IssueToken("auth0|ann", "photos", time.Hour))
		if err != nil {
			t.Fatal(err)
		}
		ann := c.useSession(output.Credentials)
		ann.putKeys(key)
		ann.send("PUT", "2027/01/10/bob/a.jpg", "", nil).expectError(403, "AccessDenied")
		c.putRole(adminapi.Trust{OIDCIssuer: provider.URL, OIDCAudience: "videos"}, ownPhotos)
		ann.waitForRefusalByAllGateways(key)
	})
}

// BenchmarkIssueCredentials repeats one request of each kind on 64 connections to one gateway.
func BenchmarkIssueCredentials(b *testing.B) {
	c := newBucket(b, sharedCluster).pinToOneGateway()
	provider := startProvider(b)
	role := c.putRole(adminapi.Trust{OIDCIssuer: provider.URL, OIDCAudience: "photos"}, ownPhotos)
	c.send("HEAD", "", "", nil).expectStatus(200)
	for _, parameters := range []url.Values{
		{"Action": {"GetFederationToken"}, "Name": {"ann"}, "Policy": {c.formatPolicy("", ownPhotos)}},
		{"Action": {"AssumeRoleWithWebIdentity"}, "RoleArn": {role}, "WebIdentityToken": {provider.IssueToken("ann", "photos", time.Hour)}},
	} {
		b.Run(parameters.Get("Action"), func(b *testing.B) {
			c.t, c.bucket = b, ""
			body := []byte(parameters.Encode())
			signed := c.newRequest("POST", "", "", body)
			credentials := aws.Credentials{AccessKeyID: c.accessKey, SecretAccessKey: c.secretKey}
			if err := v4.NewSigner().SignHTTP(b.Context(), credentials, signed, computeSHA256(body), "sts", c.cluster.Region, time.Now()); err != nil {
				b.Fatal(err)
			}
			b.SetParallelism(max(1, 64/runtime.GOMAXPROCS(0)))
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					request := c.newRequest("POST", "", "", body)
					request.Header = signed.Header
					c.execute(request).expectStatus(200)
				}
			})
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "credentials/s")
		})
	}
}

package clock

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// The SDK signs with the time in the last Date. It does not retry a HEAD that gets 403, because that has no error code.
func TestOldOpenSecondLeavesTheSigningTimeOfTheSDKUnchanged(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		f := fixture.New(t, testcluster.Options{Seed: 1, Hook: stallLogs(&isStalled)})
		f.SetClockOffset(-time.Hour, f.ListNodes()...)
		f.ResetTime()
		key := f.PutObjects(0, "key", 1)[0]
		f.SetClockOffset(0, f.ListNodes()...)
		time.Sleep(5 * time.Second)
		client := s3.New(s3.Options{
			BaseEndpoint: aws.String("http://" + f.Config.Nodes[0].S3Address), Region: f.Config.Region, HTTPClient: f.NewHTTPClient(), UsePathStyle: true,
			Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
				return aws.Credentials{AccessKeyID: f.RootKey.AccessKey, SecretAccessKey: f.RootKey.SecretKey}, nil
			}),
		})
		input := &s3.HeadObjectInput{Bucket: aws.String(testcluster.Bucket), Key: &key}
		isStalled.Store(true)
		_, err := client.HeadObject(t.Context(), input, func(options *s3.Options) { options.RetryMaxAttempts = 1 })
		isStalled.Store(false)
		if response := new(awshttp.ResponseError); !errors.As(err, &response) || response.HTTPStatusCode() != http.StatusServiceUnavailable {
			t.Fatalf("the HEAD of an hour-old object with an open second returned %v, expected status 503", err)
		}
		_, err = client.HeadObject(t.Context(), input)
		fixture.RequireNoError(t, err)
	})
}

package correctness

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/tristore/tristore/internal/testcluster"
)

// The SDK signs with the time in the last Date. It does not retry a HEAD that gets 403, because that has no error code.
func TestOldDateOfAnOpenSecondLeavesTheSigningTimeOfTheSDKUnchanged(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		f := newFixture(t, testcluster.Options{Seed: 1, Hook: stallLogs(&isStalled)})
		f.setClockOffset(-time.Hour, f.ListNodes()...)
		f.resetTime()
		key := f.putObjects(0, "key", 1)[0]
		f.setClockOffset(0, f.ListNodes()...)
		time.Sleep(5 * time.Second)
		client := s3.New(s3.Options{
			BaseEndpoint: aws.String("http://" + f.Config.Nodes[0].S3Address), Region: f.Config.Region, HTTPClient: f.newHTTPClient(), UsePathStyle: true,
			Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
				return aws.Credentials{AccessKeyID: f.RootKey.AccessKey, SecretAccessKey: f.RootKey.SecretKey}, nil
			}),
		})
		input := &s3.HeadObjectInput{Bucket: aws.String(testcluster.Bucket), Key: &key}
		isStalled.Store(true)
		output, err := client.HeadObject(t.Context(), input)
		isStalled.Store(false)
		requireNoError(t, err)
		if date, _ := awsmiddleware.GetServerTime(output.ResultMetadata); time.Since(date) < time.Hour {
			t.Fatalf("the response has the Date %v, expected its Last-Modified %v", date, output.LastModified)
		}
		_, err = client.HeadObject(t.Context(), input)
		requireNoError(t, err)
	})
}

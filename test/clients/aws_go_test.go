package clients_test

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/tristore/tristore/internal/devcluster"
)

func testAWSGoSDK(t *testing.T, cluster devcluster.Description, transport *http.Transport) {
	httpClient := &http.Client{Transport: transport}
	client := s3.New(s3.Options{
		BaseEndpoint: &cluster.Endpoints[0], Region: cluster.Region, HTTPClient: httpClient,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: cluster.AccessKey, SecretAccessKey: cluster.SecretKey}, nil
		}),
		// These are the values that config.LoadDefaultConfig sets.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	})
	ctx, bucket, files, manager := t.Context(), aws.String("aws-go"), generateFiles(), transfermanager.New(client)
	_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket})
	checkError(t, err)
	objects := []types.ObjectIdentifier{{Key: aws.String("copy")}}
	for key, content := range files {
		objects = append(objects, types.ObjectIdentifier{Key: &key})
		_, err := manager.UploadObject(ctx, &transfermanager.UploadObjectInput{Bucket: bucket, Key: &key, Body: bytes.NewReader(content)})
		checkError(t, err)
		output, err := manager.GetObject(ctx, &transfermanager.GetObjectInput{Bucket: bucket, Key: &key})
		checkError(t, err)
		actual, err := io.ReadAll(output.Body)
		checkError(t, err)
		expectBytes(t, key, actual, content)
	}

	var keys []string
	for pages := s3.NewListObjectsV2Paginator(client, &s3.ListObjectsV2Input{Bucket: bucket, MaxKeys: aws.Int32(3)}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		checkError(t, err)
		for _, object := range page.Contents {
			keys = append(keys, *object.Key)
		}
	}
	if expected := slices.Sorted(maps.Keys(files)); !slices.Equal(keys, expected) {
		t.Fatalf("listed %q, expected %q", keys, expected)
	}

	_, err = client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: bucket, Key: aws.String("copy"), CopySource: aws.String(url.QueryEscape(*bucket + "/" + keys[0]))})
	checkError(t, err)
	presigned, err := s3.NewPresignClient(client).PresignGetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: aws.String("copy")})
	checkError(t, err)
	expectBytes(t, "presigned copy", download(t, httpClient, presigned.URL), files[keys[0]])

	_, err = client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: objects}})
	checkError(t, err)
	_, err = client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: bucket})
	checkError(t, err)
}

func download(t *testing.T, client *http.Client, url string) []byte {
	t.Helper()
	response, err := client.Get(url)
	checkError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("GET %s: status %d, error %v: %.400s", url, response.StatusCode, err, content)
	}
	return content
}

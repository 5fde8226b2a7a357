package clients_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tristore/tristore/internal/devcluster"
)

func testMinioGo(t *testing.T, cluster devcluster.Description, transport *http.Transport) {
	const bucket = "minio-go"
	endpoint, err := url.Parse(cluster.Endpoints[1])
	checkError(t, err)
	newClient := func(useTrailers bool) *minio.Client {
		client, err := minio.New(endpoint.Host, &minio.Options{Creds: credentials.NewStaticV4(cluster.AccessKey, cluster.SecretKey, ""),
			Secure: endpoint.Scheme == "https", Transport: transport, TrailingHeaders: useTrailers})
		checkError(t, err)
		return client
	}
	ctx, files, client := t.Context(), generateFiles(), newClient(false)
	checkError(t, client.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}))
	// Over HTTP, an explicit checksum selects signed chunks with a signed trailer.
	for uploader, options := range map[*minio.Client]minio.PutObjectOptions{client: {}, newClient(true): {Checksum: minio.ChecksumCRC32C}} {
		for key, content := range files {
			_, err := uploader.PutObject(ctx, bucket, key, bytes.NewReader(content), int64(len(content)), options)
			checkError(t, err)
			object, err := client.GetObject(ctx, bucket, key, minio.GetObjectOptions{})
			checkError(t, err)
			actual, err := io.ReadAll(object)
			checkError(t, errors.Join(err, object.Close()))
			expectBytes(t, key, actual, content)
		}
	}

	listedCount := 0
	for object := range client.ListObjects(ctx, bucket, minio.ListObjectsOptions{Recursive: true, MaxKeys: 3}) {
		checkError(t, object.Err)
		presigned, err := client.PresignedGetObject(ctx, bucket, object.Key, time.Hour, nil)
		checkError(t, err)
		expectBytes(t, object.Key, download(t, &http.Client{Transport: transport}, presigned.String()), files[object.Key])
		listedCount++
	}
	if listedCount != len(files) {
		t.Fatalf("listed %d objects, expected %d", listedCount, len(files))
	}

	listenContext, stopListening := context.WithCancel(ctx)
	events := client.ListenBucketNotification(listenContext, bucket, "", ".mp4", []string{"s3:ObjectRemoved:*", "s3:ObjectAccessed:*"})
	time.Sleep(3 * time.Second) // The call returns before it has connected.
	for failure := range client.RemoveObjects(ctx, bucket, client.ListObjects(ctx, bucket, minio.ListObjectsOptions{Recursive: true}), minio.RemoveObjectsOptions{}) {
		checkError(t, failure.Err)
	}
	if event := <-events; len(event.Records) != 1 || event.Records[0].S3.Object.Key != "video.mp4" {
		t.Errorf("the listener has %+v, expected the deletion of video.mp4", event)
	}
	stopListening()
	for range events {
	}
	checkError(t, client.RemoveBucket(ctx, bucket))
}

// Package clients_test runs stock S3 clients with their default settings against a cluster over
// HTTP and over TLS, because TLS changes how most of them frame a body.
//
// The Go libraries always run. The build tag "clients" adds the external programs.
package clients_test

import (
	"bytes"
	"testing"

	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/test/harness"
)

// videoSize exceeds the multipart threshold of every client except rclone.
const videoSize = 21 << 20

type clientTest func(t *testing.T, cluster *harness.Cluster)

func TestClients(t *testing.T) {
	tests := getProgramTests()
	tests["aws-sdk-go-v2"], tests["minio-go"] = testAWSGoSDK, testMinioGo
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			cluster, err := harness.Start(devcluster.Layout{}, scheme == "https")
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { checkError(t, cluster.Close()) })
			for name, test := range tests {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					test(t, cluster)
				})
			}
		})
	}
}

func checkError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// generateFiles returns the content of a photo library by relative path.
func generateFiles() map[string][]byte {
	return map[string][]byte{
		"2027/01/08/empty.jpg":        {},
		"2027/01/08/a+b c%20&é#1.jpg": harness.GenerateBytes(1, 4096),
		"2027/01/09/photo.jpg":        harness.GenerateBytes(2, 1_300_000),
		"video.mp4":                   harness.GenerateBytes(3, videoSize),
	}
}

func expectBytes(t *testing.T, name string, actual, expected []byte) {
	t.Helper()
	if !bytes.Equal(actual, expected) {
		t.Fatalf("%s: %d bytes differ from the expected %d bytes", name, len(actual), len(expected))
	}
}

// Package clients_test runs stock S3 clients with their default settings against a cluster over
// HTTP and over TLS, because TLS changes how most of them frame a body.
//
// The Go libraries run against a cluster in virtual time. The build tag "clients" runs them and the
// external programs against real processes.
package clients_test

import (
	"bytes"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/test/fixture"
	"github.com/tristore/tristore/test/harness"
)

// videoSize exceeds the multipart threshold of every client except rclone.
const videoSize = 21 << 20

var (
	schemes      = []string{"http", "https"}
	libraryTests = map[string]func(t *testing.T, cluster devcluster.Description, transport *http.Transport){
		"aws-sdk-go-v2": testAWSGoSDK, "minio-go": testMinioGo,
	}
)

func TestGoLibraries(t *testing.T) {
	for _, scheme := range schemes {
		for name, test := range libraryTests {
			t.Run(scheme+"/"+name, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					cluster := fixture.StartSimulated(t, nil, scheme == "https")
					test(t, cluster.Description, cluster.Transport)
				})
			})
		}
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

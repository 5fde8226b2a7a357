//go:build clients

package clients_test

import (
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/test/fixture"
	"github.com/tristore/tristore/test/harness"
)

// programTests need a program in PATH. A missing program fails its test; select the installed ones with -run.
var programTests = map[string]func(t *testing.T, cluster *fixture.Cluster){
	"aws-cli": testAWSCLI, "boto3": testBoto3, "javascript": testJavaScript, "javascript-presigning": testJavaScriptPresigning,
	"mc": testMinioClient, "tristore-feed": testFeedCommand, "thumbnails": testThumbnailWorker,
	"rclone": testRclone, "restic": testRestic, "s3cmd": testS3cmd, "s5cmd": testS5cmd,
}

func TestClients(t *testing.T) {
	for _, scheme := range schemes {
		t.Run(scheme, func(t *testing.T) {
			cluster, err := fixture.Start(devcluster.Layout{}, scheme == "https")
			checkError(t, err)
			t.Cleanup(func() { checkError(t, cluster.Close()) })
			for name, test := range programTests {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					test(t, cluster)
				})
			}
			for name, test := range libraryTests {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					transport, err := harness.NewTransport(cluster.CertificateFile)
					checkError(t, err)
					test(t, cluster.Description, transport)
				})
			}
		})
	}
}

// workspace runs programs with only the cluster's endpoint and credentials in their environment.
// Its directory has the photo library in "source".
type workspace struct {
	t           *testing.T
	directory   string
	environment []string
}

func newWorkspace(t *testing.T, cluster *fixture.Cluster, environment ...string) *workspace {
	w := &workspace{t: t, directory: t.TempDir()}
	w.environment = append(environment, "PATH="+os.Getenv("PATH"), "HOME="+w.directory, "LANG=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true",
		"AWS_ENDPOINT_URL="+cluster.Endpoints[0], "AWS_REGION="+cluster.Region, "AWS_DEFAULT_REGION="+cluster.Region,
		"AWS_ACCESS_KEY_ID="+cluster.AccessKey, "AWS_SECRET_ACCESS_KEY="+cluster.SecretKey)
	if cluster.CertificateFile != "" {
		for _, name := range []string{"SSL_CERT_FILE", "REQUESTS_CA_BUNDLE", "NODE_EXTRA_CA_CERTS"} {
			w.environment = append(w.environment, name+"="+cluster.CertificateFile)
		}
	}
	for name, content := range generateFiles() {
		path := filepath.Join(w.directory, "source", name)
		checkError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		checkError(t, os.WriteFile(path, content, 0o600))
	}
	return w
}

func (w *workspace) run(program string, arguments ...string) {
	w.t.Helper()
	command := exec.CommandContext(w.t.Context(), program, arguments...)
	command.Dir, command.Env = w.directory, w.environment
	if output, err := command.CombinedOutput(); err != nil {
		w.t.Fatalf("%s %q: %v\n%s", program, arguments, err, output)
	}
}

// expectLibrary checks that directory has the files of the photo library.
func (w *workspace) expectLibrary(directory string) {
	w.t.Helper()
	for name, expected := range generateFiles() {
		actual, err := os.ReadFile(filepath.Join(w.directory, directory, name))
		checkError(w.t, err)
		expectBytes(w.t, name, actual, expected)
	}
}

func getScriptPath(t *testing.T, name string) string {
	path, err := filepath.Abs(filepath.Join("testdata", name))
	checkError(t, err)
	return path
}

func testAWSCLI(t *testing.T, cluster *fixture.Cluster) {
	w := newWorkspace(t, cluster)
	// Releases before 2.13 ignore AWS_ENDPOINT_URL.
	run := func(arguments ...string) {
		w.run("aws", append([]string{"--endpoint-url", cluster.Endpoints[0], "s3"}, arguments...)...)
	}
	run("mb", "s3://aws-cli")
	run("sync", "source", "s3://aws-cli/original")
	run("mv", "--recursive", "s3://aws-cli/original", "s3://aws-cli/moved")
	run("sync", "s3://aws-cli/moved", "restored")
	w.expectLibrary("restored")
	run("rb", "--force", "s3://aws-cli")

	runAPI := func(operation string, arguments ...string) {
		w.run("aws", append([]string{"--endpoint-url", cluster.Endpoints[0], "s3api", operation, "--bucket", "aws-cli-locked"}, arguments...)...)
	}
	runAPI("create-bucket", "--object-lock-enabled-for-bucket")
	runAPI("put-object-lock-configuration", "--object-lock-configuration",
		`{"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 30}}}`)
	runAPI("put-object", "--key", "locked")
	runAPI("get-object-retention", "--key", "locked") // It fails without a retention.
	runAPI("put-object-legal-hold", "--key", "locked", "--legal-hold", "Status=ON")
}

func testBoto3(t *testing.T, cluster *fixture.Cluster) {
	w := newWorkspace(t, cluster)
	w.run("python3", getScriptPath(t, "boto3_client.py"))
	w.expectLibrary("restored")
}

func testJavaScript(t *testing.T, cluster *fixture.Cluster) {
	w := newWorkspace(t, cluster)
	w.run("node", getScriptPath(t, "javascript_client.mjs"))
	w.expectLibrary("restored")
}

func testJavaScriptPresigning(t *testing.T, cluster *fixture.Cluster) {
	newWorkspace(t, cluster).run("node", getScriptPath(t, "javascript_presigning.mjs"))
}

func testRclone(t *testing.T, cluster *fixture.Cluster) {
	w := newWorkspace(t, cluster, "RCLONE_CONFIG_REMOTE_TYPE=s3", "RCLONE_CONFIG_REMOTE_PROVIDER=Other",
		"RCLONE_CONFIG_REMOTE_ENV_AUTH=true", "RCLONE_CONFIG_REMOTE_ENDPOINT="+cluster.Endpoints[2], "RCLONE_RETRIES=1")
	w.run("rclone", "sync", "source", "remote:rclone/original")
	w.run("rclone", "copy", "--s3-upload-cutoff=10M", "--ignore-times", "source/video.mp4", "remote:rclone/original")
	w.run("rclone", "touch", "remote:rclone/original/video.mp4")
	w.run("rclone", "move", "remote:rclone/original", "remote:rclone/moved")
	w.run("rclone", "check", "source", "remote:rclone/moved")
	w.run("rclone", "sync", "remote:rclone/moved", "restored")
	w.expectLibrary("restored")
	w.run("rclone", "purge", "remote:rclone")
}

func testRestic(t *testing.T, cluster *fixture.Cluster) {
	w := newWorkspace(t, cluster, "RESTIC_PASSWORD=test", "RESTIC_REPOSITORY=s3:"+cluster.Endpoints[3]+"/restic")
	w.run("restic", "init")
	w.run("restic", "backup", "source/video.mp4")
	w.run("restic", "backup", "source")
	w.run("restic", "forget", "--group-by=", "--keep-last=1", "--prune")
	w.run("restic", "check", "--read-data")
	w.run("restic", "restore", "latest", "--target", "restored")
	w.expectLibrary("restored/source")
}

func testS3cmd(t *testing.T, cluster *fixture.Cluster) {
	w := newWorkspace(t, cluster)
	endpoint, err := url.Parse(cluster.Endpoints[4])
	checkError(t, err)
	schemeFlag := map[string]string{"http": "--no-ssl", "https": "--ssl"}[endpoint.Scheme]
	run := func(arguments ...string) {
		w.run("s3cmd", append([]string{"--host", endpoint.Host, "--host-bucket", endpoint.Host, schemeFlag}, arguments...)...)
	}
	run("mb", "s3://s3cmd")
	run("sync", "source/", "s3://s3cmd/original/")
	run("cp", "--recursive", "s3://s3cmd/original/", "s3://s3cmd/copied/")
	run("info", "s3://s3cmd", "s3://s3cmd/copied/video.mp4")
	run("sync", "s3://s3cmd/copied/", "restored/")
	w.expectLibrary("restored")
	run("rb", "--recursive", "--force", "s3://s3cmd")
}

func testS5cmd(t *testing.T, cluster *fixture.Cluster) {
	w := newWorkspace(t, cluster, "S3_ENDPOINT_URL="+cluster.Endpoints[5])
	w.run("s5cmd", "mb", "s3://s5cmd")
	w.run("s5cmd", "sync", "source/", "s3://s5cmd/original/")
	w.run("s5cmd", "mv", "s3://s5cmd/original/*", "s3://s5cmd/moved/")
	w.run("s5cmd", "cp", "s3://s5cmd/moved/*", "restored/")
	w.expectLibrary("restored")
	w.run("s5cmd", "rm", "s3://s5cmd/*")
	w.run("s5cmd", "rb", "s3://s5cmd")
}

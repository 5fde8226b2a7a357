//go:build clients

package clients_test

import (
	"bufio"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/test/fixture"
)

const eventTimeout = 30 * time.Second

// start runs a program until stop is called or the test ends. waitForLine skips its output up to a match of pattern, and returns that.
func (w *workspace) start(program string, arguments ...string) (waitForLine func(pattern string) string, stop func()) {
	command := exec.Command(program, arguments...)
	command.Dir, command.Env = w.directory, w.environment
	reader, writer, err := os.Pipe()
	checkError(w.t, err)
	defer writer.Close()
	command.Stdout, command.Stderr = writer, writer
	checkError(w.t, command.Start())
	stop = func() { _, _, _ = command.Process.Kill(), command.Wait(), reader.Close() } // They fail if stop is called again.
	w.t.Cleanup(stop)
	lines := bufio.NewScanner(reader)
	return func(pattern string) string {
		w.t.Helper()
		checkError(w.t, reader.SetReadDeadline(time.Now().Add(eventTimeout)))
		var skipped []string
		for lines.Scan() {
			if match := regexp.MustCompile(pattern).FindString(lines.Text()); match != "" {
				return match
			}
			skipped = append(skipped, lines.Text())
		}
		w.t.Fatalf("%s printed %q, expected a match of %s: %v", program, skipped, pattern, lines.Err())
		return ""
	}, stop
}

// runBoto3 runs statements with the client s3.
func (w *workspace) runBoto3(statements string) {
	w.t.Helper()
	w.run("python3", "-c", "import boto3\ns3 = boto3.client('s3')\n"+statements)
}

func formatNotificationCall(bucket, destination string) string {
	return fmt.Sprintf(`rules = [{"Id": "photos", "QueueArn": "arn:aws:sqs:us-east-1:000000000000:%s", "Events": ["s3:ObjectCreated:*"],
    "Filter": {"Key": {"FilterRules": [{"Name": "suffix", "Value": ".jpg"}]}}}]
s3.create_bucket(Bucket=%[2]q)
s3.put_bucket_notification_configuration(Bucket=%[2]q, NotificationConfiguration={"QueueConfigurations": rules})
assert s3.get_bucket_notification_configuration(Bucket=%[2]q)["QueueConfigurations"] == rules
`, destination, bucket)
}

func testFeedCommand(t *testing.T, cluster *fixture.Cluster) {
	w := newWorkspace(t, cluster, "TRISTORE_BUCKET=followed")
	w.runBoto3(`s3.create_bucket(Bucket="followed")`)
	w.run(cluster.Executable, "feed", "start")
	w.runBoto3(`s3.put_object(Bucket="followed", Key="first")`)
	waitForLine, stop := w.start(cluster.Executable, "feed", "follow", "--cursor", "oldest", "--cursor-file", "cursor")
	waitForLine(`"eventName":"ObjectCreated:Put".*"key":"first"`)
	w.runBoto3(`s3.put_object(Bucket="followed", Key="second")`)
	waitForLine(`"key":"second"`)
	stop()
	w.runBoto3(`s3.put_object(Bucket="followed", Key="third")`)
	waitForLine, _ = w.start(cluster.Executable, "feed", "follow", "--cursor", "oldest", "--cursor-file", "cursor")
	if waitForLine(`"key":"(first|third)"`) != `"key":"third"` {
		t.Error("the command has ignored its cursor file")
	}
	w.run(cluster.Executable, "feed", "stop")
	waitForLine("NoSuchFeed")
}

func testMinioClient(t *testing.T, cluster *fixture.Cluster) {
	endpoint, err := url.Parse(cluster.Endpoints[0])
	checkError(t, err)
	endpoint.User = url.UserPassword(cluster.AccessKey, cluster.SecretKey)
	w := newWorkspace(t, cluster, "MC_HOST_store="+endpoint.String())
	w.run("mc", "mb", "store/watched")
	waitForLine, _ := w.start("mc", "watch", "--json", "store/watched")
	time.Sleep(3 * time.Second) // mc prints nothing when it has connected.
	w.run("mc", "cp", "source/2027/01/08/a+b c%20&é#1.jpg", "store/watched/new photo.jpg")
	waitForLine(`"size":4096,"path":".*/watched/new photo.jpg","type":"s3:ObjectCreated:Put"`)
	w.run("mc", "rm", "store/watched/new photo.jpg")
	waitForLine(`s3:ObjectRemoved:Delete`)

	_, err = adminapi.AddDestination.Call(t.Context(), cluster.NewAdminClient(), adminapi.Destination{Name: "mc", WebhookURL: "http://" + findFreeAddress(t)})
	checkError(t, err)
	w.run("mc", "event", "add", "store/watched", "arn:minio:sqs::mc:mc", "--event", "put,delete")
	waitForLine, _ = w.start("mc", "event", "list", "store/watched")
	waitForLine("arn:minio:sqs::mc:mc")
}

func findFreeAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

// testThumbnailWorker runs the program of the manual, which needs Pillow.
func testThumbnailWorker(t *testing.T, cluster *fixture.Cluster) {
	page, err := os.ReadFile(filepath.Join("..", "..", "docs", "feed.md"))
	checkError(t, err)
	worker := regexp.MustCompile("(?s)```python\n(.*?)```").FindStringSubmatch(string(page))[1]
	address := findFreeAddress(t)
	added, err := adminapi.AddDestination.Call(t.Context(), cluster.NewAdminClient(), adminapi.Destination{Name: "thumbnails", WebhookURL: "http://" + address})
	checkError(t, err)
	w := newWorkspace(t, cluster, "SIGNING_SECRET="+added.Secret, "PORT="+strings.Split(address, ":")[1])
	w.start("python3", "-c", worker)
	w.runBoto3(formatNotificationCall("uploads", "thumbnails") + `import io, PIL.Image
s3.create_bucket(Bucket="thumbnails")
photo = io.BytesIO()
PIL.Image.new("RGB", (1024, 768), "red").save(photo, "JPEG")
s3.put_object(Bucket="uploads", Key="no image.jpg", Body=b"text")
png = io.BytesIO()
PIL.Image.effect_noise((600, 600), 100).save(png, "PNG")
head, _, tail = png.getvalue().rpartition(b"IDAT")
s3.put_object(Bucket="uploads", Key="damaged chunk type.jpg", Body=head + bytes(4) + tail)
s3.put_object(Bucket="uploads", Key="2027/a+b é.jpg", Body=photo.getvalue())
s3.get_waiter("object_exists").wait(Bucket="thumbnails", Key="2027/a+b é.jpg", WaiterConfig={"Delay": 1, "MaxAttempts": 30})
assert PIL.Image.open(s3.get_object(Bucket="thumbnails", Key="2027/a+b é.jpg")["Body"]).size == (256, 192)
`)
}

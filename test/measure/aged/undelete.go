package aged

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/test/harness"
)

// measureUndelete writes and deletes objectCount small objects in all ranges, times `admin undelete` without a prefix, and reads them back.
func measureUndelete(ctx context.Context, c *harness.Cluster, executable string, objectCount, rangeCount int) error {
	client, err := newS3Client(c)
	if err != nil {
		return err
	}
	visitKeys := func(visit func(ctx context.Context, key string) error) error {
		const requestCount = 512
		requests, ctx := errgroup.WithContext(ctx)
		requests.SetLimit(requestCount)
		for number := range objectCount {
			key := fmt.Sprintf("%s/deleted/%d", formatBoundary(number%rangeCount, rangeCount), number)
			requests.Go(func() (err error) {
				for err = visit(ctx, key); minio.ToErrorResponse(err).Code == "SlowDown"; err = visit(ctx, key) {
					time.Sleep(time.Second)
				}
				return err
			})
		}
		return requests.Wait()
	}
	err = visitKeys(func(ctx context.Context, key string) error {
		_, err := client.Client.PutObject(ctx, bucket, key, strings.NewReader(key), int64(len(key)), minio.PutObjectOptions{})
		return err
	})
	if err != nil {
		return fmt.Errorf("write the objects: %w", err)
	}
	time.Sleep(3 * time.Second)
	since := time.Now()
	time.Sleep(time.Second)
	if err := visitKeys(func(ctx context.Context, key string) error {
		return client.RemoveObject(ctx, bucket, key, minio.RemoveObjectOptions{})
	}); err != nil {
		return fmt.Errorf("delete the objects: %w", err)
	}
	command := exec.CommandContext(ctx, executable, "admin", "--config", c.Describe().ConfigPath, "undelete", bucket, "--time", since.UTC().Format(time.RFC3339))
	var output outputTimer
	var messages bytes.Buffer
	command.Stdout, command.Stderr = &output, &messages
	startTime := time.Now()
	used, err := measureUsage(ctx, c, func(context.Context) error { return command.Run() })
	if err != nil {
		return fmt.Errorf("admin undelete: %w: %s", err, messages.Bytes())
	}
	searchDuration := output.firstKeyTime.Sub(startTime)
	log.Printf("admin undelete   %6.2f s, of which %.2f s precede the first object; then %.0f objects/s; %.0f µs of server CPU per object; peak RSS %d MiB",
		used.duration.Seconds(), searchDuration.Seconds(), float64(objectCount)/(used.duration-searchDuration).Seconds(),
		1e6*used.totalSeconds/float64(objectCount), command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10)
	return visitKeys(func(ctx context.Context, key string) error {
		body, _, _, err := client.GetObject(ctx, bucket, key, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		if content, err := io.ReadAll(body); err != nil || string(content) != key {
			return fmt.Errorf("key %q has the content %q with error %w, expected the key", key, content, err)
		}
		return nil
	})
}

// outputTimer discards the output of the command, and records when that first names a key.
type outputTimer struct{ firstKeyTime time.Time }

func (b *outputTimer) Write(text []byte) (int, error) {
	if b.firstKeyTime.IsZero() && bytes.Contains(text, []byte("/deleted/")) {
		b.firstKeyTime = time.Now()
	}
	return len(text), nil
}
